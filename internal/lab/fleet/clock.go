package fleet

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/lab/check/recording"
	"github.com/tidemark/tidemark/internal/lab/fleet/scene"
)

// What the writer serves during a run.
const (
	programmePath = "/programme"
	clockPath     = "/clock" // The time since the run's start.
	acksPath      = "/acks"  // It waits until the last change has ended.
	logPath       = "/log"   // The log from the base to the store's head, compressed.
)

// programme is the run as the writer has it.
type programme struct {
	Name, ID string
	Run      scene.Run
	Base     uint64
}

const (
	clockSamples = 20
	// writerPatience is how long a machine waits for the writer to start, or to hand something over.
	writerPatience = 3 * time.Minute
)

func (m *Machine) get(ctx context.Context, url string, timeout time.Duration, read func(io.Reader) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	resp, err := m.http.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		text, _ := io.ReadAll(io.LimitReader(resp.Body, 500)) // It only adds to the error.
		return fmt.Errorf("%s: %s: %s", url, resp.Status, text)
	}
	return read(resp.Body)
}

func discard(r io.Reader) error {
	_, err := io.Copy(io.Discard, r)
	return err
}

func decodeInto(v any) func(io.Reader) error {
	return func(r io.Reader) error { return json.NewDecoder(r).Decode(v) }
}

// setClock learns the run and its start from the writer. Dates play no part.
func (p *play) setClock(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, writerPatience)
	defer cancel()
	return p.until(ctx, "join the run", func() error {
		if err := p.get(ctx, p.writerURL(scene.Main)+programmePath, 5*time.Second, decodeInto(&p.programme)); err != nil {
			return err
		}
		if p.Name != name {
			return fmt.Errorf("the writer is making the run %q", p.Name)
		}
		for i := range clockSamples {
			var at recording.Micros
			sent := time.Now()
			if err := p.get(ctx, p.writerURL(scene.Main)+clockPath, 5*time.Second, decodeInto(&at)); err != nil {
				return err
			}
			if half := time.Since(sent) / 2; i == 0 || half < p.summary.Doubt.Duration() {
				p.zero, p.summary.Doubt = sent.Add(half-at.Duration()), recording.ToMicros(half)+1
			}
		}
		return nil
	})
}

// noteContact notes each time that the machine reaches the writer. The gaps show when faults really came.
func (p *play) noteContact(ctx context.Context) error {
	for again := true; again; again = backoff.Sleep(ctx, pollEvery) {
		var at recording.Micros
		if p.get(ctx, p.writerURL(scene.Main)+clockPath, 2*pollEvery, decodeInto(&at)) == nil {
			if err := p.note(note{At: at, Contact: true}); err != nil {
				return err
			}
		}
	}
	return nil
}
