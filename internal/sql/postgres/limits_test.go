package postgres

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/tidemark/tidemark/internal/sql/catalog"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/syntax"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestBinaryNumericsAreJudgedBeforeTheyAreDecoded(t *testing.T) {
	s := &session{codecs: pgtype.NewMap()}
	for _, c := range []struct {
		items         int32
		weight, scale int16
		want          error
	}{
		{3, 0, 37, nil}, {1, 249, 0, nil}, {1, 0, 900, nil},
		{3, 32767, 16383, errNotNumeric}, {400, -32768, 0, errNotNumeric}, {10000, 249, 0, syntax.ErrSize},
	} {
		array := testkit.Must(binary.Append(nil, binary.BigEndian, []int32{1, 1, pgtype.NumericOID, c.items + 1, 1, -1})) // It begins with a NULL.
		item := testkit.Must(binary.Append(nil, binary.BigEndian, []int16{0, 10, 1, c.weight, 0, c.scale, 1}))
		array = append(array, bytes.Repeat(item, int(c.items))...)
		var err error
		spent := testkit.Allocated(func() { _, err = s.literal(catalog.TypeByOID(pgtype.NumericArrayOID), asBinary, array) })
		if !errors.Is(err, c.want) || spent > 4<<20 {
			t.Errorf("%+v: got %v for %d KiB", c, err, spent>>10)
		}
	}
}

func TestALargeResultIsSentWholeWithNoWholeCopy(t *testing.T) {
	near, far := net.Pipe()
	defer far.Close()
	filler := strings.Repeat("x", 100_000)
	const sound = 1500
	var rows duck.Rows
	for i := range sound {
		testkit.Check(rows.Add(fmt.Append(nil, i), []byte(filler)))
	}
	testkit.Check(rows.Add(nil, []byte{0}))
	before := testkit.Held()
	s, columns := &session{wire: newWire(near)}, []duck.Column{{Type: "INTEGER"}, {Type: "VARCHAR"}}
	if err := s.sendRows(columns, nil, new(rows.Clone()), sound+1); !strings.Contains(fmt.Sprint(err), "zero byte") {
		t.Fatalf("a bad last row must be found before any is sent: %v", err)
	}
	sent := make(chan error, 1)
	go func() { sent <- errors.Join(s.sendRows(columns, nil, new(rows.Clone()), sound), near.Close()) }()
	client, count := pgproto3.NewFrontend(far, far), 0
	for message, err := client.Receive(); err == nil; message, err = client.Receive() {
		if got := string(message.(*pgproto3.DataRow).Values[0]); got != fmt.Sprint(count) {
			t.Fatalf("row %d is %s", count, got)
		}
		if count++; count == 1 && testkit.Held() > before+64<<20 {
			t.Errorf("%d MiB wait to be sent", testkit.Held()>>20)
		}
	}
	if err := <-sent; err != nil || count != sound {
		t.Errorf("got %d rows: %v", count, err)
	}
}
