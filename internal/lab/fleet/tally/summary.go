// Package tally has what each machine keeps of a run, and joins that into a verdict on each target.
package tally

import (
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/tidemark/tidemark/internal/lab/check"
	"github.com/tidemark/tidemark/internal/lab/check/recording"
	"github.com/tidemark/tidemark/internal/lab/fleet/scene"
	"github.com/tidemark/tidemark/internal/lab/jsonl"
)

// Timeout is how long the load waits for an answer, and what a miss counts as.
const Timeout = 10 * recording.Second

// Summary is one machine's account of a run. Times are on the writer's clock, from the run's start.
type Summary struct {
	// ID tells runs apart.
	ID      string        `json:"id"`
	Scene   *scene.Scene  `json:"scene"`
	Run     scene.Run     `json:"run"`
	Machine scene.Machine `json:"machine"`
	Cores   int           `json:"cores"`
	// Doubt is how far its clock may be from the writer's.
	Doubt   recording.Micros `json:"doubt_us"`
	Seconds []Second         `json:"seconds"`
	// Absences are the times in which it did not reach the writer.
	Absences []Span `json:"absences,omitempty"`
	// Restarts run from each node's signal until it was ready again.
	Restarts map[string]Span `json:"restarts,omitempty"`
	Troubles []Trouble       `json:"troubles,omitempty"`
	// Refusals counts the queries that were refused for a full server, whether or not a fault excuses them.
	Refusals Refusals `json:"refusals,omitempty"`
	// Shares is by the machine's index.
	Shares map[int]*Share `json:"shares,omitempty"`
	check.Found
	// Counts has totals that are only reported, by what they count.
	Counts map[string]int `json:"counts,omitempty"`
	// PeakMiB is the most memory of any process, by role.
	PeakMiB map[scene.Role]int `json:"peak_mib"`
	// Warnings counts the warnings in its nodes' logs, and their exits, since they were first started.
	Warnings map[string]int `json:"warnings,omitempty"`
}

// Second is one second of a run. A wait belongs to the second in which it was due.
type Second struct {
	Waits   Histogram `json:"waits,omitempty"`  // For complete answers.
	Echoes  Histogram `json:"echoes,omitempty"` // For complete echoes.
	Late    Histogram `json:"late,omitempty"`   // For queries to leave.
	Changes Histogram `json:"changes,omitempty"`
	Views   Histogram `json:"views,omitempty"` // For the status page's view of the cluster.
	Paths   Paths     `json:"paths,omitempty"` // Of complete answers.
	// Servers and EchoServers add up the fan-outs.
	Servers     int `json:"servers,omitempty"`
	EchoServers int `json:"echo_servers,omitempty"`
	// Fresh and Acks count the answers not marked stale, and the acknowledgements, that arrived in it.
	Fresh int `json:"fresh,omitempty"`
	Acks  int `json:"acks,omitempty"`
	// CPU is in seconds of a core.
	CPU map[scene.Role]float64 `json:"cpu,omitempty"`
	Host
}

// Host is what a whole machine did.
type Host struct {
	// These are in seconds of a core. Kernel is part of Busy, and Disk is idle while a disk is awaited.
	Busy   float64 `json:"busy,omitempty"`
	Kernel float64 `json:"kernel,omitempty"`
	Disk   float64 `json:"disk,omitempty"`
	Stolen float64 `json:"stolen,omitempty"`
	// Crowded is the seconds in which some thread waited for a core.
	Crowded float64 `json:"crowded,omitempty"`
	// Packets counts TCP's segments that it sent, and Resent those that it sent again.
	Packets float64 `json:"packets,omitempty"`
	Resent  float64 `json:"resent,omitempty"`
}

// Plus returns h with so many times o added.
func (h Host) Plus(times float64, o Host) Host {
	return Host{
		h.Busy + times*o.Busy, h.Kernel + times*o.Kernel, h.Disk + times*o.Disk, h.Stolen + times*o.Stolen,
		h.Crowded + times*o.Crowded, h.Packets + times*o.Packets, h.Resent + times*o.Resent,
	}
}

