package sidecar

import "sync"

// unsaved is what the watcher's listings have shown, and the catalog has yet to take.
type unsaved struct {
	mu      sync.Mutex
	waiting difference

	// saving is held through a save, and guards what the last one failed to write.
	saving sync.Mutex
	failed difference
}

func (u *unsaved) add(d difference) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.waiting.absorb(d)
}

func (u *unsaved) take() difference {
	u.mu.Lock()
	defer u.mu.Unlock()
	d := u.waiting
	u.waiting = difference{}
	return d
}

// absorb adds what a later difference has for the catalog.
func (d *difference) absorb(later difference) {
	d.changed = append(d.changed, later.changed...)
	if later.strays != nil {
		d.strays = later.strays
	}
}

// save keeps a restart from taking what a listing showed for news. A
// loss and a stray that are new together pass for another store's disk.
func (w *watcher) save() {
	u := &w.unsaved
	u.saving.Lock()
	defer u.saving.Unlock()
	d := u.failed
	d.absorb(u.take())
	err := w.storage.save(d.changed)
	if err == nil && d.strays != nil {
		err = w.storage.catalog.setStrays(d.strays)
	}
	if err == nil {
		u.failed = difference{}
		return
	}
	if u.failed.changed == nil && u.failed.strays == nil {
		w.logger.Warn("cannot save what the engine lists", "error", err)
	}
	u.failed = d
}
