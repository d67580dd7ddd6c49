// Joins the sources to the sections, and says at the top whether the page is live.

import { $, linksIn, show } from "./dom.js";
import { showLists, showTiles } from "./fleet.js";
import { address, link, place, recall, remember, serverLink, tableLink } from "./place.js";
import * as plot from "./plot.js";
import { isPressed } from "./press.js";
import { keepsFocus, showSearch, urls } from "./searches.js";
import { isHeld, phone, rewind, turn } from "./section.js";
import { Source } from "./source.js";
import { span } from "./text.js";
import { showRefusals, showWork } from "./work.js";

// The page is drawn by the clock too, so that it is marked old even while a request hangs.
const TICK_MS = 250;
const TYPING_MS = 200;

const cluster = new Source(heard, { rests: false });
const work = new Source(render, { rests: false });
const chosenWork = new Source(render, { rests: false });
const searches = Object.fromEntries(Object.keys(urls()).map((id) => [id, new Source(render, { rests: true, accepts: id === "changes" ? keepsFocus : undefined })]));

function heard() {
  const view = cluster.data;
  if (!cluster.error) {
    for (const key of ["members", "routers", "servers", "tables"]) view[key] ??= [];
    if (view.quorum) {
      plot.record(view);
      // A segment's own reply also has what its servers say, which changes without a version.
      for (const id of ["unavailable", "short", "segments", "changes"]) searches[id].confirm(view.version, cluster.at);
    }
  }
  render();
}

// warning says why the page is not live, or is empty.
function warning() {
  const view = cluster.data;
  if (!view) return cluster.error && `No view: ${cluster.error}.`;
  if (!cluster.live) return `Not live: ${cluster.error || "this member does not answer"}. What is below is ${span(Math.max(cluster.age, 0))} old.`;
  return view.quorum ? "" : "Not live: this member cannot reach a quorum, so what is below may be out of date.";
}

function showBanner(text) {
  const web = (m) => /^https?:\/\//.test(m.url) && new URL(m.url).host !== location.host;
  const others = (cluster.data?.members ?? []).filter(web).flatMap((m) => {
    const other = link(m.name, {});
    other.href = `${m.url}/${location.hash}`;
    return [" ", other];
  });
  $("#banner").hidden = !text;
  show($("#banner"), text, others.length ? " Try" : "", ...others);
  document.title = text ? "Not live · Tidemark" : "Tidemark";
}

function showScope(view) {
  const { table, server } = place();
  $("#scope").hidden = !table && !server;
  $("main").classList.toggle("narrowed", Object.values(place()).some(Boolean));
  const chosen = table
    ? [!view || view.tables.some((t) => t.table === table) ? "Table " : "There is no table ", tableLink(table)]
    : [!view || view.servers.some((s) => s.server === server) ? "Server " : "There is no server ", serverLink(server)];
  show($("#scope"), ...chosen, " · ", link("Show everything", {}));
}

// render keeps the focus on the page if what had it is hidden.
function render() {
  if (isPressed()) return;
  const focused = document.activeElement;
  draw();
  if (focused?.closest("[hidden]")) $("main").focus({ preventScroll: true });
}

// workHere gives the work of the chosen table or server, or else the cluster's.
function workHere() {
  const { table, server } = place();
  chosenWork.aim(table || server ? `v1/top?${new URLSearchParams(server ? { server } : { table })}` : "");
  return chosenWork.url ? chosenWork : work;
}

const busiest = (source) => (source.live ? source.data.servers : []);

function draw() {
  const [view, text] = [cluster.data, warning()];
  // Without a quorum the view is old, but nobody knows by how much.
  const old = !text ? undefined : cluster.live ? 0 : Math.max(cluster.age, 0);
  showBanner(text);
  showScope(view);
  const here = workHere();
  for (const [id, url] of Object.entries(urls(view))) {
    searches[id].aim(url);
    showSearch(id, searches[id], view, old);
  }
  if (!view) return;
  show($("#head"), `${text ? "Was at version" : "Live, version"} ${view.version}`);
  show($("footer"), `Store ${view.identity} · digest ${view.digest}`);
  showTiles(view, busiest(work), old);
  showRefusals(work, old);
  showLists(view, busiest(here), old);
  showWork(here, old);
  $("#lag").classList.toggle("old", Boolean(text));
  plot.draw($("#lag"), !text);
  returnToLink();
}

// returning is the link by which the reader left this place, until the sections have been filled again.
let returning;

function returnToLink() {
  if (!returning || Object.values(searches).some((source) => source.url && source.awaited && !source.error)) return;
  if (document.activeElement === $("main")) linksIn($(`#${returning.section}`), returning.href)[0]?.focus();
  returning = undefined;
}

function tick() {
  render();
  cluster.poll();
  if (!document.hidden) for (const source of [work, chosenWork]) source.poll();
  // The view is cheap and feeds the plot. Searches wait until somebody looks.
  for (const [id, source] of Object.entries(searches)) {
    if (!document.hidden && (source.awaited || !isHeld(id))) source.poll();
  }
}

function moved() {
  rewind();
  tick();
}

let typing;
$("#search").addEventListener("input", () => {
  clearTimeout(typing);
  typing = setTimeout(() => {
    // A segment's table is in the address only to name the segment, so a search leaves both.
    history.replaceState(null, "", address({ ...(place().segment ? {} : place()), q: $("#search").value }));
    moved();
  }, TYPING_MS);
});
addEventListener("hashchange", () => {
  $("#search").value = place().q;
  scrollTo(0, 0);
  $("main").focus({ preventScroll: true });
  returning = recall().left;
  tick();
});
$("main").addEventListener("click", ({ target }) => {
  const asked = target.closest("button")?.dataset;
  const [href, section] = [target.closest("a")?.getAttribute("href"), target.closest("details")?.id];
  if (href && section) {
    remember({ left: { section, href } });
  } else if (asked?.jump) {
    // A tile counts the whole cluster, so it leads to the whole list.
    history.pushState(null, "", address({}));
    $("#search").value = "";
    moved();
    const list = $(`#${asked.jump}`);
    list.open = true;
    list.scrollIntoView();
    list.querySelector("summary").focus({ preventScroll: true });
  } else if (asked?.section) {
    turn(asked);
    tick();
  }
});
phone.addEventListener("change", moved);
document.addEventListener("visibilitychange", tick);

$("#search").value = place().q;
cluster.aim("v1/cluster");
work.aim("v1/top");
setInterval(tick, TICK_MS);
tick();
