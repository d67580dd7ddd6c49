package stub

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAStubRefusesTheFolderOfARealEngine(t *testing.T) {
	stopped, stop := context.WithCancel(t.Context())
	stop()
	runStub := func(dir string) error {
		return Run(stopped, Config{Config: dataserver.Config{Name: "s", Identity: "store", Stores: []string{"http://127.0.0.1:1"}, Dir: dir}})
	}
	write := func(name, content string) func(string) {
		return func(dir string) { testkit.Check(os.WriteFile(filepath.Join(dir, name), []byte(content), 0o600)) }
	}
	stub := func(dir string) { testkit.Check(runStub(dir)) }
	engine := func(dir string) {
		storage := open(t.TempDir()).shelf
		defer storage.close()
		testkit.Must(client.NewHolder(client.HolderConfig{
			Name: "s", Identity: "store", Stores: []string{"http://127.0.0.1:1"}, Dir: dir, Address: "127.0.0.1:1", Storage: struct{ client.Storage }{storage},
		}))
	}
	for name, history := range map[string][]func(dir string){
		"an engine's":                         {engine},
		"an engine's, once a stub's":          {stub, stub, engine},
		"an earlier engine's":                 {write("holder.json", `{"format":1,"identity":"store","server":"s"}`)},
		"an earlier sidecar's, once a stub's": {stub, write("sidecar.db", "")},
	} {
		dir := t.TempDir()
		for _, use := range history {
			use(dir)
		}
		for range 2 {
			if err := runStub(dir); err == nil || !strings.Contains(err.Error(), "--engine") {
				t.Errorf("%s: got %v", name, err)
			}
		}
	}
}

func TestAStubStartsOnceItsDamagedJournalIsReplacedAsAdvised(t *testing.T) {
	stopped, stop := context.WithCancel(t.Context())
	stop()
	dir := t.TempDir()
	startWith := func(journal string) error {
		testkit.Check(os.WriteFile(filepath.Join(dir, journalFile), []byte(journal), 0o600))
		return Run(stopped, Config{Config: dataserver.Config{Name: "s", Identity: "store", Stores: []string{"http://127.0.0.1:1"}, Dir: dir}})
	}
	testkit.Check(startWith(journalMagic))
	if err := startWith("damaged"); err == nil || !strings.Contains(err.Error(), "put an empty file in its place") {
		t.Fatalf("got %v", err)
	}
	if err := startWith(""); err != nil {
		t.Fatal(err)
	}
}
