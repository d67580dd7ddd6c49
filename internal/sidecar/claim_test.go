package sidecar

import (
	"net"
	"net/url"
	"os"
	"testing"

	"github.com/tidemark/tidemark/internal/sidecar/enginetest"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestASecondSidecarIsRefusedUnderTheMachinesOwnName(t *testing.T) {
	u := testkit.Must(url.Parse(enginetest.Start(t).URL))
	release := testkit.Must(testkit.Must(newHTTPClient(u.String())).claim())
	defer func() { must(t, release()) }()

	host := testkit.Must(os.Hostname())
	if host == "localhost" {
		t.Skip("this machine has no other name")
	}
	u.Host = net.JoinHostPort(host, u.Port())
	second, err := testkit.Must(newHTTPClient(u.String())).claim() // A claim sends nothing.
	if err == nil {
		must(t, second())
	}
	testkit.KnownBug(t, "two sidecars share an engine if one names it by loopback and the other by the machine's name", err == nil)
}
