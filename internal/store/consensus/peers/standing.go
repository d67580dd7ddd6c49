package peers

import "time"

// unreachedAfter is long for members that each call many times a second, and well
// below the silence after which a data server is marked down.
const unreachedAfter = time.Second

// Unfit lists the members, this one too, that say that they cannot serve.
func (p *Peers) Unfit() (names []string) {
	if !p.cfg.Serving() {
		names = append(names, p.cfg.Self)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for name, other := range p.others {
		if other.inContact() && !p.canServe(other.version) {
			names = append(names, name)
		}
	}
	return names
}

// canServe says what a member means by the version that it streams. Zero is none, unless the store is new.
func (p *Peers) canServe(version uint64) bool { return version > 0 || p.cfg.History.Extent().Head == 0 }

// Unreached reports whether other members run, but none has lately reached this one's
// port. The silence of data servers, which use the same port, then says nothing of them.
func (p *Peers) Unreached() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	// With the embedded etcd, a member that has a quorum knows that others run.
	othersRun := p.quorum() > 1
	return othersRun && time.Since(*p.calledAt.Load()) > unreachedAfter
}
