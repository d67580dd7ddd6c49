package columns

import (
	"slices"
	"unicode/utf8"

	flatbuffers "github.com/google/flatbuffers/go"
)

func readFields(schema *table) ([]Field, error) {
	start, count := schema.vector(schemaFields)
	switch {
	case start+4*count > len(schema.Bytes):
		return nil, malformed("the schema is cut short")
	case schema.GetInt16Slot(entry(schemaBigEndian), 0) != 0:
		return nil, unsupported("it is big-endian")
	case count > MostFields:
		return nil, unsupported("it has over %d columns", MostFields)
	}
	fields, named := make([]Field, count), map[string]bool{}
	for i := range fields {
		field := schema.follow(flatbuffers.UOffsetT(start + 4*i))
		name := field.text(fieldName)
		switch {
		case len(name) > longestName:
			return nil, unsupported("a column's name has over %d bytes", longestName)
		case !utf8.Valid(name) || !field.has(fieldType):
			return nil, malformed("column %.60q lacks a type, or a name in UTF-8", name)
		case named[string(name)]:
			return nil, unsupported("two columns are named %.60q", name)
		case field.has(fieldDictionary):
			return nil, unsupported("column %.60q has a dictionary; send its values", name)
		}
		t, known := readType(field.GetByteSlot(entry(fieldCode), 0), field.child(fieldType))
		if !known {
			return nil, unsupported("column %.60q is not null, bool, an integer, float32, float64, a decimal of up to 128 bits, utf8, large_utf8, a date or a timestamp", name)
		}
		fields[i] = Field{string(name), t}
		named[fields[i].Name] = true
	}
	return fields, nil
}

const (
	longestName = 1024
	// MostDigits is the precision of a Decimal with 16 bytes.
	MostDigits = 38
)

func readType(code byte, t table) (_ Type, known bool) {
	short := func(slot int, otherwise int16) int { return int(uint16(t.GetInt16Slot(entry(slot), otherwise))) }
	long := func(slot int, otherwise int32) int { return int(t.GetInt32Slot(entry(slot), otherwise)) }
	switch code {
	case codeNull:
		return Type{Kind: Null}, true
	case codeBool:
		return Type{Kind: Bool}, true
	case codeText:
		return Type{Kind: Text, Width: 4}, true
	case codeLargeText:
		return Type{Kind: Text, Width: 8}, true
	case codeInt:
		kind, bits := Uint, long(intBits, 0)
		if t.GetBoolSlot(entry(intSigned), false) {
			kind = Int
		}
		return Type{Kind: kind, Width: bits / 8}, slices.Contains([]int{8, 16, 32, 64}, bits)
	case codeFloat:
		precision := short(floatPrecision, 0)
		return Type{Kind: Float, Width: 4 * precision}, precision == 1 || precision == 2
	case codeDecimal:
		bits, scale := long(decimalBits, 128), long(decimalScale, 0)
		return Type{Kind: Decimal, Width: bits / 8, Scale: scale}, slices.Contains([]int{32, 64, 128}, bits) && 0 <= scale && scale <= MostDigits
	case codeDate:
		unit := short(dateUnit, 1)
		return Type{Kind: Date, Width: 4 + 4*unit}, unit <= 1
	case codeTimestamp:
		if unit, zone := short(timeUnit, 0), t.text(timeZone); unit <= 3 && len(zone) <= longestName && utf8.Valid(zone) {
			return Type{Kind: Timestamp, Width: 8, Scale: 3 * unit, Zone: string(zone)}, true
		}
	}
	return Type{}, false
}

// AppendSchema begins a stream. Its metadata has one entry, unless the key is empty.
func AppendSchema(dst []byte, fields []Field, key string, value []byte) []byte {
	b := newBuilder()
	var written, metadata []flatbuffers.UOffsetT
	for _, f := range fields {
		name, children := b.CreateString(f.Name), b.CreateVectorOfTables(nil)
		code, t := writeType(b, f.Type)
		b.StartObject(fieldChildren + 1)
		b.PrependUOffsetTSlot(fieldName, name, 0)
		b.PrependBoolSlot(fieldNullable, true, false)
		b.PrependByteSlot(fieldCode, code, 0)
		b.PrependUOffsetTSlot(fieldType, t, 0)
		b.PrependUOffsetTSlot(fieldChildren, children, 0)
		written = append(written, b.EndObject())
	}
	if key != "" {
		k, v := b.CreateString(key), b.CreateByteString(value)
		b.StartObject(metadataValue + 1)
		b.PrependUOffsetTSlot(metadataKey, k, 0)
		b.PrependUOffsetTSlot(metadataValue, v, 0)
		metadata = append(metadata, b.EndObject())
	}
	allFields, allMetadata := b.CreateVectorOfTables(written), b.CreateVectorOfTables(metadata)
	b.StartObject(schemaMetadata + 1)
	b.PrependUOffsetTSlot(schemaFields, allFields, 0)
	b.PrependUOffsetTSlot(schemaMetadata, allMetadata, 0)
	return appendMessage(dst, b, schemaMessage, b.EndObject(), 0)
}

func writeType(b *flatbuffers.Builder, t Type) (code byte, _ flatbuffers.UOffsetT) {
	var zone flatbuffers.UOffsetT
	if t.Zone != "" {
		zone = b.CreateString(t.Zone)
	}
	b.StartObject(decimalBits + 1)
	switch t.Kind {
	case Null:
		code = codeNull
	case Bool:
		code = codeBool
	case Text:
		if code = codeText; t.Width == 8 {
			code = codeLargeText
		}
	case Int, Uint:
		code = codeInt
		b.PrependInt32Slot(intBits, int32(8*t.Width), 0)
		b.PrependBoolSlot(intSigned, t.Kind == Int, false)
	case Float:
		code = codeFloat
		b.PrependInt16Slot(floatPrecision, int16(t.Width/4), 0)
	case Decimal:
		code = codeDecimal
		b.PrependInt32Slot(decimalPrecision, [...]int32{4: 9, 8: 18, 16: MostDigits}[t.Width], 0)
		b.PrependInt32Slot(decimalScale, int32(t.Scale), 0)
		b.PrependInt32Slot(decimalBits, int32(8*t.Width), 128)
	case Date:
		code = codeDate
		b.PrependInt16Slot(dateUnit, int16(t.Width/8), 1)
	case Timestamp:
		code = codeTimestamp
		b.PrependInt16Slot(timeUnit, int16(t.Scale/3), 0)
		b.PrependUOffsetTSlot(timeZone, zone, 0)
	}
	return code, b.EndObject()
}
