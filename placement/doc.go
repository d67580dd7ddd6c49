// Package placement holds which servers serve which segments, as immutable
// snapshots that share structure. It does no I/O of its own.
//
// A sequencer turns a change into a [Delta] with [Snapshot.Seal]. Followers
// repeat it with [Snapshot.Apply], which checks the digests that Seal wrote.
// Both return a new [Snapshot] and leave the old one as it was, so any number
// of goroutines may read any number of versions without locks.
//
// What is marked "Internal use only" or "for the store" is exported for package
// plan, the feed and the store. It may change in any release.
package placement
