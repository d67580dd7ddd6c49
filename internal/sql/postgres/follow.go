package postgres

// This file is for a value that is text in its own place, but may be converted further on, as in `n = (SELECT $1)`.
// It takes the type that it is converted to, if the statement then converts less text.

import (
	"cmp"
	"context"
	"slices"

	"github.com/tidemark/tidemark/internal/sql/split"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// follower has the casts of a portal's statement, with the values that it has now.
type follower struct {
	*session
	portal *portal
	casts  []split.Cast
}

func (s *session) followTexts(ctx context.Context, p *portal, groups [][]doubt) error {
	if len(groups) == 0 {
		return nil
	}
	asText, err := s.ask(ctx, s.server.gateway.Casts, p.sql, p.values)
	if err != nil {
		return unlessRejected(asText, err)
	}
	f := follower{s, p, asText.Casts}
	var stuck []doubt
	for _, group := range groups {
		isStuck, err := f.follow(ctx, group)
		if err != nil {
			return err
		}
		if isStuck {
			stuck = append(stuck, group...)
		}
	}
	return f.followTogether(ctx, stuck)
}

// followTogether is for values that took no type one at a time, as the sides of a UNION do not.
func (f *follower) followTogether(ctx context.Context, stuck []doubt) error {
	isSafe := func(d doubt) bool { return len(converted([]doubt{d}, f.casts)) == 0 }
	if stuck = slices.DeleteFunc(stuck, isSafe); len(stuck) == 0 {
		return nil
	}
	first := stuck[0]
	text := f.portal.values[first.slot].Key()
	if first.types == timeTypes {
		if _, err := f.follow(ctx, stuck); err != nil || f.portal.values[first.slot].Key() != text {
			return err
		}
	}
	return fail(invalidText, "parameter $%d is text here, which DuckDB could change as it converts it: add a cast", first.index+1)
}

// follow tries a group as a type that it may be converted to. It is stuck if it may be converted, but can only be text.
func (f *follower) follow(ctx context.Context, group []doubt) (isStuck bool, _ error) {
	before := converted(group, f.casts)
	if len(before) == 0 {
		return false, nil
	}
	kindOf := func(c split.Cast) string { return cmp.Or(group[0].types.FindString(c.To), c.From) }
	first := kindOf(before[0])
	// Which casts go away tells the types that this group is converted to. The others may be of the same text elsewhere.
	trial := slices.Clone(f.portal.values)
	for _, d := range group {
		var misread error
		if trial[d.slot], misread = f.typed(d, []string{first}); misread != nil {
			trial[d.slot] = sample(parameterType(first))
		}
	}
	typed, err := f.ask(ctx, f.server.gateway.Casts, f.portal.sql, trial)
	if err != nil {
		err = unlessRejected(typed, err)
		return err == nil, err
	}
	var kinds []string
	for _, c := range gone(before, converted(group, typed.Casts)) {
		kinds = append(kinds, kindOf(c))
	}
	// A time that is made into text again would not be the text that came.
	isStuck = backToText(group[0], typed.Casts) > backToText(group[0], f.casts)
	if len(kinds) == 0 || isStuck && group[0].types == timeTypes {
		return isStuck, nil
	}
	for _, d := range group {
		if f.portal.values[d.slot], err = f.typed(d, kinds); err != nil {
			return false, err
		}
	}
	if slot := group[0].slot; f.portal.values[slot].Key() != trial[slot].Key() {
		typed, err = f.ask(ctx, f.server.gateway.Casts, f.portal.sql, f.portal.values)
	}
	f.casts = typed.Casts
	return false, err
}

func (f *follower) typed(d doubt, kinds []string) (syntax.Node, error) {
	value, err := f.readAs(d, kinds)
	if err == nil && d.types == timeTypes && slices.Min(kinds) == slices.Max(kinds) {
		value = syntax.Cast(value, parameterType(kinds[0]).DuckDB[0])
	}
	return value, err
}

// converted returns the casts that may change a value of a group.
func converted(group []doubt, casts []split.Cast) []split.Cast {
	return slices.DeleteFunc(slices.Clone(casts), func(c split.Cast) bool {
		return !slices.ContainsFunc(group, func(d doubt) bool { return d.mayChangeIn(c) && (c.From != "VARCHAR" || !d.isReadAlike(c.To)) })
	})
}

// gone returns the casts that a statement had before a trial, and has no more.
func gone(before, after []split.Cast) []split.Cast {
	left := map[split.Cast]int{}
	for _, c := range after {
		left[c]++
	}
	return slices.DeleteFunc(before, func(c split.Cast) bool {
		left[c]--
		return left[c] >= 0
	})
}

func backToText(d doubt, casts []split.Cast) (count int) {
	for _, c := range casts {
		if c.To == "VARCHAR" && d.types.MatchString(c.From) {
			count++
		}
	}
	return count
}
