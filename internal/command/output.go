package command

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/cli"
)

// output prints a command's result for people, or with --json for programs.
type output struct {
	cmd  *cobra.Command
	json bool
}

func addOutputFlag(cmd *cobra.Command) *output {
	o := &output{cmd: cmd}
	cmd.Flags().BoolVar(&o.json, "json", false, "print JSON")
	return o
}

func (o *output) print(value any, text string) error {
	if o.json {
		data, err := json.Marshal(value)
		if err != nil {
			return err
		}
		text = cli.Inert(string(data)) + "\n"
	}
	_, err := io.WriteString(o.cmd.OutOrStdout(), text)
	return err
}

// printStream prints a line for each of a stream's, and closes it.
func printStream[T any](o *output, stream *client.Stream[T], word func(T) string) error {
	defer stream.Close()
	if o.json {
		_, err := io.Copy(o.cmd.OutOrStdout(), stream)
		return err
	}
	w := bufio.NewWriter(o.cmd.OutOrStdout())
	for line, err := range stream.All() {
		if err == nil {
			_, err = w.WriteString(word(line))
		}
		if err != nil {
			_ = w.Flush()
			return err
		}
	}
	return w.Flush()
}

// arguments demands exactly the named arguments, and says which is missing.
func arguments(names ...string) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) < len(names) {
			return fmt.Errorf("missing %s; usage: %s", strings.Join(names[len(args):], " and "), cmd.UseLine())
		} else if len(args) > len(names) {
			return fmt.Errorf("unexpected argument %q; usage: %s", args[len(names)], cmd.UseLine())
		}
		return nil
	}
}
