package tenant

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/golang-jwt/jwt/v5"
)

// readPEM returns a file's blocks, which must be at least one, and all of one kind.
func readPEM(path, kind string) (blocks [][]byte, _ error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	text = bytes.ReplaceAll(text, []byte("\uFEFF"), nil) // A byte order mark would hide the block after it.
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != kind {
			return nil, fmt.Errorf("%s holds a %s, and may hold only a %s", path, block.Type, kind)
		}
		blocks = append(blocks, block.Bytes)
	}
	if len(blocks) == 0 || len(blocks) != bytes.Count(text, []byte("-----BEGIN")) {
		return nil, fmt.Errorf("%s must be PEM in UTF-8, with each key whole, from -----BEGIN %s-----", path, kind)
	}
	return blocks, nil
}

func readPublicKeys(path string) (keys []jwt.VerificationKey, _ error) {
	blocks, err := readPEM(path, "PUBLIC KEY")
	for _, block := range blocks {
		key, err := x509.ParsePKIXPublicKey(block)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		keys = append(keys, key)
	}
	return keys, err
}

// TrialKey reads a signing key. If there is no such file it makes one, and the public key beside it, with .pub added to the name.
func TrialKey(path string) (ed25519.PrivateKey, error) {
	blocks, err := readPEM(path, "PRIVATE KEY")
	if errors.Is(err, fs.ErrNotExist) {
		return writeKeys(path)
	} else if err != nil {
		return nil, err
	}
	parsed, err := x509.ParsePKCS8PrivateKey(blocks[0])
	key, ok := parsed.(ed25519.PrivateKey)
	if err != nil || !ok {
		return nil, fmt.Errorf("%s is not an Ed25519 key", path)
	}
	return key, nil
}

func writeKeys(path string) (ed25519.PrivateKey, error) {
	public, private, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	// Neither can fail for this kind of key.
	publicDER, _ := x509.MarshalPKIXPublicKey(public)
	privateDER, _ := x509.MarshalPKCS8PrivateKey(private)
	if err := writeNew(path+".pub", "PUBLIC KEY", publicDER, 0o644); err != nil {
		return nil, err
	}
	return private, writeNew(path, "PRIVATE KEY", privateDER, 0o600)
}

// writeNew never replaces a key that may be in use.
func writeNew(path, kind string, der []byte, mode fs.FileMode) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	return errors.Join(pem.Encode(file, &pem.Block{Type: kind, Bytes: der}), file.Close())
}
