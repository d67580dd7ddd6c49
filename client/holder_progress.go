package client

// Grower is a [Storage] that can hold growing segments. The store keeps a growing
// replica online only while its progress is near that of the segment's other replicas.
type Grower interface {
	// Progress returns, for each growing id, a time in epoch milliseconds: the replica has
	// every row that entered the stream up to then. It must advance while the stream is idle.
	// An id that is left out counts as not yet started. It is called a few times a second,
	// and the holder only reads the map.
	Progress() map[uint64]int64
}
