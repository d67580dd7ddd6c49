package hybrid

import (
	"testing"

	"github.com/tidemark/tidemark/placement"
)

func TestTheSwappedTimesNeverLoseAPeriod(t *testing.T) {
	for _, c := range []struct {
		had        string
		start, end int64
		want       string
	}{
		{"", 0, 100, "0..100"},
		{"0..100", 100, 200, "0..200"},
		{"200..300", placement.NoStart, -5, "..-5,200..300"},
		{"1970-01-01T00:00:01Z..2000", 0, 1, "0..1,1000..2000"},
		{"yesterday", 0, 1, ".."},
	} {
		if got := WithSwapped(c.had, c.start, c.end); got != c.want {
			t.Errorf("%+v: got %q", c, got)
		}
	}
	text := ""
	for i := range int64(100) {
		text = WithSwapped(text, 1e14+20*i, 1e14+20*i+10)
	}
	for i := range int64(100) {
		if !ParseSwapped(text).has(span{1e14 + 20*i, 1e14 + 20*i + 10}) || len(text) > 1024 {
			t.Fatalf("period %d, in %q", i, text)
		}
	}
}
