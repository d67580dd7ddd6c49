package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/tidemark/tidemark/internal/lab/stub/canned"
	"github.com/tidemark/tidemark/internal/query/columns"
)

// A checker judges answers by arithmetic of its own. Rows that it has passed are known again by
// their hash, so that every answer can be checked without slowing the load.
type checker struct {
	rows   func(answer) error
	passed sync.Map
}

type answer struct {
	Result  []json.RawMessage
	Results []json.RawMessage
	Plan    map[string][]string
}

func (c *checker) answer(body []byte) error {
	if columns.Is(body) {
		return c.arrowAnswer(body)
	}
	_, afterVerdict, _ := bytes.Cut(body, []byte(`"request_id":"`))
	_, rows, _ := bytes.Cut(afterVerdict, []byte(`"`))
	if !bytes.HasPrefix(body, []byte(`{"status":"complete"`)) || len(rows) == 0 {
		return errors.New("not complete")
	}
	hash := xxh3.Hash(rows)
	if _, known := c.passed.Load(hash); known {
		return nil
	}
	var a answer
	if err := json.Unmarshal(body, &a); err != nil {
		return err
	}
	if err := c.rows(a); err != nil {
		return err
	}
	c.passed.Store(hash, true)
	return nil
}

func checkGroups(servers, each int) *checker {
	return &checker{rows: func(a answer) error {
		byPage := map[string]canned.Group{}
		for i := range servers {
			for _, g := range (canned.Rows{Server: serverName(i), Groups: each, Seed: *seed}).AllGroups() {
				sum := byPage[g.Page]
				byPage[g.Page] = canned.Group{Page: g.Page, Views: sum.Views + g.Views, Cents: sum.Cents + g.Cents, Last: max(sum.Last, g.Last)}
			}
		}
		if len(a.Result) != len(byPage) {
			return fmt.Errorf("%d groups, want %d", len(a.Result), len(byPage))
		}
		for i, page := range slices.Sorted(maps.Keys(byPage)) {
			var got struct {
				canned.Group
				Revenue json.Number
			}
			want, err := byPage[page], json.Unmarshal(a.Result[i], &got)
			revenue, isNumber := new(big.Rat).SetString(got.Revenue.String())
			if got.Cents = want.Cents; err != nil || !isNumber || got.Group != want || revenue.Cmp(big.NewRat(want.Cents, 100)) != 0 {
				return fmt.Errorf("group %d is %s, want %+v", i, a.Result[i], want)
			}
		}
		return nil
	}}
}

func checkNewest(servers, limit int) *checker {
	return &checker{rows: func(a answer) error {
		var lines []canned.Line
		for i := range servers {
			lines = append(lines, canned.Rows{Server: serverName(i), Logs: limit, Seed: *seed}.AllLines()...)
		}
		slices.SortFunc(lines, func(a, b canned.Line) int {
			return cmp.Or(cmp.Compare(b.Time, a.Time), cmp.Compare(a.Host, b.Host), cmp.Compare(a.ID, b.ID))
		})
		if !slices.EqualFunc(a.Result, lines[:limit], func(got json.RawMessage, want canned.Line) bool { return bytes.Equal(got, want.AppendJSON(nil)) }) {
			return errors.New("not the newest rows")
		}
		return nil
	}}
}

func checkUnmerged(servers, each int) *checker {
	want := sync.OnceValue(func() (hashes []uint64) {
		for i := range servers {
			hashes = append(hashes, xxh3.Hash(canned.Rows{Server: serverName(i), Logs: each, Seed: *seed}.Result()))
		}
		slices.Sort(hashes)
		return hashes
	})
	return &checker{rows: func(a answer) error {
		var got []uint64
		for _, result := range a.Results {
			got = append(got, xxh3.Hash(result))
		}
		if slices.Sort(got); !slices.Equal(got, want()) {
			return errors.New("not each server's result once")
		}
		return nil
	}}
}

func checkRoute(segments int) *checker {
	return &checker{rows: func(a answer) error {
		names := slices.Concat(slices.Collect(maps.Values(a.Plan))...)
		if slices.Sort(names); len(names) != segments || len(slices.Compact(names)) != segments {
			return errors.New("not each segment once")
		}
		return nil
	}}
}
