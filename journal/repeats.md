# One guard against repeats

## The problem

Two wrong outcomes were known, each with a test.

- A change was repeated after its version had left the log. Its id had gone with it, so it committed again, and brought back a dropped segment.
- A plain HTTP writer's retry was refused, and its first attempt then arrived and committed. Only writers that numbered their attempts in a header were safe.

Three mechanisms shared the job: ids, fences on a numbered request, and fences on an id. All lacked one fact, which is how old the first attempt may be.

## The rule

A change with an id names a base, a version from before its first attempt. Its outcome is logged, as its version or as a fence.
An attempt commits only if the log reaches back to its base, and has no outcome since.

## Options

These were reasoned, and not measured.

| Option | Why it lost |
| --- | --- |
| A counter for each writer, as in Delta Lake | Change 7 waits for a load while 8 commits, and then passes for a repeat. To accept only the next number would make a writer's changes wait for each other's loads. |
| The version inside the id, as `81-ingest` | A writer that restarts with a newer version has another id, and commits twice within the log. A refusal would spend the id. |
| Keep every id for ever | 60 changes a second are 5 million ids a day. A restore from a backup or a router would lack the latest, which are the ones that get repeated. |
| Let `if_version` stand for the base | A writer that runs again reads again, so its `if_version` is newer than its first attempt. |
| Let the Go client find a base for the caller's id | It cannot know that no earlier run sent that id. `ApplyNew` is how a caller says so. |

## An id with no base

It cannot keep its old meaning. After a trim, a first attempt and a repeat are the same bytes. After a refusal, so are a late attempt and a deliberate new try.

To refuse all such ids would show the mistake at once, but would break writers in stores where the answer is known. So it has base 0, which is true of any change.
That needs no rule of its own, and works until the log is first trimmed or restored. The cost is that a new writer which forgets the base is refused late, by a 410 that shows what to send.
So `tidemark apply` says so at once, and the leader logs the writer's name. A refusal at once would be plainer, and is the better rule once no supported release's client sends such ids.

We looked again for a way to treat it alike before and after a trim, and found none that is right. To remember a hash of each such id grows without bound, and a filter of fixed size only puts the 410 off.
Short-lived stores, as in tests and trials, never trim, and a refusal at once would break the scripts that work on them today. So it stays a known issue.

## What the first drafts got wrong

- **A 410 read as a refusal.** The writer would make the change anew. It now has its own code, leaves no fence, and is `ErrOutcomeUnknown` in Go.
- **A base ahead of the head as a final refusal.** No fence can bar it: with a base one past the head, the fence itself makes the base good. It gets the same 410.
- **One fence for an id.** A run passes the fence, and dies with an attempt on its way. The next run has the old base and is refused, and the first one's attempt commits. So every final refusal leaves a fence.
- **A fence for an attempt that only met a fence.** Two live runs of one id could then bar each other without end. `refused_before` is no new verdict, and logs nothing.
- **A newer base after a 410 to the first attempt.** It would spare the client a request, but a proxy may have sent that attempt twice.

## What it costs

Every final refusal of a change with an id makes an empty version, where before the first attempt's made none. The store cannot tell a first attempt without a number.
A Go client that has not written for 100 ms asks for a member's status before its change.

That let a refused writer in a loop push others' bases out of the log. An independent test measured it with three members, and a Python writer on a busy machine:

| Loops | Versions in 10 s | With replies held |
| --- | --- | --- |
| 1 | 2,782 | 656 |
| 32 | 13,418 | 1,605 |

At the first rates, the default log of 250,000 versions lasts 15 minutes and 3 minutes. Past a burst of 1,000 fences, and then 20 a second, the leader now holds each such reply for 250 ms.
The single loop's second figure lies within the burst, so it shows only the machine's load. Once the burst is spent, each loop adds at most four versions a second to those 20.
To leave out a fence would not be safe, and a queue for the budget would let one writer delay the others' refusals without bound.

Members' own retries of a change with no id follow the same rule, with a token and the version before their first try. They need no fence, since they report no refusal while a try is open.
