package kube

import (
	"encoding/json"
	"encoding/pem"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/tidemark/tidemark/internal/store/consensus"
)

// api stands in for the API server, to lose replies. test/helm uses a real one.
type api struct {
	mu        sync.Mutex
	data      map[string]string
	version   int
	loseReply bool // to the next write
}

func (a *api) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	a.mu.Lock()
	defer a.mu.Unlock()
	var sent configMap
	_ = json.NewDecoder(r.Body).Decode(&sent) // A GET has no body.
	switch {
	case r.Method != http.MethodPost && a.data == nil:
		w.WriteHeader(http.StatusNotFound)
		return
	case r.Method == http.MethodPost && a.data != nil, r.Method == http.MethodPut && sent.Metadata["resourceVersion"] != fmt.Sprint(a.version):
		w.WriteHeader(http.StatusConflict)
		return
	case r.Method != http.MethodGet:
		a.data = maps.Clone(sent.Data)
		a.version++
		if a.loseReply {
			a.loseReply = false
			w.WriteHeader(http.StatusGatewayTimeout)
			return
		}
	}
	_ = json.NewEncoder(w).Encode(configMap{map[string]any{"resourceVersion": fmt.Sprint(a.version)}, a.data})
}

// serve starts an API server, and returns its URL and an account's folder.
func serve(t *testing.T, h http.Handler) (url, account string) {
	server, account := httptest.NewTLSServer(h), t.TempDir()
	t.Cleanup(server.Close)
	authority := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	for name, content := range map[string]string{"token": "t", "namespace": "n", "ca.crt": string(authority)} {
		if err := os.WriteFile(filepath.Join(account, name), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return server.URL, account
}

// start returns a function that gives a member with an empty disk.
func (a *api) start(t *testing.T) func(name string) Member {
	url, account := serve(t, a)
	return func(name string) Member {
		return Member{Name: name, Dir: t.TempDir(), API: url, Account: account, Record: "r"}
	}
}

// marked prepares a member, and returns the identity that its folder then has.
func marked(t *testing.T, m Member) string {
	t.Helper()
	if _, err := Prepare(t.Context(), m); err != nil {
		t.Error(err)
	}
	identity, err := consensus.IdentityOf(m.Dir)
	if err != nil {
		t.Error(err)
	}
	return identity
}

func TestMembersThatStartAtOnceFoundOneStoreOnce(t *testing.T) {
	a := new(api)
	empty := a.start(t)
	// Two disks race for each of five names.
	var identities [10]string
	var racing sync.WaitGroup
	for i := range identities {
		m := empty(fmt.Sprint("store-", i/2))
		racing.Go(func() { identities[i] = marked(t, m) })
	}
	racing.Wait()
	for i := 0; i < len(identities); i += 2 {
		if identities[i]+identities[i+1] != a.data[identityKey] {
			t.Fatalf("the folders are marked %q, for the record %v", identities, a.data)
		}
	}
}

func TestALostReplyCostsNoFounderAndMakesNoSecond(t *testing.T) {
	a := new(api)
	empty := a.start(t)
	for _, name := range []string{"creates", "updates"} {
		m := empty(name)
		a.loseReply = true
		if _, err := Prepare(t.Context(), m); err == nil || !strings.Contains(err.Error(), "504") {
			t.Fatalf("with its reply lost: %v", err)
		}
		if identity := marked(t, empty(name)); identity != "" {
			t.Errorf("another disk of %s was marked", name)
		}
		if identity := marked(t, m); identity != a.data[identityKey] {
			t.Errorf("the disk that asked was marked %q", identity)
		}
	}
}

func TestAStoreThatExistedIsNeverFounded(t *testing.T) {
	a := new(api)
	empty := a.start(t)
	survivor := empty("store-0")
	identity := marked(t, survivor)
	given := empty("store-1")
	given.Identity = identity
	for _, first := range []Member{survivor, given} {
		a.data = nil
		marked(t, first)
		if marked(t, given)+marked(t, empty("store-2")) != "" || a.data[identityKey] != identity {
			t.Errorf("after %s made the record again as %v, an empty folder was marked", first.Name, a.data)
		}
	}
}
