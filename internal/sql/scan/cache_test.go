package scan

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestColumnsStayWithinTheirMemoryAndOnlyIdleOnesGiveWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, builds := NewCache[int](100), 0
		expect := func(file string, want error, wantBuilds int, wantBytes int64) {
			t.Helper()
			_, err := c.Get(file, 0, func(hold func(int64) error) (*Column, error) {
				builds++
				return &Column{bytes: 30}, hold(60)
			})
			if !errors.Is(err, want) || builds != wantBuilds || c.Bytes() != wantBytes {
				t.Fatalf("%s: %v, after %d builds and with %d bytes", file, err, builds, c.Bytes())
			}
		}
		expect("a", nil, 1, 30)
		expect("b", nil, 2, 60)
		expect("c", ErrDeclined, 3, 60)
		expect("c", ErrDeclined, 3, 60)
		time.Sleep(inUse)
		expect("a", nil, 3, 60)
		expect("c", nil, 4, 60)
		expect("a", nil, 4, 60)
		c.Forget("a")
		expect("b", nil, 5, 60)
	})
}

func TestAColumnIsBuiltOnceAndNotKeptIfItsFileWentMeanwhile(t *testing.T) {
	c, builds := NewCache[int](100), 0
	var all sync.WaitGroup
	for range 8 {
		all.Go(func() {
			_, _ = c.Get("a", 0, func(func(int64) error) (*Column, error) { builds++; return &Column{bytes: 1}, nil })
		})
	}
	all.Wait()
	column, _ := c.Get("b", 0, func(hold func(int64) error) (*Column, error) {
		c.Forget("b")
		return &Column{bytes: 30}, hold(60)
	})
	if builds != 1 || column == nil || c.Bytes() != 1 {
		t.Errorf("got %v, after %d builds and with %d bytes", column, builds, c.Bytes())
	}
}

func TestABuildThatWasCancelledIsTriedAgainAtOnce(t *testing.T) {
	c := NewCache[int](100)
	for _, want := range []error{context.Canceled, nil} {
		if _, err := c.Get("a", 0, func(func(int64) error) (*Column, error) { return new(Column), want }); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func TestTwoCachesShareOneLimit(t *testing.T) {
	for _, c := range []struct {
		name  string
		bytes []int64 // for the lesser cache, and then for each in turn
		fits  []bool
	}{
		{"columns take what formulas leave", []int64{0, 150, 10, 1, 1}, []bool{true, true, true, false, false}},
		{"formulas are sure of some", []int64{0, 151}, []bool{true, false}},
		{"formulas take at most a quarter", []int64{40, 121, 1, 120}, []bool{true, false, false, true}},
	} {
		main, lesser := NewCaches[int](160)
		for i, bytes := range c.bytes {
			_, err := []*Cache[int]{lesser, main}[i%2].Get("a", i, func(hold func(int64) error) (*Column, error) { return &Column{bytes: bytes}, hold(bytes) })
			if (err == nil) != c.fits[i] {
				t.Errorf("%s: step %d got %v", c.name, i, err)
			}
		}
	}
}
