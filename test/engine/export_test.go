package engine

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
)

func TestTheSidecarStreamsAResultOverTheLimitOnlyIfItsWholeReplyIsSound(t *testing.T) {
	// The engine ends its reply with the payload's text.
	c, version := startAnswering(t, func(w http.ResponseWriter, r *http.Request) {
		var query struct {
			Payload struct {
				MiB int
				End string
			}
		}
		_ = json.NewDecoder(r.Body).Decode(&query) // The test sends only those.
		fmt.Fprint(w, `{"result":"`)
		for range query.Payload.MiB {
			fmt.Fprint(w, strings.Repeat("x", 1<<20))
		}
		fmt.Fprint(w, `"`, query.Payload.End)
	})
	for _, want := range []struct {
		mib, read   int64
		end, reason string
	}{{73, 73<<20 + 2, "}", ""}, {9, 0, `,"error":"late"}`, "incomplete"}, {9, 0, "", "incomplete"}} {
		q := client.Query{Table: "t", MinVersion: version, TimeoutMS: 300_000, Payload: fmt.Appendf(nil, `{"mib":%d,"end":%q}`, want.mib, want.end)}
		var read int64
		answer, err := c.Router(0).Stream(t.Context(), q, func(result io.Reader) (err error) {
			read, err = io.Copy(io.Discard, result)
			return err
		})
		if answer.Reason != want.reason || read != want.read || (err == nil) != (want.reason == "") {
			t.Errorf("a reply that ends with %q gave %d bytes, %+v, %v", want.end, read, answer, err)
		}
	}
}
