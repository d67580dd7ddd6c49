package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/dataserver"
)

// Each partition is on two of the first four servers, which are in the zone that
// the table requires, and on the fifth, which is not and so must never be asked.
const (
	eastServers, westServer     = 4, 4
	stalledServer, killedServer = 0, 2
	maxLag                      = 2 * time.Second
)

// A live run streams flights into a cluster under a dashboard, through commits and faults.
type live struct {
	*cluster
	data       *data
	stream     *stream
	board      *dashboard
	committers []*committer
	streamDir  string
}

// link is a server's own way to the stream. Without it, that server's consumers stall.
func (l *live) link(server int) string { return fmt.Sprint(l.streamDir, "-for-", server) }

// runLive streams the first flights, up to most, over a length of time.
func runLive(ctx context.Context, dir string, d *data, most int, length time.Duration, upFlags ...string) error {
	flights, err := d.arrange(most)
	if err != nil {
		return err
	}
	l := &live{data: d, streamDir: filepath.Join(dir, "stream")}
	if l.stream, err = createStream(l.streamDir, flights); err != nil {
		return err
	}
	l.board = &dashboard{stream: l.stream, panels: newPanels(flights, d.start)}
	flags := []string{"--routers=2", fmt.Sprint("--servers=", eastServers+1)}
	for i := range eastServers + 1 {
		if err := os.Symlink(l.streamDir, l.link(i)); err != nil {
			return err
		}
		zone := "east"
		if i == westServer {
			zone = "west"
		}
		flags = append(flags, fmt.Sprintf("--node-flag=server:%d=--zone=%s", i, zone), fmt.Sprintf("--node-flag=server:%d=--streams=%s", i, l.link(i)))
	}
	log.Printf("Building and starting 2 routers and %d DuckDB servers in %s.", eastServers+1, dir)
	if l.cluster, err = startCluster(ctx, dir, append(flags, upFlags...)...); err != nil {
		return err
	}
	defer l.stop()
	if err := l.createTable(ctx); err != nil {
		return err
	}

	log.Printf("Streaming %d flights over %v into %d partitions.", len(flights), length, partitions)
	if err := l.serve(ctx, length); err != nil {
		return err
	}
	unanswered := l.board.report()
	if err := l.board.compare(ctx, d); err != nil {
		return err
	}
	commits, compactions := 0, 0
	for _, c := range l.committers {
		commits, compactions = commits+c.commits, compactions+c.compactions
	}
	fmt.Printf("After %d commits and %d compactions, all %d panels equal one DuckDB's answers.\n", commits, compactions, len(l.board.panels))
	if compactions == 0 {
		return errors.New("the stream was too short for a compaction")
	}
	return errors.Join(unanswered, l.checkZone(ctx), l.plant(ctx))
}

func (l *live) createTable(ctx context.Context) error {
	settings := client.Op{Op: client.OpTable, Segment: client.Segment{Table: table}, Settings: map[string]string{
		"partition_function": partitionFunction, "partition_count": fmt.Sprint(partitions), "require_zone": "east", "max_lag": maxLag.String(),
	}}
	settings.Samples = map[string]int32{}
	for _, f := range l.stream.flights {
		settings.Samples[f.Origin] = int32(f.Part)
	}
	var ops []client.Op
	for part := range partitions {
		c := &committer{part: part, store: l.store, data: l.data, stream: l.stream, from: l.stream.end(),
			servers: []string{l.Servers[part%eastServers].Name, l.Servers[(part+1)%eastServers].Name, l.Servers[westServer].Name}}
		l.committers = append(l.committers, c)
		op := client.Op{Op: client.OpAdd, Segment: c.growing(c.from)}
		op.Table = table
		ops = append(ops, op)
	}
	version, err := l.store.Apply(ctx, client.Change{Ops: append(ops, settings)})
	for i := range l.board.panels {
		l.board.panels[i].query.MinVersion = version
	}
	for _, router := range l.Routers {
		l.board.routers = append(l.board.routers, &client.Router{URL: router.URL, HTTP: httpClient})
	}
	return err
}

