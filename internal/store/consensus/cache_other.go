//go:build !linux && !darwin

package consensus

// cacheID is not known here, so only a clean stop vouches for a log.
func cacheID(string) string { return "" }
