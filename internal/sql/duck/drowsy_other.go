//go:build !linux

package duck

import "os/exec"

func startDrowsy(cmd *exec.Cmd) error { return cmd.Start() }
