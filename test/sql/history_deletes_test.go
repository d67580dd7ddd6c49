package sql

import (
	"os"
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAHistoryFollowsItsFolderWhenTheLastCoveredFileIsDeleted(t *testing.T) {
	f := newFeed(t, "--time=history=ts")
	f.exec("CREATE TABLE history AS " + both(0, 200))
	f.write("history/a.parquet", "FROM history WHERE epoch(ts) < 100")
	f.write("history/b.parquet", "FROM history WHERE epoch(ts) >= 100")
	f.sync()
	f.set("clicks", map[string]string{"history_table": "history", "live_table": "live", "handover": "time", "boundary": "200000"})

	testkit.Check(os.Remove(f.path("history/b.parquet")))
	f.exec("DELETE FROM history WHERE epoch(ts) >= 100")
	f.sync()
	f.check("FROM history")
}
