package columns_test

import (
	"bytes"
	"testing"

	"github.com/apache/arrow-go/v18/arrow/ipc"

	"github.com/tidemark/tidemark/internal/lab/stub/canned"
	"github.com/tidemark/tidemark/internal/query/columns"
	"github.com/tidemark/tidemark/internal/testkit"
)

// BenchmarkRead opens 1,000 groups. Only the first way checks their offsets and text.
func BenchmarkRead(b *testing.B) {
	stream := canned.Rows{Groups: 1000, Arrow: true}.Result()
	b.Run("columns", func(b *testing.B) {
		var r columns.Reader
		for b.ReportAllocs(); b.Loop(); {
			testkit.Check(r.Check(stream))
		}
	})
	b.Run("arrow-go", func(b *testing.B) {
		for b.ReportAllocs(); b.Loop(); {
			r := testkit.Must(ipc.NewReader(bytes.NewReader(stream)))
			if !r.Next() || r.Next() {
				b.Fatal(r.Err())
			}
			r.Release()
		}
	})
}
