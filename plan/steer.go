package plan

import "github.com/tidemark/tidemark/placement"

// This file has the two ways in which one query steers its own choice of replica.

// hasLabels reports whether a server has every label that is wanted.
func hasLabels(labels, wanted placement.Attrs) bool {
	for key, value := range wanted {
		if labels[key] != value {
			return false
		}
	}
	return true
}

// stableAmount places a server in the order of one affinity key, as in rendezvous
// hashing. Each segment goes to the first of its replicas in that order, so the choice
// depends on neither the router nor the range, and losing a server moves only its own segments.
func stableAmount(key uint64, id placement.ServerID) float32 {
	x := key + uint64(id)*0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return float32(x >> 40)
}

// chooseStably gives each group to its cheapest replica, at prices that never change.
func (w *workspace) chooseStably(b *placement.Batch) {
	for _, g := range b.Groups {
		w.spans = append(w.spans, span{g.To, w.sendWhole(w.cheapest(b.Online(g)), g.To-g.From)})
	}
}

// sendWhole is send for the choices that an affinity key can decide. Under one, a
// server's load must not change its price.
func (w *workspace) sendWhole(p price, n int32) (to int32) {
	to = w.send(p, n)
	if w.stable && to >= 0 {
		w.servers[to].price = p
	}
	return to
}
