package pagetest

import (
	"slices"
	"testing"
)

func TestCommandsAreToldFromTheirOutput(t *testing.T) {
	got := parse("```sh\n$ no\n```\n```console\n$ a\n    b\n n\n    6\n$ c <<'END'\nd\nEND\ne\n$ f\n```\n")
	want := []step{{"a\n    b\n", " n\n    6\n"}, {"c <<'END'\nd\nEND\n", "e\n"}, {"f\n", ""}}
	if len(got) != 1 || !slices.Equal(got[0], want) {
		t.Errorf("got %q", got)
	}
}

func TestOnlyWhatThePageShowsIsAccepted(t *testing.T) {
	for _, c := range []struct {
		shown, output string
		failed, want  bool
	}{
		{"", "anything", false, true},
		{"", "", true, false},
		{`{"version":3,…"rows":100}`, `{"version":41,"stale":false,"rows":100}`, false, true},
		{`{"version":3,…"rows":100}`, `{"version":3,"rows":52}`, false, false},
		{"complete", "incomplete", false, false},
		{"1", "10", false, false},
		{"Version 3, digest", "Version 4, digest", false, true},
		{"tidemark: no", "tidemark: no", true, true},
		{"tidemark: no", "tidemark: no", false, false},
	} {
		if got := (step{shown: c.shown}).accepts(c.output, c.failed); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
