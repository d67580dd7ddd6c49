package gateway_test

import (
	"net/http"
	"strings"
	"testing"
)

func TestJSONInsideAListKeepsEveryDigit(t *testing.T) {
	const long = "1.10000000000000000001"
	status, reply := newRig(t).post(`{"sql":"SELECT [j], {'JSON)': j, 'JSON': MAP {1: j}} FROM (SELECT '` + long + `'::JSON AS j)"}`)
	want := strings.ReplaceAll(`"rows":[[["N"],{"JSON)":"N","JSON":{"1":"N"}}]]`, `"N"`, `"`+long+`"`)
	if status != http.StatusOK || !strings.Contains(reply, want) {
		t.Error(reply)
	}
}
