package sidecar

import (
	"net"
	"net/url"
	"os"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/sidecar/enginetest"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestASecondSidecarIsRefusedUnderTheMachinesOwnName(t *testing.T) {
	u := testkit.Must(url.Parse(enginetest.Start(t).URL))
	release := testkit.Must(testkit.Must(newHTTPClient(u.String())).claim())
	defer func() { must(t, release()) }()

	hosts := []string{testkit.Must(os.Hostname()), "127.0.1.1", "::1"}
	for _, address := range testkit.Must(net.InterfaceAddrs()) {
		host, _, _ := strings.Cut(address.String(), "/")
		hosts = append(hosts, host)
	}
	for _, host := range hosts {
		u.Host = net.JoinHostPort(host, u.Port())
		second, err := testkit.Must(newHTTPClient(u.String())).claim() // A claim sends nothing.
		if err == nil {
			must(t, second())
		}
		if err == nil || !strings.Contains(err.Error(), "another sidecar") {
			t.Errorf("as %s, the claim gave %v", host, err)
		}
	}
}
