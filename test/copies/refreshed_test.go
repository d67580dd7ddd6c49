package copies

import (
	"strings"
	"testing"
)

func TestAServerIsNotDrainedWhileItKeepsAnOrphanWhoseNameIsListedForOtherData(t *testing.T) {
	s := withOrphan(t)
	s.apply(`{"op":"add","table":"t","segment":"s","content":"other","replicas":["A"]}`)
	if out, err := s.command("drain", a); err == nil || !strings.Contains(out, `orphans that no table lists, such as "s"`) {
		t.Fatalf("drain: %v: %s", err, out)
	}
}
