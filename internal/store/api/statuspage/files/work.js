// The parts of the page that come from /v1/top: who takes the work, and what the balancer does about it.

import { $, element, show, table } from "./dom.js";
import { matches, place, serverLink, tableLink } from "./place.js";
import { fill, note } from "./section.js";
import { count, rate, size, span, visible } from "./text.js";

const MOST_LINES = 5;
const BALANCER_SILENT_MS = 10e3;

export const refusedColumn = (refusals) => ({ title: "Refused/s", number: true, cell: (row) => (refusals(row) ? rate(refusals(row)) : ""), style: "bad" });

// showRefusals says under the tiles that servers are turning work away, and whose it is.
export function showRefusals(source, viewAge) {
  const [top, live] = [source.data, source.live && viewAge === undefined];
  const worst = top?.tables.toSorted((a, b) => b.refusals - a.refusals)[0];
  $("#refusals").hidden = !live || !top?.total.refusals;
  if ($("#refusals").hidden) return;
  show($("#refusals"), `Servers are refusing ${rate(top.total.refusals)} requests a second`,
    ...(worst?.refusals ? [", most of all for table ", tableLink(worst.table), " on ", serverLink(worst.server)] : []), ".");
}

function describeBalancer(b) {
  if (!b) return [note("No balancer has reported.")];
  const copying = (c) => element("p", "name", `Copying ${count(c.segments)} of the segments of `, tableLink(c.table),
    c.partition === undefined ? "" : `, partition ${c.partition},`, " to ", serverLink(c.to), ...(c.from ? [", to relieve ", serverLink(c.from)] : []), ".");
  return [
    b.age_ms > BALANCER_SILENT_MS ? element("p", "warn", `It has been silent for ${span(b.age_ms)}. This is its last word.`) : "",
    element("p", "", `Extra copies: ${count(b.extra)} of ${count(b.budget)} (${size(b.extra_bytes)} of ${size(b.budget_bytes)}). Loads pending: ${count(b.loading)}.`),
    ...(b.copying ?? []).map(copying),
    ...(b.problems ?? []).map((problem) => element("p", "warn name", problem)),
  ];
}

// showWork takes the source of /v1/top for the chosen table or server, and the age of the view if that is not live.
export function showWork(source, viewAge) {
  const top = source.data;
  const old = source.live ? viewAge : Math.max(source.age, 0);
  if (!top) {
    fill("work", { title: "Work", hidden: true });
    return;
  }
  const { q, table: onlyTable, server: onlyServer, segment } = place();
  const wanted = (l) => onlyServer || onlyTable || matches(l.table) || matches(l.client ?? "");
  const breakdown = (title, lines, part) => {
    const rows = lines.filter(wanted).slice(0, MOST_LINES);
    return !rows.length ? "" : table([
      { title, cell: (l) => [tableLink(l.table), part(l)], style: "name first" },
      { title: "Workers", number: true, cell: (l) => l.work.toFixed(2) },
      { title: "Share", number: true, cell: (l) => (top.total.work ? `${Math.round((100 * l.work) / top.total.work)}%` : "") },
      refusedColumn((l) => l.refusals),
      { title: "Heaviest on", cell: (l) => serverLink(l.server), style: "name" },
    ], rows);
  };
  const lists = [
    breakdown("Table", top.tables, () => ""),
    breakdown("Partition", top.partitions, (l) => ` / ${l.partition}`),
    breakdown("Client", top.clients.filter((l) => l.client), (l) => ` / ${visible(l.client)}`),
  ].filter(Boolean);
  const narrowed = q || onlyTable || onlyServer;
  const limit = top.total.workers ? ` of ${count(top.total.workers)}` : "";
  fill("work", { title: `Work (${top.total.work.toFixed(1)}${limit} workers)`, old, hidden: Boolean(segment) || (!lists.length && Boolean(narrowed || !top.balancer)) },
    element("div", "", ...lists), element("h3", "", "Balancer"), ...describeBalancer(top.balancer));
}
