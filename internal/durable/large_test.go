package durable

import (
	"bytes"
	"crypto/rand"
	"io"
	"os"
	"path/filepath"
	"testing"
)

func TestALargeFileIsReplacedWholeAndALinkKeepsTheOldOne(t *testing.T) {
	dir := t.TempDir()
	want := map[string][]byte{}
	for _, name := range []string{"link", "file"} {
		content := make([]byte, 2*uncacheStep+12345)
		_, _ = rand.Read(content)
		want[name] = content
		err := Replace(filepath.Join(dir, "file"), 0o600, func(w io.Writer) error {
			_, err := io.CopyBuffer(w, io.LimitReader(bytes.NewReader(content), int64(len(content))), make([]byte, 2*writeStep+1))
			return err
		})
		if err == nil && name == "link" {
			err = os.Link(filepath.Join(dir, "file"), filepath.Join(dir, name))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	for name, content := range want {
		if got, err := os.ReadFile(filepath.Join(dir, name)); err != nil || !bytes.Equal(got, content) {
			t.Errorf("%s has %d bytes that differ from the %d written: %v", name, len(got), len(content), err)
		}
	}
}
