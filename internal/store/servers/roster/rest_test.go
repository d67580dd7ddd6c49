package roster

import (
	"testing"
	"time"
)

// An entry outlasts its copy by two cycles: its server is asked after one revision, and the next reads the answer.
func TestRevisionsKeepUpWithSteadyWriters(t *testing.T) {
	const grace, aSecond, anEntry = 30 * time.Second, 8000, 15 * time.Microsecond
	life := grace
	for range 20 {
		entries := int(life.Seconds() * aSecond)
		took := time.Duration(entries) * anEntry
		if life = grace + 2*(took+restAfter(took, true, grace)); life > 2*grace {
			t.Fatalf("an entry lasts %v", life)
		}
	}
}

func TestARevisionThatFindsNothingToDoTakesAFifthOfACoreAtMost(t *testing.T) {
	if rest := restAfter(5*time.Second, false, 30*time.Second); rest < 20*time.Second {
		t.Errorf("a revision of 5 s rests %v", rest)
	}
}
