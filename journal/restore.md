# Restore and recovery

**Problem.** After a restore, routers have served versions that the backup lacks, and servers hold
segments that it does not list. Reusing a version breaks promise 2, reusing an id gives wrong answers,
and trusting the backup would unload the only copies of the newest segments.

## Where the restore happens

Three ways were considered, and the last was built.

| Way | Trouble |
| --- | --- |
| Initialise an empty store, then upload the backup | Between the two, an empty store with the right identity is live, and servers take its word |
| Restore each member's folder, as etcd's tool does | Each would compare with the fleet and pick an epoch by itself, or the operator must carry both between machines |
| **Seed one stopped member; the others follow it** | Members give up their data on another's word |

That last risk is bounded. Only a member that is stopped or has no leader follows, only to a later
epoch of the same identity, and it sets its data aside and does not delete it. Each epoch is its own
etcd cluster, founded by a majority of the same names, so the old one cannot commit again.

## A restore that the store has outlived

The clocks of this section have since [given way to commands](restore-by-command.md).

That bound missed a case. Four members of five can start without the restored one, take changes, and then follow it
at their next restart. The restored member even advised that restart. The four cannot refuse, since nothing on their
disks or in their reach differs from an ordinary start with one member down. So the changes must be kept, and the
restore must give way. The question is how a member tells a change from before the restore, which it is meant to
undo, from one after it.

| Way | Trouble |
| --- | --- |
| Compare versions | The restore cannot read stopped members' logs, and `--no-roll-forward` undoes later versions on purpose |
| Compare raft terms | The restored folder may be empty, or months old |
| The raft log's modification time | Opening the log, a vote and a copy of the folder all change it |
| Have `restore` mark a quorum of running members | After the loss of every disk there may be none, and it changes the procedure |
| Compare how long ago each happened, by the date | Built first. A date that is stepped between the two events lets a restore undo changes |
| **The same, by each machine's boot clock** | A time from another boot cannot be placed |

Some clock is needed: "serve, stop, restore" and "restore, serve, stop" leave the same disks. A member syncs a stamp before it starts
etcd, and rewrites it unsynced every 200 ms while a quorum read succeeds. That second part is for a restore which could not reach a running
store. Reports carry the sender's time, so the offset between clocks drops out, to within a round trip. Nobody follows a restore that is older
than a member's stamp. Once a quorum has entered the new epoch the stamps no longer count, so they can hold up a restore but never split a store.

A stamp from another boot is read in whichever way stops the restore. The member then stamps the present, so a second restore passes.
Where folders move between machines every time, the operator gives `--overrule`. With an external etcd the members never meet, so the
sequencer's stamp can be placed only on its own machine.

`TestRestoreGivesWayToChangesAcknowledgedAfterIt` failed before: the first member to restart gave up its data.

## Recovery is a restore

etcd's forced new cluster keeps its revisions and drops the entries not known to be committed. Both
are wrong here. A follower's last entries may have been acknowledged by a leader that died before
saying so, and versions that only the dead members had must not be issued again. `recover` therefore
marks the whole log of a *copy* as committed, reads the placement from it, and restores that. It gets
the new epoch, the roll-forward and the comparison with no second mechanism.

## The numbers of a new epoch

The highest version in sight is not enough: after losing every disk twice, with the routers down, the
second restore sees nothing of the first. The date is the one counter that survives, so versions start
at milliseconds times 1,000 and ids at milliseconds times 65,536.

What was seen is a guard against a wrong date, and its margin is added only when the date is behind.
Always adding it was the first idea. A margin of 2^32 versions is 72 minutes of the clock, so a restore
soon after another would have landed in the future, and a third, with nothing in sight, below it.

## Rolling forward

A router holds only committed versions, checked by digest, so its snapshot is a state that the store
was really in, and is taken whole. A router that follows only some tables is not used, since tables
from two versions make a state that never existed. Servers know their segments but not which were
replaced or dropped while they were away, so their extra segments are named and kept, never listed
on a guess.

## Figures

20 million segments in 100 tables, one run, load average 50 to 60 on 32 cores, no routers or servers:

| Step | Time |
| --- | --- |
| `backup` (529 MB) | 6.8 s |
| `restore`, first version | 25.7 s |
| `restore`, scanning ids without decoding names | 8.1 s |
| Three members ready on the restored data | 16.3 s |
| `recover`, before that same change | 30.1 s |

## A claim from before a restart

With an external etcd, the test that a restore gives way failed once in 15 runs. A member that restarted found its own old claim, and served on it for up to
200 ms before it renewed the claim and left a stamp. A restore that started then saw no later stamp, and undid an acknowledged change. We found that by reading,
and did not catch it in the act. A member now serves only on a claim that it has just written. The test then passed 18 times of 18.

## A source that came back

One fault run under moving heat broke the `restore` rule: a segment had no `content` or `uri` before a restore, and had both after it.

```sh
tidemark lab bench --faults 40 --duration 100s --segments 4000 --rate 100 --changes 20 --seed 774 --dir DIR \
  --heat drift,period=20s --server-flags "--work reference,request=7ms,segment=5us --load-delay 40ms"
```

We feared a lost change, as if the restore had undone a write that cleared them. The record shows no such write.

| When | The segment |
| --- | --- |
| Version 53, after the backup | Is added on two servers, with `content-85` and `s3://lab/s84` |
| First restore, at 61 s | One server is killed and the other wiped. Routers keep neither field, so it is left without them and named `sourceless` |
| Second restore, at 76 s, from the same backup | The killed server is back with its disk. It gets `content-85` and `s3://lab/s84` again |

So the second restore gave back what the writer had been acknowledged, and the checker was wrong: it compared only with the version before.
The rule now lets a restore give back exactly what an earlier restore took, if no change has touched the segment's data in between. Another source,
other rows, or a source that a writer cleared still break it. The old rule also had a hole, now closed: a segment named `sourceless` could have any source at all.
The same recording, checked again, has no violations. The run was not repeated.

The first restore's loss is real, and is the limit that [the manual](../internal/store/servers/README.md#restoring) states: once the members' disks are given up, those two fields of a
segment newer than the backup are only on its servers. Nothing refills them when a server returns, short of another restore or an import.
The report named three more segments, which never had a source. It cannot tell those apart, since routers keep one checksum for a table.
