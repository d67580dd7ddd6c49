# One format, and one step that ends an upgrade

**Problem.** The store worked out, for each change, which connected node might misread it. That was [editions](editions.md): a table of what each of four releases knew,
down to the options of partition functions and three ways to find a hybrid boundary. It took 271 lines, and 59 more lines in 47 files named an earlier release.
It guarded only routers and members that were connected at that moment. Three rows of the known issues were losses that needed an old member to lead again, or an old release to have
recorded nothing, and two more were waits beside old builds.

The next designs made it worse. They store [facts](../placement/README.md) that 97b36fe6 cannot decode, and they delete guards that its writers rely on.
The fact that the store lacked was "no old build will run here again". Only the operator knows that.

| Option | Verdict |
| --- | --- |
| A fifth edition | An old member that is down at the wrong moment returns, leads, and ignores the new records. Each design would need its own defence against that. |
| Raise the format by itself once every node is new | The store cannot see writers' programs or engines, which break at that moment. It would also end the easy way back without being asked. |
| Stop the cluster to upgrade | The least code, but queries stop. |
| A flag for each design | Up to 2^n states to test, and the designs depend on each other. |
| **One rising number, raised by a command** | Two states. Pebble's format major version and Kafka's `metadata.version` work so. |

## Decisions within it

**Where the number lives.** It is a fact in the placement, so the migration and the number are one version, and each rule reads it from the snapshot that it is judging.
That alone keeps an old member out, since it cannot decode the delta. But it would only log a bad encoding, again and again. Every release checks the number in the log's `epoch` key first,
so that is raised too, after the commit. The released program then says "the log has format 5, but this build reads 1 and 2". Raising the key first was rejected: a finish that was then refused
would have closed the way back for nothing.

**What a new store is.** The first idea was "a store at version 0". But its founders may be of both builds, and a new leader would then strand the old majority. Asking the members fails when one is
down, which an external etcd allows at the first start. So this build creates its log with the raised key, which no old member can open, and only such a log gets the format in version 1.
That is the version with which the first term opens anyway, so no version's number changes.

**Who must be upgraded.** The first design required every node. A dead server with a segment's only replica cannot be retired even by force, so finishing would have meant dropping data.
Only members and running nodes count now, and the rest are turned away when they return. A server that is listed as running, but has not linked to this leader, is not ready: silence is not a yes.

**When the checks run.** A table can change between the listing and the commit, so they run again in the builder. A draft made before the finish is worked out again too, since other rules judged it.

**Reverts.** The migration fixes a hybrid table's boundary at the end of its last push. A revert of that push, which named no boundary, would leave the day in neither half.
No design had covered this. Rather than teach reverts each old meaning, none may reach back across the finish.

**Copies that no record names.** The [ledger](ledger-of-copies.md) opens from the old labels and from servers' reports. But a98e576 labelled nothing when it left a segment to external servers,
and a server whose volume is away reports nothing. Recording every such segment on every server would be huge, and would bar every retirement, as 97b36fe6 did.
So the check lists each table with segments on external servers alone, and the operator states that the volumes are there.

**Checkpoints between routers.** A new router used to hand its placement to an old caller unless something in it needed a later edition. It now refuses every older caller, which fetches from a member.
That costs members some transfers while routers are mixed, and needs no list of settings in the router.

## A wrong guess

That an old router would log why it was turned away. It logs nothing, and gives the member's words only as `reason` in its status. The refusal is an HTTP 409 before the session opens, because
a session that is closed afterwards, as editions did, shows only as a lost connection.

## Measured

`test/upgrade` takes 3 members, 2 routers and 6 servers, two of them sidecars, from 97b36fe6 to this build and finishes, while a writer replaces segments and the old program commits a stream.
Every answer is checked, for a plain table, a hybrid table, a stream and a key. One run of each order, on a machine with a load average near 200:

| Order | Answers, all right | Changes, none failed | Slowest change |
| --- | --- | --- | --- |
| Members first | 3,777 | 385 | 148 ms |
| Members last | 4,135 | 395 | 189 ms |

With a million segments in 100 tables, a check took 20 ms of the leader's CPU at most. The finish took 240 ms on registered servers and 270 ms on external ones, in one run each.

An independent test, by a model, raced the finish with a large import, a killed leader and returning old nodes, under TLS, and found no wrong answer.
It did find a store that could never finish: with 5,000 tables on external servers, the list showed 1,000, and their names were too large for one request. So `--accept` also takes a whole kind.

## What it cannot see

An external server, a program that only reads over HTTP, and a writer that has not written within the log's reach are all unknown to the check. Their changes meet the new refusals, which say what to send.
