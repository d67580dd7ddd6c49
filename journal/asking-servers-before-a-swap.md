# A swap asks the servers

**Problem.** A growing segment has no range, so the store cannot tell whether it has rows of a period. [The first rule](no-boundary.md) took the operator's word that each stream had been committed, and checked it against names and the log.
Three more ways past that check were found, each of which doubled a day.

| Option | Result |
| --- | --- |
| Read more signs from the log | No sign shows where a commit stopped. |
| Have each replica report its least time beside its progress | It changes the link's protocol, and a replica does not know its table's time column. |
| Ask a replica when the swap is made | Chosen. It reads to its stream's end and counts. It replaced 70 lines that read the log. |

**A row that comes afterwards** cannot be told from a late one that the batch lacks, so the answer is marked.

| Where the swapped times are kept | Result |
| --- | --- |
| The store's record of rebuilds | Routers and gateways have no facts. |
| Nowhere: warn of any live row in the history's time | It would mark every late row of a table that hands over by segments, where that row is sure to count once. |
| A setting for each swap | A table has 64 settings at most, and folding old ones would make reverts conflict. |
| One setting of the history, with up to 16 periods | Chosen. A revert of any swap but the last leaves its time there, which can only mark too much. |

The server checks, since only it has the rows. It keeps each piece's count, so a piece is read once. Routers have no way to warn, so answers of other engines are not marked.
