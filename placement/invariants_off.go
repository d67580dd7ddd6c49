//go:build !invariants

package placement

const invariants = false

func checkChange(_, _ *branch) {}
