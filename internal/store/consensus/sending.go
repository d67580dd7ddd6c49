package consensus

import (
	"context"
	"net"
	"net/http"
	"time"
)

// sendSilence is how long a member that is sent a database may take none of it, or give no reply at its end.
const sendSilence = 30 * time.Second

// limitSilence makes t give up on a member that is paused, or whose disk hangs. etcd sets no limit, and for as long as it
// sends a database it frees none of its own pages and keeps all of raft's log. Raft sends it again once the member answers.
func limitSilence(t *http.Transport) {
	dial := t.DialContext
	t.ResponseHeaderTimeout = sendSilence
	t.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return timedWrites{conn}, nil
	}
}

type timedWrites struct{ net.Conn }

func (c timedWrites) Write(p []byte) (int, error) {
	if err := c.SetWriteDeadline(time.Now().Add(sendSilence)); err != nil {
		return 0, err
	}
	return c.Conn.Write(p)
}
