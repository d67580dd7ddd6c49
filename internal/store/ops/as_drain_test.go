package ops

import "testing"

func TestADrainIsKnownHoweverItIsSpelled(t *testing.T) {
	for body, want := range map[string]bool{
		`{"ops":[{"op":"drain","server":"a"}]}`:                             true,
		` { "id":"x", "\u006fps" : [ {"server":"a", "op":"dr\u0061in"} ] }`: true,
		`{"ops":[{"op":"retire_server","server":"drain"}]}`:                 false,
		`{"ops":[{"op":"drain","server":"a"},{"op":"drain","server":"b"}]}`: false,
		`{"ops":[{"op":"drain","server":"a"}],"unknown":1}`:                 false,
		`{"ops":[{"op":"drain"`:                                             false,
		`{"ops":[]}`:                                                        false,
		``:                                                                  false,
	} {
		if change, is := AsDrain([]byte(body)); is != want || is && change.Ops[0].Server != "a" {
			t.Errorf("%s: got %+v, %v", body, change, is)
		}
	}
}
