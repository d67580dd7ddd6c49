# A long chain of refreshes overflowed every leader's stack

**Found by** an independent, model-run tester.

**How it showed.** A lease kept 238,000 refreshes of one segment. Once a server died, so did the leader, and again at each start.

**Cause.** Successors were traced by recursion, with 2 KiB of stack for each link.

**Fix.** Past 256 links, all later lists are weighed in a loop, the newest first. Heirs are found in the same way. See [long chains](../long-chains.md).

**Test.** `TestAChainOfAnyLengthNeedsLittleStack`.

**Cost.** A question about a deep chain also weighs the later lists of other chains.
