package placement

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
)

// sourced is a segment with a 64-digit content and a 100-byte URI that has its name.
func sourced(i int) Segment {
	s := pinotSegment(i)
	s.Content = fmt.Sprintf("%x", sha256.Sum256([]byte(s.Name)))
	s.URI = "s3://" + strings.Repeat("lake/", 20)[:88-len(s.Name)] + s.Name + ".tar.gz"
	return s
}

func FuzzOriginSurvivesPacking(f *testing.F) {
	s := sourced(7)
	f.Add(s.Name, s.Content, s.URI, uint64(0))
	f.Add("name", "ABCDEF01", "gs://b/2027/01/ABCDEF01/name/name-5f0c-face", uint64(9))
	f.Add("\xff\xfe\xfd\xfc", "\xfa\xfb\xff", strings.Repeat("0", 1000), uint64(1<<63))
	f.Add("abcd", "abcd", "abcde", uint64(0))
	for _, after := range []string{"", "name", "12", "ABCD", "\xfa", "\xff", "cited"} {
		for n := 31; n <= 35; n++ { // Around the length from which plainLen searches.
			f.Add("name", "cited", strings.Repeat(strings.Repeat("u", n)+after, 2), uint64(0))
		}
	}
	f.Fuzz(func(t *testing.T, name, content, uri string, digest uint64) {
		(&Segment{Name: name}).setOrigin([]byte(uri)) // Nor may any bytes make it panic.
		if max(len(content), len(uri)) > MaxNameBytes {
			return
		}
		got := Segment{Name: name}
		packed := appendOrigin(nil, &Segment{Name: name, Content: content, URI: uri, DataDigest: digest})
		if !got.setOrigin(packed) || got.Content != content || got.URI != uri || got.DataDigest != digest || len(packed) > maxPackedOrigin {
			t.Fatalf("%q unpacks as %+v", packed, got)
		}
	})
}

func TestPackedOriginsAreAsStored(t *testing.T) {
	s := Segment{Name: "orders_7", Content: "9f86D", URI: "s3://a/2027/orders_7/9f86D.AB12", DataDigest: 1}
	const want = "s3://a/\xfc\x04/\xfe/\xfd.\xfb\x04\xff\xfc\x04D\xff\x20\x27\xab\x12\x9f\x86\x01\x00\x00\x00\x00\x00\x00\x00"
	if got := appendOrigin(nil, &s); string(got) != want {
		t.Errorf("got %q: a change to the packing needs a new format", got)
	}
}

func reread(s *Snapshot) *Snapshot {
	var file bytes.Buffer
	testkit.Must(s.WriteTo(&file))
	return testkit.Must(Read(&file, nil))
}

// randomOriginChange puts and removes some segments, in model too.
func randomOriginChange(r *rand.Rand, model map[string]Segment, nextID *SegmentID) *Delta {
	td := TableDelta{Name: "t"}
	removals := r.IntN(11) // In tenths, so that the table both fills and empties.
	for _, i := range r.Perm(4000)[:1+r.IntN(1<<r.IntN(13)*3/4+1)] {
		s := sourced(i)
		old, exists := model[s.Name]
		switch {
		case r.IntN(10) < removals:
			if exists {
				td.Remove = append(td.Remove, s.Name)
				delete(model, s.Name)
			}
			continue
		case exists && r.IntN(2) == 0:
			s = moved(old)
		case exists && r.IntN(2) == 0: // The same id under another key.
			s.ID, s.Start, s.DataDigest = old.ID, old.Start-1, r.Uint64()
		default:
			*nextID += 1 + r.Uint64N(300)
			s.ID = *nextID
		}
		if r.IntN(8) == 0 {
			s.Content, s.URI, s.DataDigest = "", "", 0
		}
		td.Put, model[s.Name] = append(td.Put, s), s
	}
	return &Delta{Tables: []TableDelta{td}}
}

