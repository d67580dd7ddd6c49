package api

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
)

// Their names would fit in neither one listing nor one request.
func TestAnUpgradeCanFinishWithThousandsOfTablesToAccept(t *testing.T) {
	var unready []client.Unready
	for i := range 5000 {
		unready = append(unready, client.Unready{Kind: "copies", Name: fmt.Sprint("tenant-", i), Acceptable: true})
	}
	if err := refuseUnready(slices.Clone(unready), []string{"copies"}); err != nil {
		t.Error(err)
	}

	unready = append(unready, client.Unready{Kind: "router", Name: "old"})
	if err := refuseUnready(slices.Clone(unready), []string{"copies", "router"}); !strings.Contains(fmt.Sprint(err), `router "old"`) {
		t.Errorf("beside an old router: %v", err)
	}
	if listed := firstOfEachKind(unready); len(listed) != client.MaxUnready+1 || listed[client.MaxUnready].Kind != "router" {
		t.Errorf("%d are listed, and the last is %v", len(listed), listed[len(listed)-1])
	}
}
