package bulk

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/store/log/changelog"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/store/write/premise"
	"github.com/tidemark/tidemark/placement"
)

// An import is open from when its file has been read, even if it is refused, until its caller has heard that it is done.
// Meanwhile a run of the same file is a retry, and must undo nothing that writers have done since
// the first. Neither a stage nor a version can show that: the first run may have left none, or
// have committed everything and lost only its reply. So open imports have a record in etcd.

const (
	// recordTimeout outlasts an election.
	recordTimeout = 10 * time.Second
	recordTry     = 2 * time.Second
)

// file names the record. It leaves force out, so that a forced run can close an import that had none.
func (f fingerprint) file(options client.ImportOptions) string {
	return f.work(client.ImportOptions{Prune: options.Prune})
}

// Open must come before [Import.Commit]. It refuses a retry that would undo a writer, and otherwise
// returns the receipt for [Member.CloseImport]. A dry run has none.
func (im *Import) Open(ctx context.Context) (receipt string, _ error) {
	// Force is refused at most once, and a dry run cannot record that it has been.
	if im.counts.DryRun && im.force {
		return "", nil
	}
	earlier, err := im.job.openImport(ctx, im.file)
	if err != nil {
		return "", err
	}
	open := changelog.OpenImport{Job: string(im.job.name), Run: rand.Text(), Forced: im.force}
	var refused error
	if isRetry(earlier, im.force) {
		if im.resumes {
			refused = im.checkResumed(ctx)
		} else {
			open.Job = earlier.Job
			refused = im.retry(ctx, premise.Job(earlier.Job))
		}
		if refusal.Is(refused, refusal.NeedsForce) {
			open.Forced = false
		} else if refused != nil {
			return "", refused
		}
	}
	if im.counts.DryRun {
		return "", refused
	}
	if err := im.job.saveImport(ctx, im.file, open); err != nil {
		return "", err
	}
	return im.file + "." + open.Run, refused
}

// isRetry reports whether a run answers for what writers have done since an earlier one.
// Force overrules them, unless it was given before anyone knew of them.
func isRetry(earlier changelog.OpenImport, force bool) bool {
	return earlier.Job != "" && (!force || earlier.Forced)
}

// TurnAway opens an import that this member has no way to run now, so that the file's next run is a retry.
// since is a version from before the request. It calls makeRoom once, if the file has a long line, before it holds that line.
func (m Member) TurnAway(ctx context.Context, file io.Reader, options client.ImportOptions, since uint64, makeRoom func() error) {
	if lines, err := fingerprintOf(file, askingForRoom(makeRoom)); err == nil {
		m.openRefused(ctx, lines.file(options), premise.Import(since), options)
	}
}

// openRefused records a run that will commit nothing. Its caller gets the refusal, whether or not that succeeds.
func (m Member) openRefused(ctx context.Context, file string, job premise.Job, options client.ImportOptions) {
	if options.DryRun {
		return
	}
	open, err := m.openImport(ctx, file)
	if err != nil || isRetry(open, options.Force) {
		return
	}
	// Force that commits nothing overrules no writer, so an earlier run keeps its place.
	if open.Job == "" {
		open.Job, open.Refused = string(job), true
	}
	open.Run, open.Forced = rand.Text(), options.Force
	_ = m.saveImport(ctx, file, open)
}

// openImport and saveImport outlast a caller that hangs up, since it may run the file again.
func (m Member) openImport(ctx context.Context, file string) (open changelog.OpenImport, _ error) {
	err := persist(context.WithoutCancel(ctx), func(ctx context.Context) (err error) {
		open, err = m.Log.OpenImport(ctx, file)
		return err
	})
	return open, err
}

func (m Member) saveImport(ctx context.Context, file string, open changelog.OpenImport) error {
	return persist(context.WithoutCancel(ctx), func(ctx context.Context) error { return m.Log.SaveImport(ctx, file, open) })
}

const retryAdvice = "Nothing was changed. Make the file again, from the data as it is now, or give force to set the tables as the file has them"

func wouldUndo(subject premise.Subject) error {
	return refusal.New(refusal.NeedsForce, "an import of this file was not seen to finish, and a writer has since changed %v, "+
		"which this one would undo. %s", subject, retryAdvice)
}

// checkResumed refuses to resume an import that would undo a change of replicas. It gives way to any other change as it commits.
func (im *Import) checkResumed(ctx context.Context) error {
	later := im.job.later
	head, err := later.Read()
	if err != nil || !later.Any() {
		return err
	}
	for _, s := range []*spool{im.moves, im.strictMoves} {
		err := s.replay(func(op []byte) error {
			if subject := placedBy(head, op); later.Has(subject) && !later.Has(subjectOf(op)) {
				return wouldUndo(subject)
			}
			return ctx.Err()
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// retry makes the import part of an earlier job, if writers have changed nothing since that it would set.
func (im *Import) retry(ctx context.Context, name premise.Job) error {
	if im.data.lines+im.moves.lines+im.strictMoves.lines == 0 {
		return nil
	}
	since, _ := name.Since()
	job := im.job.Start(name, since)
	im.job.Close()
	im.job = job
	head, err := job.later.Read()
	if errors.Is(err, history.ErrTrimmed) || errors.Is(err, history.ErrAhead) {
		return refusal.New(refusal.NeedsForce, "an import of this file was not seen to finish, and the log no longer shows "+
			"what writers have done since, which this one could undo. %s", retryAdvice)
	} else if err != nil {
		return err
	}
	for _, s := range []*spool{im.data, im.moves, im.strictMoves} {
		err := s.replay(func(op []byte) error {
			subject := subjectOf(op)
			if s != im.data && !job.later.Has(subject) {
				subject = placedBy(head, op)
			}
			if job.later.Has(subject) {
				return wouldUndo(subject)
			}
			return ctx.Err()
		})
		if err != nil {
			return err
		}
	}
	go job.Follow(ctx)
	return nil
}

// placedBy returns the replicas that an op sets for data that stays, or its segment if it names no servers.
func placedBy(head *placement.Snapshot, op []byte) premise.Subject {
	line := placesOf(op)
	if old, exists := head.Table(line.Table).Lookup(line.Segment); exists && len(line.Replicas)+len(line.Offline) > 0 {
		return premise.Replicas(line.Table, line.Segment, old.ID)
	}
	return premise.Segment(line.Table, line.Segment)
}

// CloseImport records that a caller has heard its import end. The file's next run is a new import.
func (m Member) CloseImport(ctx context.Context, receipt string) error {
	file, run, _ := strings.Cut(receipt, ".")
	if run == "" {
		return refusal.New(refusal.Malformed, "%.100q is not an import's receipt", receipt)
	}
	return persist(ctx, func(ctx context.Context) error { return m.Log.CloseImport(ctx, file, run) })
}

// persist repeats a call to etcd through a change of leader.
func persist(ctx context.Context, call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, recordTimeout)
	defer cancel()
	for {
		try, cancel := context.WithTimeout(ctx, recordTry)
		err := call(try)
		cancel()
		if err == nil {
			return nil
		}
		if !backoff.Sleep(ctx, 100*time.Millisecond) {
			return refusal.From(fmt.Errorf("the record of open imports is out of reach: %w", err), refusal.Unavailable)
		}
	}
}
