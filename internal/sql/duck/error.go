package duck

import (
	"context"
	"slices"
	"strings"

	c "github.com/duckdb/duckdb-go-bindings"
)

// Error is DuckDB's.
type Error struct {
	Message string
	kind    c.ErrorType
	greedy  bool
}

func (e *Error) Error() string { return e.Message }

// statementFaults are the errors that a statement and its rows alone decide, by the words that begin them.
var statementFaults = map[string]c.ErrorType{
	"Parser": c.ErrorTypeParser, "Syntax": c.ErrorTypeSyntax, "Binder": c.ErrorTypeBinder, "Catalog": c.ErrorTypeCatalog,
	"Conversion": c.ErrorTypeConversion, "Out of Range": c.ErrorTypeOutOfRange, "Decimal": c.ErrorTypeDecimal,
	"Divide by Zero": c.ErrorTypeDivideByZero, "Mismatch Type": c.ErrorTypeMismatchType, "Invalid type": c.ErrorTypeInvalidType,
	"Invalid Input": c.ErrorTypeInvalidInput, "Not implemented": c.ErrorTypeNotImplemented,
}

// BlamesStatement reports whether any sound database with the same rows would fail too. A damaged
// file can give such an error, so whoever read files must check them before believing it.
func (e *Error) BlamesStatement() bool {
	for _, kind := range statementFaults {
		if kind == e.kind {
			return true
		}
	}
	return false
}

// OutOfMemory reports whether the statement met Config.Memory.
func (e *Error) OutOfMemory() bool { return e.kind == c.ErrorTypeOutOfMemory }

// Greedy reports whether it did so by wanting most of that for itself, so that it is not worth trying elsewhere.
func (e *Error) Greedy() bool { return e.greedy }

// Fatal reports whether the database may refuse all later statements, and should be opened again.
func (e *Error) Fatal() bool {
	return slices.Contains([]c.ErrorType{c.ErrorTypeFatal, c.ErrorTypeInternal}, e.kind)
}

// kindOf is for a statement that could not be prepared, of which the C interface gives only the message.
func kindOf(message string) c.ErrorType {
	switch words, _, _ := strings.Cut(message, " Error: "); words {
	case "FATAL":
		return c.ErrorTypeFatal
	case "INTERNAL":
		return c.ErrorTypeInternal
	case "Out of Memory":
		return c.ErrorTypeOutOfMemory
	default:
		return statementFaults[words]
	}
}

func failure(ctx context.Context, kind c.ErrorType, message string) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	// What follows quotes SQL that the user did not write.
	message, _, _ = strings.Cut(message, "\n\nLINE ")
	return &Error{Message: message, kind: kind}
}

// Check returns an error if the database refuses even the simplest statement, as it does for good after some faults.
func (db *DB) Check(ctx context.Context) error {
	conn, err := db.Connect()
	if err != nil {
		return err
	}
	defer conn.Close()
	return conn.Exec(ctx, "SELECT 1")
}
