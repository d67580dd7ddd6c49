package importer

import (
	"fmt"
	"io"
	"slices"

	"github.com/tidemark/tidemark/internal/importer/pinot"
)

// pinotFiles lists the files that go with an ExternalView.
func (s Source) pinotFiles() []string {
	return slices.Concat(s.IdealState, s.Lineage, s.Metadata, s.TableConfig)
}

// readPinotFiles reads all that goes with an ExternalView.
func (s Source) readPinotFiles() (pinot.Options, error) {
	o := pinot.Options{Table: s.Table}
	// A second reader would find it empty, which for a lineage means "none".
	paths := append(s.pinotFiles(), s.Path)
	if first := slices.Index(paths, Stdin); first >= 0 && slices.Contains(paths[first+1:], Stdin) {
		return o, fmt.Errorf("only one file can be %s, standard input", Stdin)
	}
	if len(s.IdealState) > 0 {
		o.Ideal = new(pinot.IdealState)
	}
	if len(s.Lineage) > 0 {
		o.Lineage = new(pinot.Lineage)
	}
	if len(s.Metadata) > 0 {
		o.Metadata = &pinot.Metadata{PartitionColumn: s.PartitionColumn}
	}
	if len(s.TableConfig) > 0 {
		o.Configs = new(pinot.Configs)
	}
	for _, kind := range []struct {
		paths []string
		read  func(io.Reader) error
	}{
		{s.IdealState, func(r io.Reader) error { return o.Ideal.Read(r, s.Table) }},
		{s.Lineage, o.Lineage.Read},
		{s.Metadata, o.Metadata.Read},
		{s.TableConfig, o.Configs.Read},
	} {
		for _, path := range kind.paths {
			if err := readFile(path, kind.read); err != nil {
				return o, err
			}
		}
	}
	return o, nil
}

func readFile(path string, read func(io.Reader) error) error {
	f, err := Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	if err := read(f); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// sayWhatIsAssumed names each thing that the files given cannot show.
func (s Source) sayWhatIsAssumed(say func(string)) {
	if len(s.IdealState) == 0 {
		say("without --ideal-state (/tables/TABLE/idealstate), a segment whose servers are all down may be left out")
	}
	if len(s.Lineage) == 0 {
		say("without --lineage (/segments/TABLE/lineage?type=TYPE), no segment is taken to be replaced")
	}
}
