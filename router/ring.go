package router

import "sync"

const (
	keptRecords   = 1024
	listedRecords = 100
)

// ring has the latest records of one kind. They do not change once added.
type ring[T any] struct {
	mu      sync.Mutex
	records [keptRecords]*T
	added   int
}

func (l *ring[T]) add(latest *T) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.records[l.added%keptRecords] = latest
	l.added++
}

// newest returns up to most records, newest first.
func (l *ring[T]) newest(most int) []*T {
	l.mu.Lock()
	defer l.mu.Unlock()
	records := make([]*T, min(most, l.added))
	for i := range records {
		records[i] = l.records[(l.added-1-i)%keptRecords]
	}
	return records
}
