package main

import (
	"errors"
	"math"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
)

const defaultMemory = 4 << 30

func addMemoryFlag(cmd *cobra.Command, bytes *int64) {
	*bytes = defaultMemory
	cmd.Flags().Var((*size)(bytes), "memory", "most memory for DuckDB, for all statements together")
}

// size is a flag's number of bytes.
type size int64

func (s *size) Type() string   { return "size" }
func (s *size) String() string { return humanize.IBytes(uint64(*s)) }

func (s *size) Set(text string) error {
	bytes, err := humanize.ParseBytes(text)
	if err != nil || bytes == 0 || bytes > math.MaxInt64 {
		return errors.New("it is not a size such as 512MiB")
	}
	*s = size(bytes)
	return nil
}
