// Package pulse times a member's calls to the others, shows the figures to a
// [fitness.Judge], and carries out its verdicts.
package pulse

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/netx/httpx"
	"github.com/tidemark/tidemark/internal/store/consensus"
	"github.com/tidemark/tidemark/internal/store/consensus/fitness"
	"github.com/tidemark/tidemark/internal/store/consensus/peers"
)

const (
	// Path is where a [Pulse] is served, under [peers.Prefix].
	Path = "/pulse"

	callEvery   = 100 * time.Millisecond
	callTimeout = 2 * time.Second
)

// Pulse is safe for concurrent use.
type Pulse struct {
	self       string
	member     *consensus.Member
	peers      *peers.Peers
	takingOver func() bool

	mu      sync.Mutex
	calls   map[string]*fitness.Stopwatch // By the member that is being called.
	words   map[string]fitness.Word
	trouble string
}

// New returns a pulse that does nothing until [Pulse.Run]. takingOver gives [fitness.Word.TakingOver], and must not block.
func New(self string, member *consensus.Member, others *peers.Peers, takingOver func() bool) *Pulse {
	return &Pulse{self: self, member: member, peers: others, takingOver: takingOver, calls: map[string]*fitness.Stopwatch{}, words: map[string]fitness.Word{}}
}

// Trouble says that the store is slow, or is empty.
func (p *Pulse) Trouble() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.trouble
}

// ServeHTTP answers another member's call with this one's word.
func (p *Pulse) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	httpx.JSON(w, http.StatusOK, p.word())
}

// Run judges the leader until ctx ends.
func (p *Pulse) Run(ctx context.Context) {
	var calling sync.WaitGroup
	defer calling.Wait()
	var judge fitness.Judge
	for backoff.Sleep(ctx, fitness.TickEvery) {
		others := p.peers.Others()
		verdict, leader := p.show(&judge, others)
		p.mu.Lock()
		p.trouble = verdict.Trouble
		for _, name := range others {
			if p.calls[name] == nil {
				watch := new(fitness.Stopwatch)
				p.calls[name] = watch
				calling.Go(func() { p.keepCalling(ctx, name, watch) })
			}
		}
		p.mu.Unlock()
		p.member.PassOver(verdict.Outpaced)
		if verdict.Take != "" {
			p.member.TakeLead(ctx, leader, verdict.Take)
		}
	}
}

// show gives the judge the scene, and returns its verdict on the leader in that.
func (p *Pulse) show(judge *fitness.Judge, others []string) (_ fitness.Verdict, leader string) {
	scene := fitness.Scene{Self: p.self, Leader: p.peers.Reign().Leader, Members: append([]string{p.self}, others...), Unfit: p.peers.Unfit()}
	scene.Quorum = min(p.peers.Quorum(), len(scene.Members)) // More may just have been added.
	p.mu.Lock()
	scene.Words = maps.Clone(p.words)
	p.mu.Unlock()
	scene.Words[p.self] = p.word()
	return judge.Tick(time.Now(), scene), scene.Leader
}

func (p *Pulse) word() fitness.Word {
	word := fitness.Word{TakingOver: p.takingOver(), Sync: p.member.SyncTime(), Trips: map[string]time.Duration{}}
	p.mu.Lock()
	defer p.mu.Unlock()
	for name, watch := range p.calls {
		word.Trips[name] = watch.Read(time.Now())
	}
	return word
}

// keepCalling times a member for as long as it is one.
func (p *Pulse) keepCalling(ctx context.Context, name string, watch *fitness.Stopwatch) {
	for ; ctx.Err() == nil && slices.Contains(p.peers.Others(), name); backoff.Sleep(ctx, callEvery) {
		watch.Start(time.Now())
		word, err := p.call(ctx, name)
		watch.Stop(time.Now(), err == nil)
		p.mu.Lock()
		p.words[name] = word
		p.mu.Unlock()
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.calls, name)
	delete(p.words, name)
}

// call tries both of a member's ports at once, since a change needs both.
func (p *Pulse) call(ctx context.Context, name string) (fitness.Word, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var word fitness.Word
	var both errgroup.Group
	both.Go(func() error { return p.member.Ping(ctx, name) })
	both.Go(func() error { return p.peers.Call(ctx, name, http.MethodGet, Path, nil, &word) })
	err := both.Wait()
	return word, err
}
