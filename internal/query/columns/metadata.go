package columns

import flatbuffers "github.com/google/flatbuffers/go"

// Key names the entry of a schema's metadata that has the JSON which would otherwise have been around the rows.
const Key = "tidemark"

// Metadata returns an entry of the metadata of a stream's schema, or nil if there is none.
func Metadata(stream []byte, key string) (value []byte, err error) {
	defer outOfBounds(&err)
	r := Reader{rest: stream}
	schema, _, err := r.message(schemaMessage)
	if err != nil {
		return nil, err
	}
	start, count := schema.vector(schemaMetadata)
	for i := range count {
		switch entry := schema.follow(flatbuffers.UOffsetT(start + 4*i)); {
		case string(entry.text(metadataKey)) != key:
		case value != nil:
			return nil, malformed("its metadata has %q twice", key)
		default:
			value = entry.text(metadataValue)
		}
	}
	return value, nil
}
