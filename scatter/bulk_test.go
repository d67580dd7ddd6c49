package scatter_test

import "testing"

func TestAKindWithLargeResultsIsNotSplit(t *testing.T) {
	f := newFleet(t, source(replicated(1000, 0, 1)...), noHedges).learn(1000)
	for _, c := range []struct{ size, least, most int }{{100, 20, 50}, {4 << 20, 2, 5}, {10 << 20, 1, 1}} {
		f.ask(all)
		f.Sized(c.size)
		f.run(all)
		if n := f.wantAll(1000).Requests; n < c.least || n > c.most {
			t.Errorf("with results of %d bytes, %d requests; want %d to %d", c.size, n, c.least, c.most)
		}
	}
}

func TestASplitQueryBeginsAgainUnsplitOnceAndKeepsNothing(t *testing.T) {
	f := newFleet(t, source(replicated(1000, 0, 1)...), noHedges).learn(1000)
	pieces := f.ask(all).requests()
	f.answer(pieces[0], ms)
	if !f.Unsplit(f.now) || f.Awaits(pieces[1].Ticket) {
		t.Fatal("the pieces were not withdrawn")
	}
	f.answer(pieces[1], ms)
	f.answer(f.one(), ms)
	if f.wantAll(1000); f.Unsplit(f.now) {
		t.Fatal("it began a third time")
	}
	if f.run(firstOf(1)); f.Unsplit(f.now) {
		t.Fatal("a query of one request began again")
	}
}
