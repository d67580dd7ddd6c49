package columns

import (
	"slices"
	"sync"

	flatbuffers "github.com/google/flatbuffers/go"
)

var builders = sync.Pool{New: func() any { return flatbuffers.NewBuilder(1024) }}

// newBuilder returns one that appendMessage takes back.
func newBuilder() *flatbuffers.Builder {
	b := builders.Get().(*flatbuffers.Builder)
	b.Reset()
	return b
}

// Room returns enough bytes for AppendBatch and AppendEnd.
func (b Batch) Room() int {
	const perBatch, perColumn = 256, 4*pairSize + 3*alignment
	n := perBatch
	for _, c := range b.Columns {
		n += perColumn + len(c.Valid) + len(c.Values) + len(c.Text)
	}
	return n
}

// AppendBatch appends rows to a stream that has these fields.
func AppendBatch(dst []byte, fields []Field, batch Batch) []byte {
	nodes, body := make([][2]int, len(fields)), make([][]byte, 0, 3*len(fields))
	for i, c := range batch.Columns {
		nodes[i] = [2]int{batch.Rows, c.nulls(batch.Rows)}
		switch fields[i].Type.Kind {
		case Null:
			nodes[i][1] = batch.Rows
		case Text:
			body = append(body, c.Valid, c.Values, c.Text)
		default:
			body = append(body, c.Valid, c.Values)
		}
	}
	places, size := make([][2]int, len(body)), 0
	for i, buffer := range body {
		places[i] = [2]int{size, len(buffer)}
		size += padded(len(buffer))
	}

	b := newBuilder()
	allNodes, allPlaces := writePairs(b, nodes), writePairs(b, places)
	b.StartObject(batchBuffers + 1)
	b.PrependInt64Slot(batchRows, int64(batch.Rows), 0)
	b.PrependUOffsetTSlot(batchNodes, allNodes, 0)
	b.PrependUOffsetTSlot(batchBuffers, allPlaces, 0)
	dst = appendMessage(dst, b, batchMessage, b.EndObject(), size)
	for _, buffer := range body {
		dst = appendPadded(dst, buffer)
	}
	return dst
}

// AppendEnd ends a stream.
func AppendEnd(dst []byte) []byte { return append(dst, end...) }

func writePairs(b *flatbuffers.Builder, pairs [][2]int) flatbuffers.UOffsetT {
	b.StartVector(pairSize, len(pairs), alignment)
	for _, pair := range slices.Backward(pairs) {
		b.PrependInt64(int64(pair[1]))
		b.PrependInt64(int64(pair[0]))
	}
	return b.EndVector(len(pairs))
}

func appendMessage(dst []byte, b *flatbuffers.Builder, kind byte, header flatbuffers.UOffsetT, bodySize int) []byte {
	defer builders.Put(b)
	b.StartObject(messageBodySize + 1)
	b.PrependInt64Slot(messageBodySize, int64(bodySize), 0)
	b.PrependUOffsetTSlot(messageHeader, header, 0)
	b.PrependInt16Slot(messageVersion, version5, 0)
	b.PrependByteSlot(messageKind, kind, 0)
	b.Finish(b.EndObject())
	message := b.FinishedBytes()
	return appendPadded(le.AppendUint32(append(dst, marker...), uint32(padded(len(message)))), message)
}

const alignment = 8

func padded(size int) int { return (size + alignment - 1) &^ (alignment - 1) }

func appendPadded(dst, b []byte) []byte {
	return append(append(dst, b...), make([]byte, padded(len(b))-len(b))...)
}
