package durable

import (
	"bytes"
	"crypto/rand"
	"io"
	"os"
	"path/filepath"
	"testing"
)

func TestAFileOfManyStepsIsWrittenWhole(t *testing.T) {
	path, content := filepath.Join(t.TempDir(), "file"), make([]byte, 5*writeStep+12345)
	_, _ = rand.Read(content)
	err := Replace(path, 0o600, func(w io.Writer) error {
		_, err := io.CopyBuffer(w, io.LimitReader(bytes.NewReader(content), int64(len(content))), make([]byte, 2*writeStep+1))
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	if got, err := os.ReadFile(path); err != nil || !bytes.Equal(got, content) {
		t.Errorf("read %d bytes that differ from the %d written: %v", len(got), len(content), err)
	}
}
