package mirror

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/sql/source"
	"github.com/tidemark/tidemark/internal/strictjson"
)

// manifestName is in a table's own folder. Spark, Hive and Trino skip such a name.
const manifestName = "_tidemark.json"

const mostManifestBytes = 256 << 20

// manifest is a writer's list of a table's files. It is JSON so that one which is cut short cannot pass for a shorter list.
type manifest struct {
	entry   source.Entry
	edition string
	files   []listedFile
	readAt  time.Time
}

type listedFile struct {
	Path  string `json:"path"`
	Bytes *int64 `json:"bytes"`
	// ETag, if it is given, names an object's bytes, so that its date does not matter.
	ETag string `json:"etag,omitempty"`
}

// listByManifest finds the manifest's files in the folder.
func (p *pass) listByManifest(ctx context.Context, entry source.Entry) (fileList, error) {
	if m := p.manifest; m == nil || m.entry.Fresh || m.entry.Stamp != entry.Stamp || time.Since(m.readAt) > rereadAfter {
		next, err := readManifest(ctx, p.folder, entry)
		for try := 1; errors.Is(err, source.ErrChanged) && try < mostTries; try++ { // Jobs may end more often than a walk does.
			if entry, err = source.Stat(ctx, p.folder, manifestName); err == nil {
				next, err = readManifest(ctx, p.folder, entry)
			}
		}
		if err != nil {
			return fileList{}, fmt.Errorf("cannot read %q: %w", p.folder.URI(manifestName), asChanging(err))
		}
		p.manifest = next
		// The walk that met it may have passed a folder before the job had written there.
		if err := p.look(ctx); err != nil {
			return fileList{}, err
		}
	}
	list, err := p.findListed()
	return list, p.unlessSuperseded(err)
}

// isSuperseded reports whether the listing has a later manifest than the one that was read. That one is still a whole job's.
func (p *pass) isSuperseded() bool {
	now, _ := p.listing.find(p.manifest.entry)
	return now.Stamp != p.manifest.entry.Stamp
}

// unlessSuperseded has the pass begin again if a later job may be why the files are not as listed.
func (p *pass) unlessSuperseded(err error) error {
	if err != nil && p.isSuperseded() {
		return p.changing(manifestName)
	}
	return err
}

func (p *pass) findListed() (fileList, error) {
	list := fileList{word: byWriter, edition: p.manifest.edition}
	names := map[string]bool{}
	for _, listed := range p.manifest.files {
		e, found := p.listing.find(source.Entry{Name: listed.Path})
		switch {
		case source.Hidden(listed.Path):
			return list, fmt.Errorf("%s lists %q, and names that begin with _ or . are never data", manifestName, listed.Path)
		case !found:
			return list, fmt.Errorf("%s lists %q, which is not there", manifestName, p.folder.URI(listed.Path))
		case e.Size != *listed.Bytes:
			return list, fmt.Errorf("%s gives %q %d bytes, and it has %d", manifestName, p.folder.URI(e.Name), *listed.Bytes, e.Size)
		}
		list.files, names[e.Name] = append(list.files, e), true
	}
	if i := slices.IndexFunc(list.files, func(e source.Entry) bool { return names[e.SameAs] }); i >= 0 {
		return list, fmt.Errorf("%s lists both %q and its link %q", manifestName, list.files[i].SameAs, list.files[i].Name)
	}
	slices.SortFunc(list.files, byName)
	return list, nil
}

func readManifest(ctx context.Context, folder source.Folder, entry source.Entry) (*manifest, error) {
	if entry.Size > mostManifestBytes {
		return nil, fmt.Errorf("it is over the limit of %d MiB", mostManifestBytes>>20)
	}
	opened, err := source.Open(ctx, folder.URI(entry.Name))
	if err != nil {
		return nil, err
	}
	defer opened.Bytes.Close()
	if !opened.Resembles(entry) {
		return nil, source.ErrChanged
	}
	text, err := io.ReadAll(io.LimitReader(opened.Bytes, entry.Size))
	if err != nil {
		return nil, err
	}
	sum := sha256.Sum256(text)
	m := &manifest{entry: entry, edition: fmt.Sprintf("%x@%d", sum[:8], entry.Written.UnixNano()), readAt: time.Now()}
	m.files, err = parseManifest(text)
	return m, err
}

