package consensus

import "context"

// HandTo moves the lead from this member to the one named.
func (m *Member) HandTo(ctx context.Context, name string) error {
	e := m.running()
	return e.MoveLeader(ctx, uint64(e.MemberID()), uint64(e.member(name).ID))
}

// Stay names the member's spell of waiting, or else gives its state.
func (m *Member) Stay() string {
	r := m.report()
	if r.State != waiting {
		return string(r.State)
	}
	return r.Stay
}
