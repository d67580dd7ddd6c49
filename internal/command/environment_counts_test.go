package command

import (
	"testing"

	"github.com/spf13/pflag"
)

func TestAClustersURLsInTheEnvironmentAreNotTakenForCounts(t *testing.T) {
	t.Setenv("TIDEMARK_STORES", "http://a:7400,http://b:7400")
	t.Setenv("TIDEMARK_ROUTERS", "http://a:7410")
	t.Setenv("TIDEMARK_SERVERS", "7")
	flags := pflag.NewFlagSet("up", pflag.ContinueOnError)
	stores, routers, servers := flags.Int("stores", 3, ""), flags.Int("routers", 3, ""), flags.Int("servers", 3, "")
	if err := flagsFromEnvironment(flags); err != nil || *stores != 3 || *routers != 3 || *servers != 7 {
		t.Errorf("got %d members, %d routers and %d servers, %v", *stores, *routers, *servers, err)
	}
	t.Setenv("TIDEMARK_STORES", "5")
	if err := flagsFromEnvironment(flags); err != nil || *stores != 5 {
		t.Errorf("a count in the environment gave %d members, %v", *stores, err)
	}
}
