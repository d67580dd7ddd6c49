package lines

import (
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"
)

func TestAnExportFromTheLastReleaseGetsAMarkThatOutlastsJQ(t *testing.T) {
	const first, last = `{"table":"t","segment":"a"`, `{"table":"t","segment":"b"}` + "\n"
	const old, marked, remarked = first + " }", first + `,"to":null }`, first + ` ,"to":null }`
	for read, want := range map[string]string{
		old + "\n" + last:    remarked + "\n" + last,
		marked + "\n" + last: marked + "\n" + last,
		old:                  remarked,
		first:                first,
		"":                   "",
	} {
		if err := iotest.TestReader(Remarked(strings.NewReader(read)), []byte(want)); err != nil {
			t.Error(err)
		}
		got, err := io.ReadAll(Remarked(io.MultiReader(strings.NewReader(read), iotest.ErrReader(io.ErrUnexpectedEOF))))
		if string(got) != want || !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("cut after %q, it gave %q and %v", read, got, err)
		}
	}
}
