package fleet

import (
	"encoding/json"
	"hash/crc32"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/check/recording"
	"github.com/tidemark/tidemark/internal/lab/fleet/scene"
	"github.com/tidemark/tidemark/internal/lab/fleet/tally"
	"github.com/tidemark/tidemark/internal/lab/run/bench"
	"github.com/tidemark/tidemark/internal/lab/run/echo"
	"github.com/tidemark/tidemark/internal/lab/workload/gen"
	"github.com/tidemark/tidemark/internal/lab/workload/trace"
)

var payload = bench.Payload{Bytes: 256, Rows: 3, Merge: true}

// With that payload, messages have about so many bytes.
const (
	queryPadding          = 300 // An echo's query has this beside its list of servers.
	requestBytes, idBytes = 340, 2
	replyBytes            = 170
	answerPadding         = 440
)

// firstShare is the share of the rate at which a warm-up starts. It has all of it for its last quarter.
const firstShare = 0.1

// seed gives each run of a scene other traffic.
func (p *play) seed() uint64 {
	return p.scene.Fleet.Seed<<32 ^ uint64(crc32.ChecksumIEEE([]byte(p.Name)))
}

// traffic yields one stream of the run's queries.
func (p *play) traffic(stream uint64, rate float64) iter.Seq2[trace.Query, error] {
	return func(yield func(trace.Query, error) bool) {
		var heat gen.Heat
		_ = heat.Set(p.Run.Heat) // The scene has checked it.
		r := rand.New(rand.NewPCG(p.seed(), stream))
		for q := range p.fleet.QueriesFrom(0, heat, r.Uint64(), rate) {
			at := q.At.Duration()
			if at >= p.Run.Length.Duration() {
				return
			}
			if rise := p.Run.Warmup.Duration() * 3 / 4; at < rise && r.Float64() > firstShare+(1-firstShare)*at.Seconds()/rise.Seconds() {
				continue
			}
			payload.Attach(&q.Query, r.IntN(1<<50))
			q.Timings = true
			if !yield(q, nil) {
				return
			}
		}
	}
}

// echoes yields queries that reach the machines which real ones would on the placement as it was made.
// An echo has no retries, so it keeps out of a zone about the time of its faults.
func (p *play) echoes(stream uint64, rate float64) iter.Seq2[trace.Query, error] {
	machineOf := p.machinesOfNodes()
	padding := strings.Repeat("x", queryPadding)
	return func(yield func(trace.Query, error) bool) {
		zone := 0
		for q, err := range p.traffic(stream, rate) {
			for range gen.Zones {
				if zone = (zone + 1) % gen.Zones; !p.atRisk(scene.Machine{Role: scene.Server, Zone: zone}, recording.ToMicros(q.At.Duration())) {
					break
				}
			}
			servers, segments := p.fleet.Reach(q.Query, zone)
			sizes, _ := json.Marshal(echo.Sizes{Request: requestBytes + idBytes*segments, Reply: replyBytes, Answer: answerPadding, Pad: padding}) // It always encodes.
			q.Query = client.Query{Table: "echo", Payload: sizes}
			for _, name := range servers {
				q.Partitions = append(q.Partitions, int32(machineOf[name].Rank))
			}
			if !yield(q, err) {
				return
			}
		}
	}
}

// machinesOfNodes returns each router's and server's machine, by its name.
func (p *play) machinesOfNodes() map[string]scene.Machine {
	machines := map[string]scene.Machine{}
	for _, m := range p.scene.Of(scene.Server) {
		for _, s := range slices.Concat(p.scene.StubsOn(m)...) {
			machines[p.fleet.Servers()[s]] = m
		}
	}
	for _, m := range p.scene.Of(scene.Router) {
		for _, r := range p.scene.RoutersOn(m) {
			machines[scene.Name(scene.Router, r)] = m
		}
	}
	return machines
}

// atRisk reports whether an event may have the machine away at that time.
func (p *play) atRisk(m scene.Machine, at recording.Micros) bool {
	return slices.ContainsFunc(p.Run.Events, func(e scene.Event) bool {
		return e.Hits(m) && e.At.Micros()-tally.Drift <= at && at <= e.End().Micros()+tally.Drift
	})
}
