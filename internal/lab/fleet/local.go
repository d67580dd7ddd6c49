package fleet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/fleet/scene"
	"github.com/tidemark/tidemark/internal/netx/ports"
)

// Local has every machine of a scene on this one, each as a group of processes. It stands in
// for the events from outside: a lost zone is paused, and a loss of power is a kill.
type Local struct {
	dir      string
	scene    *scene.Scene
	ports    ports.Pool
	machines []*localMachine
}

type localMachine struct {
	scene.Machine
	args  []string
	log   io.Writer
	group *cluster.Group
	// These get the ends of its two commands.
	up, played <-chan error
}

// StartLocal brings a scene up in dir, which must be new. The writer's progress goes to log.
func StartLocal(ctx context.Context, path, dir string, log io.Writer) (*Local, error) {
	l := &Local{dir: dir}
	if err := l.start(ctx, path, log); err != nil {
		l.Close()
		return nil, err
	}
	return l, nil
}

func (l *Local) start(ctx context.Context, path string, log io.Writer) (err error) {
	if l.scene, err = scene.Read(path); err != nil {
		return err
	}
	if err := os.Mkdir(l.dir, 0o755); err != nil {
		return err
	}
	l.scene.Ports = make([]int, l.scene.PortCount())
	for i := range l.scene.Ports {
		if l.scene.Ports[i], err = l.ports.Take(); err != nil {
			return err
		}
	}
	path = filepath.Join(l.dir, "scene.json")
	text, err := json.Marshal(l.scene)
	if err := errors.Join(err, os.WriteFile(path, text, 0o644)); err != nil {
		return err
	}
	for _, m := range l.scene.All() {
		own := &localMachine{Machine: m, log: log, args: []string{
			"--scene=" + path, fmt.Sprint("--index=", m.Index), "--data=" + filepath.Join(l.scratch(m.Index), "data"), "--scratch=" + l.scratch(m.Index), "--out=" + l.Out(),
			fmt.Sprint("--quiet=", m.Zone != scene.NoZone),
		}}
		l.machines = append(l.machines, own)
		if err := own.powerOn("--found"); err != nil {
			return err
		}
	}
	return l.awaitBase(ctx)
}

func (l *Local) scratch(index int) string { return filepath.Join(l.dir, fmt.Sprint("machine-", index)) }

// Out is the folder of the summaries.
func (l *Local) Out() string { return filepath.Join(l.dir, "out") }

func (l *Local) awaitBase(ctx context.Context) error {
	for backoff.Sleep(ctx, pollEvery) {
		if _, err := readNumber(filepath.Join(l.scratch(0), baseFile)); err == nil {
			return nil
		}
		for _, m := range l.machines {
			if len(m.up) > 0 {
				return fmt.Errorf("machine %d stopped: %w", m.Index, <-m.up)
			}
		}
	}
	return ctx.Err()
}

func (m *localMachine) powerOn(flags ...string) (err error) {
	if m.group, err = cluster.NewGroup(""); err == nil {
		m.up, err = m.start("up", flags...)
	}
	return err
}

func (m *localMachine) powerOff() {
	if m.group != nil {
		_ = m.group.Signal(syscall.SIGKILL) // A paused group would not kill itself.
		m.group.Close()
		m.group = nil
	}
}

func (m *localMachine) start(command string, flags ...string) (<-chan error, error) {
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	cmd := exec.Command(program, append(append([]string{"lab", "fleet", command}, m.args...), flags...)...)
	cmd.Stderr = m.log
	if err := m.group.Start(cmd); err != nil {
		return nil, err
	}
	ended := make(chan error, 1)
	go func() { ended <- cmd.Wait() }()
	return ended, nil
}

func (m *localMachine) play(cue Cue) (err error) {
	m.played, err = m.start("play", cue.Run, fmt.Sprint("--lead=", cue.Lead), fmt.Sprint("--share=", cue.Share))
	return err
}

// Play makes one run, and returns once every machine has written its summary.
func (l *Local) Play(ctx context.Context, cue Cue) error {
	run, err := l.scene.Run(cue.Run)
	if err != nil {
		return err
	}
	zero := time.Now().Add(cue.Lead)
	for _, m := range l.machines {
		if err := m.play(cue); err != nil {
			return err
		}
	}
	for _, e := range run.Events {
		do := func(m *localMachine) error { m.powerOff(); return nil }
		undo := func(m *localMachine) error {
			if err := m.powerOn(); err != nil {
				return err
			}
			return m.play(cue)
		}
		if e.Kind == scene.ZoneLost {
			do = func(m *localMachine) error { return m.group.Signal(syscall.SIGSTOP) }
			undo = func(m *localMachine) error { return m.group.Signal(syscall.SIGCONT) }
		}
		if err := errors.Join(l.hit(ctx, e, zero.Add(e.At.Duration()), do), l.hit(ctx, e, zero.Add(e.End().Duration()), undo)); err != nil {
			return err
		}
	}
	for _, m := range l.machines {
		select {
		case err := <-m.played:
			if err != nil {
				return fmt.Errorf("machine %d: %w", m.Index, err)
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (l *Local) hit(ctx context.Context, e scene.Event, at time.Time, do func(*localMachine) error) (err error) {
	if !backoff.Sleep(ctx, time.Until(at)) {
		return ctx.Err()
	}
	for _, m := range l.machines {
		if e.Hits(m.Machine) {
			err = errors.Join(err, do(m))
		}
	}
	return err
}

// Close kills every process.
func (l *Local) Close() {
	for _, m := range l.machines {
		m.powerOff()
	}
	l.ports.Release()
}
