package columns

import flatbuffers "github.com/google/flatbuffers/go"

// These numbers are those of Arrow's Message.fbs and Schema.fbs. First come the slots of its tables.
const (
	messageVersion, messageKind, messageHeader, messageBodySize      = 0, 1, 2, 3
	schemaBigEndian, schemaFields, schemaMetadata                    = 0, 1, 2
	fieldName, fieldNullable, fieldCode, fieldType                   = 0, 1, 2, 3
	fieldDictionary, fieldChildren                                   = 4, 5
	batchRows, batchNodes, batchBuffers, batchCompression            = 0, 1, 2, 3
	intBits, intSigned, floatPrecision, dateUnit, timeUnit, timeZone = 0, 1, 0, 0, 0, 1
	decimalPrecision, decimalScale, decimalBits                      = 0, 1, 2
	metadataKey, metadataValue                                       = 0, 1
)

const (
	version4, version5          = 3, 4
	schemaMessage, batchMessage = 1, 3

	codeNull, codeInt, codeFloat, codeText, codeBool    = 1, 2, 3, 5, 6
	codeDecimal, codeDate, codeTimestamp, codeLargeText = 7, 8, 10, 20

	// pairSize is that of a node, which is a length and a count of nulls, and of a buffer's offset and length.
	pairSize = 16
)

// table reads a table by its slots. Like the library under it, it panics at an offset that is out of bounds.
type table struct{ flatbuffers.Table }

func entry(slot int) flatbuffers.VOffsetT { return flatbuffers.VOffsetT(4 + 2*slot) }

func (t *table) offset(slot int) flatbuffers.UOffsetT {
	return flatbuffers.UOffsetT(t.Offset(entry(slot)))
}

func (t *table) has(slot int) bool { return t.offset(slot) != 0 }

// follow returns the table that the offset at a position refers to.
func (t *table) follow(at flatbuffers.UOffsetT) table {
	return table{flatbuffers.Table{Bytes: t.Bytes, Pos: t.Indirect(at)}}
}

func (t *table) child(slot int) table { return t.follow(t.Pos + t.offset(slot)) }

func (t *table) text(slot int) []byte {
	if !t.has(slot) {
		return nil
	}
	return t.ByteVector(t.Pos + t.offset(slot))
}

// vector returns where a vector's elements start, and how many it claims to have.
func (t *table) vector(slot int) (start, count int) {
	if !t.has(slot) {
		return 0, 0
	}
	return int(t.Vector(t.offset(slot))), t.VectorLen(t.offset(slot))
}

// pairs is a vector of nodes or of buffers.
type pairs []byte

func (t *table) pairs(slot int) pairs {
	start, count := t.vector(slot)
	return t.Bytes[start : start+count*pairSize]
}

func (p *pairs) next() (first, second uint64) {
	first, second = le.Uint64(*p), le.Uint64((*p)[8:])
	*p = (*p)[pairSize:]
	return first, second
}
