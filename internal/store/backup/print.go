package backup

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/client"
)

// shown is how many names of each kind Print gives.
const shown = 20

// Print writes the comparison for an operator.
func (r *Report) Print(w io.Writer) {
	list := func(title string, lines []string) {
		if len(lines) == 0 {
			return
		}
		fmt.Fprintf(w, "%s (%d):\n", title, len(lines))
		for _, line := range lines[:min(len(lines), shown)] {
			fmt.Fprintf(w, "  %q\n", line)
		}
		if len(lines) > shown {
			fmt.Fprintf(w, "  and %d more; --json lists them all\n", len(lines)-shown)
		}
	}
	if r.Kept {
		fmt.Fprintf(w, "Keeping version %d from an earlier run, which never started. What that run reported still applies.\n", r.From)
	}
	fmt.Fprintf(w, "Compared version %d with %d routers and %d servers.\n", r.From, r.RoutersAsked, r.ServersAsked)
	if l := r.Log; l.Index > 0 {
		fmt.Fprintf(w, "This disk's log ends at epoch %d, term %d, index %d. Of two logs, the first of those numbers that differs shows the longer.\n", l.Epoch, l.Term, l.Index)
	}
	if r.RoutersAsked == 0 {
		fmt.Fprintln(w, "No router was compared, so later changes could not be rolled forward: see --routers.")
	}
	if r.Issued > r.Using && (r.Newer == nil || r.Issued > r.Newer.Version) {
		fmt.Fprintf(w, "Version %d was issued, but is not kept.\n", r.Issued)
	}
	// This is said even with nothing later in sight: a restore that ran elsewhere leaves no trace here.
	fmt.Fprintf(w, "Any change after version %d is undone, whether or not this command has seen it. "+
		"That includes all of any other restore or recovery that no node in reach knows of. Servers keep such segments as orphans.\n", r.Using)
	var unasked, moved []string
	for _, url := range slices.Sorted(maps.Keys(r.Unasked)) {
		unasked = append(unasked, url+": "+r.Unasked[url])
	}
	list("Not compared", unasked)
	if n := r.Newer; n != nil {
		outcome := "Rolling forward to it."
		if !n.Taken {
			outcome = "These changes are being undone."
		}
		holds := fmt.Sprint("the later version ", n.Version)
		if n.Version <= r.From {
			holds = fmt.Sprintf("version %d of another history than this disk's last entries", n.Version)
		}
		fmt.Fprintf(w, "Router %q holds %s. %s\n", n.Router, holds, outcome)
		list("Segments added since", n.Added)
		list("Segments removed since", n.Removed)
		list("Segments changed since", n.Changed)
		list("Tables whose settings have changed since", n.Settings)
	}
	list(fmt.Sprintf("Tables that may have been rebuilt or committed since the backup, and so may refuse an add or a commit with no if_version; "+
		"once no writer has one from before the restore still to send, run `tidemark table set TABLE rebuilds_settled=%d`", r.Epoch), r.Unsettled)
	list("Tables in which a segment that has a content gets NO uri, since some content or uri set after the backup was not found; "+
		"if a router or a server did not answer, mend that and run this again", r.Inexact)
	list("Segments of those tables whose last known uri is withheld, since a writer may have replaced it", names(r.Withheld))
	if r.WithheldFile != "" {
		fmt.Fprintf(w, "Check their lines, and once the store is up run `tidemark import %s --base %d`.\n", r.WithheldFile, r.Epoch)
	}
	list("Segments of those tables that have neither a content nor a uri, until one of their servers returns; put them again", r.Sourceless)
	list("Held by servers but not in the restored placement; the servers keep them", names(r.Orphans))
	list("Likewise, but nothing shows that the last version had them; before you add them, ask their writer whether they stand and what they replaced", names(r.Unknown))
	list("Of those, the ones whose change was committed, though a later one may have dropped them", r.OnceListed)
	list("Likewise, but perhaps dropped, replaced, a replacement or about to be staged; adding them again may count rows twice", names(r.Doubtful))
	list("Of those, the ones whose range, partition and uri a writer may have corrected; check their lines under as_loaded, and put those", names(r.AsLoaded))
	list("Loaded for an import or a revert that had not ended; run that again, and do not add them", r.Staged)
	for _, s := range r.Moved {
		moved = append(moved, s.Table+"/"+s.Name+": "+strings.Join(s.Replicas, ", "))
	}
	list("Held by servers that the restored placement does not list for them; list those with a `replicas` op", moved)
	list("Listed again, though their servers have given them up, as after a drop; drop them again if so", r.Dropped)
	list("Missing from their servers that answered, as after a drop or with a new disk; do not drop them before the others have been asked", r.Unfound)
	list("Given up by only some of their servers: a replica was removed, or the others missed a drop", r.Released)
	list("In the restored placement but held by no server", r.Unheld)
}

func names(segments []client.Segment) (all []string) {
	for _, s := range segments {
		all = append(all, s.Table+"/"+s.Name)
	}
	return all
}
