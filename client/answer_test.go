package client

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
)

func replyOf(body io.Reader, size int) *http.Response {
	return &http.Response{Body: io.NopCloser(body), ContentLength: int64(size)}
}

func TestAnAnswerReadsAsWithEncodingJSONAndNoPartOfOneDoes(t *testing.T) {
	for _, text := range []string{
		`{"status":"complete","version":7,"results":[[{"a":"]}"}],null,17,"x"],"plan":{"results":["s"]}}`,
		` { "result" : [1, 2] , "status" : "partial", "missing":{"count":1} }`,
		`{"results":[],"rows":3}`,
		`{"results":null,"result":null}`,
		`{"result":1}`,
	} {
		var want Answer
		if err := json.Unmarshal([]byte(text), &want); err != nil {
			t.Fatal(err)
		}
		for _, size := range []int{-1, len(text) + 1} {
			got, err := decodeAnswer(replyOf(iotest.DataErrReader(iotest.OneByteReader(strings.NewReader(text+"\n"))), size), nil) //nolint:bodyclose // It is no connection.
			if err != nil || !reflect.DeepEqual(got, want) {
				t.Errorf("%s: got %+v, %v; want %+v", text, got, err, want)
			}
		}
		for n := range len(text) {
			for _, broken := range []string{text[:n], text + text[n:]} {
				if _, err := decodeAnswer(replyOf(strings.NewReader(broken), -1), nil); err == nil { //nolint:bodyclose // As above.
					t.Errorf("%s passed for an answer", broken)
				}
			}
		}
	}
}

func TestAStreamThatIsCutAnywhereIsBrokenOffEvenIfItsConnectionEndsWell(t *testing.T) {
	const text = "{\"results\":[\n[1,2]\n,345\n,null\n],\"status\":\"complete\",\"segments\":3}"
	for n := range len(text) + 1 {
		var whole []string
		answer, err := readStream(iotest.OneByteReader(strings.NewReader(text[:n])), func(result io.Reader) error {
			value, err := io.ReadAll(result)
			if err == nil {
				whole = append(whole, string(value))
			}
			return err
		})
		if n < len(text) != errors.Is(err, ErrBrokenOff) || err == nil && (answer.Segments != 3 || len(whole) != 3) || !slices.Equal(whole, []string{"[1,2]", "345", "null"}[:len(whole)]) {
			t.Errorf("%q: got %q, %+v, %v", text[:n], whole, answer, err)
		}
	}
}

func TestARouterWithNoHTTPClientKeepsItsConnections(t *testing.T) {
	const atOnce, rounds = 16, 10
	var opened atomic.Int64
	var arrived sync.WaitGroup
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		arrived.Done()
		arrived.Wait()
		_, _ = io.WriteString(w, `{"status":"complete"}`)
	}))
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			opened.Add(1)
		}
	}
	server.Start()
	defer server.Close()
	router := Router{URL: server.URL}
	defer router.client().CloseIdleConnections()
	for range rounds {
		var asking sync.WaitGroup
		arrived.Add(atOnce)
		for range atOnce {
			asking.Go(func() {
				if _, err := router.Query(t.Context(), Query{Table: "t"}); err != nil {
					t.Error(err)
				}
			})
		}
		asking.Wait()
	}
	if opened.Load() > 2*atOnce {
		t.Errorf("%d queries at a time opened %d connections", atOnce, opened.Load())
	}
}

func BenchmarkDecode(b *testing.B) {
	const row = `{"time":1799236801234,"id":734500912345,"level":"info","host":"web-017","status":200,"ms":12.7,"message":"GET /products/item-123456 served from the cache of region eu-west to client 10.12.34.156"},`
	results := slices.Repeat([]string{"[" + strings.Repeat(row, 50_000) + "null]"}, 6)
	text := []byte("{\"results\":[\n" + strings.Join(results, "\n,") + "\n],\"status\":\"complete\"}\n")
	for name, decode := range map[string]func(*http.Response, error) (Answer, error){
		"encoding-json": decodeReply[Answer],
		"answer":        decodeAnswer,
		"stream": func(r *http.Response, _ error) (Answer, error) {
			return readStream(r.Body, func(io.Reader) error { return nil })
		},
		"only-read": func(r *http.Response, _ error) (Answer, error) {
			_, err := io.ReadFull(r.Body, make([]byte, r.ContentLength))
			return Answer{}, err
		},
	} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(text)))
			b.ReportAllocs()
			for b.Loop() {
				if _, err := decode(replyOf(bytes.NewReader(text), len(text)), nil); err != nil { //nolint:bodyclose // It is no connection.
					b.Fatal(err)
				}
			}
		})
	}
}
