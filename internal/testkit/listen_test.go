package testkit

import (
	"net"
	"os/exec"
	"sync"
	"testing"
)

func TestAnAddressCanBeListenedOnAgainWhileOtherTestsStartProcesses(t *testing.T) {
	var starting sync.WaitGroup
	defer starting.Wait()
	done := make(chan struct{})
	starting.Go(func() {
		defer close(done)
		for range 200 {
			Check(exec.Command("true").Run())
		}
	})
	for address := Address(t); ; {
		listener, err := Listen(func(address string) (net.Listener, error) { return net.Listen("tcp", address) }, address)
		if err != nil {
			t.Fatal(err)
		}
		Check(listener.Close())
		select {
		case <-done:
			return
		default:
		}
	}
}
