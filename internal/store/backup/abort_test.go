package backup

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// failsMidway sends the first write and fails the rest, on a connection that stays sound.
type failsMidway struct {
	http.ResponseWriter
	wrote bool
}

func (w *failsMidway) Write(p []byte) (int, error) {
	if w.wrote {
		return 0, errors.New("no more")
	}
	w.wrote = true
	n, err := w.ResponseWriter.Write(p)
	return n, errors.Join(err, http.NewResponseController(w.ResponseWriter).Flush())
}

func TestABackupThatIsCutShortDoesNotEndAsAWholeReply(t *testing.T) {
	handler := Handler(Source{
		Members:  func() []string { return nil },
		Identity: "store", Routers: func() []string { return nil },
		Head:   func(context.Context) (*placement.Snapshot, error) { return sample(t), nil },
		NextID: func(context.Context) (uint64, error) { return 2, nil },
	})
	member := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		handler.ServeHTTP(&failsMidway{ResponseWriter: w}, r)
	}))
	defer member.Close()
	body := testkit.Must(get(t.Context(), member.Client(), member.URL+Path, ""))
	defer body.Close()
	if got, err := io.ReadAll(body); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("the reply ended after %d bytes with %v", len(got), err)
	}
}
