package parquetfile

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/tidemark/tidemark/internal/testkit"
)

const firstAmount = 0x1122334455660000

// sample has two row groups, each with a dictionary and several pages.
func sample(options ...parquet.WriterOption) []byte {
	type row struct {
		Amount int64
		Word   string `parquet:",dict"`
	}
	rows := make([]row, 1000)
	for i := range rows {
		rows[i] = row{firstAmount + int64(i), []string{"a", "in the middle", "z"}[i%3]}
	}
	var file bytes.Buffer
	testkit.Check(parquet.Write(&file, rows, append(options, parquet.PageBufferSize(512), parquet.MaxRowsPerRowGroup(500))...))
	return file.Bytes()
}

func TestAFlippedBitInAnyPageIsFound(t *testing.T) {
	path := filepath.Join(t.TempDir(), "a.parquet")
	check := func(file []byte) error {
		testkit.Check(os.WriteFile(path, file, 0o600))
		return CheckPages(t.Context(), path)
	}
	values := [][]byte{[]byte("in the middle")}
	for _, row := range []uint64{1, 300, 498, 501, 998} {
		values = append(values, binary.LittleEndian.AppendUint64(nil, firstAmount+row))
	}
	for _, version := range []int{1, 2} {
		sound := sample(parquet.DataPageVersion(version))
		if err := check(sound); err != nil {
			t.Fatal(err)
		}
		for _, value := range values {
			damaged := bytes.Clone(sound)
			damaged[bytes.Index(sound, value)] ^= 4
			if err := check(damaged); err == nil || !strings.Contains(err.Error(), "checksum") {
				t.Errorf("pages of version %d, damaged at %q: got %v", version, value, err)
			}
		}
	}
}

func footerFrom(metadata []byte) (*Footer, error) {
	file := slices.Concat([]byte(Magic), metadata, binary.LittleEndian.AppendUint32(nil, uint32(len(metadata))), []byte(Magic))
	return ReadFooter(bytes.NewReader(file), int64(len(file)))
}

func TestNoFooterTakesAllMemoryOrStack(t *testing.T) {
	for name, metadata := range map[string]string{
		"a schema of 2^31 columns": "\x29\xfc\xff\xff\xff\xff\x07",
		"structs in structs":       strings.Repeat("\x1c", 16<<20),
		"lists in lists":           strings.Repeat("\x19", 16<<20),
		"structs in lists":         strings.Repeat("\x19\x1c", 8<<20),
		"sets in sets":             strings.Repeat("\x1a", 16<<20),
	} {
		if _, err := footerFrom([]byte(metadata)); err == nil || !strings.Contains(err.Error(), "footer is damaged") {
			t.Errorf("%s: got %.200v", name, err)
		}
	}
}

func TestAKeyInAFooterNeedsNoValue(t *testing.T) {
	file := sample(parquet.KeyValueMetadata("reviewed", "VALUE"))
	raw := testkit.Must(ReadFooter(bytes.NewReader(file), int64(len(file)))).Raw
	before, after, found := bytes.Cut(raw[:len(raw)-trailerBytes], []byte("\x18\x05VALUE"))
	if !found {
		t.Fatal("the sample has no such value")
	}
	if foot, err := footerFrom(slices.Concat(before, after)); err != nil || foot.Rows() != 1000 {
		t.Errorf("got %v", err)
	}
}
