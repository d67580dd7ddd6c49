package lake

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
	"unicode"

	"github.com/twmb/avro"
)

const avroMagic = "Obj\x01"

var avroHeader = avro.MustParse(`{"type": "map", "values": "bytes"}`)

// withStrictNames returns a manifest whose schema the library takes. A manifest has its partition's names, and pyiceberg
// leaves any letter in them as it is, and gives two fixed types of one size one name. Fields are found by their ids.
func withStrictNames(manifest []byte) ([]byte, error) {
	var header map[string][]byte
	rows, err := avroHeader.Decode(bytes.TrimPrefix(manifest, []byte(avroMagic)), &header)
	if err != nil {
		return nil, fmt.Errorf("its header: %w", err)
	}
	var tree any
	if err := json.Unmarshal(header["avro.schema"], &tree); err != nil {
		return nil, fmt.Errorf("its schema: %w", err)
	}
	renameStrictly(tree, map[string]int{})
	if header["avro.schema"], err = json.Marshal(tree); err != nil {
		return nil, err
	}
	head, err := avroHeader.AppendEncode([]byte(avroMagic), header)
	return append(head, rows...), err
}

// renameStrictly keeps the first of two fixed types under its name, since a later field may refer to that.
func renameStrictly(node any, fixed map[string]int) {
	switch node := node.(type) {
	case []any:
		for _, each := range node {
			renameStrictly(each, fixed)
		}
	case map[string]any:
		if name, isNamed := node["name"].(string); isNamed {
			if node["type"] == "fixed" {
				if fixed[name]++; fixed[name] > 1 {
					name = fmt.Sprint(name, "_again", fixed[name])
				}
			}
			node["name"] = inASCII(name)
		}
		for _, inner := range []string{"type", "fields", "items", "values"} {
			renameStrictly(node[inner], fixed)
		}
	}
}

// inASCII escapes as Iceberg's writer for Java does.
func inASCII(name string) string {
	var escaped strings.Builder
	for _, c := range name {
		if c > unicode.MaxASCII {
			fmt.Fprintf(&escaped, "_x%X", c)
		} else {
			escaped.WriteRune(c)
		}
	}
	return escaped.String()
}
