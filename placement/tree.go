package placement

import "sync/atomic"

// tree is an immutable B+ tree of rows. The zero value is empty. All leaves are
// at one depth, under at least one branch, and no node is empty.
type tree struct {
	root    *branch
	count   int
	loose   int // rows with no partition
	growing int
	sum     uint64 // of the rows' hashes
}

// mostKids bounds a branch, so that a set of its kids is one kidSet.
const mostKids = 32

// kidSet has a bit for each kid of a branch.
type kidSet = uint32

// branch has either branches or leaves as its kids. A change copies one at each
// level, so it holds little else.
type branch struct {
	branches []*branch
	leaves   []*leaf
	keys     *separators

	// Derived data. A copied node starts without it and its first reader fills
	// it in, so a change invalidates one path at no cost. Readers that race
	// compute the same values.
	knownOutline atomic.Pointer[outline]
	fragment     atomic.Pointer[fragment] // of a branch over leaves
	// knownHolders has, by its first kid, the holders of each partition that spans several kids.
	knownHolders atomic.Pointer[[mostKids]atomic.Pointer[[]ServerID]]
}

// newBranch makes a branch with room for kids of the same kind as like.
func newBranch(like node, kids int, keys *separators) *branch {
	if like.leaf != nil {
		b, room := withRoom[*leaf](kids)
		b.leaves, b.keys = room, keys
		return b
	}
	b, room := withRoom[*branch](kids)
	b.branches, b.keys = room, keys
	return b
}

type block[A any] struct {
	branch
	room A
}

// withRoom allocates a branch and its list of kids together. Each size fills
// one of the allocator's classes.
func withRoom[T any](kids int) (*branch, []T) {
	switch {
	case kids <= 8:
		b := new(block[[8]T])
		return &b.branch, b.room[:kids]
	case kids <= 16:
		b := new(block[[16]T])
		return &b.branch, b.room[:kids]
	case kids <= 26:
		b := new(block[[26]T])
		return &b.branch, b.room[:kids]
	}
	b := new(block[[mostKids]T])
	return &b.branch, b.room[:kids]
}

// node is a branch or a leaf.
type node struct {
	branch *branch
	leaf   *leaf
}

func (b *branch) size() int { return len(b.branches) + len(b.leaves) }

func (b *branch) kid(i int) node {
	if b.leaves != nil {
		return node{leaf: b.leaves[i]}
	}
	return node{branch: b.branches[i]}
}

// setKid is for a branch that is being built.
func (b *branch) setKid(i int, n node) {
	if b.leaves != nil {
		b.leaves[i] = n.leaf
	} else {
		b.branches[i] = n.branch
	}
}

// clone returns a copy of b without its derived data.
func (b *branch) clone() *branch {
	next := newBranch(b.kid(0), b.size(), b.keys)
	copy(next.branches, b.branches)
	copy(next.leaves, b.leaves)
	return next
}

// find returns the leaf and row that have k.
func (t *tree) find(k key) (*leaf, int, bool) {
	b := t.root
	if b == nil {
		return nil, 0, false
	}
	for b.leaves == nil {
		b = b.branches[b.route(k)]
	}
	l := b.leaves[b.route(k)]
	i, found := l.find(k)
	return l, i, found
}

// eachLeaf calls yield for each leaf in order, and reports whether it got to the end.
func (b *branch) eachLeaf(yield func(*leaf) bool) bool {
	if b == nil {
		return true
	}
	for _, l := range b.leaves {
		if !yield(l) {
			return false
		}
	}
	for _, kid := range b.branches {
		if !kid.eachLeaf(yield) {
			return false
		}
	}
	return true
}
