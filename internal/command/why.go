package command

import (
	"cmp"
	"context"
	"errors"
	"regexp"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/cli"
	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/scatter"
)

func init() { register("", newWhyCommand) }

// madeID matches the request ids that routers and gateways make.
var madeID = regexp.MustCompile(`^[0-9a-f]{16}$`)

func newWhyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "why [ID | TABLE]",
		Short: "Explain why a query was slow, partial or refused",
		Long: "Say where a slow or running query's time went. For each segment that an answer lacks, say\n" +
			"what state its replicas were in at that answer's version, and whether it is back.\n\n" +
			"With an answer's request id, use the routers' short memory of it. With TABLE, run that\n" +
			"query now. With neither, take the latest partial or refused answer.",
		Example: "  tidemark why --dir trial\n  tidemark why --dir trial 5d1f03aa00000412\n  tidemark why --dir trial orders --last 1h",
	}
	q := addQueryFlags(cmd)
	id := cmd.Flags().String("request", "", "a request id of any form, such as one from X-Request-Id")
	addTokenFlag(cmd)
	return clientCommand(cmd, netx.Read, 30*time.Second, func(ctx context.Context, s *session, args []string) (err error) {
		explainRequest := func(id string) error {
			if err := s.findAllRouters(ctx); err != nil {
				return err
			}
			account, err := cli.FindAccount(ctx, s.http, s.routers, s.store, id)
			if err != nil {
				return err
			}
			return s.print(account, account.String())
		}
		if *id != "" {
			return explainRequest(*id)
		}
		if s.token() != "" {
			if len(args) != 1 {
				return errors.New("with --token, give a statement's request id")
			}
			return explainRequest(args[0])
		}
		var forgotten error // A table could have such a name, so that is tried next.
		if len(args) == 1 && madeID.MatchString(args[0]) {
			if forgotten = explainRequest(args[0]); forgotten == nil {
				return nil
			}
		}
		var past client.Incomplete
		if len(args) == 0 && q.Table == "" {
			if err = s.findAllRouters(ctx); err == nil {
				past, err = cli.FindIncomplete(ctx, s.http, s.routers, "")
			}
		} else if err = q.parse(args); err == nil {
			past.Query = q.Query
			past.Query.AllowPartial = true
			past.Answer, err = s.ask(ctx, past.Query, false)
		}
		if forgotten != nil && past.Answer.Reason == string(scatter.UnknownTable) {
			return forgotten
		}
		if past.Answer.Status == "" {
			return cmp.Or(forgotten, err)
		}
		explanation := cli.Explain(ctx, s.store, past.Query.Table, past.Answer)
		return s.print(explanation, explanation.String())
	})
}
