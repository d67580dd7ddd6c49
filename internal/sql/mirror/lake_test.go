package mirror

import (
	"os"
	"testing"

	"github.com/tidemark/tidemark/internal/store/upgrade"
	"github.com/tidemark/tidemark/internal/synced"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAnIcebergFolderIsReadOnlyOnSomeonesWord(t *testing.T) {
	p, folder := newPass(t)
	p.view.format = upgrade.Format7
	testkit.Check(os.Mkdir(folder.URI("metadata"), 0o750))
	testkit.Check(os.WriteFile(folder.URI("metadata/00000-a.metadata.json"), []byte(`{"format-version": 2, "location": "/t",
		"schemas": [{"type": "struct", "fields": [{"id": 1, "name": "n", "required": false, "type": "long"}]}]}`), 0o600))
	p.cfg.NewestMetadata = Tables{"another"}
	p.wantHeld(t, "give --catalog, or --newest-metadata t ")
	if _, err := p.try(t.Context()); p.troubleOf(err).State != synced.Behind {
		t.Errorf("it is marked %+v", p.troubleOf(err))
	}
	p.cfg.NewestMetadata = Tables{"t"}
	p.want(t, 0)
}
