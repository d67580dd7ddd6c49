# A copy in doubt is kept for a day

**Problem.** A change commits, and before its server hears of that, most members go back to disks from just before. Every node now has the state that it would have if the change had failed in an election.
The server unloaded the copy, as `TestACopyIsKeptIfTheStoreForgetsACommitThatItsServerHadNotHeardOf` showed. No rule can bring the change back, but its data need not go.

**Rule.** A copy is in doubt if a term that has ended ordered it, and the server never heard how that went. When the store allows its unload, the server keeps it for 24 hours, and no longer reports it.

| Option | Verdict |
| --- | --- |
| Make it an orphan | Tried, and undone. Each election made orphans, and each barred its server's drain until an operator released it. |
| Have the store record that a change failed | The leader that knew is dead. Its successor's log is the same in both cases. |
| Tell the servers before the change is acknowledged | Each change would wait for a round trip and a sync, and could not be acknowledged if a server had just died. |
| Give the copy a grace period of a day | The store would see a copy that its ledger does not explain. After an upgrade that leaves the server with no account, and so bars its drain. |
| Hide it from the store at once | It may be the last copy of something listed, and only a request to unload finds that out. |
| **Ask as usual, and set it aside in place of the unload** | Chosen. The store needs no change, and sees what it saw before. |

## Over a crash

| Option | Verdict |
| --- | --- |
| Save each order before it is confirmed | Every load would wait for a sync of `holder.json`. |
| Save the highest id whose fate is known | Changes are not ordered by id, and a revert uses old ones. |
| **Save the ids whose fate is known, once a minute** | Chosen. Any other copy is unknown, so a file that is behind keeps more. It takes a few bytes a replica, and no unload waits for it. |

The file has the time that is left, and no date. A clock that jumps ahead would otherwise end the day early.

## Ending a doubt

Word of a commit is lost with its session, and a switch of generations names no replica. So a server also takes the store's digest of what the head shows on it. If that equals its own, every copy that it keeps is committed.
That a later term merely keeps a copy is not enough: it may be staged, with the switch forgotten.

Our first version then kept a copy that was added, and moved away while its server was down after a crash: the file had not caught up, and the next term only released it. `TestASoleReplicaMovesToAMistypedServerOnlyWithForce` showed that.
To save each second would only narrow it. The ledger knows that such a copy was listed, so the store now says so before it allows the unload. That does not count for a copy that was ordered again while it was leaving, since the entry may be the older one.

We found a second gap here. A server learnt that a copy was committed up to a second before it learnt the version, and only the version shows a rewind. It now takes both from one message: `TestAServerThatHasJustHeardOfACommitSeesThatTheStoreForgetsIt`.

**Cost.** Each election leaves the loads that it cut off on disk for a day. An import that was being staged can leave all of its copies, if it is then abandoned. An operator can let them go early.
With one writer that paused 50 ms between adds, ten kills of the leader left 6 copies in doubt on each server, beside 169 listed.

## A drain

At first a copy in doubt barred no drain, and a tester then [retired the server](bugs/drain-gave-up-a-copy-in-doubt.md) that had the only copy of a forgotten change.

| Option | Verdict |
| --- | --- |
| Only show it in `status` | A script that drains and retires reads no status. |
| Bar the drain for every copy in doubt | That is the orphans' fault again: nearly every election would bar some. |
| Give each an entry in the ledger | An abandoned import leaves millions, and an entry ends when its server stops naming the copy. |
| Doubt nothing if the new leader has run since before the order | It may be the one member that lacked the commit. |
| **Bar it unless the same data has been online under that name** | Chosen. Writers send a change again, so what is left is abandoned or forgotten. The account has only a count and one name. |

The store tells the server of each match, and the server saves it. Otherwise the bar would return once the segment was compacted. The copy still stays for its day.

**What remains.** The change itself is lost. To wait for more nodes before an acknowledgement would only raise the number of disks that must go back.
`TestRecoverFindsACopyWhoseCommitOnlyTheMembersLostDisksKnew` plays the whole case.
