package ports

import (
	"net"
	"runtime"
	"sync"
	"testing"
)

func listen(port int) (net.Listener, error) { return net.Listen("tcp", Loopback(port)) }

func TestClustersStartedAtOnceNeverShareAPort(t *testing.T) {
	// Enough that random blocks would collide hundreds of times without the claims.
	const clusters, each = 16, 300
	var taken sync.Map
	var wg sync.WaitGroup
	for range clusters {
		p := new(Pool)
		defer p.Release()
		wg.Go(func() {
			for range each {
				port, err := p.Take()
				if _, twice := taken.LoadOrStore(port, true); err != nil || twice || port >= 32768 {
					t.Errorf("port %d: %v; taken twice: %v", port, err, twice)
					return
				}
			}
		})
	}
	wg.Wait()
}

func TestAPortThatAnotherProgramHoldsIsPassedOver(t *testing.T) {
	var p Pool
	defer p.Release()
	for len(p.spare) == 0 {
		if _, err := p.Take(); err != nil {
			t.Fatal(err)
		}
	}
	held := p.spare[0]
	if other, err := listen(held); err == nil {
		defer other.Close()
	}
	if port, err := p.Take(); err != nil || port == held {
		t.Errorf("took port %d (%v), while another listens on %d", port, err, held)
	}
}

func TestNoOutgoingConnectionTakesThePortOfANodeThatIsDown(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux reserves ports")
	}
	var p Pool
	defer p.Release()
	port, err := p.Take()
	if err != nil {
		t.Fatal(err)
	}
	peer, err := listen(0)
	if err != nil {
		t.Fatal(err)
	}
	defer peer.Close()
	from := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port}}
	for range 2 { // Before the node's first start, and after it stops.
		if conn, err := from.Dial("tcp", peer.Addr().String()); err == nil {
			defer conn.Close()
		}
		node, err := listen(port)
		if err != nil {
			t.Fatalf("the node could not start: %v", err)
		}
		node.Close()
	}
}
