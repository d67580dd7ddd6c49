package backup

import (
	"fmt"
	"maps"
	"net/http"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/protocol/feedwire"
)

func hangUp(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

func TestAnUnreadableTrailCostsARestoreNoPlacement(t *testing.T) {
	backup := backedUp()
	corrected := backup.put("x", "x1")
	head := corrected.put("n", "")
	for _, path := range []string{feedwire.DigestsPath, feedwire.OriginsPath} {
		unreadable := func(h history) string { return altered(t, h.router(t), map[string]http.HandlerFunc{path: hangUp}) }
		t.Run("nothing needs "+path, func(t *testing.T) {
			head := backup.put("n", "")
			restores(t, t.TempDir(), backup, head, true, unreadable(head))
		})
		t.Run("another router has "+path, func(t *testing.T) {
			restores(t, t.TempDir(), backup, head, true, unreadable(head), corrected.router(t))
		})
		t.Run("no other has "+path, func(t *testing.T) {
			o := Options{Routers: []string{unreadable(head)}}
			if _, _, err := restoreIn(t, t.TempDir(), backup, o); err == nil || !strings.Contains(err.Error(), "--overrule") {
				t.Errorf("want a refusal that names --overrule, got %v", err)
			}
			o.Overrule = true
			r, got, err := restoreIn(t, t.TempDir(), backup, o)
			if err != nil || !maps.Equal(got, backup.put("n", "").uris()) || len(r.Inexact) != 1 || r.Unasked[o.Routers[0]] == "" {
				t.Errorf("overruled: %v, %+v, %v", got, r, err)
			}
		})
	}
}

func TestARestoreFindsWhatAnEarlierOneUndidAtEitherEndOfALongEpoch(t *testing.T) {
	backup := backedUp()
	corrected := func(h history, name string) history {
		for i := range 256 {
			h = h.put(name, fmt.Sprint(name, i+1))
		}
		return h
	}
	early, late := backup.put("x", "x1"), corrected(backup, "x")
	for name, h := range map[string]history{
		"near its start": corrected(early, "z").restoredTo(early).put("y", "y1"),
		"near its end":   late.put("z", "bad").restoredTo(late).put("y", "y1"),
	} {
		t.Run(name, func(t *testing.T) { restores(t, t.TempDir(), backup, h, true, h.router(t)) })
	}
}
