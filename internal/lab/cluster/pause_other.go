//go:build !linux

package cluster

// awaitStop does nothing, for want of a wait that leaves the child's state for its reaper.
func awaitStop(int) {}
