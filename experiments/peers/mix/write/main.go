// Write saves the mix's table as LAKE/events/*.parquet, and prints some of its statements, each after its kind and class.
package main

import (
	"fmt"
	"log"

	"github.com/spf13/pflag"

	"github.com/tidemark/tidemark/experiments/peers/mix"
)

func main() {
	lake := pflag.String("lake", "", "folder for the table (default: write none)")
	rows := pflag.Int("rows", 100_000_000, "rows in the table")
	seed := pflag.Uint64("seed", 1, "seed of the rows and the statements")
	shuffled := pflag.Bool("shuffled", false, "shuffle each file's rows, which are otherwise sorted by tenant and time")
	statements := pflag.Int("statements", 0, "statements to print")
	pflag.Parse()
	for i, q := range mix.Draw(*seed, mix.Kinds, *statements) {
		fmt.Printf("%s\t%s\t%s\n", q.Kind.Name, q.Kind.Class, q.SQL(i))
	}
	if *lake == "" {
		return
	}
	order := mix.Sorted
	if *shuffled {
		order = mix.Shuffled
	}
	if err := mix.Generate(*seed, *rows).Write(*lake, order); err != nil {
		log.Fatal(err)
	}
}
