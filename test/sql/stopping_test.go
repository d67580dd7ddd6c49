package sql

import (
	"errors"
	"fmt"
	"net/http"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

// exchange sends messages, and names the replies up to the first that is named last, or the first error.
func exchange(wire *pgproto3.Frontend, last string, messages ...pgproto3.FrontendMessage) (replies []string) {
	for _, message := range messages {
		wire.Send(message)
	}
	_ = wire.Flush() // The replies tell of a closed connection.
	for {
		reply, err := wire.Receive()
		switch reply := reply.(type) {
		case nil:
			return append(replies, err.Error())
		case *pgproto3.ErrorResponse:
			return append(replies, reply.Code)
		case *pgproto3.ParameterStatus, *pgproto3.NoticeResponse:
			continue
		}
		name := fmt.Sprintf("%T", reply)[len("*pgproto3."):]
		if replies = append(replies, name); name == last {
			return replies
		}
	}
}

func awaitProbe(t *testing.T, url string, want int) {
	t.Helper()
	clustertest.Eventually(t, clustertest.Patience, func() error {
		response, err := http.Get(url)
		clustertest.Must(t, err)
		defer response.Body.Close()
		if response.StatusCode != want {
			return errors.New(response.Status)
		}
		return nil
	})
}

func TestAGatewayAnswersThroughItsDrainDelay(t *testing.T) {
	t.Parallel()
	s := sceneOn(t, cluster.Options{RouterFlags: []string{"--drain-delay=1h"}})
	s.write("t/a.parquet", "SELECT 7 AS n")
	s.sync("t")
	s.check("FROM t")
	node, probe := s.cluster.Node("router:0"), s.cluster.Manifest().Gateways[0].URL+"/readyz"
	defer node.Kill()
	awaitProbe(t, probe, http.StatusOK)
	testkit.Check(syscall.Kill(node.PID(), syscall.SIGTERM))
	awaitProbe(t, probe, http.StatusServiceUnavailable)
	s.check("FROM t")
	expect(t, connect(t, s.postgres()), "[[7]]", "FROM t")
}

func TestAStoppingGatewayFinishesAStatementOfSeveralMessages(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Stores: 1, Routers: 1, Servers: 1})
	url := c.Manifest().Gateways[0].Postgres
	busy, idle := connect(t, url).PgConn().Frontend(), connect(t, url).PgConn().Frontend()
	exchange(busy, "RowDescription", &pgproto3.Parse{Query: "SELECT 1"}, &pgproto3.Bind{}, &pgproto3.Describe{ObjectType: 'P'}, &pgproto3.Flush{})
	ended := make(chan error, 1)
	go func() { ended <- c.Node("router:0").Terminate(t.Context()) }()
	if got := fmt.Sprint(exchange(idle, "")); got != "[57P01]" {
		t.Errorf("the idle connection got %s", got)
	}
	if got := fmt.Sprint(exchange(busy, "", &pgproto3.Execute{}, &pgproto3.Sync{})); got != "[DataRow CommandComplete ReadyForQuery 57P01]" {
		t.Errorf("the busy connection got %s", got)
	}
	clustertest.Must(t, <-ended)
}
