package command

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/netx"
)

// networkFlags are the flags of every command that opens a socket.
type networkFlags struct{ netx.Config }

// addClientNetworkFlags is for commands that only dial.
func addClientNetworkFlags(cmd *cobra.Command) *networkFlags {
	nf := new(networkFlags)
	cmd.Flags().StringVar(&nf.TLSDir, "tls-dir", "", "folder with ca.pem, cert.pem and key.pem; turns TLS on")
	return nf
}

// addNetworkFlags is for commands that listen.
func addNetworkFlags(cmd *cobra.Command) *networkFlags {
	nf := addClientNetworkFlags(cmd)
	cmd.Flags().BoolVar(&nf.Insecure, "insecure", false, "allow listening beyond loopback without TLS")
	cmd.Flags().StringVar(&nf.CutFile, "cut-file", "", "for fault tests: JSON list of traffic to drop, read again on SIGUSR1")
	return nf
}

func (nf *networkFlags) open(ctx context.Context) (*netx.Network, error) {
	return netx.New(ctx, nf.Config)
}
