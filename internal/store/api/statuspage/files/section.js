// A folding section with a heading, rows, and buttons to page through them.

import { $, element, show, withAttributes } from "./dom.js";
import { recall, remember } from "./place.js";
import { count, span } from "./text.js";

export const phone = matchMedia("(max-width: 44rem)");
export const pageSize = () => (phone.matches ? 5 : 10);

// starts gives where each page of a section starts, from the second to the one shown.
const starts = (id) => recall().starts?.[id] ?? [];
const setStarts = (id, stack) => remember({ starts: { ...recall().starts, [id]: stack } });

export const from = (id) => starts(id).at(-1) ?? 0;
export const rewind = () => remember({ starts: {} });

// turn follows a paging button. One that is pressed again before its page has come is ignored.
export function turn({ section, to }) {
  if (to === "back") setStarts(section, starts(section).slice(0, -1));
  else if (Number(to) && Number(to) !== from(section)) setStarts(section, [...starts(section), Number(to)]);
}

// pager gives buttons for the page before, and for the one that starts at next, if there is one.
export function pager(id, text, next, [backText, nextText] = ["Previous", "Next"]) {
  if (!from(id) && !next) return "";
  // A button that is really disabled would lose the focus.
  const button = (label, to, enabled) =>
    withAttributes(element("button", "", label), { "data-section": id, "data-to": to, "aria-disabled": !enabled });
  return element("p", "pager", element("span", "quiet", text), button(backText, "back", from(id)), button(nextText, next, next));
}

// countedPager is for a list whose length is known, and whose rows on show begin at start. A list that has shrunk starts again.
export function countedPager(id, total, start) {
  if (from(id) && from(id) >= total) setStarts(id, []);
  const first = start ?? from(id);
  const end = Math.min(first + pageSize(), total);
  return pager(id, `${count(first + 1)} to ${count(end)} of ${count(total)}`, end < total ? end : 0);
}

// isHeld says that the mouse is on the list of changes, whose rows would move from under a click.
// The list is then not fetched, and so is soon marked as not live.
export const isHeld = (id) => id === "changes" && mouse && $("#changes tbody:hover") !== null;
let mouse = false;
addEventListener("pointerover", (event) => (mouse = event.pointerType === "mouse"));

// focusedVersion is that of the change which the keyboard is on, if any.
export const focusedVersion = () => keyboard && Number(document.activeElement?.closest("#changes tbody tr")?.cells[0].textContent);
let keyboard = true;
addEventListener("pointerdown", () => (keyboard = false));
addEventListener("keydown", () => (keyboard = true));

export const note = (text) => element("p", "quiet", text);

// fill shows a section. old is how old its content is in ms, or undefined if that is live.
export function fill(id, { title, old, hidden = false }, ...content) {
  const section = $(`#${id}`);
  section.hidden = hidden;
  section.classList.toggle("old", old !== undefined);
  const tag = old === undefined ? "" : element("span", "tag", old > 0 ? `not live: ${span(old)} old` : "not live");
  show(section.querySelector("summary"), element("h2", "", title), tag);
  show(section.querySelector(".rows"), ...content);
}
