// The parts of the page that the member searches for: segments, one segment, and changes.

import { element, joined, table } from "./dom.js";
import { stateColumn } from "./fleet.js";
import { place, segmentLink, serverLink, tableLink } from "./place.js";
import { countedPager, fill, focusedVersion, from, isHeld, note, pager, pageSize } from "./section.js";
import { count, moment, settings, visible } from "./text.js";

// urls gives the address of each section's content, or nothing for one that is not wanted.
export function urls(view) {
  const { q, table, server, segment } = place();
  const search = (what, id, more) => `page/search/${what}?${new URLSearchParams({ q, table, server, rows: pageSize(), from: from(id), ...more })}`;
  // The view's count can trail its version. Unless it is current and zero, look.
  const troubled = (id) => (segment || !view || (view[id].count === 0 && view.counted === view.version) ? "" : search("segments", id, { [id]: "" }));
  return {
    segment: segment ? `v1/segment?${new URLSearchParams({ table, segment })}` : "",
    unavailable: troubled("unavailable"),
    short: troubled("short"),
    segments: !segment && (q.trim() || table || server) ? search("segments", "segments") : "",
    changes: segment ? "" : search("changes", "changes"),
  };
}

const servers = (names) => joined(names.map(serverLink), ", ");
const listed = (s) => [...s.replicas, ...(s.offline ?? [])];
const range = (s) => (s.growing ? "growing" : s.start === undefined && s.end === undefined ? "" : `${s.start === undefined ? "any" : moment(s.start)} to ${s.end === undefined ? "any" : moment(s.end)}`);

function segmentColumns(view) {
  const down = new Set(view.servers.filter((s) => s.state === "down").map((s) => s.server));
  const replica = (s, name) => {
    const fault = down.has(name) ? "down" : s.replicas.includes(name) ? "" : "offline";
    return [serverLink(name), fault ? element("span", "bad", ` ${fault}`) : ""];
  };
  return [
    { title: "Table", cell: (s) => tableLink(s.table), style: "name" },
    { title: "Segment", cell: segmentLink, style: "name first" },
    { title: "Listed on", wide: true, cell: (s) => joined(listed(s).map((name) => replica(s, name)), ", "), style: "name" },
    { title: "Partition", number: true, cell: (s) => String(s.partition ?? "") },
    { title: "Range (UTC)", cell: range, style: "detail" },
  ];
}

function showSegments(id, title, { data }, old, view) {
  const buttons = countedPager(id, data.total, data.from);
  fill(id, { title: `${title} (${count(data.total)})`, old, hidden: id !== "segments" && !data.total },
    data.total ? table(segmentColumns(view), data.segments) : note("No segment matches."), buttons);
}

function describeEdit({ before, after, other_data: otherData }) {
  const s = after ?? before;
  const subject = [tableLink(s.table), " / ", segmentLink(s)];
  if (!before) return [subject, " added on ", servers(listed(after))];
  if (!after) return [subject, " removed"];
  const lacking = (names, others) => names.filter((name) => !others.includes(name));
  const parts = [
    ["now on ", lacking(after.replicas, before.replicas)],
    ["offline on ", lacking(after.offline ?? [], before.offline ?? [])],
    ["taken off ", lacking(listed(before), listed(after))],
  ].filter(([, names]) => names.length).map(([words, names]) => [words, servers(names)]);
  if (otherData) parts.unshift("has new data");
  return [subject, " ", parts.length ? joined(parts, "; ") : "changed"];
}

const MOST_SERVERS = 5;

