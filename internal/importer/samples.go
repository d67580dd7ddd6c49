package importer

import (
	"bufio"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/tidemark/tidemark/internal/store/ops"
	"github.com/tidemark/tidemark/partition"
)

// ReadSamples reads a file whose lines each have a partition, a space or a tab, and a key.
func ReadSamples(path string) (partition.Samples, error) {
	f, err := Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	samples := partition.Samples{}
	lines, n := bufio.NewScanner(f), 1
	for ; lines.Scan(); n++ {
		if err := addSample(samples, lines.Text()); err != nil {
			return nil, fmt.Errorf("%s: line %d: %w", path, n, err)
		}
	}
	if err := lines.Err(); err != nil {
		return nil, fmt.Errorf("%s: line %d: %w", path, n, err)
	}
	return samples, nil
}

func addSample(samples partition.Samples, line string) error {
	line = strings.TrimLeft(line, " \t")
	if line == "" {
		return nil
	}
	if !utf8.ValidString(line) || strings.ContainsAny(line, "\r\x00") {
		return errors.New("save the samples as UTF-8, each ended by a line feed")
	}
	gap := max(strings.IndexAny(line, " \t"), 0)
	number, err := strconv.ParseUint(line[:gap], 10, 31)
	key := line[gap+1:]
	switch earlier, repeated := samples[key]; {
	case err != nil:
		return fmt.Errorf("%.100q is not a partition, a space and a key", line)
	case key == "" || key != strings.TrimSpace(key):
		return fmt.Errorf("key %.100q is empty or has a space at one end: mend it or leave it out", key)
	case repeated && earlier != int32(number):
		return fmt.Errorf("key %.100q is in partitions %d and %d, so no one function placed it", key, earlier, number)
	case !repeated && len(samples) == ops.MaxSamples:
		return fmt.Errorf("over the limit of %d keys", ops.MaxSamples)
	}
	samples[key] = int32(number)
	return nil
}
