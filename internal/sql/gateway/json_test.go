package gateway

import (
	"encoding/json"
	"fmt"
	"net/http/httptest"
	"reflect"
	"testing"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAnAnswerOfAnyLengthHasEachRowOnceAndInOrder(t *testing.T) {
	for _, length := range []int{0, 1, pieceRows, pieceRows + 1, pieceRows * piecesAtOnce, 3*pieceRows*piecesAtOnce + 1} {
		a, want := Answer{Columns: []duck.Column{{Type: "INTEGER"}, {Type: "VARCHAR"}, {Type: "DATE"}}}, [][]any{}
		for i := range length {
			text := []string{"", "é", `"`, `\`, "a\n"}[i%5]
			testkit.Check(a.Rows.Add(fmt.Append(nil, i), []byte(text), nil))
			want = append(want, []any{float64(i), text, nil})
		}
		w := httptest.NewRecorder()
		writeAnswer(w, reply{}, &a)
		var got struct{ Rows [][]any }
		if err := json.Unmarshal(w.Body.Bytes(), &got); err != nil || !reflect.DeepEqual(got.Rows, want) {
			t.Errorf("%d rows became %d that differ: %v", length, len(got.Rows), err)
		}
	}
}