// Merge adds other to s.
func (s *Second) Merge(other Second) {
	s.Waits.Merge(other.Waits)
	s.Echoes.Merge(other.Echoes)
	s.Late.Merge(other.Late)
	s.Changes.Merge(other.Changes)
	s.Views.Merge(other.Views)
	s.Servers += other.Servers
	s.EchoServers += other.EchoServers
	s.Fresh += other.Fresh
	s.Acks += other.Acks
	s.Paths.Merge(other.Paths)
	s.Host = s.Plus(1, other.Host)
	if s.CPU == nil {
		s.CPU = map[scene.Role]float64{}
	}
	for role, used := range other.CPU {
		s.CPU[role] += used
	}
}

// At returns the second that a time is in. Outside the run, it is one that nothing keeps.
func (s *Summary) At(t recording.Micros) *Second {
	if i := int(t / recording.Second); t >= 0 && i < len(s.Seconds) {
		return &s.Seconds[i]
	}
	return new(Second)
}

// Span is a stretch of time.
type Span struct {
	From recording.Micros `json:"from_us"`
	To   recording.Micros `json:"to_us"`
}

func (s Span) meets(other Span) bool { return s.From <= other.To && other.From <= s.To }

// Joined returns the least span that has both.
func (s Span) Joined(other Span) Span { return Span{min(s.From, other.From), max(s.To, other.To)} }

func (s Span) longer(by recording.Micros) Span { return Span{s.From, s.To + by} }

// Ailment is a way in which a request went badly.
type Ailment string

// The ailments.
const (
	Missed  Ailment = "missed"  // A query had no complete answer.
	Stale   Ailment = "stale"   // An answer was marked so.
	Overdue Ailment = "overdue" // An answer lacked a change acknowledged over 2 s before.
	Unacked Ailment = "unacknowledged"
)

// Trouble counts one node's requests that went badly in one way, and were due in one second. Only
// other machines know whether a fault excuses them.
type Trouble struct {
	TroubleKey
	Count int `json:"count"`
	// Each of them had been sent by LastSent, and was still open at FirstDone.
	LastSent  recording.Micros `json:"last_sent_us"`
	FirstDone recording.Micros `json:"first_done_us"`
	Example   string           `json:"example,omitempty"`
}

// TroubleKey is what the requests of a Trouble share.
type TroubleKey struct {
	Ailment Ailment `json:"ailment"`
	Node    string  `json:"node"`
	Second  int     `json:"second"`
	Reason  string  `json:"reason,omitempty"`
}

// within reports whether every one of the requests was open at some time in s.
func (t Trouble) within(s Span) bool { return t.LastSent <= s.To && s.From <= t.FirstDone }

const suffix = ".json.zst"

// Write saves s in dir, under the run's name.
func (s *Summary) Write(dir, run string) error {
	return jsonl.WriteFile(filepath.Join(dir, fmt.Sprint(run, ".", s.Machine.Index, suffix)), slices.Values([]*Summary{s}))
}

// Read finds the named run's summaries anywhere under dir, and returns them by machine.
// It insists on all, since a lost one would take its violations with it.
func Read(dir, run string) ([]Summary, error) {
	var all []Summary
	err := filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		if ours, _ := filepath.Match(run+".*"+suffix, filepath.Base(path)); ours && err == nil {
			all = slices.AppendSeq(all, jsonl.Until(jsonl.ReadFile[Summary](path, jsonl.Lenient), &err))
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if len(all) == 0 {
		return nil, fmt.Errorf("%s has no summary of the run %q", dir, run)
	}
	slices.SortFunc(all, func(a, b Summary) int { return a.Machine.Index - b.Machine.Index })
	for i := range max(len(all), len(all[0].Scene.All())) {
		if i >= len(all) || all[i].Machine.Index != i || all[i].ID != all[0].ID {
			return nil, fmt.Errorf("machine %d's summary is missing, repeated or of another run", i)
		}
	}
	return all, nil
}
