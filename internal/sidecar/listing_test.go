package sidecar

import (
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/client"
)

func TestProgressIsReadForGrowingIDsAlone(t *testing.T) {
	for text, want := range map[string]string{
		`{"1":1799236801234,"2":1799236801234.9,"3":"x"}`: "map[1:1799236801234 2:1799236801234] false",
		`{"1":null,"2":-5}`: "map[2:0] false",
		`{"1":1e300}`:       "map[1:9007199254740992] false",
		`null`:              "map[] false",
		`{"1":"soon"}`:      "map[] true",
		`1799236801234`:     "map[] true",
	} {
		times, err := new(engine).progressByID([]byte(text), setOf([]uint64{1, 2}))
		if got := fmt.Sprint(times, err != nil); got != want {
			t.Errorf("%s gave %s, want %s", text, got, want)
		}
	}
}

func TestTheCatalogRemembersThatASegmentIsGrowing(t *testing.T) {
	dir, r := t.TempDir(), client.SegmentInfo{ID: 1, Table: "t", Name: "a", Growing: true}
	c, err := openCatalog(dir)
	must(t, err)
	must(t, c.put([]client.SegmentInfo{r}))
	must(t, c.close())
	c, err = openCatalog(dir)
	must(t, err)
	defer c.close()
	s, err := newStorage(t.Context(), new(engine), c, "")
	must(t, err)
	if got, _ := s.Lookup(1); got != r || !c.has(r) {
		t.Errorf("it has %+v, want %+v", got, r)
	}
	must(t, c.remove([]uint64{1}))
	if c.has(r) {
		t.Error("it is not removed")
	}
}
