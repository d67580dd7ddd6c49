package main

import (
	"cmp"
	"maps"

	"github.com/spf13/pflag"

	"github.com/tidemark/tidemark/internal/lab/workload/gen"
	"github.com/tidemark/tidemark/placement"
)

// banding says how a scene's data is banded at first, and what the tables' settings ask for.
type banding struct {
	laidOut, asked gen.Banding
	grouped        bool
}

func (b *banding) flags(f *pflag.FlagSet) {
	f.IntVar(&b.laidOut.Hours, "band", 0, "segments after which a partition moves on to its groups' next servers (default never)")
	f.IntVar(&b.laidOut.Last, "band-last", 0, "band only about so many of each partition's newest segments (default all)")
	f.BoolVar(&b.grouped, "grouped", false, "give each table the group_size and group_band that it is laid out by")
	f.IntVar(&b.asked.Hours, "ask-band", 0, "with --grouped, ask for this band instead, which data and writers do not follow")
	f.IntVar(&b.asked.Last, "ask-band-last", 0, "as --band-last, for --ask-band")
}

func (b *banding) of(spec gen.Spec) gen.Spec {
	spec.Bands = b.laidOut
	return spec
}

// settingsOf adds a table's own settings to those of every table.
func (b *banding) settingsOf(f *gen.Fleet, table string, common placement.Attrs) placement.Attrs {
	if !b.grouped {
		return common
	}
	settings := f.GroupSettings(table, cmp.Or(b.asked, b.laidOut))
	maps.Copy(settings, common)
	return settings
}
