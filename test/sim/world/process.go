package world

import (
	"context"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/tidemark/tidemark/internal/netx"
)

// process is a node that can be killed and started again. Only one goroutine at a time may do either.
type process struct {
	// Name is also that of its host, for cuts.
	Name string
	// InHand is for generators, which take it by TryLock so that no two of them handle one node.
	InHand sync.Mutex

	w   *World
	run atomic.Pointer[run]
}

type run struct {
	kill  context.CancelFunc
	ended chan struct{}
}

func (p *process) dir() string { return filepath.Join(p.w.dir, p.Name) }

// start calls open, and then runs the function that it returns. It does nothing if the process is running.
func (p *process) start(open func(context.Context, *netx.Network) (main func())) {
	if p.Running() {
		return
	}
	p.w.Model.Notef("%s starts", p.Name)
	life, kill := context.WithCancel(p.w.life)
	r := &run{kill, make(chan struct{})}
	main := open(life, netx.Over(p.w.Net.Host(life, p.Name)))
	p.run.Store(r)
	go func() {
		defer close(r.ended)
		main()
	}()
}

// Running reports whether it has been started and not killed.
func (p *process) Running() bool { return p.run.Load() != nil }

// Kill closes its connections before it can say goodbye, and waits for it to end. It may still write to its disk meanwhile.
func (p *process) Kill() {
	if r := p.run.Swap(nil); r != nil {
		p.w.Model.Notef("%s is killed", p.Name)
		r.kill()
		<-r.ended
	}
}
