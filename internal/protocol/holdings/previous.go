package holdings

import "fmt"

// WhyNameless says what is wrong with a server whose [Peer.Nameless] is set, and how to mend it.
func WhyNameless(server string) string {
	return fmt.Sprintf(`the engine must store its server's name with its data, and reply to GET /segments with {"server":%q,"ids":[...]}, `+
		"though the request has no %s header; and %s", server, ServerHeader, FenceRule)
}

// FenceRule says what an engine must do with its fence.
const FenceRule = `POST /unload must run one at a time, and reply 409 with {"fence":"CURRENT"} unless the request has that "fence"; ` +
	"if it has, choose a new random one and unload the ids"
