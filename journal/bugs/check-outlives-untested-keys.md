# A partition check outlived a time in which keys went untested

**Found by** an independent, model-run tester.

**How it showed.** A table's count was unset, or the table dropped. A segment came with a key that refutes the scheme. Once the setting was back, keys pruned at once, and skipped it.

**Cause.** With no scheme any key passes, yet the check stayed, or came back with a revert.

**Fix.** A table that places no key has no check. A revert brings none back over partitioned segments that came since.

**Test.** `TestNoCheckOutlivesATimeInWhichKeysWentUntested`.

**Cost.** The samples must be given again.
