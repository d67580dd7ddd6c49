package tenant

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/golang-jwt/jwt/v5"

	"github.com/tidemark/tidemark/internal/testkit"
)

func TestATokenThatLacksAnythingGivesNothing(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key")
	key := testkit.Must(TrialKey(path))
	verifier := testkit.Must(NewVerifier(path+".pub", DefaultAudience))
	with := func(change string) (c jwt.MapClaims) {
		testkit.Check(json.Unmarshal([]byte(`{"sub":"a","aud":"tidemark","exp":99999999999,"tables":{"t":{"n":[9007199254740993,"x"]}}}`), &c))
		in := json.NewDecoder(strings.NewReader("{" + change + "}"))
		in.UseNumber()
		testkit.Check(in.Decode(&c))
		return c
	}
	for change, want := range map[string]string{
		`"tables":{"t":{"n":[9007199254740993,"x"]}}`: "map[t:map[n:[9007199254740993 x]]]",
		`"tables":{"t":null}`:                         "null for its filter",
		`"tables":{"t":{"n":[]}}`:                     "no values",
		`"tables":{"t":{"n":null}}`:                   "no values",
		`"tables":{"t":{"n":[null]}}`:                 "must be strings",
		`"tables":null`:                               "must name a table",
		`"exp":null`:                                  "exp claim is required",
		`"nbf":99999999998`:                           "not valid yet",
		`"aud":null`:                                  "aud claim is required",
		`"sub":""`:                                    "must name the client",
		`"priority":"top"`:                            "priority must be",
	} {
		token := testkit.Must(jwt.NewWithClaims(jwt.SigningMethodEdDSA, with(change)).SignedString(key))
		if got := fmt.Sprint(verifier.Verify(token)); !strings.Contains(got, want) {
			t.Errorf("%s gave %s", change, got)
		}
	}
	// Anyone can make these two.
	for method, key := range map[jwt.SigningMethod]any{jwt.SigningMethodNone: jwt.UnsafeAllowNoneSignatureType, jwt.SigningMethodHS256: testkit.Must(os.ReadFile(path + ".pub"))} {
		if _, err := verifier.Verify(testkit.Must(jwt.NewWithClaims(method, with("")).SignedString(key))); err == nil {
			t.Errorf("it took a token signed with %s", method.Alg())
		}
	}
}
