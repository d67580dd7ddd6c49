package dataserver

import (
	"os"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestADiskIsLowByItsLabelOrOnceItCannotBeMeasured(t *testing.T) {
	dir := t.TempDir()
	if got := testkit.Must(newDisk(dir, map[string]string{keepFreeLabel: "900PB"}, nil)).report(); !got.Low() || got.Free == 0 {
		t.Errorf("a disk that should keep 900 PB free reports %+v", got)
	}
	if _, err := newDisk(dir, map[string]string{keepFreeLabel: "10%"}, nil); err == nil {
		t.Error("a label that is no size was taken")
	}
	d := testkit.Must(newDisk(dir, map[string]string{keepFreeLabel: "1"}, nil))
	before := d.last.Load()
	testkit.Check(os.Remove(dir))
	if d.read(); before.Low() || !d.last.Load().Low() {
		t.Errorf("a disk reports %+v, and %+v once its folder has gone", before, d.last.Load())
	}
}

type weightless struct{ client.Storage }

func (weightless) StoresNothing() {}

func TestAServerThatStoresNothingIsLowOnlyByItsLabel(t *testing.T) {
	dir := t.TempDir()
	if got := testkit.Must(newDisk(dir, nil, nil)).report(); got.KeepFree == 0 {
		t.Errorf("an ordinary server reports %+v", got)
	}
	if got := testkit.Must(newDisk(dir, nil, weightless{})).report(); got.KeepFree != 0 || got.Size == 0 {
		t.Errorf("one that stores nothing reports %+v", got)
	}
	if got := testkit.Must(newDisk(dir, map[string]string{keepFreeLabel: "900PB"}, weightless{})).report(); !got.Low() {
		t.Errorf("with a label it reports %+v", got)
	}
}
