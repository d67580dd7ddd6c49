// Package top sums servers' samples of their work, for operators to see.
package top

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/heat"
	"github.com/tidemark/tidemark/placement"
)

// mostLines bounds each list.
const mostLines = 20

// key names a line. A field that its list does not go by is zero.
type key struct {
	table, client, server string
	partition             int32
}

// line is a sum, and the part of it that weighs most: a server of a table, or a table of a server.
type line struct {
	client.TopLine
	heaviest string
	weight   float64
}

func (l *line) asked() float64 { return l.Work + l.RefusedWork }

func (l *line) add(part *line) {
	l.Work += part.Work
	l.RefusedWork += part.RefusedWork
	l.Refusals += part.Refusals
}

func (l *line) weigh(part string, weight float64) {
	if weight > l.weight || weight == l.weight && part < l.heaviest {
		l.heaviest, l.weight = part, weight
	}
}

type list map[key]*line

func (ls list) at(k key) *line {
	l := ls[k]
	if l == nil {
		l = new(line)
		ls[k] = l
	}
	return l
}

// breakdown is work by each of the ways that a sample can be filed.
type breakdown struct{ tables, partitions, clients list }

func newBreakdown() breakdown { return breakdown{list{}, list{}, list{}} }

func (b breakdown) lists() [3]list { return [...]list{b.tables, b.partitions, b.clients} }

// Scope narrows a sum to one server, to some tables, or to both. The zero value leaves nothing out.
type Scope struct {
	Server string
	Tables []string
}

func (s Scope) hasTable(name string) bool { return s.Tables == nil || slices.Contains(s.Tables, name) }

// sum adds up some seconds.
func sum(seconds []heat.Second, only Scope) client.Top {
	byServer := map[string][]heat.Report{}
	for _, second := range seconds {
		for _, r := range second.Reports {
			if only.Server == "" || only.Server == r.Server {
				byServer[r.Server] = append(byServer[r.Server], r)
			}
		}
	}
	var total line
	fleet, servers := newBreakdown(), list{}
	for name, reports := range byServer {
		server := servers.at(key{server: name})
		own := sumServer(server, reports, only)
		if only.Tables != nil && len(own.tables) == 0 {
			continue
		}
		total.add(server)
		total.Workers += server.Workers
		for k, l := range own.tables {
			server.weigh(k.table, l.asked())
		}
		for i, ls := range own.lists() {
			for k, l := range ls {
				all := fleet.lists()[i].at(k)
				all.add(l)
				all.weigh(name, l.asked()/float64(server.Workers))
			}
		}
	}
	return client.Top{
		Seconds: len(seconds), Total: rounded(total.TopLine), Servers: servers.ranked(false),
		Tables: fleet.tables.ranked(false), Partitions: fleet.partitions.ranked(true), Clients: fleet.clients.ranked(false),
	}
}

// sumServer takes the mean of one server's reports. Each covers a second, whichever one it arrived in.
func sumServer(server *line, reports []heat.Report, only Scope) breakdown {
	own, seconds := newBreakdown(), float64(len(reports))
	for _, r := range reports {
		refused := 0
		for _, s := range r.Samples {
			if s.Refused {
				refused++
			}
		}
		var done, turnedAway line
		done.Work = r.Each.Seconds() / seconds
		turnedAway.RefusedWork, turnedAway.Refusals = done.Work, float64(r.Refusals)/float64(max(refused, 1))/seconds
		for _, s := range r.Samples {
			if !only.hasTable(s.Table) {
				continue
			}
			part := &done
			if s.Refused {
				part = &turnedAway
			}
			server.add(part)
			own.tables.at(key{table: s.Table}).add(part)
			own.clients.at(key{table: s.Table, client: s.Client}).add(part)
			if s.Partition != placement.NoPartition {
				own.partitions.at(key{table: s.Table, partition: s.Partition}).add(part)
			}
		}
		if refused == 0 && only.Tables == nil { // They were too small to be sampled, so it is not known whose they were.
			server.Refusals += turnedAway.Refusals
		}
		server.Workers = r.Workers
	}
	return own
}

// ranked returns the lines that were asked for the most work, which for a server is by the worker.
func (ls list) ranked(byPartition bool) []client.TopLine {
	rank := func(k key) float64 { return ls[k].asked() / float64(max(ls[k].Workers, 1)) }
	keys := slices.SortedFunc(maps.Keys(ls), func(a, b key) int {
		return cmp.Or(cmp.Compare(rank(b), rank(a)), cmp.Compare(a.server, b.server), cmp.Compare(a.table, b.table),
			cmp.Compare(a.client, b.client), cmp.Compare(a.partition, b.partition))
	})
	lines := []client.TopLine{}
	for _, k := range keys[:min(len(keys), mostLines)] {
		l := rounded(ls[k].TopLine)
		l.Table, l.Client, l.Server = cmp.Or(k.table, ls[k].heaviest), k.client, cmp.Or(k.server, ls[k].heaviest)
		if byPartition {
			l.Partition = new(k.partition)
		}
		if l.Work+l.RefusedWork+l.Refusals > 0 {
			lines = append(lines, l)
		}
	}
	return lines
}

// rounded keeps a microsecond of work a second, which is finer than any sample. It leaves out a count of workers that is no limit.
func rounded(l client.TopLine) client.TopLine {
	for _, x := range []*float64{&l.Work, &l.RefusedWork, &l.Refusals} {
		*x = math.Round(*x*1e6) / 1e6
	}
	if l.Workers >= heat.Unlimited {
		l.Workers = 0
	}
	return l
}
