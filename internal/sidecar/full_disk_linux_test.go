package sidecar

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/durable"
	"github.com/tidemark/tidemark/internal/sidecar/enginetest"
)

func TestASidecarWhoseDiskIsFullStillUnloads(t *testing.T) {
	e, dir := enginetest.Start(t, "s1"), t.TempDir()
	if err := unix.Mount("tmpfs", dir, "tmpfs", 0, "size=8m"); err != nil {
		t.Skip("a small disk cannot be mounted:", err)
	}
	t.Cleanup(func() { must(t, unix.Unmount(dir, unix.MNT_DETACH)) })
	r := start(t, e, dir)
	var all []client.SegmentInfo
	for id := range uint64(3000) {
		all = append(all, segment(id, "a"))
	}
	must(t, r.Load(t.Context(), all))
	must(t, r.Record(all))
	if err := os.WriteFile(filepath.Join(dir, "data"), make([]byte, 8<<20), 0o600); !durable.IsFull(err) {
		t.Fatalf("filling the disk gave %v", err)
	}
	if err := r.Unload(idsOf(all)); err != nil || len(e.Held()) > 0 {
		t.Errorf("the unload gave %v, and left %d", err, len(e.Held()))
	}
}
