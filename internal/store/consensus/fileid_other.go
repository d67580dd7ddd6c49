//go:build !linux

package consensus

import (
	"fmt"
	"syscall"
)

// fileID is the same after a rename or a change of owner, and differs for a copy.
func fileID(path string) (string, error) {
	var s syscall.Stat_t
	err := syscall.Stat(path, &s)
	return fmt.Sprint(s.Ino), err
}
