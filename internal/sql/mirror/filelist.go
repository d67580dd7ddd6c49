package mirror

// No listing shows that a job has ended. So a pass publishes only files that someone has said make the whole table.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/sql/lake"
	"github.com/tidemark/tidemark/internal/sql/source"
	"github.com/tidemark/tidemark/internal/synced"
)

// fileList is the files that make a table, on someone's word. The steps that publish it do not ask how it was found.
type fileList struct {
	word  word
	files []source.Entry
	// edition tells one of a writer's lists from the next. Only [byWriter] has it.
	edition string
	// commit takes the place of files, for [byLog].
	commit lake.Commit
}

// word is who says that a list is whole.
type word int

const (
	// byNobody is a folder's listing that can only be compared with the table.
	byNobody word = iota
	// byRun is a folder's listing, when an operator or a job has asked for a sync.
	byRun
	// byPromise is the listing of a folder that is declared append-only.
	byPromise
	// byWriter is a list that the files' writer made, such as a manifest.
	byWriter
	// byLog is a commit of an Iceberg or Delta table.
	byLog
)

// occasion is what a pass is made for.
type occasion int

const (
	// explicit is one run of `sync`.
	explicit occasion = iota
	// starting is the start of `up`. It is explicit for a plain folder only.
	starting
	watching
)

// chooseList finds whose word there is for the listing.
func (p *pass) chooseList(ctx context.Context) (fileList, error) {
	if entry, found := p.listing.find(source.Entry{Name: manifestName}); found {
		return p.listByManifest(ctx, entry)
	}
	list := fileList{files: slices.DeleteFunc(slices.Clone(p.listing.entries), func(e source.Entry) bool { return !mayBeData(e) })}
	switch {
	case p.occasion == explicit:
		list.word = byRun
	case p.mark.State == synced.Broken:
		return list, troubleError(p.mark.Trouble)
	case p.mark.Edition != "":
		return list, fmt.Errorf("%q is gone: write it again, or run `tidemark-sql sync` to publish the folder without one", p.folder.URI(manifestName))
	case p.cfg.AppendOnly.Has(p.name):
		list.word = byPromise
	case p.occasion == starting:
		list.word = byRun
	}
	return list, nil
}

// errPlain is the refusal to follow a folder on nobody's word.
var errPlain = errors.New("nothing in a plain folder says when a job has ended, so it is not followed: have the job write " + manifestName +
	" in its table's folder, or give --append-only TABLE if files only come, or run `tidemark-sql sync` without --watch after each job")

// compare says how a folder differs from its table, and changes neither.
func (p *pass) compare(ctx context.Context) error {
	if !p.mark.Vetted {
		if err := p.checkNoLog(ctx); err != nil {
			return err
		}
	}
	if len(p.list.files) > 0 {
		p.notices.plain(p.name, p.exists())
	}
	if p.settings[settingSource] != p.folder.URI("") {
		return nil
	}
	w := &workshop{turns: p.reading}
	defer w.close()
	files, failures := p.read(ctx, w, p.list.files)
	if err := p.checkPlain(files); err != nil && !p.mark.Vetted {
		return err
	}
	behind := func(name, what string) error {
		return troubleError{State: synced.Behind, Why: fmt.Sprintf("%q %s; run `tidemark-sql sync` once its job has ended", p.folder.URI(name), what)}
	}
	if i := slices.IndexFunc(files, func(f *file) bool { return len(f.Stored) > 0 && p.differs(f) }); i >= 0 {
		return behind(files[i].Name, "is new or has changed")
	}
	if len(failures) > 0 {
		return behind(failures[0].Name, "cannot be read")
	}
	if name, found := p.firstRemoved(nil); found {
		return behind(name, "has gone")
	}
	return nil
}
