package order_test

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/sql/order"
	"github.com/tidemark/tidemark/internal/testkit"
)

// A server of the last release answers a streamed request as it does any other.
func TestAStreamTakesAResultInEitherFormButNoPieceOfOne(t *testing.T) {
	read := func(result []byte) (rows []byte, err error) {
		err = order.ReadStreamed(bytes.NewReader(result), func([]string) error { return nil }, func(some []byte) error {
			rows = append(rows, some...)
			return nil
		})
		return rows, err
	}
	for _, write := range []func(io.Writer, func(io.Writer) error) error{order.WriteStreamed, order.WriteExported} {
		var body bytes.Buffer
		testkit.Check(write(&body, func(w io.Writer) error {
			_, err := io.WriteString(w, "some rows")
			return err
		}))
		for _, warnings := range [][]string{nil, {"late"}} {
			before, after := order.Frame(warnings)
			result := slices.Concat(before, body.Bytes(), after)
			if rows, err := read(result); err != nil || string(rows) != "some rows" {
				t.Errorf("%s gives %q, %v", result, rows, err)
			}
			for length := range len(result) {
				if _, err := read(result[:length]); err == nil {
					t.Errorf("%s passes for a whole result", result[:length])
				}
			}
			if _, err := read(append(result, `,""`...)); err == nil {
				t.Errorf("%s may have more after it", result)
			}
		}
	}
}
