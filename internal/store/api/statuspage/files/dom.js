// Every element is made here, and strings only ever become text nodes.

export function element(tag, className, ...children) {
  const e = document.createElement(tag);
  if (className) e.className = className;
  e.append(...children);
  return e;
}

export function shape(tag, attributes, ...children) {
  const e = withAttributes(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes);
  e.append(...children);
  return e;
}

// show makes parent's content that of children. The focus follows its link if the rows move. If what
// it was on has gone, it goes to the section's heading, so that Enter never opens something else.
export function show(parent, ...children) {
  const focused = document.activeElement;
  if (focused === parent || !parent.contains(focused)) {
    patch(parent, children);
    return;
  }
  const [href, row] = [focused.getAttribute("href"), rowName(focused)];
  patch(parent, children);
  if (focused.isConnected && focused.getAttribute("href") === href && rowName(focused) === row) return;
  const same = linksIn(parent, href);
  const heading = parent.closest("details")?.querySelector("summary") ?? $("main");
  (same.find((a) => rowName(a) === row) ?? same[0] ?? heading).focus({ preventScroll: true });
}

const rowName = (e) => e.closest("tr")?.querySelector(".first")?.textContent;

export const linksIn = (parent, href) => [...parent.querySelectorAll("a")].filter((a) => a.getAttribute("href") === href);

// patch alters only the nodes that differ, so that a selection lasts as long as
// what it is on, and never holds back an update.
function patch(parent, children) {
  const wanted = [...element("div", "", ...children).childNodes];
  const present = [...parent.childNodes];
  present.slice(wanted.length).forEach((node) => node.remove());
  wanted.forEach((next, i) => {
    const node = present[i];
    if (!node) parent.append(next);
    else if (node.nodeName !== next.nodeName) node.replaceWith(next);
    else if (!node.isEqualNode(next)) alter(node, next);
  });
}

function alter(node, next) {
  if (node.nodeType === Node.TEXT_NODE) {
    node.data = next.data;
    return;
  }
  for (const name of node.getAttributeNames()) if (!next.hasAttribute(name)) node.removeAttribute(name);
  for (const name of next.getAttributeNames()) node.setAttribute(name, next.getAttribute(name));
  patch(node, [...next.childNodes]);
}

export function withAttributes(e, attributes) {
  for (const [name, value] of Object.entries(attributes)) e.setAttribute(name, value);
  return e;
}

// table takes columns of {title, cell(row), style, number, wide}, where style is a class or gives one.
// On a phone each row is a card, in which a cell carries its own title and an empty one is left out.
export function table(columns, rows) {
  const kind = (c) => (c.number ? "number" : c.wide ? "wide" : "");
  const cell = (c, row) => {
    const style = typeof c.style === "function" ? c.style(row) : c.style;
    const content = [c.cell(row)].flat(Infinity).filter((part) => part !== "");
    return withAttributes(element("td", `${kind(c)} ${style ?? ""}`, ...content), { "data-title": c.title });
  };
  return element("table", "",
    element("thead", "", element("tr", "", ...columns.map((c) => element("th", kind(c), c.title)))),
    element("tbody", "", ...rows.map((row) => element("tr", "", ...columns.map((c) => cell(c, row))))));
}

export const $ = (selector) => document.querySelector(selector);

export const joined = (parts, separator) => parts.flatMap((part, i) => (i ? [separator, part] : [part]));
