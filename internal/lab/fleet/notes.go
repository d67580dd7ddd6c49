package fleet

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime"

	"github.com/tidemark/tidemark/internal/lab/check/recording"
	"github.com/tidemark/tidemark/internal/lab/fleet/scene"
	"github.com/tidemark/tidemark/internal/lab/fleet/tally"
	"github.com/tidemark/tidemark/internal/lab/jsonl"
)

// note is something that a machine saw. Each goes to a file at once, so that it outlives the process.
type note struct {
	At      recording.Micros
	Contact bool `json:",omitempty"`
	// Used is for the second that At is in.
	Used *tally.Second      `json:",omitempty"`
	MiB  map[scene.Role]int `json:",omitempty"`
	// Restarted was signalled At, and was Ready again.
	Restarted string           `json:",omitempty"`
	Ready     recording.Micros `json:",omitempty"`
}

const (
	notesFile = "notes.jsonl"
	// absentAfter is the least gap between contacts that is an absence.
	absentAfter = 3 * recording.Second / 2
)

func (p *play) note(n note) error {
	file, err := appendTo(p.path(notesFile))
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(file).Encode(n), file.Close())
}

func (p *play) readNotes() (err error) {
	s := p.summary
	s.Cores, s.PeakMiB, s.Restarts = runtime.NumCPU(), map[scene.Role]int{}, map[string]tally.Span{}
	var contact recording.Micros
	for n := range jsonl.Until(jsonl.ReadFile[note](p.path(notesFile), jsonl.Lenient), &err) {
		switch {
		case n.Contact:
			if n.At-contact > absentAfter {
				s.Absences = append(s.Absences, tally.Span{From: contact, To: n.At})
			}
			contact = max(contact, n.At)
		case n.Used != nil:
			s.At(n.At).Merge(*n.Used)
			for role, size := range n.MiB {
				s.PeakMiB[role] = max(s.PeakMiB[role], size)
			}
		default:
			s.Restarts[n.Restarted] = tally.Span{From: n.At, To: n.Ready}
		}
	}
	return err
}

func (p *play) readWarnings() error {
	p.summary.Warnings = map[string]int{}
	for _, n := range p.nodes() {
		text, err := os.ReadFile(p.scratch(n.name + ".log"))
		if err != nil {
			return err
		}
		for line := range bytes.Lines(text) {
			var entry struct{ Level, Msg string }
			if json.Unmarshal(line, &entry) == nil && (entry.Level == "WARN" || entry.Level == "ERROR") {
				p.summary.Warnings[fmt.Sprintf("%s: %.100s", n.role, entry.Msg)]++
			}
		}
	}
	return nil
}
