package command

import (
	"cmp"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/router"
	"github.com/tidemark/tidemark/scatter"
)

func init() { register("", newRouterCommand) }

func newRouterCommand() *cobra.Command {
	var cfg router.Config
	cmd := &cobra.Command{Use: "router", Short: "Run one router", Args: cobra.NoArgs}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error { return router.Run(cmd.Context(), cfg) }
	AddRouterFlags(cmd, &cfg, "listen")
	return cmd
}

// AddRouterFlags gives cmd a router's flags, with the name listen for that of its port. Call it once cmd.RunE is set.
func AddRouterFlags(cmd *cobra.Command, cfg *router.Config, listen string) {
	nf := addNetworkFlags(cmd)
	flags := cmd.Flags()
	flags.StringVar(&cfg.Name, "name", "", "this router's name")
	flags.StringVar(&cfg.Identity, "identity", "", "the store's identity; any other store is rejected")
	flags.StringSliceVar(&cfg.Stores, "stores", nil, "URLs of all the store's members")
	flags.StringVar(&cfg.Dir, "dir", "", "folder for the checkpoint and the version floor")
	flags.StringVar(&cfg.Listen, listen, router.DefaultListen, "host:port for the router to listen on")
	flags.StringVar(&cfg.Advertise, "advertise", "", "host:port at which other nodes reach this one (default: the one listened on; for a wildcard, the one that reaches the store)")
	flags.StringSliceVar(&cfg.Tables, "tables", nil, "follow and hold only these tables")
	flags.DurationVar(&cfg.CheckpointEvery, "checkpoint-every", 5*time.Minute, "longest that a change stays out of the checkpoint on disk")
	flags.StringVar(&cfg.Scatter.Zone, "zone", "", "where this router runs, for tables that prefer the local zone")
	flags.DurationVar(&cfg.Scatter.Timeout, "query-timeout", scatter.DefaultTimeout, "timeout of a query that sets no timeout_ms")
	flags.DurationVar(&cfg.Scatter.HedgeAfter, "hedge-after", scatter.DefaultHedgeAfter, "least wait before a request is also sent to other replicas")
	flags.Float64Var(&cfg.Scatter.HedgeShare, "hedge-share", scatter.DefaultHedgeShare, "most hedges and retries that may repeat work, as a share of each table's requests; negative for no hedges")
	flags.IntVar(&cfg.Loops, "loops", 0, "most event loops, each using up to one core (default: the cores available)")
	flags.IntVar(&cfg.MaxInFlight, "max-in-flight", router.DefaultMaxInFlight, "most queries under way; more are refused")
	flags.IntVar(&cfg.MaxClientInFlight, "max-client-in-flight", router.DefaultMaxClientInFlight, "most queries under way that name one client; more are refused")
	flags.Int64Var(&cfg.Memory, "query-memory", router.DefaultMemory, "most bytes for large queries' plans, payloads, results and replies together")
	flags.DurationVar(&cfg.OverloadWait, "overload-wait", router.DefaultOverloadWait, "under overload, refuse queries that have waited this long for their turn")
	flags.DurationVar(&cfg.SlowAfter, "slow-after", router.DefaultSlowAfter, "keep the timings of queries that take this long, for the why command")
	flags.DurationVar(&cfg.DrainDelay, "drain-delay", router.DefaultDrainDelay, "after SIGTERM, how long to take queries with readiness failed")
	flags.DurationVar(&cfg.DrainTimeout, "drain-timeout", router.DefaultDrainTimeout, "then, how long to wait for the queries under way")
	for _, name := range []string{"name", "identity", "stores", "dir"} {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}

	run := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if cfg.MaxInFlight <= 0 || cfg.MaxClientInFlight <= 0 || cfg.Scatter.Timeout <= 0 || cfg.Scatter.HedgeAfter <= 0 || cfg.OverloadWait <= 0 || cfg.SlowAfter <= 0 {
			return errors.New("--max-in-flight, --max-client-in-flight, --query-timeout, --hedge-after, --slow-after and --overload-wait must be above zero")
		}
		// To the package, zero means the default.
		cfg.DrainDelay, cfg.DrainTimeout = cmp.Or(cfg.DrainDelay, -1), cmp.Or(cfg.DrainTimeout, -1)
		cfg.TLSDir, cfg.Insecure, cfg.CutFile = nf.TLSDir, nf.Insecure, nf.CutFile
		cfg.Loops = router.Tune(cfg.Loops)
		return run(cmd, args)
	}
	addTraceFlags(cmd, cfg)
}