var errManifestShape = errors.New(`it must be like {"files": [{"path": "dt=1/a.parquet", "bytes": 1234}]}`)

// parseManifest refuses a field that it does not know, which could say that some rows do not count.
func parseManifest(text []byte) ([]listedFile, error) {
	var whole struct {
		Files []listedFile `json:"files"`
	}
	if err := strictjson.Decode(bytes.TrimPrefix(text, []byte("\ufeff")), &whole); err != nil {
		return nil, fmt.Errorf("%w; %w", err, errManifestShape)
	}
	if whole.Files == nil {
		return nil, errManifestShape
	}
	seen := map[string]bool{}
	for i := range whole.Files {
		f := &whole.Files[i]
		f.Path = strings.TrimPrefix(f.Path, "./")
		switch {
		case f.Path == "" || f.Bytes == nil:
			return nil, fmt.Errorf("its file number %d lacks a path or bytes; %w", i+1, errManifestShape)
		case path.IsAbs(f.Path) || strings.Contains(f.Path, "://") || strings.HasPrefix(f.Path, "../"):
			return nil, fmt.Errorf("%.200q is not a path below the table's folder", f.Path)
		case seen[f.Path]:
			return nil, fmt.Errorf("it lists %.200q twice", f.Path)
		}
		seen[f.Path] = true
	}
	return whole.Files, nil
}

// checkAsListed refuses a file that is not the one which its writer listed. The next job may have begun to overwrite them.
func (p *pass) checkAsListed(files []*file) error {
	etags := map[string]string{}
	for _, listed := range p.manifest.files {
		if listed.ETag != "" {
			etags[listed.Path] = strings.Trim(listed.ETag, `"`)
		}
	}
	for _, f := range files {
		var doubt string
		switch etag, isNamed := etags[f.Name]; {
		case f.blank:
			doubt = "is listed, and is not Parquet"
		case !isNamed || f.object.ETag == "": // A folder may have been copied to a disk.
			doubt = p.doubtOfDate(f)
		case etag != f.object.ETag:
			doubt = fmt.Sprintf("has the ETag %q, and %s gives it %.100q", f.object.ETag, manifestName, etag)
		}
		if doubt != "" {
			return fmt.Errorf("%q %s", p.folder.URI(f.Name), doubt)
		}
	}
	return nil
}

// doubtOfDate says why a file may be a later job's, or is empty.
func (p *pass) doubtOfDate(f *file) string {
	list := p.manifest.entry
	was, had := p.segments[f.Name]
	isNew, later, overwritten := p.list.edition != p.mark.Edition, f.Written.After(list.Written), had && p.removes(f.Name)
	sameList := had && !isNew && !p.cfg.ReadWhole
	// An explicit run is its caller's word that the manifest's job was the last.
	mayBeNextJobs := overwritten && was.Bytes == f.Size && (p.occasion != explicit || p.isSuperseded())
	switch {
	case isNew && later, p.differs(f) && (sameList || later): // A new list may mean other bytes than the table has.
		return "was written after " + manifestName + ": write that again once the job has ended"
	case overwritten && f.Placed.After(list.Placed): // A rename keeps the date of a file that was staged earlier.
		return "was written after " + manifestName + ", or moved, linked or given another mode or owner since: write that again once the job has ended"
	case mayBeNextJobs && f.Written.Equal(list.Written) && f.Written.Nanosecond() == 0: // S3's dates are whole seconds.
		return "was overwritten with its size unchanged in the same second as " + manifestName +
			", so perhaps after it: give its etag there, or write that again a second after its files, or give new files new names"
	case mayBeNextJobs && multipartETag.MatchString(f.object.ETag):
		return "was overwritten with its size unchanged by an upload in parts, whose date does not show when it ended: give its etag in " + manifestName +
			", or give new files new names, or run `tidemark-sql sync` once its job has ended"
	}
	return ""
}

// multipartETag ends in the number of parts.
var multipartETag = regexp.MustCompile(`^[0-9a-f]{32}-\d+$`)
