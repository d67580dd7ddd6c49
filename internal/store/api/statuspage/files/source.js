// Fetching, and knowing how old what was fetched is.

const POLL_MS = 1000;
const TIMEOUT_MS = 12e3;
// A view takes up to a second when members are down, and then the next is asked for a second later.
export const LIVE_MS = 3500;
// A search is repeated after this many times as long as it took, so a page takes a tenth of a core at most for it.
const REST = 10;

// Source is the latest reply from one address.
export class Source {
  url = "";
  data;
  // at is when data was last known to be true. It is by the wall clock, which runs on while a laptop sleeps.
  at = 0;
  error = "";
  #due = 0;
  #current = false;
  #turning = false; // data is of another page
  #request;

  // accepts may turn a reply down, which leaves the last one to grow old.
  constructor(changed, { rests, accepts = () => true }) {
    this.accepts = accepts;
    this.changed = changed;
    this.rests = rests;
  }

  get age() { return Date.now() - this.at; }

  get awaited() { return !this.data || this.#turning; }

  get live() { return Boolean(this.data) && !this.error && this.age >= 0 && this.age < LIVE_MS; }

  // aim changes the address. An empty one fetches nothing. What another address gave is dropped at once,
  // but another page of the same search stays until this one comes, so that the paging buttons do.
  aim(url) {
    if (url === this.url) return;
    this.#request?.abort();
    this.#request = undefined;
    this.#turning = Boolean(this.data) && unpaged(url) === unpaged(this.url);
    Object.assign(this, { url, data: this.#turning ? this.data : undefined, error: "" });
    this.#due = 0;
    this.#current = false;
  }

  // confirm says that the store was at this version at that time. A search of that version need not be repeated.
  confirm(version, at) {
    this.#current = !this.error && !this.#turning && this.data?.version === version;
    if (this.#current) this.at = Math.max(this.at, at);
  }

  async poll() {
    if (!this.url || this.#request || this.#current || performance.now() < this.#due) return;
    const request = (this.#request = new AbortController());
    const [at, began] = [Date.now(), performance.now()];
    const outcome = await get(this.url, AbortSignal.any([request.signal, AbortSignal.timeout(TIMEOUT_MS)]));
    if (request.signal.aborted) return;
    this.#request = undefined;
    this.error = outcome.error ?? "";
    if (!this.error && (this.awaited || this.accepts(outcome.data))) Object.assign(this, { data: outcome.data, at });
    else if (this.#turning) this.data = undefined;
    this.#turning = false;
    const took = performance.now() - began;
    this.#due = performance.now() + Math.max(POLL_MS, this.rests && !this.error ? REST * took : 0);
    this.changed();
  }
}

const unpaged = (url) => url.replace(/&from=\d+/, "");

async function get(url, signal) {
  try {
    const reply = await fetch(url, { cache: "no-store", signal });
    // A proxy's error page is not JSON.
    const body = reply.ok ? await reply.json() : await reply.json().catch(() => ({}));
    return reply.ok ? { data: body } : { error: body.error ?? `HTTP ${reply.status}` };
  } catch {
    return { error: "this member does not answer" };
  }
}
