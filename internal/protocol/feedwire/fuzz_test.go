package feedwire

import (
	"bytes"
	"encoding/binary"
	"runtime"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// The fuzzers seal their input, or little would get past the checksum. They also
// try it as it is.

func sealed(magic string, body []byte) []byte {
	return append([]byte(magic), seal(append(make([]byte, headerSize), body...))...)
}

// bounded fails if read takes memory out of proportion to its input, as it would
// by trusting a length.
func bounded(t *testing.T, input int, read func()) {
	t.Helper()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	read()
	runtime.ReadMemStats(&after)
	if took := after.TotalAlloc - before.TotalAlloc; took > uint64(8<<20+256*input) {
		t.Errorf("%d bytes of input took %d of memory", input, took)
	}
}

func FuzzAStreamOfFrames(f *testing.F) {
	var all []byte
	for _, m := range samples() {
		all = append(all, Encode(m)...)
		f.Add(Encode(m))
	}
	f.Add(all)
	f.Fuzz(func(t *testing.T, input []byte) {
		stream := slices.Clone(input)
		for rest := stream; len(rest) > headerSize; {
			end := headerSize + int(binary.BigEndian.Uint32(rest))
			if end > len(rest) {
				break
			}
			rest = rest[len(seal(rest[:end])):]
		}
		for _, r := range []*bytes.Reader{bytes.NewReader(input), bytes.NewReader(stream)} {
			bounded(t, len(input), func() {
				for {
					m, err := Read(r, MaxFromMember, nil)
					if err != nil {
						return
					}
					if again, err := read(Encode(m)); err != nil || !same(m, again) {
						t.Errorf("%+v came back as %+v, %v", m, again, err)
					}
				}
			})
		}
	})
}

func FuzzFloor(f *testing.F) {
	f.Add(EncodeFloor("store", Floor{Position: position}))
	f.Add(EncodeFloor("store", Floor{Position: position})[len(floorMagic)+headerSize:])
	f.Fuzz(func(t *testing.T, input []byte) {
		for _, file := range [][]byte{input, sealed(floorMagic, input)} {
			var floor Floor
			var err error
			bounded(t, len(file), func() { floor, err = DecodeFloor(file, "store") })
			if err != nil && floor != (Floor{}) || err == nil && !bytes.Contains(file, []byte("store")) {
				t.Errorf("got %v, %v", floor, err)
			}
			if again, _ := DecodeFloor(EncodeFloor("store", floor), "store"); again != floor {
				t.Errorf("%v came back as %v", floor, again)
			}
		}
	})
}

func FuzzCheckpoint(f *testing.F) {
	segments := []placement.Segment{{ID: 1, Name: "s", End: 1, Online: []placement.ServerID{0}}}
	s := testkit.Must(placement.Empty(0).Seal(&placement.Delta{
		Servers: []placement.Server{{Name: "server"}},
		Tables:  []placement.TableDelta{{Name: "a", Put: segments}, {Name: "b", Put: segments}},
	}))
	for _, tables := range [][]string{nil, {"a"}} {
		var file bytes.Buffer
		label := Label{Identity: "store", Position: logentry.Genesis("store", s.Version()), Tables: tables}
		testkit.Check(WriteCheckpoint(&file, label, s))
		end := len(label.encode(checkpointMagic))
		f.Add(file.Bytes()[len(checkpointMagic)+headerSize:end], file.Bytes()[end:], len(tables) > 0)
	}
	f.Fuzz(func(t *testing.T, label, snapshot []byte, some bool) {
		var tables []string
		if some {
			tables = []string{"a"}
		}
		for _, file := range [][]byte{slices.Concat(sealed(checkpointMagic, label), snapshot), slices.Concat([]byte(checkpointMagic), label, snapshot)} {
			var at logentry.Position
			var got *placement.Snapshot
			var err error
			bounded(t, len(file), func() { at, got, err = ReadCheckpoint(bytes.NewReader(file), "store", tables) })
			if err != nil {
				continue
			}
			if got.Version() != at.Version || got.Verify() != nil || !got.Follows("a") || !some && !got.Follows("b") {
				t.Fatalf("it took a checkpoint that is damaged, or not what was asked for")
			}
			var again bytes.Buffer
			testkit.Check(WriteCheckpoint(&again, Label{Identity: "store", Position: at, Tables: tables}, got))
			if at2, got2, err := ReadCheckpoint(&again, "store", tables); err != nil || at2 != at || got2.Digest() != got.Digest() {
				t.Fatalf("it cannot be handed on: %v", err)
			}
		}
	})
}
