package store_test

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestAChangeTooHeavyForAMembersMemoryIsRefusedAndChangesNothing(t *testing.T) {
	f := start(t, clustertest.Options{Stores: 1})
	before := f.apply(declare("x"))
	body := bytes.NewBufferString(`{"ops":[{"op":"replace","table":"t","add":[{"segment":"first","replicas":["x"]}`)
	for i := range 610_000 {
		fmt.Fprintf(body, `,{"segment":"s%d","replicas":["x"]}`, i)
	}
	body.WriteString("]}]}")
	r, err := f.try(f.ctx, http.MethodPost, f.Nodes(cluster.Store)[0].URL+"/v1/changes", body)
	f.must(err)
	f.expect(r, http.StatusRequestEntityTooLarge, "750000", "/v1/import")
	_, version := f.placement(f.Store(), nil)
	f.same("version", version, before)
}

func TestAWriterThatHangsUpAfterAStrayLineBreakAbandonsItsChange(t *testing.T) {
	f := start(t, clustertest.Options{Stores: 1, Servers: 2, StoreFlags: []string{"--confirm-timeout=10m"}})
	f.delayLoads(1, time.Hour)
	conn, err := net.Dial("tcp", strings.TrimPrefix(f.Nodes(cluster.Store)[0].URL, "http://"))
	f.must(err)
	defer conn.Close()
	body := `{"ops":[{"op":"add","table":"t","segment":"a","replicas":["server-000","server-001"]}]}`
	_, err = fmt.Fprintf(conn, "POST /v1/changes HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
	f.must(err)
	f.awaitStub(0, 1, 0) // So the body has been read.
	_, err = io.WriteString(conn, "\r\n")
	f.must(err)
	f.must(conn.(*net.TCPConn).CloseWrite())

	// The half that is still open shows when the member gives the change up.
	f.must(conn.SetReadDeadline(time.Now().Add(clustertest.Patience / 4)))
	if reply, err := io.ReadAll(conn); err != nil || bytes.Contains(reply, []byte("200 OK")) {
		t.Fatalf("got %q, %v", reply, err)
	}
	got, _ := f.placement(f.Store(), nil)
	f.same("placement", got, listingOf())
}
