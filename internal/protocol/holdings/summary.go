package holdings

// SummaryHeader goes with a listing, and has the server's last [Summary] as JSON.
const SummaryHeader = "Tidemark-Summary"

// Summary says which replicas one version shows on a server. A restore can tell from it
// whether the server has missed or forgotten a release.
type Summary struct {
	Version uint64
	Shown   Digest // Zero if that is not known.
}
