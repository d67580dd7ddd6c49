package steps

import (
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
)

// enginesStep lists the engines that give no name. None can be accepted, since the finish turns their servers away.
var enginesStep = step{check: func(s State) (unready []client.Unready) {
	for _, server := range s.Roster.Nameless() {
		unready = append(unready, client.Unready{Kind: "engine", Name: server, Why: holdings.WhyNameless(server)})
	}
	return unready
}}
