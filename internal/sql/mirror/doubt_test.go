package mirror

import (
	"testing"

	"github.com/tidemark/tidemark/internal/synced"
)

func TestOnlyAPassThatWorksOutTheColumnsEndsADoubtOfThem(t *testing.T) {
	p, _ := newWatcher(t)
	p.mark = synced.MarkIn(p.settings).WithDoubt()
	for _, found := range []synced.Trouble{{State: synced.Stuck, Why: "the disk failed"}, {State: synced.Behind, Why: "a file has gone"}, {}} {
		if p.mark = p.nextMark(found, ""); p.mark.State == "" {
			t.Fatalf("a look that found %+v leaves %v", found, p.mark)
		}
	}
	if again := p.nextMark(synced.Trouble{}, ""); again != p.mark {
		t.Errorf("%v became %v", p.mark, again)
	}
	p.settings[synced.SettingMark], p.occasion = p.mark.String(), explicit
	p.want(t, 20)
	if mark := synced.MarkIn(p.settings); mark.State != "" || mark.Doubted {
		t.Errorf("a run leaves %v", mark)
	}
}
