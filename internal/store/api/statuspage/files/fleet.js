// The parts of the page that come from /v1/cluster: the tiles, and the lists of nodes and tables.

import { $, element, show, table, withAttributes } from "./dom.js";
import { matches, place, serverLink, tableLink } from "./place.js";
import { countedPager, fill, from, note, pageSize } from "./section.js";
import { count, moment, settings, size, span, visible } from "./text.js";
import { refusedColumn } from "./work.js";

// A server is slow if it takes twice as long as routers expect, or keeps requests waiting.
const SLOW_PACE = 2;
const SLOW_WAIT_MS = 100;
// It is full if its workers are nearly always busy, or it turns requests away.
const FULL_BUSY = 0.9;
const PROMISE_MS = 2000;

const slowness = ({ load }) => (load ? Math.max(load.pace / SLOW_PACE, load.wait_ms / SLOW_WAIT_MS) : 0);
const isSlow = (s) => s.state !== "down" && slowness(s) >= 1;

const memberState = (m) => (!m.reachable ? "unreachable" : !m.ready ? "not ready" : m.reason ? "troubled" : m.leader ? "leader" : "ready");
const routerState = (r) => (!r.connected ? "disconnected" : !r.ready ? "not ready" : r.stale ? "stale" : "fresh");
const isFull = (s) => s.load?.busy >= FULL_BUSY || s.work?.refusals > 0;
const isStrained = (s) => isSlow(s) || (s.state !== "down" && isFull(s));
const serverState = (s) => (s.state !== "up" ? s.state : s.disk?.free < s.disk?.keep_free ? "low on disk" : isSlow(s) ? "slow" : isFull(s) ? "full" : "up");
const TONES = { leader: "good", ready: "good", fresh: "good", up: "good", slow: "warn", full: "warn", "low on disk": "warn", draining: "warn", stale: "warn", troubled: "warn" };
const tone = (state) => TONES[state] ?? "bad";
const trouble = (state) => ["good", "warn", "bad"].indexOf(tone(state));

// stateColumn puts what is not live in the past tense.
export const stateColumn = (title, stateOf, live) => ({ title, cell: (n) => (live ? "" : "was ") + stateOf(n), style: (n) => tone(stateOf(n)) });

const known = (n) => n.version > 0 || n.digest;
const nameColumn = (cell) => ({ title: "Name", cell, style: "name first" });
const noteColumn = (title, cell) => ({ title, cell, wide: true, style: "name" });
const problemColumn = (title, value) => ({ title, number: true, cell: (row) => (value(row) ? count(value(row)) : ""), style: "bad" });
const lagColumn = {
  title: "Lag", number: true, style: (n) => (n.lag_ms > PROMISE_MS ? "bad" : ""),
  cell: (n) => (!known(n) ? "" : n.lag ? `${count(n.lag)} (${span(n.lag_ms)})` : "0"),
};
const buildColumn = { title: "Build", cell: (n) => visible(n.build ?? ""), style: "name detail" };
const progressColumns = [
  { title: "Version", number: true, cell: (n) => (known(n) ? String(n.version) : "") },
  lagColumn,
  { title: "Digest", cell: (n) => n.digest || "", style: "digest" },
  buildColumn,
];
const loadColumns = [
  { title: "Wait", number: true, cell: ({ load }) => (load ? span(load.wait_ms) : ""), style: (s) => (s.load?.wait_ms >= SLOW_WAIT_MS ? "warn" : "") },
  { title: "Pace", number: true, cell: ({ load }) => (load?.pace ? `${load.pace.toFixed(1)}×` : ""), style: (s) => (s.load?.pace >= SLOW_PACE ? "warn" : "") },
  { title: "Busy", number: true, cell: ({ load }) => (load ? `${Math.round(100 * load.busy)}%` : ""), style: (s) => (s.load?.busy >= FULL_BUSY ? "warn" : "") },
  refusedColumn((s) => s.work?.refusals),
  { title: "Mostly for", cell: (s) => (s.work?.table && serverState(s) !== "up" ? tableLink(s.work.table) : ""), style: "name" },
];

// list shows a page of the rows, worst first. While the reader looks for something, a list without it is left out.
// So is an empty list of troubles.
function list(id, title, rows, columns, badness, old, ofTroubles = false) {
  const narrowed = Object.values(place()).some(Boolean);
  const worst = rows.toSorted((a, b) => badness(b) - badness(a));
  const pager = countedPager(id, rows.length);
  fill(id, { title: `${title} (${count(rows.length)})`, old, hidden: (narrowed || ofTroubles) && !rows.length },
    rows.length ? table(columns, worst.slice(from(id), from(id) + pageSize())) : note("None yet."), pager);
}

// withWork gives each server its line of /v1/top, if it is among the busiest.
function withWork(servers, busiest) {
  const work = new Map(busiest.map((line) => [line.server, line]));
  return servers.map((s) => ({ ...s, work: work.get(s.server) }));
}

