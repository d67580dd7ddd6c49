package feedwire

import (
	"net/http"
	"strconv"

	"github.com/tidemark/tidemark/internal/build"
)

// The feed's HTTP surface, on members and, for checkpoints, on followers.
const (
	// Protocol is the Upgrade token of a session, and carries the protocol's version.
	Protocol = "tidemark-feed/1"
	// SessionPath is where a follower opens a session.
	SessionPath = "/feed/session"
	// CheckpointPath streams a checkpoint of the tables named by TableParam, or of all.
	CheckpointPath = "/feed/checkpoint"
	// SavedPath, on a follower, gives the checkpoint on its disk. It is for a restore.
	SavedPath = "/feed/saved"
	// StatusPath, on a follower, gives its name, its store and its feed's figures. It is for a restore.
	StatusPath = "/feed/status"
	// NeighboursPath, on a member, lists the URLs of the routers with which the one in NameParam compares itself.
	NeighboursPath = "/feed/neighbours"
	NameParam      = "name"
	// EjectPath, on a stock router, takes the order to begin again if it lacks the version in LacksParam.
	EjectPath  = "/eject"
	LacksParam = "lacks"
	// FormatHeader, in a request, gives the [build.Format] of the caller.
	FormatHeader = "Tidemark-Edition"
	// OnlookerHeader, in a request for a session, says that the caller answers no queries and hands on no
	// checkpoints. It then needs no node's certificate, and the member holds it to that.
	// In a request for a checkpoint, it takes one of the slots that are kept apart from routers'.
	OnlookerHeader = "Tidemark-Onlooker"
	// TableParam is a query parameter, repeated for each table.
	TableParam = "table"
	// IdentityHeader names the store, in both the request and the reply.
	IdentityHeader = "Tidemark-Identity"
	// MemberHeader names the member in its reply.
	MemberHeader = "Tidemark-Member"
)

// IsOnlooker reports whether a request has the [OnlookerHeader].
func IsOnlooker(h http.Header) bool { return h.Get(OnlookerHeader) != "" }

// StateFormat gives a request this build's [FormatHeader].
func StateFormat(h http.Header) { h.Set(FormatHeader, strconv.Itoa(build.Format)) }

// FormatOf returns a request's [FormatHeader], or 0 if it has none.
func FormatOf(h http.Header) uint64 {
	format, _ := strconv.ParseUint(h.Get(FormatHeader), 10, 64)
	return format
}
