package store_test

import (
	"errors"
	"fmt"
	"net/http"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestARefusedChangeIsNotCommittedByAnAttemptWithNoNumber(t *testing.T) {
	f := start(t, clustertest.Options{Stores: 1})
	member := f.Node("store:0")
	for name, base := range map[string]*uint64{"with a base": new(f.apply(declare("x"))), "with none": nil} {
		change := client.Change{ID: name, Base: base, Ops: []client.Op{add(segment("t", name, 1, name))}}
		// The writer's second attempt arrives first, and is refused for the unknown server.
		f.expect(f.change(member, change), http.StatusBadRequest)
		mended := f.apply(declare(name))
		f.expect(f.change(member, change), http.StatusConflict, "was refused in version", `"base":`)
		if _, made := f.head()["t/"+name]; made {
			t.Fatalf("%s: the late attempt committed", name)
		}
		change.Base = &mended
		f.expect(f.change(member, change), http.StatusOK)
	}
}

func TestARepeatChangesNothingAfterItsVersionHasLeftTheLog(t *testing.T) {
	f := start(t, clustertest.Options{Stores: 1, StoreFlags: []string{"--log-keep=5"}})
	changes := []client.Change{
		{ID: "with none", Ops: []client.Op{add(segment("t", "a", 1, "x"))}},
		{ID: "with a base", Base: new(f.apply(declare("x"))), Ops: []client.Op{add(segment("t", "b", 1, "x"))}},
	}
	for _, change := range changes {
		first, err := f.Store().Apply(f.ctx, change)
		f.must(err)
		again, err := f.Store().Apply(f.ctx, change)
		f.must(err)
		f.same("a prompt repeat's version", again, first)
	}
	dropped, filler := f.apply(drop("t", "a"), drop("t", "b")), 0
	clustertest.Eventually(t, clustertest.Patience, func() error {
		filler++
		f.apply(declare(fmt.Sprint("filler-", filler)))
		log, err := f.Store().Log(f.ctx, dropped)
		if gone, ok := errors.AsType[*client.Error](err); ok && gone.StatusCode == http.StatusGone {
			return nil
		}
		f.must(err)
		return errors.Join(errors.New("the log has not been trimmed"), log.Close())
	})
	for _, change := range changes {
		f.expect(f.change(f.Node("store:0"), change), http.StatusGone, "is unknown")
		_, err := f.Store().Apply(f.ctx, change)
		if _, refused := errors.AsType[*client.Error](err); refused || !errors.Is(err, client.ErrOutcomeUnknown) {
			t.Errorf("%s: the Go client says %v", change.ID, err)
		}
	}
	f.same("the placement", f.head(), listing{})
}
