package importer

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/store/ops"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/strictjson"
)

// maxChangesFile bounds a file of changes, which is checked whole before any is sent.
const maxChangesFile = 4 * ops.MaxChange

// Change is a change, and where in its file it is.
type Change struct {
	client.Change
	Path string
	// Lines holds the line on which the change starts, or that of each of its ops.
	Lines []int
}

// Blame puts the file and line in front of an error about the change.
func (c *Change) Blame(err error) error {
	var at refusal.Error
	if reply, ok := errors.AsType[*client.Error](err); ok {
		_ = json.Unmarshal(reply.Body, &at) // Not every error names an op.
	} else if own, ok := errors.AsType[*refusal.Error](err); ok {
		at = *own
	}
	line := c.Lines[0]
	if at.Op != nil && *at.Op >= 0 && *at.Op < len(c.Lines) {
		line = c.Lines[*at.Op]
	}
	return fmt.Errorf("%s: line %d: %w", c.Path, line, err)
}

// ReadChanges reads a file of {"ops": [...]} objects, which are separate
// changes, or of bare ops, alone or in an array, which make one change.
func ReadChanges(path string) ([]*Change, error) {
	values, lines, err := readValues(path)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	var first struct{ Op json.RawMessage }
	if isArray := values[0][0] == '['; isArray && len(values) == 1 {
		values[0] = slices.Concat([]byte(`{"ops":`), values[0], []byte(`}`))
	} else if json.Unmarshal(values[0], &first) == nil && first.Op != nil {
		c := &Change{Path: path, Lines: lines}
		return []*Change{c}, c.parse(slices.Concat([]byte(`{"ops":[`), bytes.Join(values, []byte(",")), []byte(`]}`)))
	}
	changes := make([]*Change, len(values))
	for i, value := range values {
		changes[i] = &Change{Path: path, Lines: lines[i : i+1]}
		if err := changes[i].parse(untimed(value)); err != nil {
			return nil, err
		}
	}
	return changes, nil
}

// parse checks body by the store's own rules first. encoding/json alone would
// accept a repeated or miscased field, and send on its own reading of it.
func (c *Change) parse(body []byte) error {
	said, err := ops.Parse(body)
	if err == nil {
		err = unmarshalChange(body, &c.Change)
	}
	// The client's Op cannot tell an empty address from none, and would leave it out.
	if err == nil && slices.ContainsFunc(c.Ops, func(op client.Op) bool { return op.Op == client.OpServer }) {
		again, _ := json.Marshal(c.Change) // Just decoded, so it encodes.
		if sent, _ := ops.Parse(again); sent == nil || sent.Hash != said.Hash {
			err = errors.New(`a server op has an empty "address": leave it out, or remove the address through POST /v1/changes`)
		}
	}
	if err != nil {
		return c.Blame(err)
	}
	return nil
}

// untimed drops the at_ms of a trace's change.
func untimed(value []byte) []byte { return strictjson.Without(value, "at_ms") }

// readValues returns the JSON values in a file, and the line on which each starts.
func readValues(path string) (values [][]byte, lines []int, err error) {
	f, err := Open(path)
	if err != nil {
		return nil, nil, errors.Unwrap(err)
	}
	defer f.Close()
	data, err := io.ReadAll(io.LimitReader(f, maxChangesFile+1))
	if err != nil {
		return nil, nil, err
	}
	if len(data) > maxChangesFile {
		return nil, nil, fmt.Errorf("over the limit of %d MiB: split it, or use import", maxChangesFile>>20)
	}
	line, counted := 1, 0
	lineAt := func(offset int) int {
		offset = min(max(offset, counted), len(data))
		line, counted = line+bytes.Count(data[counted:offset], []byte("\n")), offset
		return line
	}
	for dec := json.NewDecoder(bytes.NewReader(data)); ; {
		var value json.RawMessage
		start := len(data) - len(bytes.TrimLeft(data[dec.InputOffset():], " \t\r\n"))
		switch err := dec.Decode(&value); {
		case err == nil:
			values, lines = append(values, value), append(lines, lineAt(start))
		case !errors.Is(err, io.EOF):
			// A Decoder's offsets leave out the space between values, so ask again.
			if bad, ok := errors.AsType[*json.SyntaxError](json.Unmarshal(data[start:], &value)); ok {
				start += int(bad.Offset) - 1
			}
			return nil, nil, fmt.Errorf("line %d: broken JSON: %w", lineAt(start), err)
		case len(values) == 0:
			return nil, nil, errors.New("it holds no change")
		default:
			return values, lines, nil
		}
	}
}
