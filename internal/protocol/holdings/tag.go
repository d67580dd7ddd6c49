package holdings

import "net/url"

// ServerHeader has a [ServerTag]. It says whose a listing is.
const ServerHeader = "Tidemark-Server"

// PartialHeader marks a listing that may leave out orphans.
const PartialHeader = "Tidemark-Partial"

// ServerTag names one server of one store.
func ServerTag(identity, name string) string {
	return url.PathEscape(identity) + "/" + url.PathEscape(name)
}
