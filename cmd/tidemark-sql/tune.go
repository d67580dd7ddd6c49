package main

import (
	"cmp"
	"os"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

// ballast is never touched, so it takes no memory. The collector counts it, and so lets tens of MiB of garbage
// gather even beside a small heap. Otherwise small statements would start it a hundred times a second.
var ballast []byte //nolint:unused // It need only be live.

// paceCollector lets garbage reach some share of the live heap and the ballast, unless the operator has set the pace.
func paceCollector(percent int) {
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		ballast = make([]byte, 128<<20)
		debug.SetGCPercent(percent)
	}
}

// A gateway's router does about a quarter of its work.
const coresForLoop = 4

// shareCores wraps the tuning that addRouter adds, which is for a process that is only a router. A loop keeps
// its processor while it waits, so that would leave statements a single one.
func shareCores(cmd *cobra.Command, loops *int, addRouter func()) {
	cores, run := runtime.GOMAXPROCS(0), cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if cores > 1 && os.Getenv("GOMAXPROCS") == "" {
			runtime.GOMAXPROCS(cores + *loops)
		}
		return run(cmd, args)
	}
	addRouter()
	cmd.Flags().Lookup("loops").Usage = "most event loops, each using up to one core (default: one for every four cores)"
	tuned := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		*loops = cmp.Or(*loops, max(1, cores/coresForLoop))
		return tuned(cmd, args)
	}
}
