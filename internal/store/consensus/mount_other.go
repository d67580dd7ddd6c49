//go:build !linux

package consensus

// mountID is not known here.
func mountID(string) uint64 { return 0 }
