package cli

import (
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/tidemark/tidemark/client"
)

// Top words where the work goes, in at most so many lines of each kind. The summary comes last.
func Top(t client.Top, most int) string {
	var p page
	list := func(heading, last string, lines []client.TopLine, name, beside func(client.TopLine) string) {
		if len(lines) == 0 {
			return
		}
		p.row(heading, "WORKERS", "SHARE", "REFUSED/S", last)
		for _, l := range lines[:min(most, len(lines))] {
			// A server's share is of its own workers if they are limited, and any other of all the work.
			whole := t.Total.Work
			if l.Workers > 0 {
				whole = float64(l.Workers)
			}
			p.row(name(l), fmt.Sprintf("%.2f", l.Work), percent(l.Work, whole), rate(l.Refusals), beside(l))
		}
		p.line("")
	}
	table := func(l client.TopLine) string { return nameOrDash(l.Table) }
	server := func(l client.TopLine) string { return Name(l.Server) }
	list("TABLE", "HEAVIEST ON", t.Tables, table, server)
	list("TABLE\tPARTITION", "HEAVIEST ON", t.Partitions, func(l client.TopLine) string { return fmt.Sprint(table(l), "\t", *l.Partition) }, server)
	list("TABLE\tCLIENT", "HEAVIEST ON", t.Clients, func(l client.TopLine) string { return table(l) + "\t" + nameOrDash(l.Client) }, server)
	list("SERVER", "MOSTLY FOR", t.Servers, server, table)
	if t.Seconds == 0 {
		p.line("No server has reported its work in the last few seconds.")
	} else {
		busy := "workers were busy"
		if t.Total.Workers > 0 {
			busy = fmt.Sprintf("of %s were busy (%s)", Count(t.Total.Workers, "worker"), percent(t.Total.Work, float64(t.Total.Workers)))
		}
		p.line("Over %d s, %.2f %s, and servers refused %s requests a second.", t.Seconds, t.Total.Work, busy, rate(t.Total.Refusals))
	}
	p.balancer(t.Balancer)
	return p.text()
}

// balancerSilentMS is how long a balancer may say nothing before that is pointed out.
const balancerSilentMS = 10_000

func (p *page) balancer(b *client.BalancerStatus) {
	if b == nil {
		p.line("No balancer has reported. `tidemark balance --watch` copies what is hot.")
		return
	}
	if b.AgeMS > balancerSilentMS {
		p.line("The balancer has been SILENT for %s. This is its last word.", span(b.AgeMS))
	}
	size := func(n int64) string { return humanize.Bytes(uint64(max(n, 0))) }
	p.line("The balancer uses %s of %s extra copies (%s of %s), and waits for %s.",
		number(b.Extra), number(b.Budget), size(b.ExtraBytes), size(b.BudgetBytes), Count(b.Loading, "load"))
	for _, c := range b.Copying {
		place, relief := Name(c.Table), ""
		if c.Partition != nil {
			place += fmt.Sprint(", partition ", *c.Partition, ",")
		}
		if c.From != "" {
			relief = ", to relieve " + Name(c.From)
		}
		p.line("  Copying %s of %s to %s%s.", Count(c.Segments, "segment"), place, Name(c.To), relief)
	}
	for _, problem := range b.Problems {
		p.line("  PROBLEM: %s", sentence(problem))
	}
}

func nameOrDash(name string) string {
	if name == "" {
		return "-"
	}
	return Name(name)
}

func percent(part, whole float64) string {
	if whole == 0 {
		return "-"
	}
	return fmt.Sprintf("%.0f%%", 100*part/whole)
}

func rate(perSecond float64) string { return humanize.CommafWithDigits(perSecond, 1) }
