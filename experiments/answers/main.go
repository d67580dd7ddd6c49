// Command answers records what readers get while nodes fail and files are replaced, and checks the record against each promise.
//
//	go run -C experiments ./answers --seed 1
//
// It runs two clusters side by side for about two minutes. One is tidemark-sql's, with tokens, and is asked over HTTP and
// PostgreSQL's protocol. The other has plain routers and this program's own engine, for merges and partial answers.
// It exits with 1 if a rule is broken, or if one fails to notice a record that was spoilt for it.
//
// A seed fixes the files, the faults and each reader's choices, but not the timing. See journal/final-check-of-answers.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/command"
)

type options struct {
	seed     uint64
	length   time.Duration
	programs string
	keep     bool
}

func main() {
	var o options
	root := &cobra.Command{
		Use: "answers", Args: cobra.NoArgs, SilenceUsage: true, SilenceErrors: true,
		RunE: func(cmd *cobra.Command, _ []string) error { return run(cmd.Context(), o) },
	}
	root.Flags().Uint64Var(&o.seed, "seed", 1, "of the files, the faults and the questions")
	root.Flags().DurationVar(&o.length, "for", 100*time.Second, "time under faults; a shorter run may not try every rule")
	root.Flags().StringVar(&o.programs, "programs", "", "absolute path of a folder with tidemark and tidemark-sql (default: build them)")
	root.Flags().BoolVar(&o.keep, "keep", false, "keep the nodes' disks and logs")
	root.AddCommand(newServerCommand())
	command.Main(root)
}

func run(ctx context.Context, o options) error {
	dir, err := os.MkdirTemp("", "answers")
	if err != nil {
		return err
	}
	if o.keep {
		fmt.Println("keeping", dir)
	} else {
		defer os.RemoveAll(dir)
	}
	if o.programs == "" {
		o.programs = dir
		if out, err := exec.CommandContext(ctx, "go", "build", "-C", "..", "-o", dir, "./cmd/...").CombinedOutput(); err != nil {
			return fmt.Errorf("building: %w\n%s", err, out)
		}
	}
	trials := []*trial{{options: o, dir: filepath.Join(dir, "sql"), sql: true}, {options: o, dir: filepath.Join(dir, "routers")}}
	errs := make([]error, len(trials))
	var running sync.WaitGroup
	for i, t := range trials {
		running.Go(func() { errs[i] = t.run(ctx) })
	}
	running.Wait()
	for _, t := range trials {
		fmt.Printf("== %s, seed %d\n", filepath.Base(t.dir), o.seed)
		errs = append(errs, t.record.report())
	}
	if err := errors.Join(errs...); err != nil {
		return fmt.Errorf("FAIL: %w", err)
	}
	fmt.Println("PASS")
	return nil
}
