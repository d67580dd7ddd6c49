package mirror

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/source"
)

// jobMarker is where Hadoop's committers, Spark, Hive, S3A and rsync --delay-updates keep files until a job ends.
var jobMarker = regexp.MustCompile(`^((?:[^_.][^/]*/|_[^/]*=[^/]*/)*)(?:_temporary|\.spark-staging-[^/]*|\.hive-staging[^/]*|__magic[^/]*|\.~tmp~)(?:/|$)`)

// job is one that is writing in a folder, or died there. The folder is empty, or ends in a slash.
type job struct{ marker, folder string }

func jobsIn(entries []source.Entry) (jobs []job) {
	for _, e := range entries {
		if !source.Hidden(e.Name) {
			continue
		}
		if match := jobMarker.FindStringSubmatch(e.Name); match != nil {
			jobs = append(jobs, job{strings.TrimSuffix(match[0], "/"), match[1]})
		}
	}
	return slices.Compact(jobs)
}

// checkJobs refuses to add, change or drop a file where a job has not finished. Only an append-only table takes each file as it comes.
func (p *pass) checkJobs(jobs []job) error {
	if len(jobs) == 0 {
		return nil
	}
	names := slices.Collect(maps.Keys(p.segments))
	if !p.onlyGains() {
		for _, f := range p.data {
			names = append(names, f.Name)
		}
	}
	changed := slices.DeleteFunc(names, func(name string) bool { return !p.removes(name) })
	for _, j := range jobs {
		if slices.ContainsFunc(changed, func(name string) bool { return strings.HasPrefix(name, j.folder) }) {
			return fmt.Errorf("files have come, gone or changed, and %q shows that their job has not finished; if it has died, mend the files and remove that", p.folder.URI(j.marker))
		}
	}
	return nil
}
