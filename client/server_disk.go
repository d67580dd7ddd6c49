package client

import "github.com/tidemark/tidemark/internal/protocol/holdings"

// ServerDisk is what a server says of the disk that has its replicas, in bytes. With no Size it says nothing.
type ServerDisk struct {
	Size uint64 `json:"size"`
	Free uint64 `json:"free"`
	// KeepFree is the room that it wants left.
	KeepFree uint64 `json:"keep_free"`
}

// Low reports whether the server should get a replica only if no other can take it.
// One that says nothing is not low, or an upgrade would send every new replica to the first server that had it.
func (d ServerDisk) Low() bool { return d.Free < d.KeepFree }

func (h *Holder) disk() holdings.Disk {
	if h.cfg.Disk == nil {
		return holdings.Disk{}
	}
	return holdings.Disk(h.cfg.Disk())
}
