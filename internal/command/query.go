package command

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/cli"
	"github.com/tidemark/tidemark/internal/importer"
	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/netx/httpx"
)

func init() { register("", newQueryCommand) }

// queryFlags describe a query.
type queryFlags struct {
	client.Query
	start, end, last string
}

func addQueryFlags(cmd *cobra.Command) *queryFlags {
	q, f := new(queryFlags), cmd.Flags()
	cmd.Args = cobra.MaximumNArgs(1)
	cmd.Annotations = map[string]string{usesRouters: "yes"}
	f.StringVar(&q.Table, "table", "", "the table, in place of the argument")
	f.StringVar(&q.start, "start", "", "start of the range: RFC 3339, a date (UTC) or epoch milliseconds")
	f.StringVar(&q.end, "end", "", "end of the range, which is not included")
	f.StringVar(&q.last, "last", "", "length of the range, back from --end or from now, such as 1h or 7d")
	f.Int32SliceVar(&q.Partitions, "partitions", nil, "only these partitions")
	f.StringSliceVar(&q.Keys, "keys", nil, "only the partitions of these keys, with commas between as in CSV")
	return q
}

func (q *queryFlags) parse(args []string) (err error) {
	if len(args) > 0 {
		q.Table = args[0]
	}
	if q.Table == "" {
		return errors.New("missing TABLE; `tidemark table list` shows them")
	}
	q.Start, q.End, err = cli.TimeRange(q.start, q.end, q.last, time.Now())
	return err
}

func (q *queryFlags) setVersion(text string) (err error) {
	if text == "current" {
		q.Version = client.CurrentVersion
	} else if q.Version, err = strconv.ParseUint(text, 10, 63); err != nil || q.Version == 0 {
		return errors.New("give an earlier answer's version, or current")
	}
	return nil
}

// findRouters asks the store for its routers, unless some were named.
func (s *session) findRouters(ctx context.Context) (err error) {
	if len(s.routers) == 0 {
		s.routers, err = cli.ConnectedRouters(ctx, s.store)
	}
	return err
}

// ask puts q to a router. An answer with a Status is one, even beside an error.
func (s *session) ask(ctx context.Context, q client.Query, planOnly bool) (answer client.Answer, err error) {
	if s.cmd.Flags().Changed("timeout") {
		q.TimeoutMS = s.timeout.Milliseconds() * 9 / 10 // The router's account of a timeout is the better one.
	}
	if err := s.findRouters(ctx); err != nil {
		return answer, err
	}
	return cli.Ask(ctx, s.http, s.routers, q, planOnly)
}

// readJSONFlag decodes a flag's text, or the file that it names after an @. It leaves into alone if the flag is empty.
func readJSONFlag(name, text string, into any) error {
	if text == "" {
		return nil
	}
	in := io.Reader(strings.NewReader(text))
	if path, isFile := strings.CutPrefix(text, "@"); isFile {
		file, err := importer.Open(path)
		if err != nil {
			return fmt.Errorf("--%s: %w", name, err)
		}
		defer file.Close()
		in = file
	}
	if err := httpx.Strict(in, into); err != nil {
		return fmt.Errorf("--%s must be JSON: %w", name, err)
	}
	return nil
}

func newQueryCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "query TABLE",
		Short: "Run a query through a router",
		Long:  "Run a query through a router. The exit status is 1 if it is refused, as an\nincomplete answer is without --allow-partial.",
		Example: "  tidemark query --dir trial orders --last 1h\n" +
			"  tidemark query --routers http://10.0.0.7:7410 orders --start 2027-01-04 --end 2027-01-05 --partitions 3,4\n" +
			`  tidemark query --dir trial orders --keys customer-7 --payload @count.json --merge '{"sum":["n"]}'`,
	}
	q := addQueryFlags(cmd)
	cmd.Flags().BoolVar(&q.AllowPartial, "allow-partial", false, "accept an answer that lacks segments")
	cmd.Flags().Uint64Var(&q.MinVersion, "min-version", 0, "wait until the router has this version")
	cmd.Flags().Func("version", "answer as of this `version`, and keep it for further queries: an earlier answer's, or current", q.setVersion)
	cmd.Flags().BoolVar(&q.Explain, "explain", false, "show which segments were asked of which server")
	maxAge := cmd.Flags().Duration("max-age", 0, "refuse an answer whose view was last proved fresh longer ago than this")
	cmd.Flags().StringVar((*string)(&q.Priority), "priority", "", "low, normal or high: its place among queries that wait for a server")
	cmd.Flags().StringVar(&q.Affinity, "affinity", "", "any text; queries that share it go to the same replicas")
	cmd.Flags().StringToStringVar(&q.Prefer, "prefer", nil, "use servers with these labels where possible, such as tier=canary")
	payload := cmd.Flags().String("payload", "", "JSON that each server is given, or @FILE")
	merge := cmd.Flags().String("merge", "", `how to join the servers' rows, such as {"by":["city"],"sum":["n"],"order":["-n"],"limit":10}, or @FILE`)
	planOnly := cmd.Flags().Bool("plan", false, "show the plan without running it")
	return clientCommand(cmd, netx.Read, 30*time.Second, func(ctx context.Context, s *session, args []string) error {
		if err := q.parse(args); err != nil {
			return err
		}
		if err := errors.Join(readJSONFlag("payload", *payload, &q.Payload), readMergeFlag(*merge, &q.Query)); err != nil {
			return err
		}
		q.MaxAgeMS = (*maxAge + time.Millisecond - 1).Milliseconds()
		answer, err := s.ask(ctx, q.Query, *planOnly)
		if answer.Status == "" {
			return err
		}
		return errors.Join(s.print(answer, cli.Answer(answer, *planOnly)), err)
	})
}

// readMergeFlag refuses a limit of 0 itself, since a client.Merge would send that as no limit.
func readMergeFlag(text string, q *client.Query) error {
	if text == "" {
		return nil
	}
	const unset = math.MinInt
	q.Merge = &client.Merge{Limit: unset}
	if err := readJSONFlag("merge", text, &q.Merge); err != nil || q.Merge == nil {
		return err
	}
	switch q.Merge.Limit {
	case 0:
		return errors.New("--merge: limit must be at least 1")
	case unset:
		q.Merge.Limit = 0
	}
	return nil
}
