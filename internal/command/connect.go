package command

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/user"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/cli"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/netx/httpx"
)

// session is what a client command works with: the cluster that its flags
// name, and its output.
type session struct {
	*output
	http    *http.Client
	store   *client.Store // Has no URLs if only routers were named.
	routers []string

	dir     string
	timeout time.Duration
	network *networkFlags
}

// addClusterFlags adds the flags that say which cluster, and how to reach it.
func addClusterFlags(cmd *cobra.Command) *session {
	s := &session{network: addClientNetworkFlags(cmd), store: new(client.Store)}
	cmd.Flags().StringVar(&s.dir, "dir", "", "folder of a cluster started by up, in place of URLs")
	cmd.Flags().StringSliceVar(&s.store.URLs, "stores", nil, "URLs of store members")
	_ = cmd.MarkFlagDirname("dir")
	_ = cmd.Flags().SetAnnotation("stores", namesCluster, nil)
	return s
}

// clientCommand gives cmd the flags of every client command, and makes it call
// run. need is the role whose credentials a local cluster lends to it, and
// timeout the default limit on the whole command.
func clientCommand(cmd *cobra.Command, need netx.Role, timeout time.Duration, run func(context.Context, *session, []string) error) *cobra.Command {
	s := addClusterFlags(cmd)
	s.output = addOutputFlag(cmd)
	cmd.Flags().DurationVar(&s.timeout, "timeout", timeout, "give up after this long")
	if cmd.Annotations[usesRouters] != "" {
		cmd.Flags().StringSliceVar(&s.routers, "routers", nil, "URLs of routers; by default, those that the store knows")
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ctx := cmd.Context()
		if err := s.connect(ctx, need); err != nil {
			return err
		}
		var err error
		if s.timeout > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, s.timeout)
			defer cancel()
		} else if !cmd.Flags().Changed("timeout") && !waitsForStore(cmd) {
			err = cli.Reach(ctx, s.store)
		}
		if err == nil {
			err = run(ctx, s, args)
		}
		if s.timeout > 0 && errors.Is(err, context.DeadlineExceeded) {
			return fmt.Errorf("gave up after %v (--timeout): %w", s.timeout, err)
		}
		if reply, ok := errors.AsType[*client.Error](err); ok && bytes.Contains(reply.Body, []byte("HTTP request to an HTTPS server")) {
			return errors.New("that node uses TLS: give https URLs and --tls-dir")
		}
		return err
	}
	return cmd
}

// untimed is the timeout of a command whose time grows with the data. It still
// gives up soon if the store cannot be reached at all.
const untimed = 0

// usesRouters is the annotation of a command that takes --routers.
const usesRouters = "routers"

// waitsUnder is the annotation that names a flag under which a command waits for the store, however long it is away.
const waitsUnder = "waits-under"

func waitsForStore(cmd *cobra.Command) bool {
	waits, _ := cmd.Flags().GetBool(cmd.Annotations[waitsUnder]) // With no such flag it is false.
	return waits
}

func (s *session) connect(ctx context.Context, need netx.Role) error {
	if s.dir != "" {
		if err := s.readManifest(need); err != nil {
			return err
		}
	}
	if len(s.store.URLs)+len(s.routers) == 0 {
		return errors.New("say which cluster: give --dir or --stores, or set TIDEMARK_DIR or TIDEMARK_STORES")
	}
	network, err := s.network.open(ctx)
	if err != nil {
		return err
	}
	for _, urls := range [][]string{s.store.URLs, s.routers} {
		for i, given := range urls {
			if !strings.Contains(given, "://") {
				urls[i] = network.URL(given)
			}
		}
	}
	s.http = httpx.DialInTurn(network.HTTPClient(netx.Stores))
	s.store.HTTP = s.http
	if me, err := user.Current(); err == nil { // Otherwise the log has only the address.
		host, _ := os.Hostname()
		s.store.Writer = url.PathEscape(me.Username) + "@" + host
	}
	return nil
}

// readManifest fills in whatever the other flags left open. Members that were named must be the folder's.
func (s *session) readManifest(need netx.Role) error {
	m, err := cluster.ReadManifest(s.dir)
	if err != nil {
		return err
	}
	s.store.Identity = m.Identity
	if len(s.store.URLs) == 0 {
		s.store.URLs = cluster.URLs(m.Stores)
		if len(s.routers) == 0 {
			s.routers = cluster.URLs(m.Routers)
		}
	}
	if m.Certs != "" && s.network.TLSDir == "" {
		s.network.TLSDir = filepath.Join(m.Certs, need.String())
	}
	return nil
}

// commit applies a change and prints its version after what, which words it.
func (s *session) commit(ctx context.Context, change client.Change, what string) error {
	version, err := s.store.Apply(ctx, change)
	if err != nil {
		return err
	}
	return s.print(map[string]uint64{"version": version}, fmt.Sprintf("%s at version %d.\n", what, version))
}
