package placement

import "slices"

// child is a node with its key in the parent.
type child struct {
	key key
	node
}

// edit returns t with edits applied. They must ascend, with no key twice.
func (e *editor) edit(t *tree, edits []edit) tree {
	if len(edits) == 0 {
		return *t
	}
	e.count, e.loose, e.growing, e.sum = t.count, t.loose, t.growing, t.sum
	if t.root == nil {
		e.repack(edits)
	} else if root := e.editBranch(t.root, edits); root != nil {
		return tree{root, e.count, e.loose, e.growing, e.sum}
	}
	return tree{e.takeRoot(), e.count, e.loose, e.growing, e.sum}
}

// takeRoot builds branches over e.built until there is a single root.
func (e *editor) takeRoot() *branch {
	if len(e.built) == 0 {
		return nil
	}
	for len(e.built) > 1 || e.built[0].leaf != nil {
		e.group(0)
	}
	root := e.built[0].branch
	for len(root.branches) == 1 {
		root = root.branches[0]
	}
	e.pop(0)
	return root
}

func (e *editor) pop(from int) {
	clear(e.built[from:])
	e.built = e.built[:from]
}

// editNode returns the one node that replaces n in the usual case. Otherwise it
// returns none, and has pushed onto e.built the nodes of n's height that do. The
// key of the first is for the caller to set.
func (e *editor) editNode(n node, edits []edit) node {
	if n.leaf == nil {
		return node{branch: e.editBranch(n.branch, edits)}
	}
	l := e.splice(n.leaf, edits)
	if l == nil {
		l = e.spliceRefitted(n.leaf, edits)
	}
	if l == nil {
		e.repack(edits, n.leaf)
	}
	return node{leaf: l}
}

// editBranch is editNode for a branch. Usually each kid edited gives one kid
// back, and copying the pointers is all there is to do. The kids go on the stack
// only once that fails.
func (e *editor) editBranch(b *branch, edits []edit) *branch {
	base, reshaped := len(e.built), e.reshaped
	next, stacked := b.clone(), 0
	for len(edits) > 0 {
		i, count := b.route(edits[0].key), len(edits)
		if count > 1 && i+1 < b.size() {
			count, _ = slices.BinarySearchFunc(edits, b.keys.at(i+1), func(ed edit, k key) int { return ed.compare(k) })
		}
		mark := len(e.built)
		kid := e.editNode(b.kid(i), edits[:count])
		if edits = edits[count:]; len(e.built) == mark+1 {
			kid = e.built[mark].node
			e.pop(mark)
		}
		if kid != (node{}) {
			if b.size() == 1 || !kid.isSparse() {
				next.setKid(i, kid)
				continue
			}
			e.built = append(e.built, child{node: kid})
		}
		if len(e.built) > mark {
			e.built[mark].key = b.keys.at(i)
		}
		e.insertKids(mark, next, stacked, i)
		stacked = i + 1
	}
	if stacked == 0 {
		if known := b.knownOutline.Load(); known != nil && e.reshaped == reshaped {
			next.knownOutline.Store(known)
		}
		return next
	}
	e.insertKids(len(e.built), next, stacked, next.size())
	e.mergeSparse(base)
	e.group(base)
	return nil
}

// insertKids puts b's kids [from, to) into e.built.
func (e *editor) insertKids(at int, b *branch, from, to int) {
	end := len(e.built)
	e.built = slices.Grow(e.built, to-from)[:end+to-from]
	copy(e.built[at+to-from:], e.built[at:end])
	for i := from; i < to; i++ {
		e.built[at+i-from] = child{b.keys.at(i), b.kid(i)}
	}
}

func (n node) isSparse() bool {
	if n.leaf != nil {
		return n.leaf.n < n.leaf.capacity/4
	}
	return n.branch.size() <= maxKids/4
}

// mergeSparse joins each sparse node in e.built[base:] with a neighbour. Without
// it, a table that shrinks or churns would keep all the leaves that it ever had.
func (e *editor) mergeSparse(base int) {
	for i := base; i < len(e.built) && len(e.built)-base > 1; i++ {
		if !e.built[i].isSparse() {
			continue
		}
		i = min(i, len(e.built)-2)
		left, right, mark := e.built[i], e.built[i+1], len(e.built)
		if left.leaf != nil {
			e.repack(nil, left.leaf, right.leaf)
		} else {
			e.insertKids(mark, left.branch, 0, left.branch.size())
			e.insertKids(len(e.built), right.branch, 0, right.branch.size())
			e.built[mark+left.branch.size()].key = right.key
			e.group(mark)
		}
		merged := append(make([]child, 0, 4), e.built[mark:]...)
		merged[0].key = left.key
		e.pop(mark)
		e.built = slices.Replace(e.built, i, i+2, merged...)
		if len(merged) == 1 {
			i-- // it may still be sparse
		} else {
			i += len(merged) - 1
		}
	}
}

// group replaces e.built[base:] with as few branches over them as will do,
// or, after a bulk change, with branches that have room to grow.
func (e *editor) group(base int) {
	level := e.built[base:]
	parts := min(len(level), 1)
	if roomy := maxKids * 3 / 4; len(level) > maxKids {
		parts = (len(level) + roomy - 1) / roomy
	}
	for p := range parts {
		members := level[p*len(level)/parts : (p+1)*len(level)/parts]
		b := newBranch(members[0].node, len(members), newSeparators(members))
		for i, m := range members {
			b.setKid(i, m.node)
		}
		level[p] = child{members[0].key, node{branch: b}}
	}
	e.pop(base + parts)
	e.reshaped++
}
