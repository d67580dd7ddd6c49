package tenant

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/tidemark/tidemark/internal/testkit"
)

func TestOneFileMayMixKindsOfKeys(t *testing.T) {
	newKeys := func() map[string]crypto.Signer {
		key := testkit.Must(rsa.GenerateKey(rand.Reader, 2048))
		on := func(curve elliptic.Curve) crypto.Signer { return testkit.Must(ecdsa.GenerateKey(curve, rand.Reader)) }
		return map[string]crypto.Signer{"RS256": key, "PS384": key, "ES256": on(elliptic.P256()), "ES512": on(elliptic.P521())}
	}
	known, foreign, path := newKeys(), newKeys(), filepath.Join(t.TempDir(), "keys")
	var file []byte
	for _, key := range known {
		file = append(file, pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: testkit.Must(x509.MarshalPKIXPublicKey(key.Public()))})...)
	}
	testkit.Check(os.WriteFile(path, file, 0o600))
	verifier := testkit.Must(NewVerifier(path, DefaultAudience))
	for method, key := range known {
		verify := func(key crypto.Signer, life time.Duration) error {
			c := jwt.MapClaims{"sub": "a", "aud": DefaultAudience, "exp": time.Now().Add(life).Unix(), "tables": map[string]struct{}{"t": {}}}
			_, err := verifier.Verify(testkit.Must(jwt.NewWithClaims(jwt.GetSigningMethod(method), c).SignedString(key)))
			return err
		}
		if good, expired, forged := verify(key, time.Hour), verify(key, -time.Second), verify(foreign[method], time.Hour); good != nil || expired == nil || forged == nil {
			t.Errorf("%s: a good token gave %v, an expired one %v, and another key's %v", method, good, expired, forged)
		}
	}
}
