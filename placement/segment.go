package placement

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tidemark/tidemark/bounds"
)

// Version numbers the snapshots of one store. Each delta adds one.
type Version = uint64

// SegmentID names a segment's data. No two segments of a table share one.
type SegmentID = uint64

const (
	// NoStart is the Start of a segment whose range has no lower bound.
	NoStart = math.MinInt64
	// NoEnd is the End of a segment whose range has no upper bound.
	NoEnd = math.MaxInt64
	// NoPartition is the Partition of a segment that matches every partition.
	NoPartition = -1
)

// Limits on a delta. Seal refuses anything beyond them.
const (
	// MaxNameBytes bounds the name of a segment, a table or a server, and a
	// segment's content and URI.
	MaxNameBytes = 1024
	// MaxReplicas bounds the replicas of one segment, online and offline together.
	MaxReplicas = 4096
	// MaxServerID is the highest server id.
	MaxServerID = 1<<20 - 1
)

// Segment is one segment and where it is placed.
type Segment struct {
	ID   SegmentID
	Name string
	// Start and End are a half-open range of epoch milliseconds.
	Start, End int64
	// Partition is zero or more, or NoPartition.
	Partition int32
	// Growing says that the replicas are still appending rows, each by itself. The
	// segment then matches every range: Start is NoStart and End is NoEnd.
	Growing bool
	Rows    int64
	// Bytes is the size of one replica, or 0 if the writer gave none. It is no part of the data's identity.
	Bytes int64
	// Content names the data, and URI says where servers get it. DataDigest is a
	// hash of what replicas reported having loaded, or 0 if none has. All three
	// are empty in a snapshot from [Snapshot.WithoutOrigins], such as a router's.
	Content, URI string
	DataDigest   uint64
	// Bounds are what a server measured of some columns as it loaded the data. A growing segment has none.
	Bounds bounds.Set
	// Online lists the replicas reported as loaded, and Offline the others.
	// Both ascend, and no server is in both. A replica can be queried when it
	// is in Online and its server is not Down.
	Online, Offline []ServerID
	// Disabled lists, ascending, those of Offline that an operator took out of
	// service, as opposed to those that are merely not loaded.
	Disabled []ServerID
}

func checkName(name string) error {
	if name == "" || len(name) > MaxNameBytes {
		return fmt.Errorf("the name has %d bytes, want 1 to %d", len(name), MaxNameBytes)
	}
	return nil
}

// check reports what is wrong with the segment, given the servers that exist.
func (s *Segment) check(servers *serverList) error {
	if err := checkName(s.Name); err != nil {
		return err
	}
	switch replicas := len(s.Online) + len(s.Offline); {
	case s.Start >= s.End:
		return fmt.Errorf("start %d is not before end %d", s.Start, s.End)
	case s.Growing && (s.Start != NoStart || s.End != NoEnd):
		return errors.New("it is growing, so it can have no start or end")
	case s.Bounds != "" && (s.Growing || !s.Bounds.Valid()):
		return errors.New("its bounds are damaged, or it is growing and so can have none")
	case s.Partition < NoPartition:
		return fmt.Errorf("partition %d is negative", s.Partition)
	case s.Rows < 0:
		return fmt.Errorf("rows %d is negative", s.Rows)
	case s.Bytes < 0:
		return fmt.Errorf("bytes %d is negative", s.Bytes)
	case max(len(s.Content), len(s.URI)) > MaxNameBytes:
		return fmt.Errorf("its content or URI is over %d bytes", MaxNameBytes)
	case replicas > MaxReplicas:
		return fmt.Errorf("%d replicas, want at most %d", replicas, MaxReplicas)
	}
	for _, ids := range [...][]ServerID{s.Online, s.Offline, s.Disabled} {
		for i, id := range ids {
			if int(id) >= len(servers.byID) {
				return fmt.Errorf("unknown server %d", id)
			}
			if i > 0 && id <= ids[i-1] {
				return errors.New("replicas must ascend without repeats")
			}
		}
	}
	for _, id := range s.Offline {
		if _, both := slices.BinarySearch(s.Online, id); both {
			return fmt.Errorf("server %d is both online and offline", id)
		}
	}
	for _, id := range s.Disabled {
		if _, ok := slices.BinarySearch(s.Offline, id); !ok {
			return fmt.Errorf("server %d is disabled but not offline", id)
		}
	}
	return nil
}
