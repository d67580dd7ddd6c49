package feedwire

import "io"

// These paths, on a follower, give frames of [Step] from its disk, oldest first. They are for a restore.
const (
	// DigestsPath gives a step for each version that it has passed through of late, with no origins.
	DigestsPath = "/feed/trail/digests"
	// OriginsPath gives the steps that have origins or sums.
	OriginsPath = "/feed/trail/origins"
)

// Step is what a follower notes of one version, beside the placement that it led to.
type Step struct {
	Version, Digest uint64
	Origins         []Origin
	// Sums has the tables whose origins the version changed. Where the follower came to it by a checkpoint, it has all that have origins.
	Sums []Sum
}

// Sum is a table's digest of origins, before a step and after it. They are equal where the follower came by a checkpoint.
// A table's next generation has its own, under its staged name, from zero as it begins to zero as it ends.
type Sum struct {
	Table   string
	Was, Is uint64
}

// Origin is what a version gave a segment that a follower's snapshot leaves out.
type Origin struct {
	ID                 uint64
	Name, Content, URI string
	DataDigest         uint64
	// Staged is set if the segment was put in a table's next generation, which may never have been switched in.
	Staged bool
}

func (s *Step) fields(c *codec) {
	c.number(&s.Version)
	c.number(&s.Digest)
	list(c, &s.Origins, func(c *codec, o *Origin) {
		c.number(&o.ID)
		c.text(&o.Name)
		c.text(&o.Content)
		c.text(&o.URI)
		c.number(&o.DataDigest)
		c.flag(&o.Staged)
	})
	if c.optional(len(s.Sums) > 0) {
		list(c, &s.Sums, func(c *codec, sum *Sum) {
			c.text(&sum.Table)
			c.number(&sum.Was)
			c.number(&sum.Is)
		})
	}
}

// EncodeStep returns one frame.
func EncodeStep(s Step) []byte {
	c := codec{buf: make([]byte, headerSize, 32)}
	s.fields(&c)
	return seal(c.buf)
}

// ReadStep returns the next step, or [io.EOF] after the last.
func ReadStep(r io.Reader) (s Step, _ error) {
	body, err := readBody(r, MaxFromMember, nil)
	if err != nil {
		return s, err
	}
	err = decode(body, s.fields)
	return s, err
}
