# An engine's words reached the terminal with their escape sequences

Found by an independent, model-run test of limits and bad input. An error that quoted a row could clear the screen or forge a line. Results kept
U+009B and U+202E, and a router whose name was not UTF-8 gave answers that were not JSON.

**Cause.** Commands quoted the text on their pages, but `main` printed errors as they were, and JSON escapes only the first 32 control characters.

**Fix.** `cli.Failure` quotes a node's words and escapes the rest of an error. Results, and what `--json` prints of one reply, have all that is not
printable escaped as JSON would, which keeps their value.
A router refuses such a name.

**Test.** `TestANodesWordsCannotDriveTheTerminal` and `TestAResultCannotDriveTheTerminalAndKeepsItsValue` in `internal/cli`.
`TestANameThatWouldSpoilEveryAnswerIsRefused` in `router`.

**Cost.** None.
