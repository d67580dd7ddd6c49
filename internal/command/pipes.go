package command

import (
	"errors"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// outliveLogReader keeps the program running when the reader of its standard error has gone, as when journald crashes.
// Go would end it at its next line of log. A command whose output nobody reads still ends, as `| head` expects.
func outliveLogReader(root *cobra.Command) {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) // Child processes would inherit an Ignore.
	root.SetOut(standardOutput{})
}

// standardOutput ends the program with SIGPIPE once it has no reader.
type standardOutput struct{}

func (standardOutput) Write(p []byte) (int, error) {
	n, err := os.Stdout.Write(p)
	if !errors.Is(err, syscall.EPIPE) {
		return n, err
	}
	signal.Reset(syscall.SIGPIPE)
	rest, err := os.Stdout.Write(p[n:])
	return n + rest, err
}
