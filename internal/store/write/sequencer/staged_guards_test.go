package sequencer_test

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/store/refusal"
)

func TestAStreamThatAnImportOfAnySizeHasCommittedIsNotCommittedAgain(t *testing.T) {
	growing := func(name, uri string) string {
		return `{"table":"t","segment":"` + name + `","growing":true,"uri":"` + uri + `","replicas":["SERVER"]}`
	}
	second := change(`{"op":"replace","table":"t","drop":["live"],"add":[` + strings.ReplaceAll(line("t", "by-b", 1)+","+growing("next", "from-50"), `"table":"t",`, "") + `]}`)
	for _, sealed := range []string{line("t", "by-a", 1), large(line("t", "by-a", 1))} {
		synctest.Test(t, func(t *testing.T) {
			s := newStore(t, change(with(`"op":"add"`, growing("live", "from-0"))), importOf(client.ImportOptions{}, sealed, growing("live", "from-50")))
			if err := second(s, "a"); !refusedFor(err, refusal.Invalid, "second commit") {
				t.Errorf("after an import of %d bytes: got %v", len(sealed), err)
			}
		})
	}
}

func TestAnImportOfAnySizeAndASchemeThatItsKeysRefuteDoNotBothCommit(t *testing.T) {
	keyed := with(`"partition":3,"key":"6"`, line("t", "keyed", 2))
	scheme := change(`{"op":"table","table":"t","from_rows":true,"settings":{"partition_function":"modulo","partition_count":"4"}}`)
	afterwards := func(s *store, first, rival write) (error, error) { return first(s, "a"), rival(s, "a") }
	for name, run := range map[string]race{"before it starts": beforeItStarts, "while it loads": whileItLoads, "on its way": onItsWay, "afterwards": afterwards} {
		for _, file := range []string{keyed, large(keyed)} {
			synctest.Test(t, func(t *testing.T) {
				err, schemeErr := run(newStore(t, change(add("t", "first", 1))), importOf(client.ImportOptions{}, file), scheme)
				if (err == nil) == (schemeErr == nil) {
					t.Errorf("%s, with %d bytes: the import got %v, and the scheme %v", name, len(file), err, schemeErr)
				}
			})
		}
	}
}
