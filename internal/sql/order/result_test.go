package order

import (
	"bytes"
	"encoding/json"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAResultIsWhatEncodingJSONMakesOfItsBytesHoweverTheyAreCut(t *testing.T) {
	all := make([]byte, 2*blockBytes+100)
	testkit.Must(rand.NewChaCha8([32]byte{}).Read(all))
	for n := range 200 {
		for _, data := range [][]byte{all[:n], all[:len(all)-n]} {
			var result bytes.Buffer
			testkit.Check(WriteExported(&result, func(w io.Writer) error {
				for some := range slices.Chunk(data, 1+n*n*3) {
					testkit.Must(w.Write(some))
				}
				return nil
			}))
			var whole bytes.Buffer
			testkit.Check(WriteResult(&whole, data))
			got, ok := ReadResult(result.Bytes())
			if !bytes.Equal(result.Bytes(), testkit.Must(json.Marshal(data))) || whole.String() != result.String() || !ok || !bytes.Equal(got, data) {
				t.Fatalf("%d bytes were changed", len(data))
			}
		}
	}
}

func TestAResultWithAStrayByteAnywhereIsNotRead(t *testing.T) {
	sound := testkit.Must(json.Marshal(make([]byte, 150)))
	for at := 1; at < len(sound)-1; at++ {
		for _, stray := range []byte("\\ -_@[\xc3") {
			if _, ok := ReadResult(slices.Replace(slices.Clone(sound), at, at+1, stray)); ok {
				t.Errorf("%q was taken at %d", stray, at)
			}
		}
	}
}
