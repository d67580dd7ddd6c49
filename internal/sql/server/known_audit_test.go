package server

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/tidemark/tidemark/internal/testkit"
)

func TestDecimalsThatTheLastReleaseRoundedAreNotReadOnceTheirFileHasGone(t *testing.T) {
	r := newRig(t)
	rows := make([]struct {
		X [32]byte `parquet:"x,decimal(0:76)"`
	}, 1)
	binary.BigEndian.PutUint64(rows[0].X[24:], 9007199254740993)
	var file bytes.Buffer
	testkit.Check(parquet.Write(&file, rows))
	wide := file.Bytes()
	askAfterUpgrade := func(id uint64, fileStays bool) (string, error) {
		source := filepath.Join(r.dir, "wide")
		testkit.Check(os.WriteFile(source, wide, 0o600))
		// The copy is what DuckDB reads from the file, as in 31564537.
		testkit.Check(r.loadFile(id, 1, r.parquet(fromPaths(source))))
		testkit.Check(os.Remove(source))
		old := *r.replica(id)
		old.Audited = false
		testkit.Check(writeSealed(r.path(id, ".json"), &old))
		testkit.Check(os.Remove(old.URI))
		if fileStays {
			testkit.Check(os.WriteFile(old.URI, wide, 0o600))
		}
		r.restart()
		r.auditCopies(t.Context())
		return r.ask("sum(x)", "DOUBLE", id)
	}
	if got, err := askAfterUpgrade(1, true); !isRejection(err) {
		t.Fatalf("with its file in place: got %q, %v", got, err)
	}
	got, err := askAfterUpgrade(2, false)
	testkit.KnownBug(t, "a wide decimal whose file has gone stays rounded", err == nil && got == "9007199254740992.0")

	testkit.Check(r.loadFile(3, 1, r.parquet("SELECT 9007199254740992::DOUBLE AS x")))
	if r.replica(3).SHA256 != r.replica(2).SHA256 {
		t.Error("the copy of a true double has other bytes, so the rounding could be found")
	}
}
