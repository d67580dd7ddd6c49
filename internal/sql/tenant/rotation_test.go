package tenant

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/sql/order"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestATokenIsCheckedAgainstTheKeysThatTheFileHasNow(t *testing.T) {
	dir := t.TempDir()
	issue := func(name string) (token string, public []byte) {
		path := filepath.Join(dir, name)
		grant := &Grant{Client: "a", Tables: map[string]order.Filter{"t": {}}, Expiry: time.Now().Add(time.Hour)}
		token = testkit.Must(Sign(testkit.Must(TrialKey(path)), DefaultAudience, grant))
		return token, testkit.Must(os.ReadFile(path + ".pub"))
	}
	oldToken, oldKey := issue("old")
	newToken, newKey := issue("new")
	path := filepath.Join(dir, "old.pub")
	verifier := testkit.Must(NewVerifier(path, DefaultAudience))
	open := testkit.Must(verifier.Verify(oldToken))
	for _, step := range []struct {
		name               string
		file               []byte
		takesOld, takesNew bool
	}{
		{"the old key", oldKey, true, false},
		{"both", slices.Concat(oldKey, newKey), true, true},
		{"none", nil, false, false},
		{"the new key", newKey, false, true},
	} {
		testkit.Check(os.WriteFile(path, step.file, 0o600))
		if open.Ended() == step.takesOld {
			t.Errorf("with %s: an open connection's grant has ended = %v", step.name, open.Ended())
		}
		for token, want := range map[string]bool{oldToken: step.takesOld, newToken: step.takesNew} {
			if _, err := verifier.Verify(token); (err == nil) != want || err != nil && strings.Contains(err.Error(), dir) {
				t.Errorf("with %s: got %v, want taken = %v and no path", step.name, err, want)
			}
		}
	}
}
