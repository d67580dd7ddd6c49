package holdings

import "net/url"

// ServerHeader has a [ServerTag]. It says whose a listing is.
const ServerHeader = "Tidemark-Server"

// PartialHeader marks a listing that may leave out orphans.
const PartialHeader = "Tidemark-Partial"

// EchoHeader has a token for one of a sidecar's requests, which the engine copies to its reply.
const EchoHeader = "Tidemark-Echo"

// ServerTag names one server of one store.
func ServerTag(identity, name string) string {
	return url.PathEscape(identity) + "/" + url.PathEscape(name)
}
