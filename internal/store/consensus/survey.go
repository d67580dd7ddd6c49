package consensus

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/netx"
)

// surveyTimeout is how long a survey waits for a member that is not known to be slow.
const surveyTimeout = time.Second

// survey returns every member's report, sorted by name.
func (m *Member) survey(ctx context.Context) []report {
	return m.surveyAt(ctx, peerURLs(m.directory()))
}

// surveyAt returns this member's report and those of the peers, sorted by name.
//
// A silent member holds up every survey, so the wait is short. But the question stays open after
// it, and a late answer tells the next survey how long that member needs.
func (m *Member) surveyAt(ctx context.Context, peers map[string]string) []report {
	self := m.report()
	return gather(self, peers, func(name, url string) report {
		ctx, cancel := context.WithTimeout(ctx, m.patienceAt(url))
		defer cancel()
		answer := make(chan report, 1)
		go func() { answer <- m.askAndTime(self, name, url) }()
		select {
		case r := <-answer:
			return r
		case <-ctx.Done():
			return report{Name: name, State: unreachable, Waiting: fmt.Sprintf("%s does not answer: %v", url, ctx.Err())}
		}
	})
}

func (m *Member) askAndTime(self report, name, url string) report {
	ctx, cancel := context.WithTimeout(m.life, slowestCall)
	defer cancel()
	began := time.Now()
	r := ask(ctx, m.clientOf(name), self, name, url)
	m.mu.Lock()
	defer m.mu.Unlock()
	if r.State == unreachable {
		delete(m.answerTimes, url)
	} else {
		m.answerTimes[url] = time.Since(began)
	}
	return r
}

// patienceAt is how long to wait for a word from a peer URL.
func (m *Member) patienceAt(url string) time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	return max(surveyTimeout, 2*m.answerTimes[url])
}

// surveyWithin is the survey of a command, which asks once and so must wait long enough for anyone.
func surveyWithin(ctx context.Context, timeout time.Duration, self report, peers map[string]string, client func(name string) *http.Client) []report {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return gather(self, peers, func(name, url string) report { return ask(ctx, client(name), self, name, url) })
}

// gather asks all the peers at once.
func gather(self report, peers map[string]string, ask func(name, url string) report) []report {
	answers := make(chan report, len(peers)+1)
	self.At = peers[self.Name]
	answers <- self
	var asking sync.WaitGroup
	for name, url := range peers {
		if name == self.Name {
			continue
		}
		asking.Go(func() {
			r := ask(name, url)
			r.At = url
			answers <- r
		})
	}
	asking.Wait()
	all := make([]report, len(answers))
	for i := range all {
		all[i] = <-answers
	}
	slices.SortFunc(all, func(a, b report) int { return strings.Compare(a.Name, b.Name) })
	return all
}

// ask returns the named member's report, or one that says why it is unreachable.
func ask(ctx context.Context, c *http.Client, self report, name, url string) (r report) {
	err := call(ctx, c, url+reportPath+"?from="+string(self.State), nil, &r)
	withheld := err != nil && !netx.Silent(err)
	if err == nil && (r.Protocol != protocol || r.Identity != self.Identity || r.Name != name) {
		err = fmt.Errorf("%s is member %q of store %q, protocol %d", url, r.Name, r.Identity, r.Protocol)
	}
	if err != nil {
		return report{Name: name, State: unreachable, Waiting: err.Error(), withheld: withheld}
	}
	return r
}
