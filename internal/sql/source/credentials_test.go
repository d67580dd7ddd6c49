package source

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
)

func TestARoleIsAssumedWithTheTokenThatItsFileHasNow(t *testing.T) {
	const role = "arn:aws:iam::1:role/reader"
	signatures := make(chan string, 1)
	// It is both STS and S3. Its keys are named for the token, and have always expired.
	mock := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		key, known := map[string]string{"first": "key-1", "second": "key-2"}[r.FormValue("WebIdentityToken")]
		switch {
		case r.Method != http.MethodPost:
			signatures <- r.Header.Get("X-Amz-Security-Token") + " " + r.Header.Get("Authorization")
		case !known || r.FormValue("RoleArn") != role:
			http.Error(w, "<Error><Code>AccessDenied</Code><Message>not trusted</Message></Error>", http.StatusForbidden)
		default:
			fmt.Fprintf(w, `<AssumeRoleWithWebIdentityResponse xmlns="https://sts.amazonaws.com/doc/2011-06-15/"><AssumeRoleWithWebIdentityResult><Credentials>
				<AccessKeyId>%s</AccessKeyId><SecretAccessKey>s</SecretAccessKey><SessionToken>session</SessionToken><Expiration>2001-01-01T00:00:00Z</Expiration>
				</Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>`, key)
		}
	}))
	defer mock.Close()
	file := filepath.Join(t.TempDir(), "token")
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL_S3": mock.URL, "AWS_ENDPOINT_URL_STS": mock.URL, "AWS_REGION": "eu-west-1", "AWS_ROLE_ARN": role, "AWS_WEB_IDENTITY_TOKEN_FILE": file,
		"AWS_ACCESS_KEY_ID": "", "AWS_SECRET_ACCESS_KEY": "", "AWS_SHARED_CREDENTIALS_FILE": os.DevNull,
	} {
		t.Setenv(name, value)
	}
	client := testkit.Must(newS3())
	ask := func(token string) string {
		testkit.Check(os.WriteFile(file, []byte(token), 0o600))
		if _, err := client.BucketExists(t.Context(), "lake"); err != nil {
			return err.Error()
		}
		return <-signatures
	}
	for _, step := range [][2]string{{"first", "session AWS4-HMAC-SHA256 Credential=key-1/"}, {"foreign", "not trusted"}, {"second", "Credential=key-2/"}} {
		if got := ask(step[0]); !strings.Contains(got, step[1]) {
			t.Errorf("the %s token gave %q, want %q", step[0], got, step[1])
		}
	}
}
