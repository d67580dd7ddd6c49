package ingest

import (
	"context"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/sql/kafka"
	"github.com/tidemark/tidemark/placement"
)

// The settings of a topic's table.
const (
	settingTopic = "x_kafka_topic"
	// settingBase is the version that the last arrangement began from. Each sets it, so of two that overlap, if_version refuses one.
	settingBase = "x_kafka_base"

	// settingBad is an operator's. With the value setAside, a bad record goes to a file, and no longer stops its partition.
	// It is off by default, since a producer's mistake then costs rows: turn it on where fresh answers matter more. See journal/kafka.md.
	settingBad, setAside = "x_kafka_bad_records", "set_aside"
	// settingSkipLost is "true" on an operator's word to go on without what Kafka has deleted. It counts once.
	settingSkipLost = "x_kafka_skip_lost"
	// settingFolder is an operator's word that the table may be sealed to another folder from now on.
	settingFolder = "x_kafka_seal_to"
)

// table is what the store has.
type table struct {
	version  uint64
	format   uint64
	settings placement.Attrs
	segments int
	// growing is as of the version listed.
	growing []growing
	listed  uint64
}

type growing struct {
	name string
	kafka.Place
}

func (t *table) isOf(topic string) bool { return t.settings[settingTopic] == topic }

func (t *table) skips() bool { return t.settings[settingSkipLost] == "true" }

// isClosed reports whether it has gone on without its topic.
func (t *table) isClosed() bool { return len(t.growing) > 0 && t.growing[0].Closed }

func (t *table) lists(p kafka.Place) bool {
	return slices.ContainsFunc(t.growing, func(g growing) bool { return g.Place == p })
}

// list reads the growing segments that are a topic's.
func (t *table) list(ctx context.Context, store *client.Store, name string) error {
	t.growing, t.listed = nil, t.version
	if t.segments == 0 {
		return nil
	}
	lines, err := store.TablePlacement(ctx, name, &t.version)
	if err != nil {
		return err
	}
	defer lines.Close()
	for line, err := range lines.All() {
		if err != nil {
			return err
		}
		if line.Growing && kafka.IsPlace(line.URI) {
			place, err := kafka.ParsePlace(line.URI)
			if err != nil {
				return fmt.Errorf("segment %q: %w", line.Name, err)
			}
			t.growing = append(t.growing, growing{line.Name, place})
		}
	}
	return nil
}

// segmentAt returns the growing segment of a place. Two with one name have the same rows.
func segmentAt(p kafka.Place) client.Segment {
	uri := p.String()
	return client.Segment{Name: fmt.Sprintf("%d-from-%d-%012x", p.Partition, p.Offset, xxh3.HashString(uri)>>16), Growing: true, URI: uri}
}
