package router

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/go-faster/jx"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/strictjson"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/scatter"
)

// fields are those of a request. The last routeFields are for a route alone.
var fields = []string{
	"table", "start", "end", "partitions", "allow_partial", "explain", "min_version", "max_age_ms", "timeout_ms",
	"payload", "merge", "format", "keys", "priority", "client", "affinity", "prefer", "stream", "where", "time_column", "version", "timings",
	"exclude_servers", "segments", "by_id", "needs",
}

const routeFields = 4

// versionedFields are a query's under Config.Versioned.
var versionedFields = slices.Concat(fields[:len(fields)-routeFields], []string{"retry_version", "exclude_servers"})

// decode reads a body. It is stricter than encoding/json, which would take a
// repeated field, a field in another case, or null for a number in a list.
func (q *requestBody) decode(body []byte, route bool) error {
	q.reset()
	q.route = route
	known := fields
	if !route {
		known = fields[:len(fields)-routeFields]
		if q.versioned {
			known = versionedFields
		}
	}
	d := &q.decoder
	d.ResetBytes(body)
	defer d.ResetBytes(nil)
	if d.Next() != jx.Object {
		return errors.New("the body must be a JSON object")
	}
	var seen uint
	var wrong error // jx would wrap it in words of its own
	err := d.ObjBytes(func(d *jx.Decoder, key []byte) error {
		i := slices.IndexFunc(known, func(name string) bool { return name == string(key) })
		switch {
		case i < 0:
			wrong = fmt.Errorf("unknown field %.60q", key)
		case seen&(1<<i) != 0:
			wrong = fmt.Errorf("field %q is given twice", key)
		default:
			seen |= 1 << i
			if err := q.decodeField(d, known[i]); err != nil {
				wrong = fmt.Errorf("%s: %w", known[i], err)
			}
		}
		return wrong
	})
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return errors.New("the body is not valid JSON: it ends too soon (EOF)")
	}
	if err != nil {
		if fault := strictjson.Syntax(body); fault != nil {
			return fmt.Errorf("the body is not valid JSON: %w", fault)
		}
	}
	switch {
	case wrong != nil:
		return wrong
	case err != nil:
		return fmt.Errorf("the body is not valid JSON: %w", err)
	}
	return strictjson.End(d)
}

func (q *requestBody) decodeField(d *jx.Decoder, name string) (err error) {
	if d.Next() == jx.Null {
		return d.Null()
	}
	switch name {
	case "table":
		q.Table, err = text(d)
	case "start":
		q.start, err = integer[int64](d)
		q.Start = &q.start
	case "end":
		q.end, err = integer[int64](d)
		q.End = &q.end
	case "partitions":
		q.partitions, err = strictjson.List(d, q.partitions[:0], maxPartitions, integer[int32])
		q.Partitions = q.partitions
	case "allow_partial":
		q.AllowPartial, err = strictjson.Bool(d)
	case "stream":
		q.stream, err = strictjson.Bool(d)
	case "explain":
		q.Explain, err = strictjson.Bool(d)
	case "timings":
		q.Timings, err = strictjson.Bool(d)
	case "min_version":
		q.MinVersion, err = integer[uint64](d)
	case "max_age_ms":
		q.MaxAgeMS, err = integer[int64](d)
	case "timeout_ms":
		q.TimeoutMS, err = integer[int64](d)
	case "payload":
		q.Payload, err = strictjson.Raw(d)
	case "merge":
		q.merge, err = strictjson.Raw(d)
	case "where":
		var conditions []byte
		conditions, err = strictjson.Raw(d)
		q.where = string(conditions)
	case "time_column":
		q.TimeColumn, err = text(d)
	case "format":
		q.arrow, err = readFormat(d)
	case "keys":
		q.Keys, err = strictjson.List(d, nil, maxPartitions, text)
	case "priority":
		var name string
		name, err = text(d)
		q.Priority = client.Priority(name)
	case "client":
		q.Client, err = text(d)
	case "affinity":
		q.Affinity, err = text(d)
	case "prefer":
		q.Prefer, err = labels(d)
	case "by_id":
		q.ByID, err = strictjson.Bool(d)
	case "needs":
		q.Needs, err = strictjson.Bool(d)
	case "version", "retry_version":
		if name == "version" && !q.route {
			q.Query.Version, err = namedVersion(d)
			break
		}
		q.Version = new(uint64)
		*q.Version, err = integer[uint64](d)
	case "segments":
		q.Segments, err = strictjson.List(d, []string{}, maxList, text)
	case "exclude_servers":
		q.ExcludeServers, err = strictjson.List(d, nil, maxList, text)
	}
	return err
}

func namedVersion(d *jx.Decoder) (uint64, error) {
	if d.Next() == jx.String {
		if word, err := text(d); err != nil || word == "current" {
			return scatter.CurrentVersion, err
		}
	} else if version, err := integer[uint64](d); err != nil || version > 0 {
		return version, err
	}
	return 0, errors.New(`must be an earlier answer's, or "current"`)
}

func labels(d *jx.Decoder) (map[string]string, error) {
	if d.Next() != jx.Object {
		return nil, errors.New(`must be an object of labels, such as {"tier":"hot"}`)
	}
	entries, err := d.ObjIter()
	if err != nil {
		return nil, err
	}
	found := map[string]string{}
	for entries.Next() {
		key := string(entries.Key())
		value, err := text(d)
		_, twice := found[key]
		switch {
		case err != nil:
			return nil, fmt.Errorf("label %.60q: %w", key, err)
		case twice:
			return nil, fmt.Errorf("label %.60q is given twice", key)
		case len(found) == maxLabels:
			return nil, fmt.Errorf("over the limit of %d labels", maxLabels)
		case max(len(key), len(value)) > placement.MaxNameBytes:
			return nil, fmt.Errorf("label %.60q is over the limit of %d bytes", key, placement.MaxNameBytes)
		}
		found[key] = value
	}
	return found, entries.Err()
}

// integer reads a whole number that both T and an int64 can hold.
func integer[T int32 | int64 | uint64](d *jx.Decoder) (T, error) {
	number, err := strictjson.Number(d)
	if err != nil {
		return 0, err
	}
	least, most := int64(math.MinInt64), int64(math.MaxInt64)
	switch any(T(0)).(type) {
	case int32:
		least, most = math.MinInt32, math.MaxInt32
	case uint64:
		least = 0
	}
	n, err := strictjson.Integer(number, least, most)
	return T(n), err
}

func text(d *jx.Decoder) (string, error) {
	text, err := strictjson.Text(d)
	return string(text), err
}
