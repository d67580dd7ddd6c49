package bulk

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAnImportResumesOnlyTheStageOfTheSameBuild(t *testing.T) {
	for content, resumes := range map[string]bool{"": false, "1": true} {
		m := newRowModel(t.TempDir())
		workFrom := func(base uint64) uint64 {
			file := fmt.Sprintf(`{"table":"t","segment":"day","uri":"day","content":%q,"replicas":["x"]}`, content)
			im := testkit.Must(m.Import(t.Context(), strings.NewReader(file), client.ImportOptions{Base: base}, m.dir))
			defer im.Close()
			return im.work
		}
		first := workFrom(3)
		if workFrom(3) != first {
			t.Errorf("with content %q, a second run does not resume", content)
		}
		if got := workFrom(4) == first; got != resumes {
			t.Errorf("with content %q, whether a run from a later base resumes is %t", content, got)
		}
	}
}
