package fleet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/durable"
	"github.com/tidemark/tidemark/internal/lab/check/recording"
	"github.com/tidemark/tidemark/internal/lab/fleet/scene"
	"github.com/tidemark/tidemark/internal/lab/fleet/tally"
	"github.com/tidemark/tidemark/internal/lab/run"
	"github.com/tidemark/tidemark/internal/lab/run/echo"
)

// Cue says which run to make. Only the writer's counts: the others ask it.
type Cue struct {
	Run string
	// Lead is the time from [Open] until the run starts, in which the load is generated.
	Lead time.Duration
	// Share scales the run's queries and echoes.
	Share float64
}

// lingerFor is how long after a run's last query is due its nodes are still watched: a router's timeout, and a little.
const lingerFor scene.Seconds = 6

// play is one run on one machine.
type play struct {
	*Machine
	programme
	zero    time.Time
	dir     string // For this run's recordings.
	summary *tally.Summary
}

// Play makes the machine's part of a run, checks it and writes its summary. After a loss of power, call it again.
func (m *Machine) Play(ctx context.Context, cue Cue) (err error) {
	unlock, err := durable.Lock(m.cfg.Scratch, "play.lock")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, unlock()) }()
	p := &play{Machine: m, summary: &tally.Summary{Scene: m.scene, Machine: m.Machine, Counts: map[string]int{}}}
	if m.Role == scene.Writer {
		return p.conduct(ctx, cue)
	}
	if err := p.setClock(ctx, cue.Run); err != nil {
		return err
	}
	if err := p.begin(); err != nil {
		return err
	}
	switch m.Role {
	case scene.Load:
		err = p.sendQueries(ctx)
	case scene.Server:
		err = p.watchServers(ctx)
	case scene.Router:
		err = p.watch(ctx, p.awaitEnd, p.routeEchoes)
	default:
		err = p.watch(ctx, p.awaitEnd)
	}
	if err != nil {
		return err
	}
	return p.finish()
}

func (p *play) begin() error {
	p.summary.ID, p.summary.Run, p.summary.Seconds = p.ID, p.Run, make([]tally.Second, p.Run.Length)
	p.dir = p.scratch(p.ID)
	p.cfg.Progress(fmt.Sprintf("run %s starts at %s", p.ID, p.zero.Format(time.TimeOnly)))
	return os.MkdirAll(p.dir, 0o755)
}

func (p *play) finish() error {
	if err := errors.Join(p.readNotes(), p.readWarnings()); err != nil {
		return err
	}
	if err := p.summary.Write(p.cfg.Out, p.Name); err != nil {
		return err
	}
	p.cfg.Progress(fmt.Sprint("done; violations: ", p.summary.ByRule))
	if len(p.summary.ByRule) > 0 {
		return nil // The recordings are the evidence.
	}
	return os.RemoveAll(p.dir)
}

func (p *play) now() recording.Micros { return recording.ToMicros(time.Since(p.zero)) }

// sleepUntil reports false if ctx ends first.
func (p *play) sleepUntil(ctx context.Context, at time.Duration) bool {
	return backoff.Sleep(ctx, time.Until(p.zero.Add(at)))
}

func (p *play) awaitEnd(ctx context.Context) error {
	p.sleepUntil(ctx, (p.Run.Length + lingerFor).Duration())
	return ctx.Err()
}

// watch runs main, and meanwhile the meter, the machine's own events and the others, which end with their context.
func (p *play) watch(ctx context.Context, main func(context.Context) error, others ...func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	for _, task := range append(others, p.meter, p.noteContact, p.restartNodes) {
		group.Go(func() error { return task(ctx) })
	}
	group.Go(func() error {
		defer cancel()
		return main(ctx)
	})
	return group.Wait()
}

func (p *play) routeEchoes(ctx context.Context) error {
	var servers []string
	for _, m := range p.scene.Of(scene.Server) {
		servers = append(servers, p.scene.Address(m, scene.Main))
	}
	l, err := p.listen(scene.Main)
	if err != nil {
		return err
	}
	return echo.Route(ctx, p.network, l, "echo", servers)
}

// watchServers serves echoes and records what the machine's stubs are asked, and then checks that.
func (p *play) watchServers(ctx context.Context) error {
	servers := map[string]string{}
	for _, process := range p.scene.StubsOn(p.Machine.Machine) {
		for _, s := range process {
			servers[p.fleet.Servers()[s]] = p.scene.ServerAddress(p.Machine.Machine, s)
		}
	}
	l, err := p.listen(scene.Main)
	if err != nil {
		return err
	}
	const life = "life-*" // Each loss of power starts another.
	if err := p.watch(ctx, p.awaitEnd, func(ctx context.Context) error { return echo.Serve(ctx, l) }, func(ctx context.Context) error {
		dir, err := os.MkdirTemp(p.dir, life)
		if err != nil {
			return err
		}
		var watchers errgroup.Group
		return errors.Join(run.WatchReceipts(ctx, &watchers, p.network, servers, 0, recording.Dir(dir)), watchers.Wait())
	}); err != nil {
		return err
	}
	apart, err := p.fetchLog(ctx)
	if err != nil {
		return err
	}
	var lives []recording.Dir
	for _, dir := range recording.Dir(p.dir).Entries(life) {
		lives = append(lives, recording.Dir(dir))
	}
	counts := p.summary.Counts
	p.summary.Found, counts["segments in receipts, checked"], counts["receipts that could not be checked"], err = apart.Receipts(lives, len(p.Run.Events))
	return err
}

func (p *play) path(name string) string { return filepath.Join(p.dir, name) }
