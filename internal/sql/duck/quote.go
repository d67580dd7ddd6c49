package duck

import "strings"

// Text writes a string as SQL.
func Text(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }

// Name writes an identifier as SQL.
func Name(name string) string { return `"` + strings.ReplaceAll(name, `"`, `""`) + `"` }

// Fold spells a name as DuckDB compares it, which folds only ASCII.
func Fold(name string) string {
	return strings.Map(func(r rune) rune {
		if 'A' <= r && r <= 'Z' {
			return r + 'a' - 'A'
		}
		return r
	}, name)
}
