package cli

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/client"
)

// LogLine words one version in a line.
func LogLine(l client.LogLine) string {
	var what []string
	add := func(verb string, all []string) {
		if len(all) > 0 {
			what = append(what, verb+" "+names(all, 3))
		}
	}
	var removed, put []string
	for _, s := range l.Remove {
		removed = append(removed, s.Table+"/"+s.Name)
	}
	for _, s := range l.Put {
		put = append(put, s.Table+"/"+s.Name)
	}
	add("dropped table", l.DroppedTables)
	add("removed", removed)
	if add("put", put); len(put) == 1 {
		what[len(what)-1] += " " + replicas(l.Put[0])
	}
	byState := map[client.State][]string{}
	for _, server := range slices.Sorted(maps.Keys(l.Servers)) {
		byState[l.Servers[server]] = append(byState[l.Servers[server]], server)
	}
	for _, state := range slices.Sorted(maps.Keys(byState)) {
		add(string(state)+":", byState[state])
	}
	add("new address for", slices.Sorted(maps.Keys(l.Addresses)))
	add("retired", l.RetiredServers)
	add("settings of", slices.Sorted(maps.Keys(l.Settings)))
	return fmt.Sprintf("%d  %s  %s  %s\n", l.Version, instant(l.Time-l.Time%1000), sentence(orDash(l.Writer)), cmp.Or(strings.Join(what, "; "), "no change"))
}

// Difference words one difference in a line that starts with +, - or ~.
func Difference(d client.Difference) string {
	switch {
	case d.Segment != nil:
		return pair(d.Segment, func(s client.Segment) (string, []string) {
			return "segment " + Name(s.Table+"/"+s.Name), segmentFacts(s)
		})
	case d.Server != nil:
		return pair(d.Server, func(s client.Server) (string, []string) {
			return "server " + Name(s.Name), []string{
				string(s.State), "address " + Name(orDash(s.Address)), "zone " + Name(orDash(s.Zone)), "tier " + Name(orDash(s.Tier)),
			}
		})
	case d.Table != nil:
		return pair(d.Table, func(t client.Table) (string, []string) {
			return "table " + Name(t.Name), []string{"settings " + settings(t.Settings)}
		})
	}
	return ""
}

// pair shows all of a thing that came or went, and only what differs of one that stayed.
func pair[T any](p *client.Pair[T], describe func(T) (title string, facts []string)) string {
	if p.Before == nil && p.After == nil {
		return ""
	}
	title, facts := describe(*cmp.Or(p.After, p.Before))
	sign := "+"
	if p.After == nil {
		sign = "-"
	} else if p.Before != nil {
		var changed []string
		_, before := describe(*p.Before)
		for i := range facts {
			if before[i] != facts[i] {
				changed = append(changed, orDash(before[i])+" -> "+orDash(facts[i]))
			}
		}
		sign, facts = "~", changed
	}
	facts = slices.DeleteFunc(facts, func(fact string) bool { return fact == "" })
	return fmt.Sprintf("%s %s: %s\n", sign, title, cmp.Or(strings.Join(facts, "; "), "replaced"))
}

func segmentFacts(s client.Segment) []string {
	when, partition := "any time", "any partition"
	switch {
	case s.Growing:
		when = "growing"
	case s.Start != nil && s.End != nil:
		when = instant(*s.Start) + " to " + instant(*s.End)
	case s.Start != nil:
		when = "from " + instant(*s.Start)
	case s.End != nil:
		when = "until " + instant(*s.End)
	}
	if s.Partition != nil {
		partition = fmt.Sprint("partition ", *s.Partition)
	}
	// A fact that the segment lacks is empty, so that two segments' facts line up.
	named := func(label, text string) string {
		if text == "" {
			return ""
		}
		return label + Name(text)
	}
	size := ""
	if s.Bytes != 0 {
		size = Count(s.Bytes, "byte")
	}
	return []string{when, partition, Count(s.Rows, "row"), size, named("content ", s.Content), named("uri ", s.URI), replicas(s)}
}

func replicas(s client.Segment) string {
	text := "on " + names(s.Replicas, 8)
	if len(s.Offline) > 0 {
		text += " (offline on " + names(s.Offline, 8) + ")"
	}
	return text
}
