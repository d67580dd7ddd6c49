package main

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
)

// token is what a SQL reader signs in with. The zero value is for a router.
type token struct {
	text string
	// tenant is the only one whose rows it shows, unless that is empty.
	tenant string
	// barred says why it must get no rows, unless that is empty.
	barred string
}

// reader makes one visit after another.
type reader struct {
	*trial
	random *rand.Rand
	// highest is the latest version that it has seen.
	highest uint64
}

// visit is some questions by one token through one door. By PostgreSQL's protocol they are on one connection.
type visit struct {
	*reader
	door   door
	token  token
	router int
	conn   *pgconn.PgConn
}

func (r *reader) visit(ctx context.Context, do func(*visit, context.Context)) {
	v := &visit{reader: r, door: pick(r.random, r.record.doors), token: pick(r.random, r.tokens), router: r.random.IntN(routers)}
	v.run(ctx, do)
}

func (v *visit) run(ctx context.Context, do func(*visit, context.Context)) {
	if v.door == overPostgres {
		a := v.begin(ask{})
		var err error
		if v.conn, err = connect(ctx, v.manifest.Gateways[v.router].Postgres, v.token); err != nil {
			a.Status = failed
			v.record.note(a)
			return
		}
		defer v.conn.Close(ctx)
	}
	do(v, ctx)
}

func pick[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }

func (v *visit) begin(k ask) *answer {
	k.door, k.token, k.router = v.door, v.token, v.manifest.Routers[v.router].Name
	now := time.Now()
	return &answer{ask: k, sent: now, judgedAfter: now}
}

func (v *visit) ask(ctx context.Context, k ask) *answer {
	a := v.begin(k)
	switch v.door {
	case overPostgres:
		a.execute(ctx, v.conn)
	case overHTTP:
		a.post(ctx, v.manifest.Gateways[v.router].URL)
	case atRouter:
		a.post(ctx, v.manifest.Routers[v.router].URL)
	}
	return v.record.note(a)
}

func (v *visit) draw() ask {
	if v.door != atRouter {
		return ask{question: drawQuestion(v.random, sqlKinds)}
	}
	k := ask{question: drawQuestion(v.random, routerKinds), allowPartial: v.random.IntN(3) == 0}
	if k.isOrdered() && v.random.IntN(8) == 0 {
		k.Padding = 2000 // Its results are parked, and merged as they arrive.
	}
	return k
}

// browse asks plain questions, some with the highest version that any router has given this reader.
func (v *visit) browse(ctx context.Context) {
	for range 5 {
		k := v.draw()
		if v.random.IntN(8) == 0 {
			k.least = v.highest
		}
		a := v.ask(ctx, k)
		if !a.hasRows() {
			return
		}
		v.highest = max(v.highest, a.Version)
	}
}

// crowd has every token ask one question at once, so that runs and plans are shared if they can be.
func (v *visit) crowd(ctx context.Context) {
	k := v.draw()
	var asking sync.WaitGroup
	for i := range 8 {
		member := visit{reader: v.reader, door: v.record.doors[0], token: v.tokens[i%len(v.tokens)], router: v.router}
		k := k
		k.name = pick(v.random, []uint64{0, 0, client.CurrentVersion, v.highest})
		asking.Go(func() { member.ask(ctx, k) })
	}
	asking.Wait()
	v.highest = max(v.highest, v.ask(ctx, k).Version)
}

// nameCurrent returns the version that the first of several questions names.
func (v *visit) nameCurrent(ctx context.Context) uint64 {
	if v.conn != nil {
		_ = v.conn.Exec(ctx, "BEGIN ISOLATION LEVEL REPEATABLE READ").Close() // If it fails, so does the question.
	}
	return client.CurrentVersion
}

// page asks of one version for longer than the grace period, and over HTTP of any router.
func (v *visit) page(ctx context.Context) {
	name := v.nameCurrent(ctx)
	for until := time.Now().Add(time.Duration(v.random.Int64N(int64(3 * grace)))); time.Now().Before(until) && backoff.Sleep(ctx, 100*time.Millisecond); {
		k := v.draw()
		k.name = name
		a := v.ask(ctx, k)
		switch {
		case !a.hasRows() && (v.conn != nil || name == client.CurrentVersion):
			return
		case name == client.CurrentVersion:
			name = a.Version
		}
		if v.conn == nil {
			v.router = v.random.IntN(routers)
		}
	}
}

// export reads every row that its token shows, slowly enough for files to be replaced and unloaded meanwhile.
func (v *visit) export(ctx context.Context) {
	k := ask{question: question{Kind: export, Padding: exportBytes / (hours * rowsAFile)}, preview: v.conn != nil && v.random.IntN(2) == 0}
	if v.token.tenant == "" {
		k.Padding /= tenants
	}
	k.rest = pick(v.random, []time.Duration{0, time.Second, 3 * time.Second, grace + 2*time.Second})
	if v.random.IntN(2) == 0 {
		k.name = v.nameCurrent(ctx)
	}
	v.ask(ctx, k)
}

// probe asks each router on a schedule. Other readers wait for their answers, so none asks late in a pause.
func (t *trial) probe(ctx context.Context) {
	var asking sync.WaitGroup
	defer asking.Wait()
	for turn := 0; backoff.Sleep(ctx, 80*time.Millisecond); turn++ {
		v := visit{reader: &reader{trial: t}, door: t.record.doors[0], token: t.tokens[0], router: turn % routers}
		asking.Go(func() {
			v.ask(ctx, ask{question: question{Kind: groups, Tenant: tenantName(0), Start: firstHour, End: firstHour + hour}})
		})
	}
}
