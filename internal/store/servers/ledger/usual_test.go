package ledger

import (
	"math"
	"math/rand"
	"reflect"
	"testing"
	"testing/quick"

	"pgregory.net/rapid"

	"github.com/tidemark/tidemark/placement"
)

func TestUsualFactsAreReadAsEncodingJSONReadsThem(t *testing.T) {
	text := rapid.OneOf(rapid.StringOf(rapid.SampledFrom([]rune(`ab1{}[],:"\<é`))), rapid.StringMatching(`[a-z{},]{1,8}`), rapid.Just(`a","name":"b`), rapid.Just("\xff"))
	number := rapid.OneOf(rapid.Uint64(), rapid.Just[uint64](math.MaxUint64))
	server := rapid.Map(rapid.Uint32Max(placement.MaxServerID), func(n uint32) placement.ServerID { return placement.ServerID(n) })
	seldom := rapid.Map(rapid.IntRange(0, 5), func(n int) bool { return n == 5 })
	heir := rapid.Custom(func(t *rapid.T) successor {
		return successor{Ref: Ref{Table: text.Draw(t, "table"), Name: text.Draw(t, "name"), ID: number.Draw(t, "id")}, Growing: seldom.Draw(t, "growing")}
	})
	rapid.Check(t, func(t *rapid.T) {
		same := func(fact string, got, want any) {
			if !reflect.DeepEqual(got, want) {
				t.Fatalf("%s is read as %+v, want %+v", fact, got, want)
			}
		}
		entry := encode(Entry{
			Servers: rapid.SliceOfN(server, 0, 5).Draw(t, "on"), Ends: rapid.SliceOfN(number, 0, 3).Draw(t, "ends"), Waived: seldom.Draw(t, "waived"),
		})
		list, run := encode(rapid.SliceOfN(heir, 0, 3).Draw(t, "list")), encode(Run{text.Draw(t, "incarnation"), number.Draw(t, "since")})
		same(entry, decodeEntry(entry), decode[Entry](entry))
		same(list, decodeSuccessors(list), decode[[]successor](list))
		same(run, decodeRun(run), decode[Run](run))
		same("no fact", []any{decodeEntry(""), decodeSuccessors(""), decodeRun("")}, []any{Entry{}, []successor(nil), Run{}})
	})
}

func TestUsualFactsAreReadWithAnAllocationForEachList(t *testing.T) {
	entry, run := encode(Entry{Servers: []placement.ServerID{1, 2, 3}, Ends: []placement.Version{4}}), encode(Run{"x", 5})
	list := encode([]successor{{Ref: Ref{Table: "t", Name: "a", ID: 6}}, {Ref: Ref{Table: "t", Name: "b", ID: 7}}})
	if n := testing.AllocsPerRun(100, func() { decodeEntry(entry); decodeSuccessors(list); decodeRun(run) }); n > 3 {
		t.Errorf("%v allocations", n)
	}
}

// It goes by the type's fields, so that one which is added cannot be left out of the record.
func TestEntriesAreWrittenAsEncodingJSONWritesThem(t *testing.T) {
	random := rand.New(rand.NewSource(1))
	for _, usual := range []Entry{{}, {Servers: []placement.ServerID{3}}, {Servers: []placement.ServerID{0, 5}, Ends: []placement.Version{4, math.MaxUint64}}} {
		for _, field := range reflect.VisibleFields(reflect.TypeFor[Entry]()) {
			for i := 0; i < 10 && field.IsExported(); i++ {
				e := usual
				value, _ := quick.Value(field.Type, random)
				reflect.ValueOf(&e).Elem().FieldByIndex(field.Index).Set(value)
				if got, want := encodeEntry(&e), encode(e); got != want {
					t.Fatalf("with %s it is written as %s, want %s", field.Name, got, want)
				}
			}
		}
	}
}

func TestAUsualEntryIsWrittenWithAnAllocationForItsKeyAndItsValue(t *testing.T) {
	e := Entry{Ref: Ref{Table: "events", Name: "s", ID: 1000}, Version: 2000, Servers: []placement.ServerID{1, 2, 3}, Ends: []placement.Version{2000}}
	var fact placement.Fact
	if n := testing.AllocsPerRun(100, func() { fact = e.Fact() }); n > 2 {
		t.Errorf("%v allocations", n)
	}
	if want := "leaving/copy/6:events1:s1000:0:2000:"; fact.Key != want {
		t.Errorf("its key is %q, want %q", fact.Key, want)
	}
}
