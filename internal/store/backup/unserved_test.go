package backup

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/testkit"
)

// deadEnd is a TCP proxy with nothing behind it.
func deadEnd(t *testing.T) (address string) {
	l := testkit.Must(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = l.Close() })
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			_ = conn.Close()
		}
	}()
	return l.Addr().String()
}

func gives(status int) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) }
}

// proxiesOfTheDead returns the URL of each kind.
func proxiesOfTheDead(t *testing.T) []string {
	return []string{
		"http://" + deadEnd(t), "https://" + deadEnd(t), serve(t, hangUp),
		serve(t, gives(http.StatusBadGateway)), serve(t, gives(http.StatusServiceUnavailable)), serve(t, gives(http.StatusGatewayTimeout)),
	}
}

// turningAway returns the URLs of nodes that are up, and give no status.
func turningAway(t *testing.T) []string {
	return []string{
		serve(t, gives(http.StatusForbidden)),
		strings.Replace(serve(t, says("")), "http", "https", 1),
		serve(t, func(w http.ResponseWriter, r *http.Request) {
			feedwire.CheckIdentity(w, r, "store")
			w.WriteHeader(http.StatusServiceUnavailable)
		}),
	}
}

func TestARestorePassesOverADeadRouterBehindAProxy(t *testing.T) {
	t.Parallel()
	backup, proxies := backedUp(), proxiesOfTheDead(t)
	head := backup.put("x", "x1")
	r, uris, err := restoreIn(t, t.TempDir(), backup, Options{Routers: append(proxies, head.router(t))})
	if err != nil || uris["x"] != "x1" || len(r.Unasked) != len(proxies) {
		t.Errorf("got %v, %+v, %v", uris, r, err)
	}
	for _, up := range turningAway(t) {
		if _, _, err := restoreIn(t, t.TempDir(), backup, Options{Routers: []string{up, head.router(t)}}); err == nil {
			t.Errorf("the router at %s is up, and was passed over", up)
		}
	}
}

func TestARestorePassesOverNoRouterThatMayBeFullUnlessAnotherWasCompared(t *testing.T) {
	t.Parallel()
	backup := backedUp()
	head := backup.put("x", "x1")
	blank := serve(t, says(`{"identity":"store"}`))
	ofSomeTables := altered(t, head.router(t), map[string]http.HandlerFunc{feedwire.CheckpointPath: http.NotFound})
	o := Options{Routers: []string{serve(t, hangUp), blank, ofSomeTables}}
	if _, _, err := restoreIn(t, t.TempDir(), backup, o); err == nil || !strings.Contains(err.Error(), "--no-roll-forward") {
		t.Errorf("want a refusal that names --no-roll-forward, got %v", err)
	}
}

func TestARepeatedRestoreKeepsWhatItTookFromARouterThatHasDiedBehindAProxy(t *testing.T) {
	t.Parallel()
	backup, dir := backedUp(), t.TempDir()
	head := backup.put("x", "x1")
	restores(t, dir, backup, head, true, head.router(t))
	restores(t, dir, backup, head, true, serve(t, hangUp))
}

func TestARestoreAsksAgainARouterThatIsFullForAMoment(t *testing.T) {
	t.Parallel()
	backup := backedUp()
	head := backup.put("x", "x1")
	var asked atomic.Int32
	full := altered(t, head.router(t), map[string]http.HandlerFunc{"/v1/status": hangUp, feedwire.StatusPath: func(w http.ResponseWriter, r *http.Request) {
		if asked.Add(1) <= 2 {
			hangUp(w, r)
		}
		fmt.Fprintf(w, `{"identity":"store","version":%d}`, head.Version())
	}})
	restores(t, t.TempDir(), backup, head, true, full, backup.router(t))
}

func TestARouterThatHasSwitchedTLSOnIsAskedOnceByIt(t *testing.T) {
	node := httptest.NewTLSServer(says(`{"identity":"store"}`))
	defer node.Close()
	remembered := strings.Replace(node.URL, "https", "http", 1)
	for _, urls := range [][]string{{remembered}, {remembered, node.URL}} {
		r := &Report{Unasked: map[string]string{}}
		if routers, refused := r.askRouters(t.Context(), node.Client(), "store", urls); len(routers) != 1 || routers[0].URL != node.URL || len(refused)+len(r.Unasked) > 0 {
			t.Errorf("given %v: %+v, %v", urls, routers, refused)
		}
	}
}

func TestANodeThatRejectsACertificateIsNotTakenForAProxy(t *testing.T) {
	node := httptest.NewUnstartedServer(says(""))
	node.TLS = &tls.Config{ClientAuth: tls.RequireAnyClientCert, MinVersion: tls.VersionTLS13}
	node.StartTLS()
	defer node.Close()
	if _, err := getStatus(t.Context(), node.Client(), "store", node.URL); err == nil || errors.Is(err, errUnserved) || mayBeGone(err) {
		t.Errorf("got %v", err)
	}
}

func TestARestoreIsRefusedBesideAMemberThatOnlyRoutersKnowAndThatTurnsItAway(t *testing.T) {
	restoreBeside := func(member string, overrule bool) (*Report, error) {
		router := serve(t, says(`{"identity":"store","feed":{"members":[{"url":%q}]}}`, member))
		r, _, err := restoreIn(t, t.TempDir(), backedUp(), Options{Routers: []string{router}, Overrule: overrule})
		return r, err
	}
	if _, err := restoreBeside(serve(t, says(`{"identity":"store","ready":true}`)), true); err == nil || !strings.Contains(err.Error(), "quorum") {
		t.Errorf("beside a member that says that it serves: %v", err)
	}
	for _, member := range turningAway(t) {
		if _, err := restoreBeside(member, false); err == nil || !strings.Contains(err.Error(), member) {
			t.Errorf("beside %s: %v", member, err)
		}
		if r, err := restoreBeside(member, true); err != nil || r.Unasked[member] == "" {
			t.Errorf("beside %s, overruled: %+v, %v", member, r, err)
		}
	}
	for _, proxy := range proxiesOfTheDead(t) {
		if r, err := restoreBeside(proxy, false); err != nil || r.Unasked[proxy] == "" {
			t.Errorf("beside the proxy %s: %+v, %v", proxy, r, err)
		}
	}
	for _, gone := range []string{"http://127.0.0.1:0", serve(t, says(`{"identity":"other","ready":true}`))} {
		if r, err := restoreBeside(gone, false); err != nil || len(r.Unasked) > 0 {
			t.Errorf("beside %s: %+v, %v", gone, r, err)
		}
	}
}
