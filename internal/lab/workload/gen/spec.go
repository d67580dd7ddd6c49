// Package gen makes seeded fleets and traffic. A fleet's segments are a pure
// function of its [Spec], so any size streams in constant memory, and machines
// that share a Spec agree on a fleet without sending it.
package gen

import (
	"fmt"
	"math"
	"slices"
)

// Shape is a way that a fleet's data is named, laid out and replicated.
type Shape string

// The shapes. Each differs from Groups in the ways given.
const (
	// Groups is the reference shape: Pinot-style names in order of arrival,
	// hourly segments, 8 to 32 partitions, and 3 replica groups.
	Groups Shape = "groups"
	// Spread has no replica groups: a segment is on any 3 of its table's servers.
	Spread Shape = "spread"
	// Random is Spread with random names that arrive in random order.
	Random Shape = "random"
	// Overlap has heavily overlapping ranges, and some open or absent ones.
	Overlap Shape = "overlap"
	// Flat is Spread with no partitions.
	Flat Shape = "flat"
	// Wide has up to 4,096 partitions in a table.
	Wide Shape = "wide"
	// Uneven is Spread with 1 to 7 replicas a segment.
	Uneven Shape = "uneven"
)

// Shapes lists every shape, the reference one first.
var Shapes = []Shape{Groups, Spread, Random, Overlap, Flat, Wide, Uneven}

func (s Shape) grouped() bool { return s == Groups || s == Overlap || s == Wide }

// Spec describes a fleet.
type Spec struct {
	Shape    Shape  `json:"shape"`
	Seed     uint64 `json:"seed"`
	Tables   int    `json:"tables"`
	Segments int    `json:"segments"` // In all tables.
	Largest  int    `json:"largest"`  // In the largest table.
	Servers  int    `json:"servers"`
	// Growing is how many growing segments there are besides.
	Growing int `json:"growing,omitempty"`
	// Width is the most servers in a table's replica group. The default is 32.
	Width int `json:"width,omitempty"`
	// Zoned keeps each replica group within one zone. Server i is in zone i modulo [Zones].
	Zoned bool `json:"zoned,omitempty"`
	// Bands applies to the shapes that have replica groups.
	Bands Banding `json:"bands,omitzero"`
}

// Zones is how many a zoned fleet has: one for each replica group.
const Zones = 3

// Reference returns the reference fleet at a scale: at 1 it has 2.2 million
// segments in 150 tables on 600 servers. Above 1 only the segments grow.
// Tables go as the square root, so that small fleets still have large tables.
func Reference(scale float64) Spec {
	s := Spec{
		Shape:    Groups,
		Seed:     1,
		Tables:   max(3, int(150*math.Sqrt(min(scale, 1)))),
		Segments: max(300, int(math.Round(2_200_000*scale))),
		Servers:  max(12, int(math.Round(600*min(scale, 1)))),
	}
	return s.WithSegments(s.Segments)
}

// OneTable returns a reference fleet that is a single table.
func OneTable(segments int) Spec {
	return Spec{Shape: Groups, Seed: 1, Tables: 1, Segments: segments, Largest: segments, Servers: 600}
}

// WithSegments returns s with that many segments, and a largest table to suit:
// 400,000 of 2.2 million at 150 tables.
func (s Spec) WithSegments(n int) Spec {
	s.Segments = n
	s.Largest = min(n-s.Tables+1, int(math.Round(float64(n)/5.5*harmonic(150, 1)/harmonic(s.Tables, 1))))
	if s.Tables == 1 {
		s.Largest = n
	}
	return s
}

// Validate refuses a fleet that cannot be built.
func (s Spec) Validate() error {
	switch {
	case !slices.Contains(Shapes, s.Shape):
		return fmt.Errorf("shape %q is not one of %v", s.Shape, Shapes)
	case s.Tables < 1 || s.Tables > 100_000:
		return fmt.Errorf("%d tables is not between 1 and 100,000", s.Tables)
	case s.Servers < 1 || s.Servers > 100_000:
		return fmt.Errorf("%d servers is not between 1 and 100,000", s.Servers)
	case s.Zoned && (s.Servers < Zones || !s.Shape.grouped()):
		return fmt.Errorf("zones need at least %d servers, and a shape with replica groups", Zones)
	case s.Width < 0:
		return fmt.Errorf("the width %d is negative", s.Width)
	case s.Bands.Hours < NoBands || s.Bands.Last < 0 || max(s.Bands.Hours, s.Bands.Last) > 100_000:
		return fmt.Errorf("bands of %d hours over the last %d: each is at most 100,000, and a band of -1 is none", s.Bands.Hours, s.Bands.Last)
	case s.Growing < 0 || s.Growing > 1_000_000:
		return fmt.Errorf("%d growing segments is not between 0 and a million", s.Growing)
	case s.Segments < s.Tables || s.Segments > 1_000_000_000:
		return fmt.Errorf("%d segments is not between one a table and a billion", s.Segments)
	case s.Largest > s.Segments-s.Tables+1 || s.Largest*s.Tables < s.Segments:
		return fmt.Errorf("the largest of %d tables cannot hold %d of %d segments", s.Tables, s.Largest, s.Segments)
	}
	return nil
}

// tableSizes follows the Zipf law whose exponent meets both Largest and Segments.
func (s Spec) tableSizes() []int {
	low, high := 0.0, 40.0
	for range 60 {
		if mid := (low + high) / 2; float64(s.Largest)*harmonic(s.Tables, mid) > float64(s.Segments-s.Tables) {
			low = mid
		} else {
			high = mid
		}
	}
	sizes, left := make([]int, s.Tables), s.Segments
	for i := range sizes {
		sizes[i] = max(1, int(float64(s.Largest)/math.Pow(float64(i+1), high)))
		left -= sizes[i]
	}
	for i := 0; left > 0; i = (i + 1) % len(sizes) {
		if sizes[i] < s.Largest {
			sizes[i]++
			left--
		}
	}
	return sizes
}

func harmonic(n int, exponent float64) (sum float64) {
	for i := 1; i <= n; i++ {
		sum += math.Pow(float64(i), -exponent)
	}
	return sum
}
