//go:build !invariants

package placement

func checkChange(_, _ *branch) {}
