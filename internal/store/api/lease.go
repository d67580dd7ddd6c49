package api

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/store/servers/ledger"
	"github.com/tidemark/tidemark/internal/store/servers/roster"
	"github.com/tidemark/tidemark/internal/store/upgrade"
	"github.com/tidemark/tidemark/placement"
)

// leasePath is where a member asks the sequencing one, which alone times leases.
const leasePath = "/lease"

// mostLeasedTables is well above a hybrid table and its halves.
const mostLeasedTables = 16

func (a *API) lease(c call) error {
	reign := a.Peers.Reign()
	if _, head := a.History.Head(); reign.Self || head != nil && !upgrade.Has(head, upgrade.Format7) { // The leader may not know this call.
		return a.leaseHere(c)
	}
	var request client.LeaseRequest
	if err := c.decode(&request); err != nil {
		return err
	}
	body, _ := json.Marshal(request) // It always encodes.
	var lease client.Leases
	err := a.Peers.Call(c.Context(), reign.Leader, http.MethodPost, leasePath, bytes.NewReader(body), &lease)
	switch {
	case refusal.IsFinal(err):
		return err
	case err != nil:
		return refusal.New(refusal.Unavailable, "asking the sequencing member: %v", err)
	}
	return c.reply(lease)
}

func (a *API) leaseHere(c call) error {
	var request client.LeaseRequest
	if err := c.decode(&request); err != nil {
		return err
	}
	if request.Version == 0 {
		return refusal.New(refusal.Malformed, `field "version" is missing`)
	}
	if len(request.Tables) > mostLeasedTables {
		return refusal.New(refusal.Malformed, "one request leases at most %d tables", mostLeasedTables)
	}
	if err := a.sync(c.Context(), syncTimeout); err != nil {
		return err
	}
	later, head, err := a.since(request.Version)
	if err := upgrade.Require(head, upgrade.Format7, "naming a version"); err != nil {
		return err
	}
	if err != nil {
		return err
	}
	replaced, err := a.replaced(c, request, later, head)
	if err != nil {
		return err
	}
	lease, err := a.Roster.Lease(c.Context(), request, replaced)
	if refusal.Is(err, refusal.NotLeader) {
		return refusal.New(refusal.Unavailable, "%v", err)
	} else if err != nil {
		return err
	}
	return c.reply(lease)
}

// replaced dates the end of a version, from the entries after it. It reads them only for a table that has no lease, or that the head lacks.
func (a *API) replaced(c call, request client.LeaseRequest, later []logentry.Entry, head *placement.Snapshot) (roster.Replaced, error) {
	now := time.Now() // A table may change while the log is read.
	dateOf := func(entries []logentry.Entry) time.Time {
		if len(entries) == 0 {
			return now
		}
		return time.UnixMilli(a.History.TimeOf(entries[0].Version))
	}
	replaced := roster.Replaced{At: dateOf(later), Tables: map[string]time.Time{}}
	leases := ledger.LeasesOf(head)
	for _, table := range request.Tables {
		listed := head.Table(table) != nil
		if table == client.NoTable || listed && leases.Serve(request.Version, table) || a.Roster.IsRecent(replaced.At) {
			continue
		}
		rest, err := rewinding(a, c, func() ([]logentry.Entry, error) { return history.FromFirstChange(later, table) })
		if err != nil {
			return replaced, fmt.Errorf("reading the log: %w", err)
		}
		if listed || len(rest) > 0 {
			replaced.Tables[table] = dateOf(rest)
		} else {
			replaced.Absent = append(replaced.Absent, table)
		}
	}
	return replaced, nil
}

// wayBack lets a follower rebuild a version that it never had, or no longer has.
func (a *API) wayBack(c call) error {
	var tables []string
	if err := json.Unmarshal([]byte(c.query.Get("tables")), &tables); err != nil {
		return refusal.New(refusal.Malformed, "parameter tables: %v", err)
	}
	entries, head, err := a.after(c, "version")
	if err != nil {
		return err
	}
	past, err := rewinding(a, c, func() (*history.Sorted, error) { return history.SortTables(c.Context(), entries, tables, a.Dir) })
	if err != nil {
		return fmt.Errorf("reading the log: %w", err)
	}
	defer past.Close()
	c.ResponseWriter.Header().Set("Content-Type", "application/octet-stream")
	c.ResponseWriter.Header().Set(client.VersionHeader, strconv.FormatUint(head.Version(), 10))
	err = past.Back(head, func(d *placement.Delta) error {
		if len(tables) > 0 {
			d = d.Only(tables)
		}
		_ = http.NewResponseController(c.ResponseWriter).SetWriteDeadline(time.Now().Add(stallTimeout))
		return feedwire.WriteBack(c.ResponseWriter, d)
	})
	if err != nil || feedwire.WriteBack(c.ResponseWriter, nil) != nil {
		panic(http.ErrAbortHandler)
	}
	return nil
}
