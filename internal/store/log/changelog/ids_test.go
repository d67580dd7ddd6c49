package changelog_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/tidemark/tidemark/internal/store/consensus/membertest"
	"github.com/tidemark/tidemark/internal/store/log/changelog"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAFlippedBitInAMembersDatabaseRepeatsNoID(t *testing.T) {
	for name, test := range map[string]struct {
		key string
		bit byte
	}{
		"a lower count":           {"ids", 1},
		"no number":               {"ids", 64},
		"a lower copy":            {"ids-copy", 1},
		"a copy that is no count": {"ids-copy", 64},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cfg := membertest.Configs(t, 1)[0]
			member := membertest.Start(t, cfg)
			membertest.WaitReady(t, member)
			log := changelog.Open(member.Client(), membertest.Identity)
			first := testkit.Must(log.ReserveIDs(t.Context(), 1)) + 1
			next := (first/100_000+2)*100_000 + 77_777 // Its last digit is odd, so the lowest bit lowers it.
			testkit.Must(log.ReserveIDs(t.Context(), next-first))
			testkit.Check(member.Close())

			path := filepath.Join(cfg.Dir, "etcd/member/snap/db")
			db := testkit.Must(os.ReadFile(path))
			records := regexp.MustCompile(fmt.Sprintf(`(?s)/%s\x10.{1,10}%d`, test.key, next)).FindAllIndex(db, -1)
			if len(records) == 0 {
				t.Fatal("the key is not in the database")
			}
			for _, at := range records {
				db[at[1]-1] ^= test.bit
			}
			testkit.Check(os.WriteFile(path, db, 0o600))

			member = membertest.Start(t, cfg)
			membertest.WaitReady(t, member)
			log = changelog.Open(member.Client(), membertest.Identity)
			// The gap before a reservation would hide a count that is a little low.
			if got, err := log.NextID(t.Context()); err != nil || got != next {
				t.Fatalf("the count is %d, %v; want %d", got, err, next)
			}
			a, b := testkit.Must(log.ReserveIDs(t.Context(), 1)), testkit.Must(log.ReserveIDs(t.Context(), 1))
			if a < next || b != a+1 {
				t.Fatalf("got ids %d and %d, after a count of %d", a, b, next)
			}
		})
	}
}
