package importer_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/importer"
	"github.com/tidemark/tidemark/internal/store/ops"
	"github.com/tidemark/tidemark/internal/testkit"
)

var numberForms = map[string]string{
	`{"op":"cover","table":"h","from":1799020800000,"to":1799107200000.0}`:                                              `{"ops":[{"op":"cover","table":"h","from":"1799020800000","to":"1799107200000"}]}`,
	`{"op":"add","table":"t","segment":"52.0","start":9007199254740993.0,"partition":1.0,"rows":52.0,"replicas":["a"]}`: `{"ops":[{"op":"add","table":"t","segment":"52.0","start":9007199254740993,"partition":1,"rows":52,"replicas":["a"]}]}`,
	`{"if_version":3.0,"ops":[{"op":"table","table":"t","settings":{"quota_qps":2.5,"x_a":null}}]}`:                     `{"ops":[{"op":"table","table":"t","settings":{"quota_qps":"2.5","x_a":""}}],"if_version":3}`,
}

func readChanges(dir, text string) ([]*importer.Change, error) {
	path := filepath.Join(dir, "changes")
	testkit.Check(os.WriteFile(path, []byte(text), 0o600))
	return importer.ReadChanges(path)
}

func TestAChangeFileTakesTheNumbersThatTheStoreTakes(t *testing.T) {
	for text, want := range numberForms {
		changes, err := readChanges(t.TempDir(), text)
		if err != nil {
			t.Errorf("%s: %v", text, err)
		} else if got := string(testkit.Must(json.Marshal(changes[0].Change))); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestAChangeFileKeepsAReplicaSwitchedOff(t *testing.T) {
	const put = `{"op":"put","table":"t","segment":"s","replicas":["a"],"offline":["b"],"switched_off":true}`
	changes := testkit.Must(readChanges(t.TempDir(), put))
	if sent := string(testkit.Must(json.Marshal(changes[0].Ops[0]))); sent != put {
		t.Errorf("it sends %s", sent)
	}
}

// A file is refused in the store's words, or what is sent means what it said.
func FuzzChangeFile(f *testing.F) {
	for text := range numberForms {
		f.Add(text)
	}
	f.Add(`[{"op":"drop","table":"t","segment":"s"}]`)
	f.Add("{\"at_ms\":5,\"ops\":[{\"op\":\"server\",\"server\":\"a\",\"zone\":\"\"}]}\n{\"ops\":[{\"op\":\"drain\",\"server\":\"a\"}]}")
	f.Add(`{"ops":[{"op":"replace","table":"t","drop":["a"],"add":[{"segment":"b","content":"c","uri":"u","offline":["x"]}]}]}`)
	f.Add(`{"ops":[{"op":"server","server":"a","state":"up","address":""}]}`)
	f.Add(`{"ops":[{"op":"table","table":"t","settings":{}}]}`)
	dir := f.TempDir()
	f.Fuzz(func(t *testing.T, text string) {
		changes, err := readChanges(dir, text)
		if err != nil {
			if strings.Contains(err.Error(), "json: cannot") && !strings.Contains(text, "json: cannot") {
				t.Fatalf("refused in Go's words: %v", err)
			}
			return
		}
		for _, c := range changes {
			body := testkit.Must(json.Marshal(c.Change))
			sent, err := ops.Parse(body)
			if err != nil {
				t.Fatalf("%s would be sent, and refused: %v", body, err)
			}
			if said, err := ops.Parse([]byte(text)); err == nil && said.Hash != sent.Hash {
				t.Fatalf("%s would be sent, which means something else", body)
			}
		}
	})
}
