package pinot_test

import (
	"strings"
	"testing"
)

func TestADedupTablesPartitionIsWholeOnItsNewestServers(t *testing.T) {
	f := realtime(pruner+dedup, streamed{0, "[0]", "ac"}, streamed{0, "[0]", "bd"}, streamed{0, "[0]", "abc"}, streamed{0, "[0]", "ab"})
	f.view = strings.NewReplacer(
		`"ac":`, `"a":"ONLINE","c":`, `"bd":`, `"b":"ONLINE","d":`, `"abc":`, `"a":"ONLINE","b":"ONLINE","c":`, `"ab":`, `"a":"CONSUMING","b":`,
	).Replace(f.view)
	f.ideal = f.view
	f.numbers(t, "- - 0 0", "murmur2")
}
