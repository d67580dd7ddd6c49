package mirror

import (
	"errors"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/sql/source"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAPassBeginsAgainIfAJobsSecondStepComesWhileItWaits(t *testing.T) {
	for name, c := range map[string]struct {
		drops bool
		step  func(*raced)
		want  error
	}{
		"a merged file's part goes":        {false, func(r *raced) { testkit.Check(os.Remove(r.URI("a.parquet"))) }, errUnsettled},
		"a file comes after a drop":        {true, func(r *raced) { r.write("b.parquet", 2) }, errUnsettled},
		"an empty file fills after a drop": {true, func(r *raced) { r.write("empty.parquet", 2) }, errUnsettled},
		"a marker comes after a drop":      {true, func(r *raced) { r.write("_SUCCESS", 2) }, nil},
		"a file comes after an add":        {false, func(r *raced) { r.write("b.parquet", 2) }, nil},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				p, folder := newPass(t)
				folder.after = func(_ int, seen []source.Entry) []source.Entry { return seen }
				folder.write("a.parquet", 1)
				testkit.Check(os.WriteFile(folder.URI("empty.parquet"), nil, 0o600))
				testkit.Check(p.examine(t.Context()))
				p.settle = 3 * time.Second
				time.AfterFunc(2*time.Second, func() { c.step(folder) })
				if err := p.confirm(t.Context(), c.drops); !errors.Is(err, c.want) {
					t.Errorf("got %v, want %v", err, c.want)
				}
			})
		})
	}
}
