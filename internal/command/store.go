package command

import (
	"errors"
	"fmt"
	"net/url"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/store"
	"github.com/tidemark/tidemark/internal/store/consensus"
	"github.com/tidemark/tidemark/internal/store/servers/roster"
)

func init() { register("", newStoreCommand) }

func newStoreCommand() *cobra.Command {
	var cfg store.Config
	var listen string
	cmd := &cobra.Command{
		Use:   "store",
		Short: "Run one member of the store",
		Long:  "Run one member of the store. Before a new store's first start, run init on each member's folder.",
		Args:  cobra.NoArgs,
	}
	flags, m := cmd.Flags(), &cfg.Member
	flags.StringVar(&m.Name, "name", "", "the member's name")
	flags.StringVar(&m.Dir, "dir", "", "the member's folder")
	flags.StringVar(&m.Identity, "identity", "", "the store's identity, as given to init")
	flags.StringToStringVar(&m.Members, "members", nil, "name=URL of every member, this one included")
	flags.StringToStringVar(&m.Peers, "peers", nil, "name=URL of every member's port for consensus traffic")
	flags.StringVar(&listen, "listen", "", "host:port to listen on (default: that of its URL in --members)")
	flags.StringVar(&m.PeerListen, "peer-listen", "", "host:port for consensus traffic (default: that of its URL in --peers)")
	flags.StringSliceVar(&m.External, "etcd", nil, "URLs of an external etcd, to use in place of --peers")
	flags.Int64Var(&m.QuotaBytes, "quota-bytes", consensus.DefaultQuota, "size at which the embedded etcd refuses writes")
	flags.Uint64Var(&cfg.LogKeep, "log-keep", store.DefaultLogKeep, "versions that the log keeps")
	flags.Int64Var(&cfg.LogKeepBytes, "log-keep-bytes", store.DefaultLogKeepBytes, "bytes of deltas that the log keeps, if those are reached first")
	flags.DurationVar(&cfg.Grace, "grace", roster.DefaultGrace, "how long a replica keeps serving after it stops being listed")
	flags.DurationVar(&cfg.Lease, "version-lease", roster.DefaultLease, "how long a version's replicas are kept once queries stop naming it; none is kept over 12 times that")
	flags.Int64Var(&cfg.LeaseBytes, "version-lease-bytes", roster.DefaultLeaseBytes, "most bytes of old replicas that named versions keep on one server; past that, the oldest are refused")
	flags.DurationVar(&cfg.EjectRoutersAfter, "eject-routers-after", 0, "have a router that holds up writers for longer refuse queries until it has caught up (default: writers wait)")
	flags.DurationVar(&cfg.ConfirmTimeout, "confirm-timeout", store.DefaultConfirmTimeout, "how long a change waits for servers to load its replicas")
	for _, name := range []string{"name", "dir", "identity", "members"} {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
	nf := addNetworkFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if cfg.LogKeep == 0 || cfg.LogKeepBytes <= 0 || cfg.LeaseBytes <= 0 || cfg.Grace <= 0 || cfg.ConfirmTimeout <= 0 {
			return errors.New("--log-keep, --log-keep-bytes, --version-lease-bytes, --grace and --confirm-timeout must be above 0")
		}
		if cfg.Lease < time.Second || cfg.Lease > 24*time.Hour {
			return errors.New("--version-lease must be from 1s to 24h")
		}
		if cfg.EjectRoutersAfter < 0 {
			return errors.New("--eject-routers-after must not be negative")
		}
		own, err := url.Parse(m.Members[m.Name])
		if err != nil || own.Host == "" {
			return fmt.Errorf("--members must give a URL for %q", m.Name)
		}
		if listen == "" {
			listen = consensus.ListenAddress(cmd.Context(), m.Name, m.Members)
		}
		if m.Network, err = nf.open(cmd.Context()); err != nil {
			return err
		}
		listener, err := m.Network.ListenQuietly(listen)
		if err != nil {
			return err
		}
		return store.Run(cmd.Context(), listener, cfg)
	}
	return cmd
}
