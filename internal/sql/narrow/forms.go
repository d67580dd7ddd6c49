package narrow

// This file lists the forms that a last step may have around its inputs. A statement with any other is left to DuckDB.

import (
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// byValue has functions that are known to read only their arguments' values. Others, such as struct_pack, also read their names.
var byValue = strings.Fields(`
	abs ceil ceiling floor round round_even trunc sign sqrt cbrt exp ln log log2 log10 pow power mod divide isnan isinf isfinite
	greatest least nullif ifnull
	concat concat_ws format printf lower upper length left right substr substring trim ltrim rtrim lpad rpad replace split_part
	contains starts_with regexp_extract regexp_replace regexp_matches regexp_full_match format_bytes bar
	date_trunc date_part date_diff datediff date_sub age time_bucket timezone strftime to_timestamp epoch epoch_ms epoch_us epoch_ns
	year quarter month week day hour minute second dayofweek isodow dayname monthname make_date
	to_days to_hours to_minutes to_seconds to_milliseconds to_microseconds
	list_value to_json json_object json_array`)

// isListed reports whether a node means the same with inputs in place of its keys and aggregates. It does not judge the node's children.
func isListed(n syntax.Node) bool {
	switch n.Class() {
	case "", "CAST", "CASE", "COMPARISON", "BETWEEN", "CONJUNCTION", "WINDOW": // A part of an expression, such as a WHEN, has no class.
		return true
	case "OPERATOR":
		return n.Type() != "GROUPING_FUNCTION"
	case "FUNCTION":
		return n.Is("is_operator") || strings.HasPrefix(n.Function(), duck.FunctionPrefix) || slices.Contains(byValue, n.Function()) ||
			!slices.ContainsFunc(n.Children("arguments"), isUnnamedInput)
	}
	return false
}

func isUnnamedInput(argument syntax.Node) bool {
	path := argument.Child("expression").Names("column_names")
	return argument.Text("name") == "" && len(path) == 1 && strings.HasPrefix(path[0], own)
}
