package cli

import (
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf16"

	"github.com/tidemark/tidemark/client"
)

// Failure words the error that ends a command. A node's words may quote a row's data,
// so they cannot even begin a line.
func Failure(err error) string {
	text := err.Error()
	if reply, ok := errors.AsType[*client.Error](err); ok {
		text = strings.Replace(text, reply.Message, sentence(reply.Message), 1)
	}
	return Inert(text)
}

// Inert escapes all that could drive a terminal, apart from line feeds and tabs. It does so
// as JSON would, so compact JSON keeps its value.
func Inert(text string) string {
	var out strings.Builder
	for _, r := range text {
		if r == '\n' || r == '\t' || unicode.IsPrint(r) {
			out.WriteRune(r)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, r) {
			fmt.Fprintf(&out, `\u%04x`, unit)
		}
	}
	return out.String()
}
