package api

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestAStreamEndsOnAWholeLineOnlyOnceItIsWhole(t *testing.T) {
	const lines = 50_000
	w := httptest.NewRecorder()
	sent := 0
	err := call{ResponseWriter: w, Request: httptest.NewRequest(http.MethodGet, "/v1/placement", nil)}.stream(1, func(s *stream) error {
		for i := range lines {
			if err := s.value(map[string]int{"line": i}); err != nil {
				return err
			}
			if body := w.Body.Bytes(); len(body) > sent {
				sent = len(body)
				if last := body[bytes.LastIndexByte(body, '\n')+1:]; len(last) == 0 || json.Valid(last) {
					t.Errorf("a member that died after %d bytes would leave only whole lines", sent)
				}
			}
		}
		return nil
	})
	if got := bytes.Count(w.Body.Bytes(), []byte("}\n")); err != nil || sent == 0 || got != lines {
		t.Errorf("got %d lines and %v, with %d bytes sent before the end", got, err, sent)
	}
}