func TestMembersKeepEveryOriginAndRoutersNone(t *testing.T) {
	testkit.Slow(t)
	defer func(was int) { maxKids = was }(maxKids)
	maxKids = 4
	r, model, nextID := rand.New(rand.NewPCG(1, 2)), map[string]Segment{}, SegmentID(0)
	leader, member, router := fleet(), fleet(), fleet().WithoutOrigins()
	origin := func(s Segment) string { return fmt.Sprint(s.ID, s.Content, s.URI, s.DataDigest) }
	for step := range 120 {
		before, was := leader, maps.Clone(model)
		d := randomOriginChange(r, model, &nextID)
		leader = testkit.Must(leader.Seal(d))
		sent := testkit.Must(DecodeDelta(testkit.Must(d.AppendBinary(nil))))
		member, router = testkit.Must(member.Apply(sent)), testkit.Must(router.Apply(sent))
		if step%7 == 0 {
			member, router = reread(member), reread(router).WithoutOrigins()
		}
		testkit.Check(errors.Join(leader.Verify(), member.Verify(), router.Verify()))
		for _, s := range slices.Concat(slices.Collect(member.Table("t").All()), d.Tables[0].Put) {
			if found, _ := leader.Table("t").Lookup(s.Name); origin(s) != origin(model[s.Name]) || origin(found) != origin(s) {
				t.Fatalf("step %d: a member has %+v and the leader %+v, want %+v", step, s, found, model[s.Name])
			}
		}
		for s := range sent.Tables[0].Overwritten(before.Table("t")) {
			if origin(s) != origin(was[s.Name]) {
				t.Fatalf("step %d: overwrote %+v, want %+v", step, s, was[s.Name])
			}
		}
		if router.Table("t").origins.root != nil {
			t.Fatalf("step %d: a router holds origins", step)
		}
		// Only the origins of listed segments add up to the digest, so none was left behind.
		_, inexact := router.WithOrigins(func(_ string, s *Segment) { *s = model[s.Name] })
		if len(inexact) > 0 {
			t.Fatalf("step %d: the origins' digest is not that of the model", step)
		}
	}
	if _, inexact := router.WithOrigins(func(string, *Segment) {}); !slices.Equal(inexact, []string{"t"}) {
		t.Errorf("lost origins were reported for %q", inexact)
	}
	if _, err := router.Seal(new(Delta)); !errors.Is(err, ErrInvalid) {
		t.Errorf("sealing on a router's copy gave %v", err)
	}
}

func TestDamagedOriginIsFound(t *testing.T) {
	s := tableOf(10, sourced)
	d := putting(sourced(10))
	testkit.Must(s.Seal(d))
	d.Tables[0].Put[0].URI += "x"
	if _, err := s.Apply(d); !errors.Is(err, ErrDigest) {
		t.Errorf("a damaged delta gave %v", err)
	}
	page := s.Table("t").origins.root.page
	page[len(page)-1] ^= 1
	var file bytes.Buffer
	testkit.Must(s.WriteTo(&file))
	if _, err := Read(&file, nil); !errors.Is(err, ErrDigest) || !errors.Is(s.Verify(), ErrDigest) {
		t.Errorf("a damaged page gave %v from its checkpoint, and %v from Verify", err, s.Verify())
	}
}

func TestWithoutOriginsTheFirstFormatIsWritten(t *testing.T) {
	d := putting(pinotSegment(1))
	var file bytes.Buffer
	testkit.Must(testkit.Must(fleet().Seal(d)).WriteTo(&file))
	if delta, checkpoint := testkit.Must(d.AppendBinary(nil))[0], file.Bytes()[len(checkpointMagic)+lengthBytes+1]; delta != 1 || checkpoint != 1 {
		t.Errorf("formats %d and %d, which the first release cannot read", delta, checkpoint)
	}
}

func TestAnOriginTakesLittleMoreThanItsContent(t *testing.T) {
	const size = 20_000
	s := tableOf(size, sourced)
	check := func(when string) {
		total, table := 0, s.Table("t")
		table.origins.root.eachPage(func(page []byte) bool {
			total += cap(page) + 72 // The node, and its parent's pointer.
			return true
		})
		if each := float64(total) / float64(table.Len()); each > 48 {
			t.Errorf("%s: %.1f bytes a segment, want at most 48", when, each)
		}
	}
	check("imported")
	for _, i := range rand.New(rand.NewPCG(1, 2)).Perm(size)[size/20:] {
		s = testkit.Must(s.Seal(removing(pinotSegment(i).Name)))
	}
	check("after scattered drops")
}
