package lake

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"path"
	"strings"

	"github.com/google/uuid"
)

type deltaVector struct {
	StorageType, PathOrInlineDv string
	Offset                      *int64
	SizeInBytes, Cardinality    int64
}

func (v *deltaVector) id() string {
	if v == nil {
		return ""
	}
	return fmt.Sprint(v.StorageType, v.PathOrInlineDv, "@", v.offset())
}

// offset is past the byte that has the file's version, unless it is given.
func (v *deltaVector) offset() int64 {
	if v.Offset == nil {
		return 1
	}
	return *v.Offset
}

// A vector in a file has its length before it and a checksum after, as in Iceberg. The name of such a file ends in a UUID.
const vectorFrameBytes, encodedUUIDBytes = 8, 20

func (l *deltaLog) deleteOf(v *deltaVector) (d Delete, err error) {
	d = Delete{Kind: byVector, Path: v.PathOrInlineDv, Offset: v.offset(), Bytes: v.SizeInBytes + vectorFrameBytes, Rows: v.Cardinality}
	switch v.StorageType {
	case "p":
		d.URI, err = l.uriOf(v.PathOrInlineDv)
		return d, err
	case "i":
		d = Delete{Kind: byVector, Rows: v.Cardinality}
		d.Inline, err = decodeZ85(v.PathOrInlineDv)
		d.Inline = d.Inline[:max(0, min(v.SizeInBytes, int64(len(d.Inline))))] // It was padded.
		return d, err
	case "u":
		cut := max(0, len(v.PathOrInlineDv)-encodedUUIDBytes)
		raw, err := decodeZ85(v.PathOrInlineDv[cut:])
		if err != nil {
			return d, err
		}
		id, err := uuid.FromBytes(raw)
		d.URI = l.reach.home + path.Join(v.PathOrInlineDv[:cut], "deletion_vector_"+id.String()+".bin")
		return d, cmp.Or(err, l.reach.check(d.URI))
	}
	return d, unsupported("a deletion vector that is stored as %.20q", v.StorageType)
}

const z85Digits = "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ.-:+=^!/*?&<>()[]{}@%$#"

func decodeZ85(text string) (raw []byte, _ error) {
	var group uint64
	for i := range len(text) {
		digit := strings.IndexByte(z85Digits, text[i])
		group = group*85 + uint64(digit)
		if digit < 0 || group > math.MaxUint32 || len(text)%5 != 0 {
			return nil, fmt.Errorf("a deletion vector has %.40q, which is not Z85", text)
		}
		if i%5 == 4 {
			raw, group = binary.BigEndian.AppendUint32(raw, uint32(group)), 0
		}
	}
	return raw, nil
}
