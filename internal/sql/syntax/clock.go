package syntax

import (
	"slices"
	"time"
)

// keywords are parsed as columns, and call a function of the clock if no column has that name.
var keywords = []string{
	"current_timestamp", "current_date", "current_time", "localtimestamp", "localtime",
}

// IsKeyword reports whether n is one of those, such as current_date.
func IsKeyword(n Node) bool {
	path := n.Names("column_names")
	return n.Class() == "COLUMN_REF" && len(path) == 1 && slices.Contains(keywords, path[0])
}

// SessionKeywords are like those, for functions of the session.
var SessionKeywords = []string{"user", "current_user", "session_user", "current_role", "current_catalog", "current_schema"}

// SessionKeyword returns the one that n is spelt as, or "".
func SessionKeyword(n Node) string {
	if path := n.Names("column_names"); n.Class() == "COLUMN_REF" && len(path) == 1 && slices.Contains(SessionKeywords, path[0]) {
		return path[0]
	}
	return ""
}

// KeepBareNames takes a query before and after its keywords were replaced. It gives each that was selected its name as an alias.
func KeepBareNames(before, after Node) Node {
	selected := after.Children("select_list")
	if len(selected) == 0 {
		return after
	}
	for i, item := range before.Children("select_list") {
		if path := items[string](item["column_names"]); len(path) == 1 && item.Text("alias") == "" && selected[i].Class() != "COLUMN_REF" {
			selected[i] = selected[i].As(path[0])
		}
	}
	return after.With(Node{"select_list": List(selected...)})
}

// clockTypes gives the type of each function and keyword that tells the time.
var clockTypes = map[string]string{
	"now": "TIMESTAMPTZ", "current_timestamp": "TIMESTAMPTZ", "get_current_timestamp": "TIMESTAMPTZ", "transaction_timestamp": "TIMESTAMPTZ",
	"today": "DATE", "current_date": "DATE", "localtimestamp": "TIMESTAMP", "current_localtimestamp": "TIMESTAMP",
}

// ClockType returns the type of a function or a keyword that tells the time, or "".
func ClockType(name string) string { return clockTypes[name] }

// ClockText is the literal that [StopClock] writes.
func ClockText(now time.Time) string { return now.UTC().Format("2006-01-02 15:04:05.999999+00") }

// StopClock puts one instant in place of each reading of the clock, so that all servers use the same.
// taken reports whether the statement has a column or an alias of some name.
func StopClock(query Node, now time.Time, taken func(name string) bool) (_ Node, err error) {
	instant := Cast(String(ClockText(now)), "TIMESTAMPTZ")
	free := map[string]bool{} // taken reads the whole statement.
	var stop func(n Node) Node
	stop = func(n Node) Node {
		name, alias := n.Function(), n.Text("alias")
		switch {
		case IsKeyword(n):
			name = n.Names("column_names")[0]
			if clockTypes[name] == "" {
				err = Refuse("%s", name)
			} else if err == nil && !free[name] && taken(name) {
				err = Refuse("%s beside a column of that name", name)
			}
			free[name] = true
			return Cast(instant, clockTypes[name]).As(alias)
		case n.Class() != "FUNCTION":
		case clockTypes[name] != "" && n.Len("arguments") == 0:
			return Cast(instant, clockTypes[name]).As(alias)
		case name == "ago" && n.Len("arguments") == 1:
			return Call("-", instant, Cast(stop(n.Arguments()[0]).As(""), "INTERVAL")).With(Node{"is_operator": true, "alias": alias})
		}
		return KeepBareNames(n, n.Map(stop))
	}
	query = stop(query)
	return query, err
}
