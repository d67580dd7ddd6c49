package client_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/client"
)

func TestAHugeChangeIsNotSentAgainWhileItCrossesRoutersLinks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		members := &unevenMembers{change: 5 * time.Second}
		store := &client.Store{Identity: "test", URLs: []string{"http://a"}, HTTP: &http.Client{Transport: members}}
		drop := client.Op{Op: client.OpDrop, Segment: client.Segment{Table: "t", Name: strings.Repeat("s", 200)}}
		_, err := store.Apply(t.Context(), client.Change{Base: new(uint64), Ops: slices.Repeat([]client.Op{drop}, 15_000)})
		if err != nil || members.sent.Load() != 1 {
			t.Errorf("got %v after %d attempts", err, members.sent.Load())
		}
	})
}
