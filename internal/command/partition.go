package command

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/importer/textfile"
	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/partition"
)

func init() { register("", newPartitionCommand) }

func newPartitionCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "partition [KEY...]",
		Short: "Print the partition of each key",
		Long: "Print the partition of each key, one a line. With no KEY, each line of standard input\n" +
			"is a key. Only --table needs a cluster.",
		Example: "  tidemark partition --function murmur2 --count 16 customer-7\n  tidemark partition --dir trial --table orders < keys.txt",
		Args:    cobra.ArbitraryArgs,
	}
	s := addClusterFlags(cmd)
	table := cmd.Flags().String("table", "", "take the function and count from this table's settings")
	function := cmd.Flags().String("function", "", "as the setting partition_function")
	count := cmd.Flags().String("count", "", "as the setting partition_count")
	exact := cmd.Flags().Bool("exact", false, "take an empty line, or one with spaces at an end, for a key and not a mistake")
	cmd.MarkFlagsMutuallyExclusive("table", "function")
	cmd.MarkFlagsMutuallyExclusive("table", "count")
	cmd.RunE = func(cmd *cobra.Command, keys []string) error {
		scheme, err := partition.ParseScheme(*function, *count)
		if *table != "" {
			scheme, err = s.schemeOf(cmd.Context(), *table)
		}
		if err != nil {
			return err
		}
		if !scheme.Function.Known() || scheme.Count == 0 {
			return errors.New("give --function and --count, or a --table that has partition_function and partition_count")
		}
		out := bufio.NewWriter(cmd.OutOrStdout())
		if len(keys) == 0 {
			err = partitionLines(out, scheme, cmd.InOrStdin(), *exact)
		}
		for i := 0; i < len(keys) && err == nil; i++ {
			err = printPartition(out, scheme, keys[i])
		}
		return errors.Join(err, out.Flush())
	}
	return cmd
}

func (s *session) schemeOf(ctx context.Context, table string) (partition.Scheme, error) {
	if err := s.connect(ctx, netx.Read); err != nil {
		return partition.Scheme{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	view, err := s.store.CurrentCluster(ctx)
	if err != nil {
		return partition.Scheme{}, err
	}
	for _, t := range view.Tables {
		if t.Name == table {
			layout, err := partition.ParseLayout(t.Settings)
			return layout.Scheme, err
		}
	}
	return partition.Scheme{}, fmt.Errorf("there is no table %q", table)
}

func partitionLines(out *bufio.Writer, scheme partition.Scheme, in io.Reader, exact bool) error {
	lines, n := bufio.NewScanner(flushFirst{textfile.Decode(in), out}), 1
	for ; lines.Scan(); n++ {
		key := lines.Text()
		if strings.ContainsAny(key, "\r\x00") {
			return fmt.Errorf("line %d has a carriage return or a zero byte: save the keys as UTF-8, each ended by a line feed", n)
		}
		if !exact && (key == "" || key != strings.TrimSpace(key)) {
			return fmt.Errorf("line %d is empty or has a space at one end: if %.100q is the key, give --exact", n, key)
		}
		if err := printPartition(out, scheme, key); err != nil {
			return fmt.Errorf("line %d: %w", n, err)
		}
	}
	if errors.Is(lines.Err(), bufio.ErrTooLong) {
		return fmt.Errorf("line %d is over 64 KiB", n)
	}
	return lines.Err()
}

func printPartition(out io.Writer, scheme partition.Scheme, key string) error {
	if !utf8.ValidString(key) { // No query could name it.
		return fmt.Errorf("key %.100q is not UTF-8", key)
	}
	p, err := scheme.Function.Of(key, scheme.Count)
	if err == nil {
		_, err = fmt.Fprintln(out, p)
	}
	return err
}

// flushFirst sends the answers so far before it waits for more keys, so that a program can ask one at a time.
type flushFirst struct {
	in  io.Reader
	out *bufio.Writer
}

func (f flushFirst) Read(p []byte) (int, error) {
	if err := f.out.Flush(); err != nil {
		return 0, err
	}
	return f.in.Read(p)
}
