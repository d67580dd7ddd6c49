// Tidemark routes queries over a versioned view of where every segment lives.
// This one binary runs every kind of node, the client commands and the lab.
package main

import "github.com/tidemark/tidemark/internal/command"

func main() { command.Main(command.NewRoot()) }
