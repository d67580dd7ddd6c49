package placement

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// AppendBinary appends the encoding of a sealed delta to b.
func (d *Delta) AppendBinary(b []byte) ([]byte, error) {
	if !d.sealed {
		return b, fmt.Errorf("%w: version %d is not sealed", ErrInvalid, d.Version)
	}
	from := len(b)
	format := byte(formatPlain)
	for i := range d.Tables {
		if d.Tables[i].hasOrigins() {
			format = max(format, formatOrigins)
		}
		if d.Tables[i].hasSizes() || d.Tables[i].Take {
			format = max(format, formatSizes)
		}
		if d.Tables[i].hasBounds() {
			format = formatBounds
		}
	}
	if len(d.Facts) > 0 {
		format = max(format, formatFacts)
	}
	b = binary.AppendUvarint(append(b, format), d.Version)
	b = appendCount(le.AppendUint64(b, d.digest), len(d.Servers))
	for i := range d.Servers {
		b = appendServer(b, &d.Servers[i])
	}
	b = appendCount(appendServerIDs(b, d.Retire), len(d.Tables))
	for i := range d.Tables {
		b = d.Tables[i].appendBinary(b)
		if format >= formatOrigins {
			b = d.Tables[i].appendOrigins(b)
		}
		if format >= formatSizes {
			b = d.Tables[i].appendSizes(b)
		}
		if format >= formatBounds {
			b = d.Tables[i].appendBounds(b)
		}
	}
	if format >= formatFacts {
		b = d.appendFacts(b)
	}
	return le.AppendUint32(b, crc32.Checksum(b[from:], castagnoli)), nil
}

func (td *TableDelta) appendBinary(b []byte) []byte {
	b = le.AppendUint64(appendString(b, td.Name), td.digest)
	b = appendAttrs(appendBool(append(b, td.start()), td.Settings != nil), td.Settings)
	b = appendCount(b, len(td.Remove))
	for _, name := range td.Remove {
		b = appendString(b, name)
	}
	b = appendCount(b, len(td.gone))
	for _, k := range td.gone {
		b = appendKey(b, k)
	}
	b = appendCount(b, td.putCount())
	for s := range td.eachPut {
		b = appendPut(b, s)
	}
	return b
}

func appendPut(b []byte, s *Segment) []byte {
	b = appendString(appendKey(b, s.key()), s.Name)
	b = binary.AppendUvarint(binary.AppendUvarint(b, lengthOf(s.Start, s.End)), uint64(s.packedRows()))
	return appendServerIDs(appendServerIDs(appendServerIDs(b, s.Online), s.Offline), s.Disabled)
}

func appendKey(b []byte, k key) []byte {
	b = binary.AppendUvarint(b, uint64(k.partition)+1)
	return binary.AppendUvarint(binary.AppendUvarint(b, uint64(k.start)), k.id)
}

func (d *decoder) key() key {
	return key{partition: int32(d.uint(math.MaxInt32+1) - 1), start: int64(d.Uint()), id: d.Uint()}
}

// DecodeDelta reads what [Delta.AppendBinary] wrote. The delta is sealed, and
// shares no memory with b.
func DecodeDelta(b []byte) (*Delta, error) { return decodeDelta(b, (*decoder).wholeTable) }

func decodeDelta(b []byte, table func(d *decoder, td *TableDelta, format uint64)) (*Delta, error) {
	body := len(b) - crc32.Size
	if body < 0 || crc32.Checksum(b[:body], castagnoli) != le.Uint32(b[body:]) {
		return nil, fmt.Errorf("%w: the delta's checksum is wrong", ErrEncoding)
	}
	d := newDecoder(b[:body])
	format := d.format()
	delta := &Delta{Version: d.Uint(), digest: d.fixed64(), Servers: d.servers(), Retire: d.serverIDs(), sealed: true}
	delta.Tables = list[TableDelta](&d, 15)
	for i := range delta.Tables {
		table(&d, &delta.Tables[i], format)
	}
	if format >= formatFacts {
		d.facts(delta)
	}
	if err := d.finish(); err != nil {
		return nil, err
	}
	return delta, nil
}

func (d *decoder) wholeTable(td *TableDelta, format uint64) {
	d.tableDelta(td)
	if format >= formatOrigins {
		d.origins(td)
	}
	if format >= formatSizes {
		d.sizes(td)
	}
	if format >= formatBounds {
		d.allBounds(td)
	}
}

const leastPutBytes = 10

func (d *decoder) tableDelta(td *TableDelta) {
	d.tableHead(td)
	td.Put = list[Segment](d, leastPutBytes)
	for i := range td.Put {
		d.put(&td.Put[i])
	}
}

// tableHead reads what comes before the puts.
func (d *decoder) tableHead(td *TableDelta) {
	td.Name, td.digest = d.Text(), d.fixed64()
	start := d.uint(fromCounterpart)
	td.Drop, td.Take = start == fromNothing, start == fromCounterpart
	hasSettings := d.bool()
	if td.Settings = d.attrs(); hasSettings && td.Settings == nil {
		td.Settings = Attrs{}
	}
	td.Remove = list[string](d, 2)
	for i := range td.Remove {
		td.Remove[i] = d.Text()
	}
	td.gone = list[key](d, 3)
	for i := range td.gone {
		td.gone[i] = d.key()
	}
}

func (d *decoder) put(s *Segment) {
	k := d.key()
	*s = Segment{ID: k.id, Start: k.start, Partition: k.partition, Name: d.Text(), End: endOf(k.start, d.Uint())}
	s.Rows, s.Growing = unpackRows(int64(d.Uint()))
	s.Online, s.Offline, s.Disabled = d.serverIDs(), d.serverIDs(), d.serverIDs()
}
