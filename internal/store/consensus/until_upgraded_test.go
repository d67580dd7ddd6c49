package consensus_test

import (
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/store/backup"
	"github.com/tidemark/tidemark/internal/store/consensus/membertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestARecoveryIsRefusedBesideABuildThatCannotStartIt(t *testing.T) {
	t.Parallel()
	s := newStore(t, 3)
	s.stop(s.all()...)
	earlier := http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"protocol":1,"identity":%q,"name":"store-1","state":"waiting","now":1}`, membertest.Identity)
	})}
	listen := func(address string) (net.Listener, error) { return net.Listen("tcp", address) }
	listener := testkit.Must(testkit.Listen(listen, strings.TrimPrefix(s.address(1).PeerURL, "http://")))
	go func() { _ = earlier.Serve(listener) }()
	defer earlier.Close()
	if _, err := s.recover(0, backup.Options{Lost: []string{"store-2"}}); err == nil || !strings.Contains(err.Error(), "store-1 runs an earlier build") {
		t.Errorf("got %v", err)
	}
}
