package consensus

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/testkit"
)

func TestADatabaseIsSentOnlyWhileItsReceiverTakesIt(t *testing.T) {
	const pieces, piece, pause = 4, 128 << 10, sendSilence / 2
	for taken := range pieces + 1 {
		synctest.Test(t, func(t *testing.T) {
			sender, receiver := net.Pipe()
			defer receiver.Close()
			transport := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return sender, nil }}
			limitSilence(transport)
			go func() {
				body := testkit.Must(http.ReadRequest(bufio.NewReader(receiver))).Body
				for range taken {
					time.Sleep(pause)
					testkit.Must(io.CopyN(io.Discard, body, piece))
				}
			}()
			began := time.Now()
			resp, err := transport.RoundTrip(testkit.Must(http.NewRequest(http.MethodPost, "http://member", bytes.NewReader(make([]byte, pieces*piece)))))
			if err == nil {
				resp.Body.Close()
			}
			if took, want := time.Since(began), time.Duration(taken)*pause+sendSilence; err == nil || took != want {
				t.Errorf("with %d pieces taken, it ended after %v with %v, want a failure after %v", taken, took, err, want)
			}
		})
	}
}
