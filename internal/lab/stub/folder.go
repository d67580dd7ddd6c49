package stub

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"github.com/tidemark/tidemark/internal/protocol/holdings"
)

// MakesUpRows has the holder leave the folder unmarked. See [checkFolder].
func (*shelf) MakesUpRows() {}

// Backing is what the holder tells the store.
func (s *shelf) Backing() holdings.Backing {
	if s.byDefault {
		return holdings.DefaultStub
	}
	return ""
}

// checkFolder refuses a folder that a real engine has used. In that engine's place, a stub
// would confirm every load, so real copies would be unloaded, and it would make up the answers.
func checkFolder(dir string) error {
	has := func(name string) bool {
		_, err := os.Stat(filepath.Join(dir, name))
		return err == nil
	}
	// The holder reports a file that cannot be read.
	var holder struct{ Engine bool }
	text, _ := os.ReadFile(filepath.Join(dir, "holder.json"))
	_ = json.Unmarshal(text, &holder)
	// Earlier releases left no mark. But a stub writes its journal before the holder writes anything.
	if holder.Engine || has("sidecar.db") || has("holder.json") && !has(journalFile) {
		return fmt.Errorf("%s is a real engine's folder, and a stub would make up its data: give --engine, or run that engine's program", dir)
	}
	return nil
}
