package placement_test

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func TestACheckpointHoldsMoreServersThanFitInOneChunk(t *testing.T) {
	d, address := new(placement.Delta), strings.Repeat("a", 1000)
	for i := range 70_000 {
		d.Servers = append(d.Servers, placement.Server{ID: placement.ServerID(i), Name: fmt.Sprint("server-", i), Address: address})
	}
	d.Tables = []placement.TableDelta{{Name: "t", Put: []placement.Segment{{ID: 1, Name: "a", End: 1, Online: []placement.ServerID{69_999}}}}}
	want := testkit.Must(placement.Empty(0).Seal(d))
	var file bytes.Buffer
	if _, err := want.WriteTo(&file); err != nil {
		t.Fatal(err)
	}
	if got, err := placement.Read(bytes.NewReader(file.Bytes()), nil); err != nil || got.Digest() != want.Digest() {
		t.Errorf("it was read as another placement, or %v", err)
	}
	if _, err := placement.Read(bytes.NewReader(file.Bytes()[:1<<20]), nil); !errors.Is(err, placement.ErrEncoding) {
		t.Errorf("cut short among its servers, it gave %v", err)
	}
}
