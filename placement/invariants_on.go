//go:build invariants

package placement

const invariants = true

// checkChange panics if a change has built a malformed branch. It looks only
// at the branches that the change made, so that tests on large tables stay fast.
func checkChange(before, after *branch) {
	err := after.verify(func(b *branch) bool {
		first, _, _ := node{branch: b}.bounds()
		for old := before; old != nil; old = old.kid(old.route(first)).branch {
			if old == b {
				return true
			}
		}
		return false
	})
	if err != nil {
		panic("placement: " + err.Error())
	}
}
