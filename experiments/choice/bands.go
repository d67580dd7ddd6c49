package main

import (
	"cmp"
	"maps"

	"github.com/spf13/pflag"

	"github.com/tidemark/tidemark/internal/lab/workload/gen"
	"github.com/tidemark/tidemark/placement"
)

// grouping says what the tables' settings ask of their replica groups.
type grouping struct {
	grouped bool
	asked   gen.Banding
}

func (g *grouping) flags(f *pflag.FlagSet) {
	f.BoolVar(&g.grouped, "grouped", false, "give each table the group_size and group_band that it is laid out by")
	f.IntVar(&g.asked.Hours, "ask-band", 0, "with --grouped, ask for this band instead, which data and writers do not follow")
	f.IntVar(&g.asked.Last, "ask-band-last", 0, "as --band-last, for --ask-band")
}

// settingsOf adds a table's own settings to those of every table.
func (g *grouping) settingsOf(f *gen.Fleet, table string, common placement.Attrs) placement.Attrs {
	if !g.grouped {
		return common
	}
	settings := f.GroupSettings(table, cmp.Or(g.asked, f.Spec.Bands))
	maps.Copy(settings, common)
	return settings
}
