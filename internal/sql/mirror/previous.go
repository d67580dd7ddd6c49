package mirror

// The last release's servers know an object only by its ETag or its checksum. So until the upgrade is finished,
// one is named by its ETag, and is read whole if it shows that it was written again under that.

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/store/upgrade"
)

// settingWritten is the time of the newest object that is named by its ETag alone, in milliseconds.
const settingWritten = "x_sync_written"

// mostRenamed bounds the files that one pass loads again only for their new names, so that a table of any size gets them.
const mostRenamed = 10_000

// outlivesETag reports whether an object was written again under the ETag that alone names its segment.
func (p *pass) outlivesETag(f *file) bool {
	line := p.segments[f.Name]
	if p.published(f.Name) != schema.ETagPrefix+f.object.ETag {
		return false
	}
	if known := p.files[f.Name]; known != nil && known.object.ETag == f.object.ETag && (known.sum != "" || known.Stamp != f.Stamp) {
		return true
	}
	// A table that an earlier release synced has no time. To doubt all its objects would read the whole bucket.
	last, err := strconv.ParseInt(p.settings[settingWritten], 10, 64)
	return line.Bytes != 0 && line.Bytes != f.Size || line.URI == p.folder.URI(f.Name) && err == nil && f.Written.UnixMilli() > last
}

// byETag returns the files that are named by their ETags alone.
func (p *pass) byETag() map[string]bool {
	names, renamed := map[string]bool{}, 0
	for _, f := range p.data {
		switch {
		case f.sum != "":
		case p.view.format < upgrade.Format6:
			names[f.Name] = true
		case p.published(f.Name) == schema.ETagPrefix+f.object.ETag:
			if renamed++; renamed > mostRenamed {
				names[f.Name] = true
			}
		}
	}
	return names
}

// lastWritten returns the value of [settingWritten].
func (p *pass) lastWritten(byETag map[string]bool) string {
	var last time.Time
	for _, f := range p.data {
		if byETag[f.Name] && f.Written.After(last) {
			last = f.Written
		}
	}
	if last.IsZero() {
		return ""
	}
	return fmt.Sprint(last.UnixMilli())
}

func isETag(bytes string) bool { return strings.HasPrefix(bytes, schema.ETagPrefix) }
