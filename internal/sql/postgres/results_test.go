package postgres

import (
	"bytes"
	"testing"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/tidemark/tidemark/internal/sql/catalog"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestIntegersInBinaryAreAsPgxMakesThem(t *testing.T) {
	s := &session{codecs: pgtype.NewMap()}
	for _, kind := range []string{"SMALLINT", "INTEGER", "BIGINT"} {
		for _, text := range []string{"0", "-1", "258", "-32768", "32768", "2147483647", "-2147483649", "-9223372036854775808", "9223372036854775808"} {
			got, err := s.encode(catalog.TypeOf(kind), asBinary, []byte(text), new([8]byte))
			want, refusal := s.recode(catalog.TypeOf(kind), asText, asBinary, []byte(text))
			if (err == nil) != (refusal == nil) || err == nil && !bytes.Equal(got, want) {
				t.Errorf("%s %s: got %x, %v; want %x, %v", kind, text, got, err, want, refusal)
			}
		}
	}
}

func BenchmarkIntegerInBinary(b *testing.B) {
	s, kind, text, room := &session{codecs: pgtype.NewMap()}, catalog.TypeOf("BIGINT"), []byte("1768435200000"), new([8]byte)
	b.Run("direct", func(b *testing.B) {
		for b.Loop() {
			testkit.Must(s.encode(kind, asBinary, text, room))
		}
	})
	b.Run("pgx", func(b *testing.B) {
		for b.Loop() {
			testkit.Must(s.recode(kind, asText, asBinary, text))
		}
	})
}
