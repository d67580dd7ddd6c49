// A browser drops a click if its link moves between the press and the release, and follows the wrong link
// if the row is rewritten. So the page is not drawn during a press.

// A longer press does not keep the page from saying that it is not live.
const LONGEST_MS = 1000;

let until = 0;
addEventListener("pointerdown", () => (until = performance.now() + LONGEST_MS));
for (const end of ["pointerup", "pointercancel"]) addEventListener(end, () => (until = 0));

export const isPressed = () => performance.now() < until;
