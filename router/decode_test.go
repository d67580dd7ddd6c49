package router

import "testing"

func TestBadJSONIsNamedInPlainWords(t *testing.T) {
	for body, want := range map[string]string{
		`{"payload":{"a":}}`:  `the body is not valid JSON: at byte 17: invalid character '}' looking for beginning of value`,
		`{"payload":{"a":1`:   `the body is not valid JSON: it ends too soon (EOF)`,
		`{"keys":["a" "b"]}`:  `the body is not valid JSON: at byte 14: invalid character '"' after array element`,
		`{"table":"a",}`:      `the body is not valid JSON: at byte 14: invalid character '}' looking for beginning of object key string`,
		`{"allow_partial":1}`: `allow_partial: must be true or false`,
	} {
		var q requestBody
		if err := q.decode([]byte(body), false); err == nil || err.Error() != want {
			t.Errorf("%s: got %v, want %s", body, err, want)
		}
	}
}
