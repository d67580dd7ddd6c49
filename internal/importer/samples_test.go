package importer

import (
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/partition"
)

func TestSamplesAreReadAsUsersSaveThemOrRefusedWithTheCause(t *testing.T) {
	for text, refusal := range map[string]string{
		"3 a\n10 b c\n":                    "",
		"\uFEFF3\ta\r\n\r\n 10 b c\r\n3 a": "",
		"3 a\n4 a\n":                       `line 2: key "a" is in partitions 3 and 4`,
		"a 3\n":                            "is not a partition, a space and a key",
		"3,a\n":                            "is not a partition, a space and a key",
		"3 a \n":                           "has a space at one end",
		"3 a\r10 b\r":                      "line feed",
	} {
		path := filepath.Join(t.TempDir(), "samples")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		got, err := ReadSamples(path)
		if refusal == "" && !maps.Equal(got, partition.Samples{"a": 3, "b c": 10}) || refusal != "" && (err == nil || !strings.Contains(err.Error(), refusal)) {
			t.Errorf("%q gave %v, %v", text, got, err)
		}
	}
}
