package consensus

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// This file says who must be up for a seed's epoch to begin.
//
// The seeded folder may be a copy from before an earlier start, and nothing on it can show that. So
// every start must include another member that any earlier one had. Either the seed names its founders,
// or it takes as many members as a comparison of logs does.

// SetFounders names the members that start a later [Offline.Seed]'s epoch. This one is always among them.
// With no names, they are those that were waiting when last asked, if that makes a majority.
func (o *Offline) SetFounders(names []string) error {
	peers := o.folder.read().Peers
	if len(names) == 0 && len(o.othersWaiting)+1 >= quorum(len(peers)) {
		names = o.othersWaiting
	}
	for _, name := range names {
		if err := checkName("founder's name", name); err != nil {
			return err
		}
	}
	if len(names) > 0 {
		o.Founders = slices.Compact(slices.Sorted(slices.Values(append([]string{o.Name}, names...))))
	}
	return nil
}

// membersOnFollowing returns the members with which this one follows another into its epoch. It knew those in known until now.
//
// Its flags may be older than what it knows, but so may the other's. So before the epoch has a leader it takes no list
// on the other's word alone, and [otherFounders] names any difference that is left.
func (c *Config) membersOnFollowing(followed report, known map[string]Address) map[string]Address {
	if followed.Leader == "" && !maps.Equal(followed.Peers, peerURLs(known)) {
		return c.addresses()
	}
	members := map[string]Address{c.Name: known[c.Name]}
	for name, peerURL := range followed.Peers {
		if name != c.Name {
			members[name] = Address{cmp.Or(followed.URLs[name], known[name].URL), peerURL}.on(c.Network)
		}
	}
	return members
}

// otherFounders says why a member must not found, if its members are not those of the one that holds the seed.
// etcd hashes them into the cluster's id, so it would found a cluster of its own.
func otherFounders(self report, compared []report) string {
	seeded := filter(compared, report.offersSeed)
	if len(seeded) == 0 || maps.Equal(seeded[0].Peers, self.Peers) {
		return ""
	}
	return fmt.Sprintf("this member's peers are %v, but those of %s, which holds the restored store, are %v: restart whichever has old flags with the current --members and --peers",
		self.Peers, seeded[0].Name, seeded[0].Peers)
}

// compareSeeded judges members without logs, one of which holds the seed.
func compareSeeded(size int, stopped []report, seed *seedRecord) (*verdict, string) {
	const again = "run `tidemark restore` or `tidemark recover` again, and name a majority that can be up in --founders"
	founders := strings.Join(seed.Founders, ", ")
	present := filter(stopped, func(r report) bool { return slices.Contains(seed.Founders, r.Name) })
	switch {
	case seed.Founders == nil && len(stopped) < enoughLogs(size):
		return nil, fmt.Sprintf("%d of the %d members must be up to start the restored store. If they cannot be, %s", enoughLogs(size), size, again)
	case seed.Founders != nil && len(seed.Founders) < quorum(size):
		return nil, fmt.Sprintf("the founders (%s) are no majority of %d members: %s", founders, size, again)
	case len(present) < len(seed.Founders):
		return nil, fmt.Sprintf("its founders (%s) must be up to start the restored store. If they cannot be, %s", founders, again)
	}
	return &verdict{found: true, founders: seed.Founders}, ""
}
