package holdings

import "fmt"

// WhyNameless says what is wrong with a server whose [Peer.Nameless] is set, and how to mend it.
func WhyNameless(server string) string {
	return fmt.Sprintf(`the engine must store its server's name with its data, and reply to GET /segments with {"server":%q,"ids":[...]}, `+
		"though the request has no %s header", server, ServerHeader)
}
