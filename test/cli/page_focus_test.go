package cli

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

// focus puts the keyboard's focus on the first link or button with exactly this text. A hidden one has its
// text too, but takes no focus, so this waits until the focus is there.
func (b tab) focus(section, text string) {
	b.t.Helper()
	b.holds("the page offers "+text, fmt.Sprintf(
		`(e => (e?.focus(), e === document.activeElement))([...document.querySelectorAll("%s :is(a, button)")].find(e => e.innerText === %q))`, section, text))
}

func (b tab) enter() {
	b.t.Helper()
	must(b.t, chromedp.Do(b.ctx, chromedp.KeyEvent("\r")))
}

// focused checks at once where the focus is, as "section: text".
func (b tab) focused(want string) {
	b.t.Helper()
	if got := evaluate[string](b, "("+focusText+")()"); got != want {
		b.t.Fatalf("the focus is on %.80q, want %q", got, want)
	}
}

const focusText = `() => document.activeElement.closest("details")?.id + ": " + document.activeElement.innerText`

func TestTheStatusPageKeepsTheFocusWhilePaging(t *testing.T) {
	t.Parallel()
	open := browser(t)
	c, _ := start(t, clustertest.Options{Stores: 1, Routers: 1})
	for _, name := range numbered("click-", 25) {
		strand(t, c, "clicks", name)
	}
	page := open(c.Node("store:0").URL + "/#table=clicks")
	for _, step := range []struct{ section, button, shows string }{
		{"segments", "Next", "11 to 20 of 25"},
		{"segments", "Next", "21 to 25 of 25"},
		{"segments", "Next", "21 to 25 of 25"}, // There is no more, and the button keeps the focus.
		{"segments", "Previous", "11 to 20 of 25"},
		{"segments", "Previous", "1 to 10 of 25"},
		{"changes", "Older", "click-010"},
		{"changes", "Older", "click-000"},
		{"changes", "Newer", "click-010"},
		{"changes", "Newer", "click-024"},
	} {
		page.focus("#"+step.section, step.button)
		page.enter()
		page.shows("#"+step.section, step.shows)
		page.focused(step.section + ": " + step.button)
	}
}

func TestTheStatusPageKeepsTheFocusThroughLiveUpdates(t *testing.T) {
	t.Parallel()
	open := browser(t)
	c, _ := start(t, clustertest.Options{Stores: 1, Routers: 1})
	strand(t, c, "clicks", "first")
	page := open(c.Node("store:0").URL)

	page.focus("#changes", "first")
	strand(t, c, "clicks", "second")
	page.shows("#changes tbody tr", "second")
	page.focused("changes: first")

	// More changes come than a page holds.
	for _, name := range numbered("later-", 12) {
		strand(t, c, "clicks", name)
	}
	page.shows("#tiles", "Segments 63")
	page.holds("the list has moved on, or says that it has not", `/later-011|not live/.test(document.querySelector("#changes").innerText)`)
	page.focused("changes: first")

	// The rows change places.
	page.focus("#servers", server(1))
	page.shows("#changes", "later-011")
	c.Node(server(3)).Kill()
	page.shows("#servers tbody tr", server(3)+" down")
	page.focused("servers: " + server(1))

	// The row goes, and the focus stays close by, on nothing that Enter would open by mistake.
	page.search("first")
	page.shows("#unavailable", "(1)")
	page.focus("#segments", "first")
	clustertest.Apply(t, c, client.Op{Op: client.OpDrop, Segment: client.Segment{Table: "clicks", Name: "first"}})
	page.shows("#segments", "No segment matches")
	page.focused("segments: Segments (0)")
}

func TestTheStatusPageGoesBackToThePageThatWasLeft(t *testing.T) {
	t.Parallel()
	open := browser(t)
	c, _ := start(t, clustertest.Options{Stores: 1, Routers: 1})
	page := open(c.Node("store:0").URL + "/#table=orders")
	for _, rows := range []string{"11 to 20", "21 to 30", "31 to 40"} {
		page.click("#segments", "Next")
		page.shows("#segments .pager", rows)
	}
	chosen := page.texts("#segments td.first")[7]
	page.focus("#segments", chosen)
	page.enter()
	page.shows("#segment", "It is available")
	evaluate[bool](page, `history.back(), true`)
	page.shows("#segments .pager", "31 to 40")
	page.holds("the focus is back on the segment", fmt.Sprintf("(%s)() === %q", focusText, "segments: "+chosen))
	page.inSight(":focus")
	page.click("#segments", "Previous")
	page.shows("#segments .pager", "21 to 30")
}
