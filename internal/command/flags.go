package command

import (
	"encoding/csv"
	"errors"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// withPlainFlags has the flags of cmd, and of the commands under it, mean what was typed. Left
// alone, pflag reads 010 as 8, and drops all of a list after its first line.
func withPlainFlags(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().VisitAll(func(f *pflag.Flag) {
		switch kind := f.Value.Type(); {
		case strings.HasPrefix(kind, "int"), strings.HasPrefix(kind, "uint"):
			f.Value = decimalFlag{f.Value}
		case kind == "stringSlice", kind == "stringToString":
			f.Value = listFlag{f.Value}
		}
		if f.DefValue == "[]" { // The help would show this as a default, for any type but pflag's own.
			f.DefValue = ""
		}
	})
	for _, sub := range cmd.Commands() {
		withPlainFlags(sub)
	}
	return cmd
}

// decimalFlag is an integer or a list of them, which may be padded with zeros.
type decimalFlag struct{ pflag.Value }

var zeroPadding = regexp.MustCompile(`\b0[0_]*(\d)`)

func (f decimalFlag) Set(text string) error {
	return f.Value.Set(zeroPadding.ReplaceAllString(text, "$1"))
}

// listFlag is one record of CSV.
type listFlag struct{ pflag.Value }

func (f listFlag) Set(text string) error {
	if strings.HasPrefix(text, "\ufeff") {
		return errors.New("it starts with a byte order mark")
	}
	in := csv.NewReader(strings.NewReader(text))
	in.FieldsPerRecord, in.LazyQuotes = -1, true
	if records, _ := in.ReadAll(); len(records) > 1 { // Other faults are for the flag itself to name.
		return errors.New("it has several lines: put commas between the values, or repeat the flag")
	}
	// A reader of CSV drops these, or a part of them, and they may belong to a value.
	if strings.Trim(text, "\r\n") != text || strings.Contains(text, "\r\n") {
		return errors.New("it has a line ending that would be lost: put a value that starts or ends with one in double quotes; none can hold CRLF")
	}
	return f.Value.Set(text)
}
