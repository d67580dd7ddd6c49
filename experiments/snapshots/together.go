package main

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"text/tabwriter"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/lab/gen"
)

// together runs this command for each shape, some at a time, and merges the
// tables. The processes share a cache and memory, so times run a little high.
func together(shapes []gen.Shape, jobs int, seed uint64, out *tabwriter.Writer) {
	var group errgroup.Group
	group.SetLimit(jobs)
	tables := make([][]string, len(shapes))
	for i, shape := range shapes {
		group.Go(func() error {
			cmd := exec.Command(must(os.Executable()), slices.Concat(os.Args[1:], []string{"-shapes", string(shape), "-seed", fmt.Sprint(seed)})...)
			cmd.Stderr = os.Stderr
			text, err := cmd.Output()
			tables[i] = strings.Split(strings.TrimSpace(string(text)), "\n\n")
			fmt.Fprintln(os.Stderr, "finished", shape)
			return err
		})
	}
	check(group.Wait())
	gap := regexp.MustCompile(`  +`)
	for t := range tables[0] {
		for i := range shapes {
			lines := strings.Split(tables[i][t], "\n")
			for _, line := range lines[min(i, 1):] { // the heading once
				fmt.Fprintln(out, gap.ReplaceAllString(line, "\t"))
			}
		}
		fmt.Fprintln(out)
		check(out.Flush())
	}
}
