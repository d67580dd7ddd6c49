# `--partitions 010` read partition 8

Found by an independent, model-run test of the commands. The answer was `complete`, from another partition's rows. `--min-version`, `--if-version` and
`--at` did the same.

**Cause.** pflag parses integers as Go does, where a leading zero means octal.

**Fix.** Every integer flag of every command drops leading zeros first. It is done in one walk over the commands, so a new flag needs no care.

**Test.** `TestAFlagMeansWhatWasTypedOrIsRefused` in `cmd/tidemark`.

**Cost.** None.
