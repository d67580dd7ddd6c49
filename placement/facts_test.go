package placement

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
	"pgregory.net/rapid"
)

func throughCheckpoint(s *Snapshot) *Snapshot {
	var b bytes.Buffer
	testkit.Must(s.WriteTo(&b))
	return testkit.Must(Read(&b, nil))
}

func TestFactsMatchAPlainMapThroughDeltasAndCheckpoints(t *testing.T) {
	key := rapid.StringMatching(`[ab/]{1,4}`)
	value := rapid.SampledFrom([]string{"", "x", "y", strings.Repeat("z", chunkTarget)})
	edit := rapid.Custom(func(t *rapid.T) Fact { return Fact{key.Draw(t, "key"), value.Draw(t, "value")} })
	rapid.Check(t, func(t *rapid.T) {
		leader, member, router := Empty(0), Empty(0), Empty(0).WithoutOrigins()
		model := map[string]string{}
		versions := map[*Snapshot]map[string]string{}
		for _, edits := range rapid.SliceOfN(rapid.SliceOf(edit), 1, 8).Draw(t, "deltas") {
			d := &Delta{Facts: edits}
			leader = testkit.Must(leader.Seal(d))
			sent := testkit.Must(DecodeDelta(testkit.Must(d.AppendBinary(nil))))
			member, router = throughCheckpoint(testkit.Must(member.Apply(sent))), testkit.Must(router.Apply(sent))
			for _, e := range edits {
				model[e.Key] = e.Value
			}
			versions[leader], versions[member] = maps.Clone(model), maps.Clone(model)
			versions[router], versions[leader.WithoutOrigins()] = nil, nil
		}
		prefix := rapid.StringMatching(`[ab/]{0,2}`).Draw(t, "prefix")
		for s, model := range versions {
			var got, want []Fact
			for k, v := range s.Facts(prefix) {
				got = append(got, Fact{k, v})
			}
			for _, k := range slices.Sorted(maps.Keys(model)) {
				if strings.HasPrefix(k, prefix) && model[k] != "" {
					want = append(want, Fact{k, model[k]})
				}
			}
			if err := s.Verify(); err != nil || !slices.Equal(got, want) || s.Fact(prefix) != model[prefix] {
				t.Fatalf("version %d has %.8q, want %.8q: %v", s.Version(), got, want, err)
			}
		}
	})
}

// The tree is three levels deep, so its nodes are split, merged and borrowed from.
func TestFactsStayAsTheyWereWhileOthersBuildOnThem(t *testing.T) {
	const keys = 4000
	type version struct {
		*Snapshot
		model map[string]string
	}
	// Of every ten edits, so many delete.
	edit := func(random *rand.Rand, from version, deletes int) version {
		d, model := new(Delta), maps.Clone(from.model)
		for range keys / 2 {
			f := Fact{Key: strconv.Itoa(random.IntN(keys))}
			if delete(model, f.Key); random.IntN(10) >= deletes {
				f.Value = strconv.Itoa(random.Int())
				model[f.Key] = f.Value
			}
			d.Facts = append(d.Facts, f)
		}
		return version{testkit.Must(from.Seal(d)), model}
	}
	shared := edit(rand.New(rand.NewPCG(0, 0)), version{Empty(0), map[string]string{}}, 0)
	header := *shared.facts.tree
	var builders sync.WaitGroup
	for seed := range uint64(4) {
		builders.Go(func() {
			random, line := rand.New(rand.NewPCG(1, seed)), []version{shared}
			for _, deletes := range []int{5, 0, 10, 10, 10, 10, 0} {
				line = append(line, edit(random, line[len(line)-1], deletes))
			}
			for _, v := range line {
				if err := v.Verify(); err != nil || !maps.Equal(maps.Collect(v.Facts("")), v.model) {
					t.Errorf("builder %d finds other facts in version %d: %v", seed, v.Version(), err)
				}
			}
		})
	}
	builders.Wait()
	// The race detector can miss this write, since the tree's atomic counter orders the builders.
	if *shared.facts.tree != header {
		t.Error("a builder wrote to the shared tree")
	}
}

func TestAMemberWithOtherFactsRefusesADeltaThatChangesFacts(t *testing.T) {
	one := testkit.Must(Empty(0).Seal(&Delta{Facts: []Fact{{"a", "1"}}}))
	d := &Delta{Facts: []Fact{{"b", "2"}}}
	testkit.Must(one.Seal(d))
	if _, err := Empty(1).Apply(d); !errors.Is(err, ErrDigest) {
		t.Errorf("got %v", err)
	}
}

func TestAFactThatNoCheckpointCouldHoldIsRefused(t *testing.T) {
	if _, err := Empty(0).Seal(&Delta{Facts: []Fact{{"a", strings.Repeat("x", MaxFactBytes)}}}); !errors.Is(err, ErrInvalid) {
		t.Errorf("got %v", err)
	}
}
