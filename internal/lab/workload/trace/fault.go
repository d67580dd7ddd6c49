package trace

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// FaultKind is what a fault does to a node.
type FaultKind string

// The kinds of fault.
const (
	Kill   FaultKind = "kill"   // SIGKILL, then a restart.
	Wipe   FaultKind = "wipe"   // The same with an erased disk.
	Rewind FaultKind = "rewind" // The same with an earlier copy of the disk.
	Pause  FaultKind = "pause"  // SIGSTOP, then SIGCONT.
	Cut    FaultKind = "cut"    // A router loses the store; any other node loses everyone.
	Slow   FaultKind = "slow"   // A router gets 1 MB a second from the store.
	// Restore stops every member, and restores the store into the one named.
	Restore FaultKind = "restore"
	// Swap removes a member from the store and adds it again, while another stands in.
	Swap FaultKind = "swap"
	// Stall has a stub's growing replicas take no rows.
	Stall FaultKind = "stall"

	Delay    FaultKind = "delay"     // All that a member answers is late.
	SlowDisk FaultKind = "slow-disk" // Each of a node's syncs is late.
	Starve   FaultKind = "starve"    // A node runs only for a moment now and then.

	Lag    FaultKind = "lag"    // All that a server answers is late.
	Forget FaultKind = "forget" // Each connection to a server is reset at its next use.
	Crash  FaultKind = "crash"  // An engine's next query kills each worker that runs it.
	Fail   FaultKind = "fail"   // An engine fails every query.

	Strand FaultKind = "strand" // A router loses the servers, and nobody else.
	Narrow FaultKind = "narrow" // A router gets too few bytes a second from the store to keep up.
	Far    FaultKind = "far"    // A router's round trip to the store outlasts a lease.

	Sever       FaultKind = "sever"        // A server loses the store, and not the routers.
	SeverLeader FaultKind = "sever-leader" // It loses only the member that leads.
	HangLoads   FaultKind = "hang-loads"   // The loads that a stub begins take as long as the fault.
)

var (
	// NodeFaults lists the kinds that any member, router or server takes.
	NodeFaults = []FaultKind{Kill, Wipe, Rewind, Pause, Cut}
	// CombinedFaults lists the kinds that need no growing segments.
	CombinedFaults = append(slices.Clip(NodeFaults), Slow, Restore, Swap)
	// FaultKinds lists every kind that random faults are drawn from.
	FaultKinds = append(slices.Clip(CombinedFaults), Stall)
	// Ailments leave a node running and in reach, but slow or unreliable. Only a script has them.
	Ailments = []FaultKind{Delay, SlowDisk, Starve, Lag, Forget, Crash, Fail, Strand, Narrow, Far}
	// LoadFaults leave a server answering queries, but loading nothing. Only a script has them.
	LoadFaults = []FaultKind{Sever, SeverLeader, HangLoads}
	// ScriptedKinds lists every kind.
	ScriptedKinds = slices.Concat(FaultKinds, Ailments, LoadFaults)
)

// IsUpkeep reports whether the kind is an operator's work on the store's members.
func (k FaultKind) IsUpkeep() bool { return k == Restore || k == Swap }

// Suits reports whether a target can have this kind of fault.
func (k FaultKind) Suits(t Target) bool {
	switch role, index := t.Split(); {
	case k == Slow || k == Strand || k == Narrow || k == Far:
		return role == Router
	case k == Starve:
		return role == Store || role == Router
	case k == Lag || k == Forget:
		return role == Server
	case k == Crash || k == Fail:
		return role == Engine
	case slices.Contains(Ailments, k):
		return role == Store
	case k == Stall, slices.Contains(LoadFaults, k):
		return role == Server
	case k.IsUpkeep():
		return role == Store && index >= 0
	case role == Balancer:
		return k == Kill || k == Pause
	default:
		return role != Engine || k != Cut
	}
}

// Restarts reports whether the node's process is replaced.
func (k FaultKind) Restarts() bool { return k == Kill || k.LosesDisk() || k.IsUpkeep() }

// Silences reports whether a router that has the fault cannot answer queries.
func (k FaultKind) Silences() bool { return k != Cut && !k.OnlySlows() }

// Sickens reports whether a router that has the fault may fail queries, though it runs and is connected.
func (k FaultKind) Sickens() bool { return slices.Contains(Ailments, k) }

// OnlySlows reports whether the node stays connected all the while.
func (k FaultKind) OnlySlows() bool {
	return k == Slow || k == HangLoads || slices.Contains(Ailments, k)
}

// Cuts reports whether the kind drops traffic.
func (k FaultKind) Cuts() bool { return k == Cut || k == Strand || k == Sever || k == SeverLeader }

// LosesDisk reports whether the node comes back without what it had written.
func (k FaultKind) LosesDisk() bool { return k == Wipe || k == Rewind }

// Role is a kind of node.
type Role string

// The roles.
const (
	Store  Role = "store"
	Router Role = "router"
	Server Role = "server"
	// Engine N is the one behind server N, which is then a sidecar.
	Engine   Role = "engine"
	Balancer Role = "balancer"
)

// Target names nodes: router:3, server:0, store:1, store:leader or store:all.
type Target string

var targetForm = regexp.MustCompile(`^((store|router|server|engine|balancer):(0|[1-9][0-9]{0,5})|store:(leader|all))$`)

// NodeTarget names one node.
func NodeTarget(role Role, index int) Target { return Target(fmt.Sprintf("%s:%d", role, index)) }

// Split returns t's role and its index, which is -1 for store:leader and store:all.
func (t Target) Split() (Role, int) {
	role, which, _ := strings.Cut(string(t), ":")
	index, err := strconv.Atoi(which)
	if err != nil {
		index = -1
	}
	return Role(role), index
}

// Fault is a fault, when it is due and how long it lasts.
type Fault struct {
	At     Millis    `json:"at_ms"`
	Kind   FaultKind `json:"fault"`
	Target Target    `json:"target"`
	For    Millis    `json:"for_ms"`
}

// Validate refuses an unknown kind or target.
func (f *Fault) Validate() error {
	if !slices.Contains(ScriptedKinds, f.Kind) {
		return fmt.Errorf("fault %q is not one of %v", f.Kind, ScriptedKinds)
	}
	if !targetForm.MatchString(string(f.Target)) {
		return fmt.Errorf("target %q is not router:N, server:N, engine:N, balancer:0, store:N, store:leader or store:all", f.Target)
	}
	if !f.Kind.Suits(f.Target) {
		return fmt.Errorf("%s cannot have the fault %q", f.Target, f.Kind)
	}
	return errors.Join(f.At.check("at_ms"), f.For.check("for_ms"))
}
