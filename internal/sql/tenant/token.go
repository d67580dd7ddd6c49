package tenant

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"golang.org/x/time/rate"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/sql/order"
)

// DefaultAudience is the `aud` of tokens, unless a gateway is given another.
const DefaultAudience = "tidemark"

// MaxToken is the longest token, in bytes.
const MaxToken = 60 << 10

const longestClient = 512

type claims struct {
	jwt.RegisteredClaims
	Priority client.Priority               `json:"priority,omitempty"`
	Tables   map[string]map[string][]value `json:"tables"`
}

// UnmarshalJSON takes claims by their exact names. encoding/json would take an unknown "Tables" for "tables".
func (c *claims) UnmarshalJSON(text []byte) error {
	var given map[string]json.RawMessage
	if err := json.Unmarshal(text, &given); err != nil {
		return err
	}
	known := map[string]any{"sub": &c.Subject, "aud": &c.Audience, "exp": &c.ExpiresAt, "nbf": &c.NotBefore, "priority": &c.Priority, "tables": &c.Tables}
	for name, field := range known {
		if raw, ok := given[name]; ok {
			if err := json.Unmarshal(raw, field); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
	}
	return nil
}

// value is a JSON string, integer or boolean, as text.
type value string

var bareValue = regexp.MustCompile(`^(-?\d+|true|false)$`)

func (v *value) UnmarshalJSON(text []byte) error {
	if text[0] == '"' {
		return json.Unmarshal(text, (*string)(v))
	}
	if !bareValue.Match(text) {
		return errors.New("a filter's values must be strings, integers or booleans")
	}
	*v = value(text)
	return nil
}

// Validate is called by the library, once the signature is good.
func (c *claims) Validate() error {
	switch {
	case c.Subject == "" || len(c.Subject) > longestClient:
		return fmt.Errorf("sub must name the client, in at most %d bytes", longestClient)
	case !slices.Contains([]client.Priority{"", client.Low, client.Normal, client.High}, c.Priority):
		return errors.New("priority must be low, normal or high")
	case len(c.Tables) == 0:
		return errors.New("tables must name a table")
	}
	for table, filter := range c.Tables {
		// An issuer's missing value must not open a whole table.
		if filter == nil {
			return fmt.Errorf("table %q has null for its filter: {} shows every row", table)
		}
		for column, values := range filter {
			if len(values) == 0 {
				return fmt.Errorf("table %q has no values for %q", table, column)
			}
		}
	}
	return nil
}

// Verifier checks tokens.
type Verifier struct {
	parser     *jwt.Parser
	keysFile   string
	complaints rate.Sometimes
}

// NewVerifier accepts tokens for an audience that are signed for any public key in a PEM file.
func NewVerifier(keysFile, audience string) (*Verifier, error) {
	if _, err := readPublicKeys(keysFile); err != nil {
		return nil, err
	}
	methods := []string{"EdDSA", "ES256", "ES384", "ES512", "RS256", "RS384", "RS512", "PS256", "PS384", "PS512"}
	parser := jwt.NewParser(jwt.WithValidMethods(methods), jwt.WithExpirationRequired(), jwt.WithAudience(audience))
	return &Verifier{parser: parser, keysFile: keysFile, complaints: rate.Sometimes{Interval: time.Minute}}, nil
}

// keys reads the file each time. Keys that were kept in case it broke would outlive an attempt to remove them.
func (v *Verifier) keys() ([]jwt.VerificationKey, error) {
	keys, err := readPublicKeys(v.keysFile)
	if err != nil {
		v.complaints.Do(func() { slog.Error("every token is refused until --token-keys is mended", "error", err) })
		return nil, errors.New("the gateway cannot read its keys, and its log says why")
	}
	return keys, nil
}

// lacksKey reports whether the file has lost the key of a token that was good by the keys that it had before.
func (v *Verifier) lacksKey(token *jwt.Token, before []jwt.VerificationKey) bool {
	keys, err := v.keys()
	if err != nil {
		return true
	}
	signed := token.Raw[:strings.LastIndexByte(token.Raw, '.')]
	verifies := func(key jwt.VerificationKey) bool { return token.Method.Verify(signed, token.Signature, key) == nil }
	return !reflect.DeepEqual(keys, before) && !slices.ContainsFunc(keys, verifies)
}

// Verify returns what a token gives.
func (v *Verifier) Verify(token string) (*Grant, error) {
	if len(token) > MaxToken {
		return nil, fmt.Errorf("the token is over the limit of %d KiB", MaxToken>>10)
	}
	var c claims
	var keys []jwt.VerificationKey
	parsed, err := v.parser.ParseWithClaims(strings.TrimSpace(token), &c, func(*jwt.Token) (_ any, err error) {
		keys, err = v.keys()
		return jwt.VerificationKeySet{Keys: keys}, err
	})
	if err != nil {
		return nil, err
	}
	tables := map[string]order.Filter{}
	for table, filter := range c.Tables {
		tables[table] = convert[string](filter)
	}
	keyIsGone := func() bool { return v.lacksKey(parsed, keys) }
	return &Grant{Client: c.Subject, Priority: c.Priority, Tables: tables, Expiry: c.ExpiresAt.Time, keyIsGone: keyIsGone}, nil
}

// Sign makes a token.
func Sign(key ed25519.PrivateKey, audience string, g *Grant) (string, error) {
	c := &claims{Priority: g.Priority, Tables: map[string]map[string][]value{}}
	c.RegisteredClaims = jwt.RegisteredClaims{Subject: g.Client, Audience: []string{audience}, ExpiresAt: jwt.NewNumericDate(g.Expiry)}
	for table, filter := range g.Tables {
		c.Tables[table] = convert[value](filter)
	}
	if err := c.Validate(); err != nil {
		return "", err
	}
	return jwt.NewWithClaims(jwt.SigningMethodEdDSA, c).SignedString(key)
}

func convert[To, From ~string](filter map[string][]From) map[string][]To {
	converted := map[string][]To{}
	for column, values := range filter {
		converted[column] = make([]To, len(values))
		for i, value := range values {
			converted[column][i] = To(value)
		}
	}
	return converted
}