function describeChange(c) {
  const more = (n, what) => (n > 0 ? [`and ${count(n)} more ${what}`] : []);
  const states = Object.entries(c.servers ?? {});
  return [
    ...states.slice(0, MOST_SERVERS).map(([name, state]) => [serverLink(name), " marked ", element("span", state === "down" ? "bad" : "", state)]),
    ...more(states.length - MOST_SERVERS, "servers"),
    ...(c.retired_servers ?? []).map((name) => `${visible(name)} retired`),
    ...(c.dropped_tables ?? []).map((name) => `table ${visible(name)} dropped`),
    ...Object.entries(c.settings ?? {}).map(([name, s]) => [tableLink(name), ` settings: ${settings(s) || "none"}`]),
    ...(c.edits ?? []).map(describeEdit),
    ...more(c.segments - (c.edits?.length ?? 0), "segments"),
  ].map((line) => element("div", "", ...[line].flat(Infinity)));
}

const changeColumns = (describe) => [
  { title: "Version", cell: (c) => String(c.version), style: "first" },
  { title: "Time (UTC)", cell: (c) => (c.time ? moment(c.time) : "") },
  { title: "By", cell: (c) => (c.writer === "roster" ? "the store" : (c.writer ?? "")), style: "name" },
  { title: "What", wide: true, cell: describe, style: "name" },
];

// keepsFocus turns down newer changes that would push the one with the focus off the page.
export const keepsFocus = ({ changes }) => !focusedVersion() || changes.some((c) => c.version === focusedVersion());

function showChanges(id, title, { data }, old) {
  const none = data.older ? `None after version ${data.older} matches.` : "None that the log keeps.";
  const held = isHeld(id) ? ", held under the mouse" : old !== undefined && focusedVersion() ? ", held at the focus" : "";
  fill(id, { title: title + held, old }, data.changes.length ? table(changeColumns(describeChange), data.changes) : note(none),
    pager(id, "", data.older, ["Newer", "Older"]));
}

function showSegment(id, title, { data }, old) {
  const s = data.segment;
  const verdict = !s ? "It is no longer in its table." : data.available ? "It is available." : "It is unavailable: no replica is online on a server that is up and that its table allows.";
  const facts = s ? [range(s), s.partition !== undefined && `partition ${s.partition}`, s.rows && `${count(s.rows)} rows`, s.content && `content ${s.content}`, s.uri] : [];
  const why = (r) => (r.server.state === "down" ? "Its server is down." : r.disabled ? "A writer took it offline." : r.barred ? "Its table requires another zone or tier." : r.problem || (r.state === "online" ? "" : "Its server has not confirmed it."));
  const listing = ({ put }) => (!put ? "removed" : [put[0].replicas.length ? ["online on ", servers(put[0].replicas)] : "online nowhere", put[0].offline ? ["; offline on ", servers(put[0].offline)] : ""]);
  const live = old === undefined;
  fill(id, { title, old },
    element("p", data.available ? "good" : "bad", live ? verdict : `At version ${data.version}: ${verdict}`),
    element("p", "quiet name", facts.filter(Boolean).join(" · ")),
    data.replicas ? table([
      { title: "Server", cell: (r) => serverLink(r.server.server), style: "name first" },
      stateColumn("Server state", (r) => r.server.state, live), { title: "Listed as", cell: (r) => r.state },
      { title: "Why", wide: true, cell: why, style: "name" },
    ], data.replicas) : "",
    element("h3", "", "Its changes"),
    data.changes ? table(changeColumns(listing), data.changes) : note("None that the log keeps."));
}

const SECTIONS = {
  segment: [() => `Segment ${visible(place().segment)}`, showSegment],
  unavailable: [() => "Unavailable segments", showSegments],
  short: [() => "Short of replicas", showSegments],
  segments: [() => "Segments", showSegments],
  changes: [() => "Recent changes", showChanges],
};

// showSearch shows a section. It is live only if its own reply is, and the view that vouches for the member.
export function showSearch(id, source, view, viewAge) {
  const [title, showData] = SECTIONS[id];
  if (!source.data || !view) {
    const quiet = (id === "unavailable" || id === "short") && !view?.[id].count;
    fill(id, { title: title(), hidden: !source.url || quiet }, note(source.error ? `Cannot show this: ${source.error}.` : "Searching…"));
    return;
  }
  showData(id, title(), source, source.live ? viewAge : Math.max(source.age, 0), view);
}
