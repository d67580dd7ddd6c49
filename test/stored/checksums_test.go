package stored

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strconv"

	"github.com/google/go-cmp/cmp"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/testkit"
)

// fromAnyReplica compares answers, whichever replicas gave them.
//
// Some archives have a segment with a file on both a stub and a sidecar. The stub's checksum, which is its
// digest, covers the file, and the sidecar's only the name. The digests themselves are compared as holdings.
func fromAnyReplica(holdings [][]client.Holding) cmp.Option {
	copies := slices.Concat(holdings...)
	gaps := []uint64{0}
	for _, stub := range copies {
		onSidecar := func(h client.Holding) bool { return h.ID == stub.ID && h.Digest == "" }
		if stub.Digest == "" || !slices.ContainsFunc(copies, onSidecar) {
			continue
		}
		name := sha256.Sum256([]byte(stub.Name))
		gap := fromHex(stub.Digest) - binary.BigEndian.Uint64(name[:])
		for _, others := range gaps {
			gaps = append(gaps, others+gap, others-gap)
		}
	}
	return cmp.Comparer(func(a, b sums) bool {
		return a == b || a.Segments == b.Segments && a.Rows == b.Rows && slices.Contains(gaps, fromHex(a.Checksum)-fromHex(b.Checksum))
	})
}

func fromHex(s string) uint64 { return testkit.Must(strconv.ParseUint(s, 16, 64)) }
