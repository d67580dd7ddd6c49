package sidecar

import (
	"strings"
	"testing"
)

func TestNoFieldThatCouldReportAFailurePassesUnread(t *testing.T) {
	for fields, refused := range map[string]string{
		`"success":false,"message":"out of memory"`: "success",
		`"status":"error"`:                          "status",
		`"errorCode":500`:                           "errorCode",
		`"timed_out":true`:                          "timed_out",
		`"partialResult":true`:                      "partialResult",
		`"vollständig":0`:                           "vollständig",
		`"_shards":{"failed":1}`:                    "_shards",
		`"took":3,"info":{"cached":false}`:          "",
		`"warnings":[],"next":null,"error":false`:   "",
	} {
		_, err := readResult([]byte(`{"result":[],`+fields+`}`), request(1))
		if (err == nil) != (refused == "") || err != nil && !strings.Contains(err.Error(), `"`+refused+`"`) {
			t.Errorf("%s: got %v", fields, err)
		}
	}
}