// serve runs the dashboard and the committers until the stream and the faults are over.
func (l *live) serve(ctx context.Context, length time.Duration) error {
	l.board.enter("steady")
	all, ctx := errgroup.WithContext(ctx)
	running, over := context.WithCancel(ctx)
	defer over()
	repeat := func(every time.Duration, do func() error) {
		all.Go(func() (err error) {
			for err == nil && pause(running, every) {
				err = do()
			}
			return err
		})
	}
	for _, c := range l.committers {
		repeat(commitEvery, func() error { return c.commit(ctx) })
	}
	crowd := len(l.board.panels) - 1
	for _, p := range l.board.panels[:crowd] {
		repeat(refreshEvery, func() error { return l.board.refresh(ctx, p, 1) })
	}
	repeat(crowdEvery, func() error { return l.board.refresh(ctx, l.board.panels[crowd], crowdSize) })
	repeat(refreshEvery/3, func() error { return l.board.probe(running) })

	all.Go(func() error {
		defer over()
		script, ctx := errgroup.WithContext(ctx)
		script.Go(func() error { return l.stream.send(ctx, length) })
		script.Go(func() error {
			for _, fault := range []func(context.Context) error{l.stall, l.kill} {
				pause(ctx, length/5)
				if err := fault(ctx); err != nil {
					return err
				}
				l.board.enter("steady")
			}
			return nil
		})
		return script.Wait()
	})
	return all.Wait()
}

// stall cuts one server off from the stream, while it goes on answering queries. One of its
// partitions keeps committing. The other waits, to show one replica going offline and coming back.
func (l *live) stall(ctx context.Context) error {
	c := l.committers[stalledServer]
	c.mu.Lock()
	defer c.mu.Unlock()
	segment, server := c.growing(c.from).Name, l.Servers[stalledServer].Name
	await := func(state client.State) (time.Duration, error) {
		ctx, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		for began := time.Now(); ; pause(ctx, 20*time.Millisecond) {
			where, err := l.store.Locate(ctx, table, segment, nil)
			if err != nil {
				return 0, fmt.Errorf("waiting for %s to be %s on %s: %w", segment, state, server, err)
			}
			if slices.ContainsFunc(where.Replicas, func(r client.Replica) bool { return r.Server.Name == server && r.State == state }) {
				return time.Since(began).Round(time.Millisecond), nil
			}
		}
	}
	if _, err := await(client.Online); err != nil {
		return err
	}
	l.board.enter("stalled")
	if err := os.Remove(l.link(stalledServer)); err != nil {
		return err
	}
	offline, err := await(client.Offline)
	if err != nil {
		return err
	}
	pause(ctx, commitEvery)
	if err := os.Symlink(l.streamDir, l.link(stalledServer)); err != nil {
		return err
	}
	online, err := await(client.Online)
	if err == nil {
		fmt.Printf("%s stalled. With max_lag=%v, its replica went offline after %v, and was back %v after it resumed.\n", server, maxLag, offline, online)
	}
	return err
}

func (l *live) kill(ctx context.Context) error {
	l.board.enter("killed")
	out, err := exec.CommandContext(ctx, l.tidemark, "lab", "fault", "--dir", l.dir, "kill", fmt.Sprint("server:", killedServer), "--for=5s").CombinedOutput()
	if err != nil {
		return fmt.Errorf("tidemark lab fault: %w: %s", err, out)
	}
	fmt.Printf("%s was killed, and started again after 5s.\n", l.Servers[killedServer].Name)
	pause(ctx, commitEvery)
	return nil
}

func (l *live) checkZone(ctx context.Context) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, l.Servers[westServer].URL+"/v1/status", nil)
	if err != nil {
		return err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	var status dataserver.Status
	if err := json.NewDecoder(response.Body).Decode(&status); err != nil {
		return err
	}
	if status.Requests > 0 {
		return fmt.Errorf("%s is outside the required zone, and got %d requests", status.Name, status.Requests)
	}
	fmt.Printf("%s has every segment but is outside the required zone, and got no request.\n", status.Name)
	return nil
}

// plant shows that the judges can fail. For each panel it loses one row on the cluster, doubles it, and puts it back.
func (l *live) plant(ctx context.Context) error {
	for _, c := range l.committers {
		if err := c.commit(ctx); err != nil {
			return err
		}
	}
	for _, p := range l.board.panels {
		f := l.stream.flights[p.judge.sample()]
		for _, copies := range []int{0, 2, 1} {
			var err error
			if p.query.MinVersion, err = l.committers[f.Part].plant(ctx, f.ID, copies); err != nil {
				return err
			}
			_, err = l.board.ask(ctx, l.board.anyRouter(), p)
			if err != nil && (copies == 1 || !errors.Is(err, errWrong)) {
				return err
			}
			if err == nil && copies != 1 {
				return fmt.Errorf("the check of %q passed with %d copies of flight %d", p.name, copies, f.ID)
			}
		}
	}
	fmt.Println("Each panel's check caught a planted loss of one row, and a planted double.")
	return nil
}
