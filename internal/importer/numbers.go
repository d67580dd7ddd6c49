package importer

import (
	"bytes"
	"encoding/json"
	"strings"

	"github.com/tidemark/tidemark/client"
)

// unmarshalChange fits a change that the store accepts to the client's types.
// The store takes 52.0 for an integer, and a number for a setting or for the time in "from" or "to".
func unmarshalChange(body []byte, c *client.Change) error {
	if json.Unmarshal(body, c) == nil {
		return nil
	}
	dec := json.NewDecoder(bytes.NewReader(body))
	dec.UseNumber()
	var change any
	if err := dec.Decode(&change); err != nil {
		return err
	}
	body, _ = json.Marshal(plainValue(change, false)) // Just decoded, so it encodes.
	*c = client.Change{}
	return json.Unmarshal(body, c)
}

func plainValue(value any, isSetting bool) any {
	switch v := value.(type) {
	case json.Number:
		if isSetting {
			return v.String()
		}
		if v == "-0" || v == "-0.0" { // Which no unsigned field takes.
			return json.Number("0")
		}
		return json.Number(strings.TrimSuffix(v.String(), ".0"))
	case []any:
		for i := range v {
			v[i] = plainValue(v[i], isSetting)
		}
	case map[string]any:
		_, isOp := v["op"].(string) // Samples can have any keys, but only numbers for values.
		for key := range v {
			v[key] = plainValue(v[key], isSetting || isOp && key == "settings")
			if millis, isNumber := v[key].(json.Number); isNumber && isOp && (key == "from" || key == "to") {
				v[key] = millis.String()
			}
		}
	}
	return value
}
