package recording

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/lab/jsonl"
	"github.com/tidemark/tidemark/internal/lab/workload/trace"
)

// Kinds of fault that only something outside the lab can cause.
const (
	// Isolate parts nodes from everyone else, clients included.
	Isolate trace.FaultKind = "isolate"
	// Disturb is any other trouble. It excuses the nodes, and nothing is deduced from it.
	Disturb trace.FaultKind = "disturb"
)

var kinds = append(slices.Clone(trace.ScriptedKinds), Isolate, Disturb)

// Fault is a fault as it happened. The nodes were untouched before Began and
// running again by Ended. It surely held from InForce until Undoing.
type Fault struct {
	Kind    trace.FaultKind `json:"fault"`
	Nodes   []string        `json:"nodes"`
	Began   Micros          `json:"began_us"`
	InForce Micros          `json:"in_force_us"`
	Undoing Micros          `json:"undoing_us"`
	Ended   Micros          `json:"ended_us"`
}

// Validate refuses an unknown kind, or a fault that ends before it begins.
func (f *Fault) Validate() error {
	if f.Ended < f.Began {
		return errors.New("ended_us is before began_us")
	}
	return checkKind(f.Kind)
}

func checkKind(kind trace.FaultKind) error {
	if !slices.Contains(kinds, kind) {
		return fmt.Errorf("fault %q is not one of %v", kind, kinds)
	}
	return nil
}

// outsideFault describes a fault that something else injected.
type outsideFault struct {
	Kind trace.FaultKind `json:"fault"`
	// Target is a comma-separated list of names, ROLE:N, ROLE:N-M and ROLE:all.
	Target   string        `json:"target"`
	At       *trace.Millis `json:"at_ms"`
	AtUnixMS *int64        `json:"at_unix_ms"`
	For      trace.Millis  `json:"for_ms"`
	// Slack is how far the times may be off, either way.
	Slack *trace.Millis `json:"slack_ms"`
}

func (f *outsideFault) Validate() error {
	switch {
	case (f.At == nil) == (f.AtUnixMS == nil):
		return errors.New("give one of at_ms and at_unix_ms")
	case f.For < 0 || f.Slack != nil && *f.Slack < 0:
		return errors.New("for_ms and slack_ms cannot be negative")
	}
	return checkKind(f.Kind)
}

// ReadOutsideFaults reads a description of faults that the lab did not inject.
func ReadOutsideFaults(path string, h Header) (faults []Fault, err error) {
	for f, err := range jsonl.ReadFile[outsideFault](path, trace.Strict) {
		if err != nil {
			return nil, err
		}
		var at Micros
		slack := Second
		if f.At != nil {
			at = ToMicros(f.At.Duration())
		} else {
			at = Micros(*f.AtUnixMS-h.StartUnixMS) * Millisecond
		}
		if f.Slack != nil {
			slack = ToMicros(f.Slack.Duration())
		}
		end := at + ToMicros(f.For.Duration())
		fault := Fault{Kind: f.Kind, Began: at - slack, InForce: at + slack, Undoing: end - slack, Ended: end + slack}
		for target := range strings.SplitSeq(f.Target, ",") {
			nodes := h.resolve(strings.TrimSpace(target))
			if len(nodes) == 0 {
				return nil, fmt.Errorf("%s: fault %d: target %q names no node of this run", path, len(faults)+1, target)
			}
			fault.Nodes = append(fault.Nodes, nodes...)
		}
		faults = append(faults, fault)
	}
	return faults, nil
}

func (h Header) resolve(target string) []string {
	if slices.Contains(slices.Concat(h.Stores, h.Routers, h.Servers), target) {
		return []string{target}
	}
	role, which, _ := strings.Cut(target, ":")
	nodes := map[trace.Role][]string{trace.Store: h.Stores, trace.Router: h.Routers, trace.Server: h.Servers}[trace.Role(role)]
	if which == "all" {
		return nodes
	}
	if !strings.Contains(which, "-") {
		which += "-" + which
	}
	var first, last uint
	if _, err := fmt.Sscanf(which+"\n", "%d-%d\n", &first, &last); err != nil || first > last || last >= uint(len(nodes)) {
		return nil
	}
	return nodes[first : last+1]
}
