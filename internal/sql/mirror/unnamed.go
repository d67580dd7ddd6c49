package mirror

// A column may be saved with an empty name. DuckDB unites files by that name, and only then calls the column
// C0, C1 and so on, for its place. So its name in one file alone need not be its name in the table.

import (
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/schema"
)

// renameUnnamed gives each file's unnamed column the table's name for it.
func (p *pass) renameUnnamed() {
	name := nameOfUnnamed(p.data)
	for i, f := range p.data {
		if f.unnamed == "" || f.unnamed == name {
			continue
		}
		renamed := *f // The next pass has f too, perhaps among other files.
		renamed.Renamed = schema.Renaming{From: f.unnamed, To: name}
		if duck.Fold(p.bounds.Time) == duck.Fold(f.unnamed) {
			renamed.times = schema.NoTimes // They were read from what is now another column.
		}
		p.data[i] = &renamed
	}
}

func nameOfUnnamed(files []*file) string {
	first := slices.IndexFunc(files, func(f *file) bool { return f.unnamed != "" })
	before := map[string]bool{}
	for _, f := range files[:first+1] {
		for _, c := range f.Stored {
			if c.Name == f.unnamed {
				break
			}
			before[duck.Fold(c.Name)] = true
		}
	}
	// DuckDB refuses files of which another has that name. Here the two are one column, unless a file has both.
	name := fmt.Sprint("C", len(before))
	hasBoth := func(f *file) bool { return f.unnamed != "" && f.unnamed != name && f.StoredAs(name).Name != "" }
	for slices.ContainsFunc(files, hasBoth) {
		name += "_1"
	}
	return name
}
