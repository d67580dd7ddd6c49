package importer

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/store/ops"
)

// Servers reads the whole file, and returns the servers that it names, sorted.
// progress gets a line about once a second.
func (s Source) Servers(ctx context.Context, progress func(string)) ([]string, error) {
	// The caller goes on to import, and a pipe would then be empty.
	for _, path := range append(s.pinotFiles(), s.Path) {
		if info, err := os.Stat(path); path == Stdin || err == nil && !info.Mode().IsRegular() {
			return nil, fmt.Errorf("%s is read twice, so it must be a regular file", path)
		}
	}
	p, err := s.open()
	if err != nil {
		return nil, err
	}
	defer p.Close()
	defer everySecond(func() { progress(fmt.Sprintf("checked %s of %s", p.Progress(), s.Path)) })()

	names := map[string]bool{}
	note := func(online, offline []string) error {
		for _, list := range [...][]string{online, offline} {
			for _, name := range list {
				names[name] = true
			}
		}
		return ctx.Err()
	}
	if p.isPinot {
		err = p.readView(func(s client.Segment, _ int) error { return note(s.Replicas, s.Offline) })
	} else {
		err = p.readLines(note)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", s.Path, err)
	}
	return slices.Sorted(maps.Keys(names)), nil
}

func (p *placement) readLines(note func(online, offline []string) error) error {
	parser, lines := ops.NewParser(), bufio.NewScanner(p.File)
	lines.Buffer(nil, ops.MaxChange)
	number := 1
	for ; lines.Scan(); number++ {
		if len(bytes.TrimSpace(lines.Bytes())) == 0 {
			continue
		}
		line, err := parser.FileLine(lines.Bytes())
		if err == nil {
			err = note(line.Replicas, line.Offline)
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", number, err)
		}
	}
	if err := lines.Err(); err != nil {
		return fmt.Errorf("line %d: %w", number, err)
	}
	return nil
}
