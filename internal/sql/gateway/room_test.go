package gateway

import "testing"

func TestOneTenantsAnswersLeaveRoomForAnothers(t *testing.T) {
	r := newRoom(10 << 20)
	hold := func(client string, mebibytes int, fits bool) Answer {
		t.Helper()
		var a Answer
		if err := a.Rows.Add(make([]byte, mebibytes<<20-4)); err != nil { // A value counts 4 bytes more.
			t.Fatal(err)
		}
		a = r.hold(client, a)
		if (a.Refusal == nil) != fits {
			t.Fatalf("%d MiB for %s got the refusal %v", mebibytes, client, a.Refusal)
		}
		return a
	}
	alone := hold("a", 11, true)
	alone.Release()
	alone.Release()
	first := hold("a", 4, true)
	hold("a", 2, false)
	hold("b", 5, true)
	hold("c", 2, false)
	first.Release()
	hold("c", 5, true)
}
