package ops_test

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestNoChangeHidesLiveRowsBehindTheBoundary(t *testing.T) {
	const day = 86_400_000
	const join = `{"op":"table","table":"h","settings":{"history_table":"old","live_table":"new"}}`
	now := time.Now().UnixMilli() / day * day
	for _, today := range []int64{now, now - 3000*day} {
		// days adds one segment that covers these days, counted from today.
		days := func(table string, from, to int64) string {
			return fmt.Sprintf(`{"op":"add","table":%q,"segment":"d%d","start":%d,"end":%d,"replicas":["a"]}`, table, from, today+from*day, today+to*day)
		}
		daily := func(table string, from, to int64) (ops []string) {
			for d := from; d < to; d++ {
				ops = append(ops, days(table, d, d+1))
			}
			return ops
		}
		fixed := func(d float64) string {
			return fmt.Sprintf(`{"op":"table","table":"h","settings":{"boundary":"%d"}}`, today+int64(d*day))
		}
		for name, c := range map[string]struct {
			earlier      []string
			change, want string
		}{
			"the next day":                {[]string{join}, days("old", -6, -5), ""},
			"a day is skipped":            {[]string{join}, days("old", -5, -4), `past segment "d-6"`},
			"two days in any order":       {[]string{join}, days("old", -5, -4) + "," + days("old", -6, -5), ""},
			"an end a year ahead":         {[]string{join}, days("old", -6, 365), "wrong end"},
			"a segment a year ahead":      {[]string{join}, days("old", 364, 365), "would move"},
			"a stray row of today":        {[]string{join}, days("old", 0, 1), `past segment "d-6"`},
			"joined over a wrong end":     {[]string{days("old", -6, 365)}, join, "wrong end"},
			"fixed past the history":      {[]string{join}, fixed(-3), `past segment "d-6"`},
			"fixed within a live segment": {[]string{join}, fixed(-5.5), "past the end of"},
			"fixed within the history":    {[]string{join}, fixed(-6), ""},
			"a wrong end that is unused":  {[]string{join, fixed(-6)}, days("old", -6, 365), ""},
			"no hybrid any more":          {[]string{join, `{"op":"drop_table","table":"h"}`}, days("old", -6, 365), ""},
			"the history is made anew":    {[]string{join}, `{"op":"drop_table","table":"old"},` + days("old", -3, -2), `past segment "d-7"`},
		} {
			s := newScenario()
			for _, op := range append(append(daily("old", -9, -6), daily("new", -8, 0)...), c.earlier...) {
				if _, err := s.commit([]byte(`{"ops":[` + op + `]}`)); err != nil {
					t.Fatalf("%s: %v", name, err)
				}
			}
			got := s.run(c.change)
			if refused := strings.HasPrefix(got, "needs_force"); refused != (c.want != "") || !strings.Contains(got, c.want) || strings.HasPrefix(got, "invalid") {
				t.Errorf("%s: got %q, want %q", name, got, c.want)
			}
			if c.want != "" && strings.Contains(s.run(`body {"force":true,"ops":[`+c.change+`]}`), "would move") {
				t.Errorf("%s: force did not help", name)
			}
		}
	}
}

func TestAFixedBoundaryHidesNoRowsOfAGrowingSegment(t *testing.T) {
	const (
		tables = `{"op":"add","table":"old","segment":"s","start":0,"end":100,"replicas":["a"]},` +
			`{"op":"add","table":"new","segment":"g","growing":true,"replicas":["a"]},` +
			`{"op":"table","table":"h","settings":{"history_table":"old","live_table":"new","boundary_lag":"0"}}`
		sealed = `,{"op":"add","table":"new","segment":"s","start":200,"end":300,"replicas":["a"]}`
		// It matches every time, which says nothing of the rows that it has.
		growingHistory = `,{"op":"add","table":"old","segment":"g","growing":true,"replicas":["a"]}`
	)
	for _, c := range []struct {
		more, boundary string
		refused        bool
	}{{"", "100", false}, {"", "200", true}, {sealed, "200", false}, {growingHistory, "200", true}} {
		s := newScenario()
		if _, err := s.commit([]byte(`{"ops":[` + tables + c.more + `]}`)); err != nil {
			t.Fatal(err)
		}
		got := s.run(`{"op":"table","table":"h","settings":{"boundary":"` + c.boundary + `"}}`)
		if strings.HasPrefix(got, "needs_force") != c.refused {
			t.Errorf("%+v: %s", c, got)
		}
	}
}
