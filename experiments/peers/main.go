// Peers times Tidemark's SQL beside OpenSearch and ClickHouse, on the same cores and rows, and checks every answer.
// README.md has the method.
package main

import (
	"fmt"
	"log"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/pflag"
)

var (
	work       = pflag.String("work", filepath.Join(os.TempDir(), "tidemark-peers"), "folder for the data, which is kept, and for the servers' disks")
	builds     = pflag.StringArray("bin", nil, "folder that has tidemark and tidemark-sql; give several to time them in turn")
	openSearch = pflag.String("opensearch", "", "OpenSearch's home folder; OPENSEARCH_JAVA_HOME names its Java")
	clickHouse = pflag.String("clickhouse", "", "folder in which Debian's clickhouse-server is installed or unpacked, such as /")
	chDB       = pflag.String("chdb", "", "folder of the Node.js package chdb, which is today's ClickHouse as a library")
	cores      = pflag.IntSlice("cores", []int{0, 1, 2, 3, 4, 5, 6, 7}, "eight cores: two for the load and the stores, two for the router, and one for each server")
	pooled     = pflag.Bool("pooled", false, "let each system's router and servers share their six cores")
	seed       = pflag.Uint64("seed", 1, "seed of the rows and the queries; all tuning was on 1")
	runs       = pflag.Int("runs", 3, "runs of each measurement")
	span       = pflag.Duration("for", 3*time.Second, "length of a measurement")
	warmup     = pflag.Duration("warmup", 45*time.Second, "load that OpenSearch gets first, for Java's compiler")
	hold       = pflag.Bool("hold", false, "at the end, keep the last system under load until interrupted, for a profile")
	// The default is below those that the kernel gives to connections, one of which could otherwise take a port before its server does.
	nextPort = pflag.Int("first-port", 12000+os.Getpid()%100*50, "where the search for peers' loopback ports begins")

	mixRows      = pflag.Int("rows", 100_000_000, "mixed, blend and viewers: rows in the table")
	mixRate      = pflag.Float64("rate", 10_000, "mixed: queries a second to try for")
	only         = pflag.String("only", "", "blend and panels: regular expression for the names of the kinds to run")
	heldOut      = pflag.Bool("held-out", true, "blend: run the third of the kinds that was held out too")
	eachKind     = pflag.Bool("each", false, "blend: time each kind alone too")
	overPostgres = pflag.Bool("postgres", false, "panels: ask Tidemark in PostgreSQL's protocol and dialect, and not over HTTP")
	nodeFlags    = pflag.StringArray("node-flag", nil, "NODES=FLAG to pass on to Tidemark's up")
	viewers      = pflag.Int("viewers", 400, "viewers: how many there are in each part")
	hourly       = pflag.Bool("hourly", false, "viewers: write a file for each hour, in order of time")
	shuffled     = pflag.Bool("shuffled", false, "shuffle the rows of Tidemark's files and OpenSearch's index, which are otherwise sorted by tenant and time")
)

var commands = map[string]func(){
	"dashboard": compareDashboard,
	"panels":    comparePanels,
	"front":     compareFronts,
	"large":     compareLarge,
	"mixed":     runMixed,
	"blend":     runBlend,
	"viewers":   runViewers,
	"kinds":     runKinds,
	// These are the processes that front starts.
	"adapter":  serveAdapter,
	"embedded": serveEmbedded,
}

func main() {
	log.SetFlags(log.Ltime)
	pflag.Parse()
	command := commands[pflag.Arg(0)]
	if command == nil || len(*cores) != 8 || pflag.NArg() == 1 && len(*builds) == 0 {
		fmt.Fprint(os.Stderr, "Usage: peers dashboard|panels|front|large|mixed|kinds|blend|viewers --bin FOLDER\n\n", pflag.CommandLine.FlagUsages())
		os.Exit(2)
	}
	go exitOnSignal()
	command()
	if n := wrongAnswers.Load(); n > 0 {
		exit(fmt.Errorf("%d answers were wrong", n))
	}
	exit(nil)
}

// check ends the whole run at an error, since half a comparison is of no use.
func check(err error) {
	if err != nil {
		exit(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}
