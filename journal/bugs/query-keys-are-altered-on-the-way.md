# The command line and the Go client dropped or altered keys

Found by an independent, model-run test of the clients and Go packages. `--keys` with a key a line read only the first key's partition, and a Latin-1
key read another key's. Both answers were `complete`.

**Cause.** pflag reads one record of CSV and drops the rest. `json.Marshal` turns bytes that are not UTF-8 into U+FFFD, which the router then hashed.

**Fix.** Every list flag of every command refuses several lines, and a byte order mark. `Router.Query` and `Router.Route` refuse any text that is not
UTF-8.

**Test.** `TestAFlagMeansWhatWasTypedOrIsRefused` in `cmd/tidemark`, and `TestAQueryThatJSONWouldAlterIsNotSent` in `client`.

**Cost.** None.
