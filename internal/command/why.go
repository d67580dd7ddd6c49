package command

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/cli"
	"github.com/tidemark/tidemark/internal/netx"
)

func init() { register("", newWhyCommand) }

func newWhyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "why [TABLE]",
		Short: "Explain why a query was, or would be, partial or refused",
		Long: "Say, for each segment that an answer lacks, what state its replicas were in at that\n" +
			"answer's version, and whether it is back.\n\n" +
			"With TABLE, run that query now. Otherwise take the answer with --request, or else\n" +
			"the latest partial or refused one, from the routers' short memory of them.",
		Example: "  tidemark why --dir trial\n  tidemark why --dir trial --request 5f3a9c01-1c4\n  tidemark why --dir trial orders --last 1h",
	}
	q := addQueryFlags(cmd)
	id := cmd.Flags().String("request", "", "the request_id of an earlier answer")
	return clientCommand(cmd, netx.Read, 30*time.Second, func(ctx context.Context, s *session, args []string) (err error) {
		var past client.Incomplete
		if *id != "" || len(args) == 0 && q.Table == "" {
			if err = s.findRouters(ctx); err == nil {
				past, err = cli.FindIncomplete(ctx, s.http, s.routers, *id)
			}
		} else if err = q.parse(args); err == nil {
			past.Query = q.Query
			past.Query.AllowPartial = true
			past.Answer, err = s.ask(ctx, past.Query, false)
		}
		if past.Answer.Status == "" {
			return err
		}
		explanation := cli.Explain(ctx, s.store, past.Query.Table, past.Answer)
		return s.print(explanation, explanation.String())
	})
}
