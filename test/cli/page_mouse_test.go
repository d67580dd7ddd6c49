package cli

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

// aimScript gives the middle of the element that a function finds, or nothing if that is not on show.
// The page may move before the mouse gets there. Until a click reaches the element, presses and
// clicks on anything else are stopped, so that a miss opens nothing.
const aimScript = `(find => {
	window.guard?.abort();
	const e = find();
	if (!e?.checkVisibility()) return [];
	window.guard = new AbortController();
	for (const type of ["mousedown", "click"]) addEventListener(type, event => {
		if (!find()?.contains(event.target)) {
			event.preventDefault();
			event.stopImmediatePropagation();
		} else if (type === "click") guard.abort();
	}, {capture: true, signal: guard.signal});
	e.scrollIntoView({block: "center"});
	const r = e.getClientRects()[0];
	return [r.x + r.width/2, r.y + r.height/2];
})(() => [...document.querySelectorAll("%s :is(a, button, h2)")].find(e => e.innerText === %q))`

// aim waits for the element with exactly this text, and says where it is.
func (b tab) aim(section, text string) (x, y float64) {
	b.t.Helper()
	var at []float64
	until(b.t, "the page offers "+text, func() bool {
		at = evaluate[[]float64](b, fmt.Sprintf(aimScript, section, text))
		return len(at) > 0
	})
	return at[0], at[1]
}

// landed says that a click has reached the element last aimed at.
func (b tab) landed() bool {
	b.t.Helper()
	return evaluate[bool](b, `guard.signal.aborted`)
}

// click uses the mouse, on the element with exactly this text. That element gets exactly one click.
func (b tab) click(section, text string) {
	b.t.Helper()
	until(b.t, "a click reaches "+text, func() bool {
		must(b.t, chromedp.Do(b.ctx, chromedp.MouseClickXY(b.aim(section, text))))
		return b.landed()
	})
}

// point moves the mouse to the middle of an element, where it stays on a tall one if the banner comes or goes.
func (b tab) point(selector string) {
	b.t.Helper()
	b.holds(selector+" is on show", fmt.Sprintf(`Boolean(document.querySelector(%q)?.checkVisibility())`, selector))
	at := evaluate[[2]float64](b, fmt.Sprintf(
		`(e => { e.scrollIntoView({block: "center"}); const r = e.getBoundingClientRect(); return [r.x + r.width/2, r.y + r.height/2] })(document.querySelector(%q))`, selector))
	must(b.t, chromedp.Do(b.ctx, chromedp.MouseEvent("mouseMoved", at[0], at[1])))
}

func TestTheStatusPageKeepsStillDuringAClick(t *testing.T) {
	t.Parallel()
	open := browser(t)
	c, _ := start(t, clustertest.Options{Stores: 1, Routers: 1})
	page := open(c.Node("store:0").URL + "/#table=orders")
	page.shows("#tiles", "Servers up")

	// The test takes the page's clocks, and ends its views at a live one, so that only the test moves the banner.
	evaluate[bool](page, `{
		const [wall, ask] = [Date.now(), fetch];
		window.clock = {wall: 0};
		Date.now = () => wall + clock.wall;
		window.fetch = (url, options) => {
			if (url !== "v1/cluster" || !document.querySelector("#banner").hidden) return ask(url, options);
			clock.steady = 0;
			performance.now = () => clock.steady;
			return new Promise(() => {});
		};
	} true`)
	page.holds("the page has stopped", `clock.steady === 0`)
	// age makes the view so old, and has the page drawn at once.
	age := func(ms int) {
		evaluate[bool](page, fmt.Sprintf(`clock.wall = %d, document.dispatchEvent(new Event("visibilitychange"))`, ms))
	}
	press := func(x, y float64) {
		must(t, chromedp.Do(page.ctx, chromedp.MouseEvent(chromedp.MousePressed, x, y, chromedp.ButtonLeft, chromedp.ClickCount(1))))
	}

	// The banner would push the link from under the mouse.
	x, y := page.aim("#scope", "Show everything")
	press(x, y)
	age(10_000)
	must(t, chromedp.Do(page.ctx, chromedp.MouseEvent(chromedp.MouseReleased, x, y, chromedp.ButtonLeft, chromedp.ClickCount(1))))
	if !page.landed() {
		t.Fatal("the click was lost")
	}
	page.shows("#scope", "(hidden)")
	page.shows("#banner", "Not live")

	// A long press does not pass old data off as live.
	age(0)
	page.shows("#banner", "(hidden)")
	press(1, 1)
	age(10_000)
	evaluate[bool](page, `clock.steady += 1000, true`)
	page.shows("#banner", "Not live")
}
