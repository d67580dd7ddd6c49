package bulk

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/zeebo/xxh3"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/durable"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/store/write/premise"
	"github.com/tidemark/tidemark/internal/store/write/stage"
	"github.com/tidemark/tidemark/placement"
)

// A run that resumes an import is the same job: it compares the file with the version
// that the first run did, and gives way to all that writers have done since. Compared
// with the head, the file would undo that.

var errCannotResume = refusal.New(refusal.Trimmed, "an import of this file was interrupted, and the log no longer shows what other writers have "+
	"done since it began, so nothing was changed. Once what it staged has been discarded, force has the file taken for a new import, which would undo that")

// fingerprint is a hash of a file's lines.
type fingerprint uint64

func (f *fingerprint) add(line []byte) { *f = fingerprint(xxh3.HashSeed(line, uint64(*f))) }

func fingerprintOf(file io.Reader, split bufio.SplitFunc) (lines fingerprint, _ error) {
	err := eachLineBy(file, split, func(line []byte, _ int) error {
		lines.add(line)
		return nil
	})
	return lines, err
}

// work returns the [stage.Order.Work] of the file's import.
func (f fingerprint) work(options client.ImportOptions) string {
	f.add(fmt.Append(nil, options.Prune, options.Force))
	return fmt.Sprintf("import-%x", uint64(f))
}

// Import reads a placement in JSON Lines, plain or gzipped, checks all of it,
// and sets aside what differs in dir. It changes no table.
func (m Member) Import(ctx context.Context, file io.Reader, options client.ImportOptions, dir string) (_ *Import, err error) {
	_, head := m.History.Head()
	base, job := head, m.Start(premise.Import(head.Version()), head.Version())
	defer func() {
		if err != nil {
			job.Close()
		}
	}()
	go job.Follow(ctx)
	resumes := false
	if interrupted := stagedImports(head); len(interrupted) > 0 {
		// Only the whole file shows whether it is one of these, so it is read twice.
		saved, lines, err := save(file, dir)
		if err != nil {
			return nil, err
		}
		defer saved.Close()
		file = saved
		var name premise.Job
		if name, resumes = interrupted[lines.work(options)]; resumes {
			since, known := name.Since()
			if !known {
				return nil, errCannotResume
			}
			job.Close()
			job = m.Start(name, since)
			go job.Follow(ctx)
			if base, err = m.baseAt(since); err != nil {
				return nil, err
			}
		}
	}
	im, record, err := check(job, file, base, head, options, dir)
	if err == nil {
		im.resumes = resumes
	} else if record != "" {
		m.openRefused(ctx, record, job.name, options)
	}
	return im, err
}

// stagedImports returns the imports that have a stage, by their work.
func stagedImports(head *placement.Snapshot) map[string]premise.Job {
	jobs := map[string]premise.Job{}
	for staged := range head.StagedTables() {
		if job := premise.Job(stage.JobOf(staged)); job.IsImport() {
			jobs[stage.WorkOf(staged)] = job
		}
	}
	return jobs
}

// save copies a file to dir, and returns the copy at its start.
func save(file io.Reader, dir string) (_ *os.File, lines fingerprint, _ error) {
	saved, err := durable.Scratch(dir)
	if err != nil {
		return nil, 0, err
	}
	lines, err = fingerprintOf(io.TeeReader(file, saved), bufio.ScanLines)
	if err == nil {
		_, err = saved.Seek(0, io.SeekStart)
	}
	if err != nil {
		_ = saved.Close()
		return nil, 0, err
	}
	return saved, lines, nil
}

// baseAt returns the version that an import first compared its file with.
func (m Member) baseAt(version uint64) (*placement.Snapshot, error) {
	entries, head, err := m.History.Since(version)
	if errors.Is(err, history.ErrTrimmed) {
		return nil, errCannotResume
	} else if err != nil {
		return nil, err
	}
	return history.Rewind(head, entries)
}
