package main

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/client"
)

// mostShown bounds the violations of one rule that are printed.
const mostShown = 3

// report prints the counts and each rule's verdict.
func (r *record) report() error {
	if r.versions == nil {
		return errors.New("the record is not whole")
	}
	r.printCounts()
	errs := []error{r.passRule().check(r.passes), r.versionRule().check(slices.Collect(maps.Values(r.versions)))}
	for _, rule := range r.answerRules() {
		errs = append(errs, rule.check(r.answers))
	}
	if r.doors[0] == atRouter {
		errs = append(errs, r.requestRule().check(r.requests))
	}
	return errors.Join(errs...)
}

// check also spoils each case that passes. A rule that bound nothing, or passes a spoilt case, has shown nothing.
func (r rule[T]) check(cases []T) error {
	var bound, broken, blind int
	for _, c := range cases {
		if !r.binds(c) {
			continue
		}
		bound++
		if !r.holds(c) {
			if broken++; broken <= mostShown {
				fmt.Printf("VIOLATION of %q: %+v\n", r.name, c)
			}
		} else if bad := r.spoil(c); !r.binds(bad) || r.holds(bad) {
			blind++
		}
	}
	fmt.Printf("  %-32s %7d checked, %d broken, %d spoilt and missed\n", r.name, bound, broken, blind)
	switch {
	case broken > 0:
		return fmt.Errorf("%q is broken", r.name)
	case bound == 0 || blind > 0:
		return fmt.Errorf("%q was not put to the test", r.name)
	}
	return nil
}

func (a *answer) String() string {
	k := a.ask
	k.token.text = ""
	return fmt.Sprintf("%+v, sent at %s, gave %+v and %+v after %v", k, a.sent.UTC().Format(time.StampMilli), a.verdict, a.rows, a.got.Sub(a.sent))
}

func (r *record) printCounts() {
	outcomes, complete, faults := map[string]int{}, map[string]int{}, map[string]int{}
	for _, a := range r.answers {
		switch {
		case !a.hasRows() && a.rows.count > 0:
			outcomes["broken-off"]++
		case a.token.barred != "":
			outcomes["barred"]++
		case a.Reason != "":
			outcomes["refused/"+a.Reason]++
		default:
			outcomes[string(a.Status)]++
		}
		for trait, has := range map[string]bool{
			string(a.door): true, string(a.Kind): true, "tenant": a.token.tenant != "", "named": a.Named, "stale": a.Stale,
			"scanned": a.Scanned, "shared": a.Shared, "ruled-out": a.RuledOut > 0, "named+ruled-out": a.Named && a.RuledOut > 0,
			"named-past-grace": a.Named && a.Version < r.acknowledgedBy(a.sent.Add(-grace)),
			"export-overtaken": a.Kind == export && a.Version < r.acknowledgedBy(a.judgedAfter),
		} {
			if has && a.Status == client.Complete {
				complete[trait]++
			}
		}
	}
	for _, f := range r.faults {
		faults[f.kind]++
	}
	fmt.Printf("  %d questions: %v\n  complete: %v\n  %d faults: %v\n", len(r.answers), outcomes, complete, len(r.faults), faults)
}
