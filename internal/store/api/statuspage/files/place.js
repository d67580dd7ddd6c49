// What the reader is looking at. It is kept in the address, so that it can be sent to a colleague.

import { element, withAttributes } from "./dom.js";
import { visible } from "./text.js";

// place returns the text searched for, and the table, server and segment chosen. Each may be empty.
export function place() {
  const given = new URLSearchParams(location.hash.slice(1));
  return Object.fromEntries(["q", "table", "server", "segment"].map((key) => [key, given.get(key) ?? ""]));
}

// What is remembered stays with this entry of the browser's history, so that Back restores it.
export const recall = () => history.state ?? {};
export const remember = (more) => history.replaceState({ ...recall(), ...more }, "");

export const address = (to) => `#${new URLSearchParams(Object.entries(to).filter(([, value]) => value))}`;

export const link = (text, to) => withAttributes(element("a", "", text), { href: address(to) });
export const tableLink = (table) => link(visible(table), { table });
export const serverLink = (server) => link(visible(server), { server });
export const segmentLink = ({ table, segment }) => link(visible(segment), { table, segment });

// matches reports whether a name has the text searched for.
export const matches = (name) => name.toLowerCase().includes(place().q.trim().toLowerCase());
