package postgres

import (
	"cmp"
	"encoding/json"
	"fmt"
	"regexp"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/sql/gateway"
)

// code is a SQLSTATE.
type code string

const (
	protocolViolation  code = "08P01"
	notSupported       code = "0A000"
	divisionByZero     code = "22012"
	invalidValue       code = "22023"
	invalidText        code = "22P02"
	activeTransaction  code = "25001"
	noTransaction      code = "25P01"
	failedTransaction  code = "25P02"
	unknownStatement   code = "26000"
	unauthorized       code = "28000"
	invalidPassword    code = "28P01"
	unknownPortal      code = "34000"
	unknownSavepoint   code = "3B001"
	cannotSerialize    code = "40001"
	syntaxError        code = "42601"
	unknownSetting     code = "42704"
	duplicatePortal    code = "42P03"
	duplicateStatement code = "42P05"
	tooManyConnections code = "53300"
	limitExceeded      code = "54000"
	queryCanceled      code = "57014"
	adminShutdown      code = "57P01"
	systemError        code = "58000"
)

// codes has those of refusals that are not systemError.
var codes = map[string]code{
	gateway.Unsupported: notSupported, gateway.Rejected: "42000", gateway.UnknownTable: "42P01", gateway.TooLarge: limitExceeded,
	gateway.Timeout: queryCanceled, gateway.Overloaded: "53000", gateway.OverQuota: "53000", gateway.Unauthorized: unauthorized,
	gateway.Growing: notSupported, gateway.Cancelled: queryCanceled,
}

// dividesByZero matches DuckDB's message and that of PostgreSQL's division, and no text that either quotes.
var dividesByZero = regexp.MustCompile(`^[^'"]*Error: [Dd]ivision by zero`)

// fault is an error for the client. Any other error means that the connection has broken.
type fault struct {
	code                           code
	message, detail, hint, routine string
}

func (f *fault) Error() string { return f.message }

func fail(code code, format string, args ...any) error {
	return &fault{code: code, message: fmt.Sprintf(format, args...)}
}

// faultOf returns an answer's refusal, or nil.
func faultOf(a gateway.Answer) error {
	if a.Refusal == nil {
		return nil
	}
	version, _ := a.View.Version()
	detail, _ := json.Marshal(struct { // Strings and integers cannot fail.
		Reason  string          `json:"reason"`
		Version uint64          `json:"version"`
		Missing *client.Missing `json:"missing,omitempty"`
	}{a.Refusal.Reason, version, a.Refusal.Missing})
	code := cmp.Or(codes[a.Refusal.Reason], systemError)
	if a.Named && a.Refusal.Reason == gateway.VersionGone {
		code = cannotSerialize // Drivers then begin the transaction again.
	}
	if a.Refusal.Reason == gateway.Rejected && dividesByZero.MatchString(a.Refusal.Message) {
		code = divisionByZero
	}
	f := &fault{code: code, message: cmp.Or(a.Refusal.Message, "the answer is "+a.Refusal.Reason), detail: string(detail)}
	if a.RequestID != "" && (code == systemError || code == queryCanceled) { // The others' messages say all that there is.
		f.hint = "Its request id is " + a.RequestID + "."
	}
	return f
}

func (f *fault) response(severity string) *pgproto3.ErrorResponse {
	return &pgproto3.ErrorResponse{Severity: severity, SeverityUnlocalized: severity, Code: string(f.code), Message: oneField(f.message), Detail: f.detail, Hint: f.hint, Routine: f.routine}
}

// oneField keeps text from ending a message's field early.
func oneField(text string) string { return strings.ReplaceAll(text, "\x00", `\0`) }
