package duck

import (
	"strings"

	"github.com/tidemark/tidemark/internal/bounds"
)

// Text writes a string as SQL.
func Text(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }

// Name writes an identifier as SQL.
func Name(name string) string { return `"` + strings.ReplaceAll(name, `"`, `""`) + `"` }

// Fold spells a name as DuckDB compares it, which folds only ASCII.
func Fold(name string) string { return bounds.Fold(name) }
