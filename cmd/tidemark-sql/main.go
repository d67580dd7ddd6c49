// Tidemark-sql answers SQL over Parquet files, on DuckDB. It also has tidemark's
// commands for the store, the balancer and operators, so it needs no other program.
package main

import (
	"slices"

	"github.com/tidemark/tidemark/internal/command"
	"github.com/tidemark/tidemark/internal/sql/duck"
)

// withStubs are the commands that run stand-ins for data servers.
var withStubs = []string{"server", "up", "demo", "lab"}

func main() {
	duck.WorkFromMain()
	root := command.NewRoot()
	root.Use, root.Short = "tidemark-sql", "SQL on Parquet files, right or refused"
	root.Long = root.Short + ".\n\n" + command.EnvironmentHelp
	for _, cmd := range slices.Clone(root.Commands()) {
		if slices.Contains(withStubs, cmd.Name()) {
			root.RemoveCommand(cmd)
		}
	}
	root.AddCommand(newServerCommand(), newGatewayCommand(), newSyncCommand(), newIngestCommand(), newAppendCommand(), newColumnsCommand(), newUpCommand(), newTokenCommand())
	root.AddCommand(command.NewDialectCommand())
	command.Main(root)
}