// showLists takes the servers that work hardest for the chosen table or server, or for any if none is chosen.
export function showLists(view, busiest, old) {
  const { q, table: onlyTable, server: onlyServer, segment } = place();
  // The table or server chosen narrows segments and changes. A name that is typed is found among all nodes and tables.
  const wanted = (name, chosen) => name === chosen || (q.trim() ? matches(name) : !onlyTable && !onlyServer);
  const live = old === undefined;
  const node = (n) => wanted(n.name);
  list("members", "Store members", view.members.filter(node), [
    nameColumn((m) => visible(m.name)), stateColumn("State", memberState, live), ...progressColumns, noteColumn("Note", (m) => m.reason || m.url),
  ], (m) => trouble(memberState(m)), old);
  list("routers", "Routers", view.routers.filter(node), [
    nameColumn((r) => visible(r.name)), stateColumn("State", routerState, live), ...progressColumns,
    noteColumn("Note", (r) => (r.connected ? (r.url ?? "") : `last seen ${span(view.time - r.last_seen)} ago`)),
  ], (r) => 2 * trouble(routerState(r)) + (r.lag_ms > PROMISE_MS), old);
  list("tables", "Tables", view.tables.filter((t) => !segment && wanted(t.table, onlyTable)), [
    nameColumn((t) => tableLink(t.table)),
    { title: "Segments", number: true, cell: (t) => (t.settings?.history_table ? "hybrid" : count(t.segments)) },
    problemColumn("Unavailable", (t) => t.unavailable),
    problemColumn("Short of replicas", (t) => t.short),
    noteColumn("Settings", (t) => settings(t.settings)),
  ], (t) => (t.unavailable ? 1e9 + t.unavailable : t.short), old);
  const behind = (view.behind ?? []).filter((t) => !segment && wanted(t.table, onlyTable));
  list("behind", "Tables behind their source", behind, [
    nameColumn((t) => tableLink(t.table)), { title: "State", cell: (t) => (live ? "" : "was ") + t.state, style: "warn" },
    { title: "Since", cell: (t) => (t.since ? `${moment(t.since)} (${span(Math.max(0, view.time - t.since))})` : "") },
    noteColumn("Why", (t) => t.why),
  ], () => 0, old, true);
  // Sound servers keep their order, so that the rows do not shuffle each second.
  const badness = (s) => 4 * trouble(serverState(s)) + (isSlow(s) ? 2 - 1 / slowness(s) : 0) + Math.sign(s.offline) / 2;
  const strained = (s) => onlyTable && !segment && s.work && serverState(s) !== "up";
  list("servers", "Servers", withWork(view.servers, busiest).filter((s) => wanted(s.server, onlyServer) || strained(s)), [
    nameColumn((s) => serverLink(s.server)), stateColumn("State", serverState, live), ...loadColumns, lagColumn,
    { title: "Replicas", number: true, cell: (s) => count(s.replicas) },
    problemColumn("Offline", (s) => s.offline), buildColumn,
    noteColumn("Note", (s) => [s.failing && `${count(s.failing)} cannot be loaded`, s.loading && `loading ${count(s.loading)}`,
      s.lagging && `${count(s.lagging)} lagging`, s.disk && `${size(s.disk.free)} free`, s.address, s.zone, s.tier, s.unheard && "unheard", s.external && "external"].filter(Boolean).join(" · ")),
  ], badness, old);
}

export function showTiles(view, busiest, old) {
  const tile = (section, title, text, style) =>
    withAttributes(element("button", "", element("span", "quiet", title), " ", element("strong", style, text)), { "data-jump": section });
  const share = (section, title, nodes, isWell) => {
    const well = nodes.filter(isWell).length;
    return tile(section, title, `${count(well)} of ${count(nodes.length)}`, well < nodes.length ? "warn" : "");
  };
  const problem = (section, title, n, style) => tile(section, title, count(n), n ? style : "");
  const lag = Math.max(0, ...[...view.members, ...view.routers].map((n) => n.lag_ms));
  // A large fleet's replicas are counted less often than it changes.
  const counted = view.counted < view.version ? ` at version ${view.counted}` : "";
  $("#tiles").classList.toggle("old", old !== undefined);
  show($("#tiles"),
    share("members", "Members ready", view.members, (m) => m.ready),
    share("routers", "Routers fresh", view.routers, (r) => routerState(r) === "fresh"),
    share("servers", "Servers up", view.servers, (s) => s.state === "up"),
    view.servers.some((s) => s.load)
      ? problem("servers", "Slow or full servers", withWork(view.servers, busiest).filter(isStrained).length, "warn")
      : tile("servers", "Slow or full servers", "unknown", "quiet"),
    tile("tables", "Segments", count(view.tables.reduce((sum, t) => sum + t.segments, 0))),
    problem("unavailable", `Unavailable${counted}`, view.unavailable.count, "bad"),
    problem("short", "Short of replicas", view.short.count, "warn"),
    ...(view.behind ? [problem("behind", "Tables behind", view.behind.length, "warn")] : []),
    tile("routers", "Worst lag", span(lag), lag > PROMISE_MS ? "bad" : ""));
}
