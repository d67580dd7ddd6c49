package cli

import (
	"cmp"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/importer"
)

// Imported words what an import did.
func Imported(r importer.Result) string {
	var p page
	p.line("Read %s: %s new, %s changed, %s the same; %s to remove.",
		Count(r.Lines, "segment"), number(r.Added), number(r.Changed), number(r.Unchanged), number(r.Removed))
	if r.Undescribed > 0 {
		p.line("No metadata for %s, which every query of the table will match.", Count(r.Undescribed, "segment"))
	}
	if r.Kept > 0 {
		p.line("Left alone %s: %s.", Count(r.Kept, "segment"), cmp.Or(r.Note, "a writer's later change stands"))
	}
	if r.Newer > 0 {
		p.line("Did not prune %s added after the file's base.", Count(r.Newer, "segment"))
	}
	if r.Servers > 0 {
		p.line("%s, with no address: `query --plan` works, and `query` needs servers that run.", Count(r.Servers, "new external server"))
	}
	p.committed(r.DryRun, r.Version)
	return p.text()
}

// Reverted words what a revert did.
func Reverted(r client.Reverted) string {
	var p page
	p.line("To undo: %s to put back, %s to remove, %s, %s.",
		Count(r.Restored, "segment"), number(r.Removed), Count(r.Servers, "server"), Count(r.Tables, "table"))
	if r.Note != "" {
		p.line("Kept %s (%s): %s.", number(r.Kept), names(r.KeptNames, 10), r.Note)
	} else if r.Kept > 0 {
		p.line("Kept %s that later changes touched, or that belong to a replace that they touched: %s.", number(r.Kept), names(r.KeptNames, 10))
	}
	p.committed(r.DryRun, r.Version)
	return p.text()
}

// Drained words the end of a drain.
func Drained(server string, d client.Drained) string {
	var p page
	p.line("%s is draining from version %d, which all of %s have.", Name(server), d.Version, Count(d.Routers, "connected router"))
	if len(d.Disconnected) > 0 {
		p.line("Not connected, and so perhaps still using it: %s.", names(d.Disconnected, 10))
	}
	return p.text()
}

func (p *page) committed(dryRun bool, version uint64) {
	if dryRun {
		p.line("Dry run: nothing was changed.")
	} else {
		p.line("Done at version %d.", version)
	}
}
