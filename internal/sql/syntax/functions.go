package syntax

import (
	"context"

	"github.com/tidemark/tidemark/internal/sql/duck"
)

// Traits are what a function does besides mapping one row's values to one value.
type Traits uint8

// The traits. A macro has those of everything in its definition.
const (
	// Aggregates takes many rows.
	Aggregates Traits = 1 << iota
	// Unnests gives many rows.
	Unnests
	// Unstable depends on more than its arguments and the time zone, so two servers could disagree.
	Unstable
)

// ambient functions read the clock, the session or the catalog. DuckDB files most of them
// with the functions of the time zone, so it cannot be asked.
var ambient = []string{
	"now", "today", "current_date", "current_localtime", "current_localtimestamp", "get_current_time", "get_current_timestamp", "transaction_timestamp",
	"current_database", "current_schema", "current_schemas", "current_setting", "getvariable", "in_search_path", "txid_current", "json_serialize_plan",
	// It reads the text of the statement, which splitting changes.
	"alias",
	// These would run DuckDB's aggregates on states that the user made up.
	"to_aggregate_state", "finalize", "combine", "combine_aggr",
}

// Functions knows DuckDB's functions, by asking it. It never changes.
type Functions struct{ traits map[string]Traits }

// ListFunctions reads DuckDB's catalog.
func ListFunctions(ctx context.Context, db *duck.DB) (*Functions, error) {
	conn, err := db.Connect()
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	f := &Functions{traits: map[string]Traits{"unnest": Unnests, "unlist": Unnests}}
	for _, name := range ambient {
		f.traits[name] = Unstable
	}
	definitions := map[string]string{}
	const list = "SELECT lower(function_name), function_type, coalesce(stability, ''), macro_definition FROM duckdb_functions()"
	err = conn.Texts(ctx, list, nil, func(row []*string) error {
		name, kind, stability := *row[0], *row[1], *row[2]
		switch kind {
		case "macro":
			definitions[name] += ", " + *row[3]
		case "aggregate":
			f.traits[name] |= Aggregates
		}
		// DuckDB marks error so only to keep it from being raised early. Macros such as json_group_object call it.
		if stability == "VOLATILE" && name != "error" {
			f.traits[name] |= Unstable
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	macros := map[string]any{}
	for name, definition := range definitions {
		query, err := Parse(ctx, conn, "SELECT 1"+definition)
		if err != nil {
			return nil, err
		}
		macros[name] = query["select_list"]
	}
	f.learn(macros)
	return f, nil
}

// learn repeats until nothing is new, since macros call macros.
func (f *Functions) learn(macros map[string]any) {
	for changed := true; changed; {
		changed = false
		for name, definition := range macros {
			before := f.traits[name]
			Walk(definition, func(n Node) bool {
				f.traits[name] |= f.Of(n)
				if n.IsSource() && n.Type() != "EMPTY" || IsKeyword(n) {
					f.traits[name] |= Unstable
				}
				return true
			})
			changed = changed || f.traits[name] != before
		}
	}
}

// Of returns the traits of a call, and none for any other Node. A window does not aggregate its query.
func (f *Functions) Of(n Node) Traits {
	switch {
	case n.Class() == "WINDOW":
		return f.traits[n.Function()] &^ Aggregates
	case n.Class() != "FUNCTION":
		return 0
	case n.Function() == "age" && n.Len("arguments") == 1: // It counts to today.
		return Unstable
	}
	return f.traits[n.Function()]
}
