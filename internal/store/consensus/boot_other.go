//go:build !linux && !darwin

package consensus

// bootID is not known here, so only a clean stop vouches for a log.
func bootID() string { return "" }
