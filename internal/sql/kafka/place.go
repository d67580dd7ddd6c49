package kafka

import (
	"errors"
	"fmt"
	"math/big"
	"net/url"
	"strconv"
	"strings"

	"github.com/google/uuid"

	"github.com/tidemark/tidemark/internal/protocol/records"
)

// Place is a growing segment's uri: the segment has every record of a partition from an offset on.
// It names no broker, so no writer to the store can lead a server, and its password, to another host.
//
//	kafka:clicks/3/5000?columns=s3%3A%2F%2Flake%2F…&epoch=4&id=6f1c0e52-…&partitions=8&time=ts
type Place struct {
	Rule
	Partition int32
	Position
	// Rewinds counts the times that the table has gone back to an earlier offset of the partition, which then names another record.
	Rewinds int
	// Gap is what the table last went on without. An `ingest` that turns out to have those records can still add them.
	Gap Gap
	// Closed says that the topic has been deleted. The segment has no records, so servers can load it without Kafka.
	Closed bool
}

// Log is what its offset is of.
func (p Place) Log() records.Log { return records.LogOf(p.ID.String(), p.Rewinds) }

// left returns how far the table had read when it last went back, or the zero value. A later election can bring those records again.
func (p Place) left() Position {
	if p.Rewinds == 0 || p.Gap.Log != records.LogOf(p.ID.String(), p.Rewinds-1) {
		return Position{}
	}
	return p.Gap.From
}

// Rule says how a topic's records become rows. Readers of one place thus agree on its rows, whenever they read it.
type Rule struct {
	Topic string
	ID    uuid.UUID
	// Partitions is how many the table reads. If the topic has more, the table's progress stops.
	Partitions int32
	// Columns is the uri of a file with their types. Its name has its checksum.
	Columns string
	// Origins has a digit for each column, which says whether its type was inferred. See [stream.Header.WithOrigins].
	Origins string
	// SetAside says to go on past a record that is no row.
	SetAside bool
	// Time and Unit are what the range of a sealed segment is to be of.
	Time, Unit string
}

const scheme = "kafka:"

// IsPlace tells a topic's uri from a file's, which has a #.
func IsPlace(uri string) bool { return strings.HasPrefix(uri, scheme) && !strings.Contains(uri, "#") }

func (p Place) String() string {
	query := url.Values{"id": {p.ID.String()}, "partitions": {fmt.Sprint(p.Partitions)}, "columns": {p.Columns}}
	for name, value := range map[string]string{"time": p.Time, "unit": p.Unit, "origins": pack(p.Origins), "gap": p.Gap.String()} {
		if value != "" {
			query.Set(name, value)
		}
	}
	if p.Epoch > 0 {
		query.Set("epoch", fmt.Sprint(p.Epoch.kafkas()))
	}
	if p.Closed {
		query.Set("closed", "true")
	}
	if p.Rewinds > 0 {
		query.Set("rewinds", fmt.Sprint(p.Rewinds))
	}
	if p.SetAside {
		query.Set("bad", "set_aside")
	}
	return fmt.Sprintf("%s%s/%d/%d?%s", scheme, p.Topic, p.Partition, p.Offset, query.Encode())
}

// pack writes the origins of [MostColumns] in 134 bytes, since a uri may have only 1,024. The 1 keeps their leading zeros.
func pack(origins string) string {
	n, valid := new(big.Int).SetString("1"+origins, 3)
	if !valid || origins == "" {
		return ""
	}
	return n.Text(big.MaxBase)
}

func unpack(packed string) string {
	if n, valid := new(big.Int).SetString(packed, big.MaxBase); valid {
		return n.Text(3)[1:]
	}
	return ""
}

// Where names it for a person.
func (p Place) Where() string {
	return fmt.Sprintf("topic %q, partition %d, offset %d", p.Topic, p.Partition, p.Offset)
}

// ParsePlace reads what [Place.String] wrote, and nothing else.
func ParsePlace(uri string) (p Place, _ error) {
	path, rest, _ := strings.Cut(strings.TrimPrefix(uri, scheme), "?")
	p.Topic, path, _ = strings.Cut(path, "/")
	// Whatever is misread is written otherwise.
	query, _ := url.ParseQuery(rest)
	_, _ = fmt.Sscanf(path, "%d/%d", &p.Partition, &p.Offset)
	count, _ := strconv.ParseInt(query.Get("partitions"), 10, 32)
	p.Rewinds, _ = strconv.Atoi(query.Get("rewinds"))
	if epoch, err := strconv.ParseInt(query.Get("epoch"), 10, 32); err == nil {
		p.Epoch = epochOf(int32(epoch))
	}
	p.Gap, p.Closed = parseGap(query.Get("gap")), query.Has("closed")
	p.ID, _ = uuid.Parse(query.Get("id"))
	p.Partitions, p.Columns, p.SetAside = int32(count), query.Get("columns"), query.Has("bad")
	p.Time, p.Unit, p.Origins = query.Get("time"), query.Get("unit"), unpack(query.Get("origins"))
	if p.String() != uri || p.Offset < 0 || p.Partition < 0 || p.Partition >= p.Partitions {
		return Place{}, errors.New("it is not a uri that `tidemark-sql ingest` writes")
	}
	return p, nil
}
