package router

import "testing"

func TestANameThatWouldSpoilEveryAnswerIsRefused(t *testing.T) {
	if cfg := (Config{Name: "r\xff"}); cfg.complete() == nil {
		t.Error("a name that is not UTF-8 was taken")
	}
}
