package model

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sort"
	"unique"

	"github.com/tidemark/tidemark/client"
)

// Forever is later than any version.
const Forever = math.MaxUint64

// NoPartition matches every partition.
const NoPartition = math.MinInt64

// Content is what decides whether a query matches a segment, and what it finds there.
type Content struct {
	Start, End int64 // Absent bounds are the least and greatest int64.
	Partition  int64
	Rows       int64
	Growing    bool
	// A handle keeps the two strings out of the millions of states that have neither.
	origin unique.Handle[Origin]
}

// Origin is a line's `content` and `uri`.
type Origin struct{ Content, URI string }

// Origin says which data the segment is, and where servers get it.
func (c Content) Origin() Origin {
	if c.origin == (unique.Handle[Origin]{}) {
		return Origin{}
	}
	return c.origin.Value()
}

func (c Content) String() string {
	return fmt.Sprintf("[%d,%d) partition %d, %d rows, %+v", c.Start, c.End, c.Partition, c.Rows, c.Origin())
}

// ContentOf reads the content of a placement line.
func ContentOf(s client.Segment) Content {
	c := Content{Rows: s.Rows, Partition: NoPartition, Growing: s.Growing}
	if s.Growing { // It matches every range.
		s.Start, s.End = nil, nil
	}
	c.Start, c.End = bounds(s.Start, s.End)
	if s.Partition != nil {
		c.Partition = int64(*s.Partition)
	}
	if s.Content != "" || s.URI != "" {
		c.origin = unique.Make(Origin{s.Content, s.URI})
	}
	return c
}

func bounds(start, end *int64) (low, high int64) {
	low, high = math.MinInt64, math.MaxInt64
	if start != nil {
		low = *start
	}
	if end != nil {
		high = *end
	}
	return low, high
}

// State is a segment's placement from version Since until its next State.
type State struct {
	Since uint64
	Gone  bool
	Content
	Replicas, Offline []*Server
}

// Segment is everything that one name in a table has been.
type Segment struct {
	Table, Name string
	States      []State
}

// At returns the state at a version, or nil if there was no such segment. s may be nil.
func (s *Segment) At(version uint64) *State {
	if s == nil {
		return nil
	}
	i := sort.Search(len(s.States), func(i int) bool { return s.States[i].Since > version }) - 1
	if i < 0 || s.States[i].Gone {
		return nil
	}
	return &s.States[i]
}

// Serves reports whether the version lists server as an online replica of s.
func (s *Segment) Serves(server *Server, version uint64) bool {
	state := s.At(version)
	return state != nil && slices.Contains(state.Replicas, server) && server.At(version).State != client.Down
}

// Available reports whether s has any online replica at the version.
func (s *Segment) Available(version uint64) bool {
	state := s.At(version)
	return state != nil && slices.ContainsFunc(state.Replicas, func(r *Server) bool { return r.At(version).State != client.Down })
}

// Checksum is the segment's term in an answer's checksum.
func Checksum(name string) uint64 {
	sum := sha256.Sum256([]byte(name))
	return binary.BigEndian.Uint64(sum[:])
}

// ServerState is a server's state from version Since until its next one.
type ServerState struct {
	Since uint64
	State client.State
}

// Server is one data server.
type Server struct {
	Name   string
	States []ServerState
	// External says that a writer declared it, and no process stands behind the name.
	External bool
	// Labels has its zone and tier as the run began. The log does not give later ones.
	Labels   map[string]string
	everDown bool
}

// At returns the state at a version. It is the zero state if none was given.
func (s *Server) At(version uint64) ServerState {
	if i := sort.Search(len(s.States), func(i int) bool { return s.States[i].Since > version }); i > 0 {
		return s.States[i-1]
	}
	return ServerState{}
}
