package api

import (
	"slices"
	"testing"

	"github.com/tidemark/tidemark/client"
)

func TestAServerThatIsLowOnDiskHasSeriesInAFleetOfAnySize(t *testing.T) {
	low := client.ClusterServer{Disk: client.ServerDisk{Size: 100, Free: 9, KeepFree: 10}}
	fleet := append(slices.Repeat([]client.ClusterServer{{Offline: 1}}, mostServerSeries), low)
	if !slices.ContainsFunc(worstServers(fleet), func(s client.ClusterServer) bool { return s.Disk.Low() }) {
		t.Error("it has none, so no alert can fire for it")
	}
}
