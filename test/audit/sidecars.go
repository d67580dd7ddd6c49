package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

// sidecar is a server that the audit runs itself, so that it can stop it for good, and cut its link one way.
type sidecar struct {
	*cluster
	node
	link    link
	life    context.Context
	args    []string
	process *process
}

func (c *cluster) newSidecar(life context.Context, name string, e *engines) (s *sidecar, err error) {
	s = &sidecar{cluster: c, life: life}
	if s.node, err = c.newNode(name); err != nil {
		return nil, err
	}
	stores, err := s.link.relays(life, c.Stores)
	if err != nil {
		return nil, err
	}
	s.args = []string{"server", "--engine", e.URL + "/" + name, "--dir", s.folder(), "--stores", stores}
	return s, s.start()
}

func (s *sidecar) folder() string { return filepath.Join(s.dir, "data", s.Name) }

// start returns once the sidecar listens. It exits if some connection has taken its port meanwhile, and is then started again.
func (s *sidecar) start() (err error) {
	if s.process, err = s.spawnNode(s.life, s.node, s.args...); err != nil {
		return err
	}
	listens := eventually(90*time.Second, func() bool {
		select {
		case <-s.process.exited:
			s.process, err = s.spawnNode(s.life, s.node, s.args...)
			return err != nil
		default:
			_, _, silent := stream[struct{}](s.cluster, s.URL+"/v1/status")
			return silent == nil
		}
	})
	if !listens {
		return errors.New(s.Name + " never listened")
	}
	return err
}

// saveDisk restarts the sidecar, and keeps a copy of its folder for the fault "rewind".
func (s *sidecar) saveDisk() error {
	s.process.kill()
	return errors.Join(copyFolder(s.folder(), s.folder()+".old"), s.start())
}

func copyFolder(from, to string) error {
	return errors.Join(os.RemoveAll(to), os.CopyFS(to, os.DirFS(from)))
}

var sidecarFaults = []string{"none", "kill", "wipe", "rewind", "pause", deaf, mute}

// suffer returns once the fault has been undone.
func (s *sidecar) suffer(kind string, lasts time.Duration) (err error) {
	switch kind {
	case "none":
	case deaf, mute:
		s.link.cut(kind, lasts)
	case "pause":
		err = s.process.Signal(syscall.SIGSTOP)
		time.Sleep(lasts)
		err = errors.Join(err, s.process.Signal(syscall.SIGCONT))
	default:
		s.process.kill()
		switch kind {
		case "wipe":
			err = os.RemoveAll(s.folder())
		case "rewind":
			err = copyFolder(s.folder()+".old", s.folder())
		}
		time.Sleep(lasts)
		err = errors.Join(err, s.start())
	}
	return err
}
