package duck

import (
	"encoding/binary"
	"unsafe"

	c "github.com/duckdb/duckdb-go-bindings"
)

// layout is how a type's values lie in memory, as duckdb.h describes it.
type layout uint8

const (
	unknown layout = iota
	fixed          // width bytes each
	text           // a duckdb_string_t each
	list           // an offset and a length each, into one child
	array          // width values each, in one child
	record         // width children
)

var widths = map[c.Type]int{
	c.TypeBoolean: 1, c.TypeTinyInt: 1, c.TypeUTinyInt: 1, c.TypeSmallInt: 2, c.TypeUSmallInt: 2,
	c.TypeInteger: 4, c.TypeUInteger: 4, c.TypeFloat: 4, c.TypeDate: 4, c.TypeSQLNull: 4,
	c.TypeBigInt: 8, c.TypeUBigInt: 8, c.TypeDouble: 8, c.TypeTime: 8, c.TypeTimeTZ: 8, c.TypeTimeNS: 8,
	c.TypeTimestamp: 8, c.TypeTimestampS: 8, c.TypeTimestampMS: 8, c.TypeTimestampNS: 8, c.TypeTimestampTZ: 8, c.TypeTimestampTZNS: 8,
	c.TypeHugeInt: 16, c.TypeUHugeInt: 16, c.TypeUUID: 16, c.TypeInterval: 16,
}

// vector is one column of a chunk, or a child of one. Its memory is DuckDB's.
type vector struct {
	handle   c.Vector
	id       c.Type
	layout   layout
	width    int
	size     int
	data     unsafe.Pointer
	validity []byte // a bit for each value, or nil if none is NULL
}

func vectorOf(handle c.Vector, size int) vector {
	kind := c.VectorGetColumnType(handle)
	defer c.DestroyLogicalType(&kind)
	v := vector{handle: handle, id: c.GetTypeId(kind), size: size}
	switch v.id {
	case c.TypeDecimal:
		v.layout, v.width = fixed, widths[c.DecimalInternalType(kind)]
	case c.TypeEnum:
		v.layout, v.width = fixed, widths[c.EnumInternalType(kind)]
	case c.TypeVarchar, c.TypeBlob, c.TypeBit, c.TypeBigNum, c.TypeGeometry:
		v.layout = text
	case c.TypeList, c.TypeMap:
		v.layout, v.width = list, int(unsafe.Sizeof(listEntry{}))
	case c.TypeArray:
		v.layout, v.width = array, int(c.ArrayTypeArraySize(kind))
	default:
		if width, ok := widths[v.id]; ok {
			v.layout, v.width = fixed, width
		} else if children := int(c.StructTypeChildCount(kind)); children > 0 || v.id == c.TypeStruct {
			v.layout, v.width = record, children
		}
	}
	if v.layout == fixed || v.layout == text || v.layout == list {
		v.data = c.VectorGetData(handle)
	}
	v.findValidity()
	return v
}

func (v *vector) findValidity() {
	if mask := c.VectorGetValidity(v.handle); mask != nil {
		v.validity = unsafe.Slice((*byte)(mask), (v.size+7)/8)
	}
}

func (v *vector) isValid(at int) bool { return v.validity == nil || v.validity[at/8]&(1<<(at%8)) != 0 }

func (v *vector) memory() []byte { return unsafe.Slice((*byte)(v.data), v.size*v.width) }

type listEntry struct{ offset, length uint64 }

func (v *vector) entries() []listEntry { return unsafe.Slice((*listEntry)(v.data), v.size) }

// mostInline is the longest text that lies in its duckdb_string_t.
const mostInline = 12

// setBytesAt is the reverse of [vector.bytesAt]. A longer text is not copied, so it must be in the vector's own memory.
func (v *vector) setBytesAt(at int, text []byte) {
	value := (*[16]byte)(unsafe.Add(v.data, 16*at))
	*value = [16]byte{}
	binary.LittleEndian.PutUint32(value[:], uint32(len(text)))
	if copy(value[4:], text); len(text) > mostInline {
		binary.LittleEndian.PutUint64(value[8:], uint64(uintptr(unsafe.Pointer(&text[0]))))
	}
}

// bytesAt reads a duckdb_string_t without a call into C: a length, then up to 12 bytes, or else 4 and a pointer.
func (v *vector) bytesAt(at int) []byte {
	value := unsafe.Add(v.data, 16*at)
	length := *(*uint32)(value)
	if length <= mostInline {
		return unsafe.Slice((*byte)(unsafe.Add(value, 4)), length)
	}
	return unsafe.Slice(*(**byte)(unsafe.Add(value, 8)), length)
}
