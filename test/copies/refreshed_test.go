package copies

import (
	"strings"
	"testing"
)

func TestAServerIsNotDrainedWhileItKeepsAnOrphanWhoseNameIsListedForOtherData(t *testing.T) {
	s := withOrphan(t)
	s.apply(`{"op":"server","server":"ext","state":"up"}`, `{"op":"add","table":"t","segment":"s","content":"other","replicas":["ext"]}`)
	if out, err := s.command("drain", a); err == nil || !strings.Contains(out, `orphan that no table lists, segment "s"`) {
		t.Fatalf("drain: %v: %s", err, out)
	}
}
