//go:build !linux

package source

// originOf knows nothing. macOS has no bind mounts, and APFS uses no inode's number again.
func originOf(string) origin { return origin{} }
