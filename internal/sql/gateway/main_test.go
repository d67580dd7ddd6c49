package gateway_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/sql/duck"
)

func TestMain(m *testing.M) {
	duck.WorkFromMain()
	m.Run()
}
