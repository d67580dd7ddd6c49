package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
)

const (
	// PreferReceipt is the Prefer header of an import whose caller will confirm that it has heard the end.
	PreferReceipt = "receipt"
	// ReceiptHeader is in the reply to such an import. A request to import that sends it back is that confirmation.
	ReceiptHeader = "Tidemark-Receipt"

	receiptTimeout = 10 * time.Second
)

// ImportOptions says how to import a placement.
type ImportOptions struct {
	// Prune removes the segments that the file lacks, from the tables it names.
	Prune bool
	// DryRun checks the file and counts the difference, and changes nothing.
	DryRun bool
	// External declares unknown servers as external instead of refusing them.
	External bool
	// Force is as for a [Change].
	Force bool
	// HistoryWholeBefore, if set, is a time in epoch milliseconds. Each hybrid table that has a half
	// in the file, and hands over by time, is covered up to then in the version that has the file's data.
	HistoryWholeBefore *int64
	// Backfill is an [OpBackfill] for each such table that hands over by segments.
	Backfill bool
	// Progress, if set, is called a few times a second while changes commit.
	Progress func(ImportProgress)
}

// ImportProgress is one line of an import's reply. The last has Done or Error.
type ImportProgress struct {
	Lines     int `json:"lines"` // Segments in the file.
	Added     int `json:"added"`
	Changed   int `json:"changed"`
	Unchanged int `json:"unchanged"`
	Removed   int `json:"removed"`
	Servers   int `json:"servers"`   // Declared as external.
	Committed int `json:"committed"` // Of Added + Changed + Removed. Until Done, some may only be staged.
	// Kept counts those of them that were left alone, because a writer changed the
	// segment while the import ran. If the import both takes and gives data, and any
	// of that was changed, it keeps all of it and ends with Error.
	Kept    int    `json:"kept,omitempty"`
	Version uint64 `json:"version"`
	DryRun  bool   `json:"dry_run,omitempty"`
	Done    bool   `json:"done,omitempty"`
	Error   string `json:"error,omitempty"`
}

// Import sends a placement in JSON Lines, plain or gzipped, and returns the
// last progress line. The store checks all of it before it changes anything,
// then commits only what differs, so an interrupted import can be run again.
// Until a run returns no error, one that would undo what writers have done since the first needs Force.
func (s *Store) Import(ctx context.Context, placement io.Reader, o ImportOptions) (ImportProgress, error) {
	var last ImportProgress
	base, err := s.readyMember(ctx)
	if err != nil {
		return last, err
	}
	query := url.Values{}
	for name, on := range map[string]bool{"prune": o.Prune, "dry_run": o.DryRun, "external": o.External, "force": o.Force} {
		query.Set(name, strconv.FormatBool(on))
	}
	if o.HistoryWholeBefore != nil {
		query.Set("history_whole_before", strconv.FormatInt(*o.HistoryWholeBefore, 10))
	}
	if o.Backfill {
		query.Set("backfill", "true")
	}
	target := base + "/v1/import?" + query.Encode()
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, target, io.NopCloser(placement))
	if err != nil {
		return last, err
	}
	req.Header.Set("Content-Type", "application/x-ndjson")
	req.Header.Set("Prefer", PreferReceipt)
	resp, err := do(s.client(), req)
	if err != nil {
		return last, err
	}
	defer resp.Body.Close()
	for lines := json.NewDecoder(resp.Body); !last.Done; {
		if err := lines.Decode(&last); err != nil {
			return last, fmt.Errorf("the import was cut short, and can be run again: %w", err)
		}
		if last.Error != "" {
			return last, errors.New(last.Error)
		}
		if o.Progress != nil {
			o.Progress(last)
		}
	}
	if receipt := resp.Header.Get(ReceiptHeader); receipt != "" {
		s.confirm(ctx, receipt)
	}
	return last, nil
}

// confirm tells the store that an import's end was heard. If it cannot, the file's next run only counts as a retry.
func (s *Store) confirm(ctx context.Context, receipt string) {
	ctx, cancel := context.WithTimeout(ctx, receiptTimeout)
	defer cancel()
	resp, err := s.retry(ctx, func(ctx context.Context, base string) (*http.Response, error) {
		// A member of release a98e576 takes it for an empty file, and only checks that.
		req, err := newRequest(ctx, http.MethodPost, base, "/v1/import?dry_run=true", nil)
		if err != nil {
			return nil, err
		}
		req.Header.Set(ReceiptHeader, receipt)
		return do(s.client(), req)
	})
	if err == nil {
		_ = resp.Body.Close()
	}
}

// readyMember finds a member for a request that is too long to repeat.
func (s *Store) readyMember(ctx context.Context) (base string, err error) {
	resp, err := s.retry(ctx, func(ctx context.Context, url string) (*http.Response, error) {
		base = strings.TrimSuffix(url, "/")
		return send(ctx, s.client(), http.MethodGet, base, "/readyz", nil)
	})
	if err != nil {
		return "", err
	}
	return base, resp.Body.Close()
}
