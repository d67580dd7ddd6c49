package gateway

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"

	"github.com/tidemark/tidemark/internal/netx/httpx"
)

// streamAnswer sends rows as they come, and the verdict after them. An answer that is not complete
// lacks its last chunk and is not JSON, so that no client can take some of the rows for all.
func streamAnswer(ctx context.Context, w http.ResponseWriter, r *http.Request, a *Answer) {
	defer a.Close()
	if !r.ProtoAtLeast(1, 1) {
		refusal := &Refusal{Reason: TooLarge, Message: "an answer this long is streamed, which needs HTTP/1.1, also from any proxy"}
		status, verdict := replyTo(Answer{View: a.View, Refusal: refusal})
		httpx.JSON(w, status, verdict)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("X-Accel-Buffering", "no")
	_, head := replyTo(*a)
	text := slices.Concat([]byte(`{"columns":`), jsonOf(head.Columns), []byte(`,"types":`), jsonOf(head.Types), []byte(`,"rows":[`))
	for a.More() {
		var err error
		if text, err = writeRows(w, text, a); err == nil {
			_, err = w.Write(text) // Only this makes the stream wait for its client.
		}
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		text = text[:0]
		if a.Next(ctx); a.More() {
			text = append(text, ',')
		}
	}
	a.Columns = nil
	_, verdict := replyTo(*a)
	if a.Refusal == nil {
		_, _ = w.Write(slices.Concat(text, []byte("],"), jsonOf(verdict)[1:], []byte("\n"))) // After a failure, no last chunk follows.
		return
	}
	_, _ = w.Write(slices.Concat(text, []byte("\n!"), jsonOf(verdict), []byte("\n")))
	_ = http.NewResponseController(w).Flush()
	panic(http.ErrAbortHandler)
}

// jsonOf is for values of only texts and integers, which cannot fail.
func jsonOf(value any) []byte {
	text, _ := json.Marshal(value)
	return text
}
