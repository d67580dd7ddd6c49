package cli

import "github.com/tidemark/tidemark/client"

// Upgrade words how far an upgrade has come.
func Upgrade(u client.Upgrade) string {
	var p page
	switch {
	case u.Finished:
		p.line("The upgrade is finished: the store has format %d, and turns away earlier releases.", u.Format)
	case len(u.Unready) == 0:
		p.line("All is ready. Run `tidemark upgrade finish`.")
	default:
		p.row("NOT READY", "ACCEPTABLE", "WHY")
		for _, each := range u.Unready {
			acceptable := "no"
			if each.Acceptable {
				acceptable = "yes"
			}
			p.row(Name(each.Label()), acceptable, sentence(each.Why))
		}
		p.more(u.More)
	}
	if len(u.Absent) > 0 {
		p.line("\nThese are down, and can return only on the new build: %s. If one is running, its /v1/status says why.", names(u.Absent, 20))
	}
	return p.text()
}
