package router

import "testing"

func TestAStreamedResultIsPutOnOneLine(t *testing.T) {
	data := []byte("[\r\n  1,\r  2\n]")
	p := &passage{streamed: new(streamed)}
	if err := p.check(data); err != nil || string(data) != "[    1,   2 ]" {
		t.Errorf("got %q, %v", data, err)
	}
}
