# A search for code to delete

**Problem.** The code had grown far faster than anything was removed, and some names misled. We expected to find much that was dead
or written twice. That guess was wrong: about 50 lines could go without changing behaviour.

## How we looked

| Search | Found |
| --- | --- |
| `deadcode`, with and without `-test`, in the product, `experiments` and `examples/engine` | Only public functions, test kits, and what the experiments call |
| Methods and fields with no use outside tests, by `go/types`. `deadcode` takes a method to be live if reflection could reach it | `Network.Plain` and `History.At`, both deleted |
| `unparam` | Two results that nobody read, deleted |
| Runs of five like lines, without tests or imports, and functions of one name in several packages | Mostly flags, constants and unlike functions. See below |

So the size comes from mechanisms that are in use. [A second search](smaller-query-path.md) has what those of the query path gain.

## Deleted

- **Aliases that kept 38 methods of `placement` out of `go doc`.** Any program could call them all the same. They are now on their own types,
  and marked as internal. To put them under `internal/` would mean moving the tree that they read, and wrapping all the rest. We did not try that.
- **A second reader of numbers in the merge.** [Merging rows](merging-rows.md#speed) has the cost.

## Kept

| What | Why |
| --- | --- |
| The 27 methods of `scatter.Run` | The manual offers it to event loops, and the stock router drives it from another package. Its comment names the seven that a transport needs |
| `choice.Tuning` | It is seven numbers and one function, with no branch for an experiment. Rivals and the oracle replace the function from `experiments/choice` |
| `dataserver.Config.InOrder` | It sets one number when a server starts. The lab's `in-order` and the `reference` work need it |
| `admit.Pool` and `admit.flood`, beside package `fair` | Waiting is in `fair` alone, for routers and servers. A pool limits what is held, across loops. A flood is found even when nothing waits |
| Two walks over a version's edits, in `premise` and the status page | They go in different orders, which decide the conflict that is named and the edits that are shown |

## Names

| Was | Is | Since the old word also means |
| --- | --- | --- |
| The router's `bench` | `scratch` | A benchmark |
| `lane` | `asidePool` in the router, `queue` in the sequencer, `pacer` in the lab | Part of a word of bits, in `placement` |
| Constants ending in `Patience` | Mostly `Timeout` | A field of the data protocol |
| `httpx.Share` | `Reservation` | A fraction |
| `copies.Cover` | `Safety` | Servers that together have a query's segments |
| The balancer's `home` | `locality` | A server that has most of a leaf |
| The balancer's `backlog`, and an index's | `worklist`, `pendingEdits` | The requests that wait at a server |

*Piece* still means both a part of a cut request and a run of bytes. The second is in the log's stored keys.
