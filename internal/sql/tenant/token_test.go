package tenant

import (
	"encoding/base64"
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

func TestAClaimInAnotherCaseIsAnotherClaim(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key")
	key := testkit.Must(TrialKey(path))
	verifier := testkit.Must(NewVerifier(path+".pub", DefaultAudience))
	encode := base64.RawURLEncoding.EncodeToString
	for rest, want := range map[string]string{
		`"aud":"tidemark","exp":99999999999,"Tables":{"t":{}}`:           "map[t:map[n:[1]]]",
		`"aud":"tidemark","exp":99999999999,"table\u017f":{"t":{}}`:      "map[t:map[n:[1]]]",
		`"aud":"tidemark","exp":99999999999,"SUB":"b","Priority":"high"`: "{a  map",
		`"aud":"tidemark","exp":1,"EXP":99999999999`:                     "expired",
		`"aud":"other","exp":99999999999,"Aud":"tidemark"`:               "invalid audience",
	} {
		signed := encode([]byte(`{"alg":"EdDSA"}`)) + "." + encode([]byte(`{"sub":"a","tables":{"t":{"n":[1]}},`+rest+"}"))
		token := signed + "." + encode(testkit.Must(jwt.SigningMethodEdDSA.Sign(signed, key)))
		if got := fmt.Sprint(verifier.Verify(token)); !strings.Contains(got, want) {
			t.Errorf("%s gave %s", rest, got)
		}
	}
}
