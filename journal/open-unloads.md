# An unload whose outcome is unknown

**The problem.** An engine took 25 s to unload, and its HTTP layer replied 503 after 2 s, as `http.TimeoutHandler` does. The sidecar took any status but 502 and 504 to mean that
the engine had stopped. A move back was confirmed on the dying copy, the other was unloaded, and none was left. A Go storage whose `Unload` returned an error had the same fault.

The sidecar made two guesses: that some statuses end the work, and that all work ends within a minute. The second fails too. On real processes, an unload of 80 s
behind a 504, with a move back at 64 s, also left no copy.

| Option | Result |
| --- | --- |
| Treat every status as 504 was | Loses the copy in the 80 s case, as does any longer wait to some longer unload. |
| Have engines run the orders for one id in turn | The sidecar cannot check it, and a request that waits in a proxy has not reached the engine. |
| Never load that id on that server again | Right, but one crash during an unload would bar its segments from the server for good. |
| Load the next copy under another id | Right however late the unload acts, with no wait and no trust in the engine. Chosen. |

The store's id stays as it is, and only the engine sees the *alias*. Engines already took ids that the store never issued, for spares. With this, the 25 s case is refused,
since its source has gone, and the 80 s case succeeds and keeps its copy.

**Cost.** One small record in `sidecar.db` for each id that ever had such an unload, kept for good. A copy whose unload got a plain 500 no longer counts again without its `uri`.
The last release does not read aliases, so after a rollback the segment is loaded afresh under its own id, and one of the two copies is left in the engine.
At first the record of an open unload was lost with the sidecar's folder. [A fence](#the-engine-keeps-a-fence) now covers that.
To alias every copy after a lost folder would strand them all at the next loss.

## Go storages

Queries reach these by the store's ids, so there is nowhere to put an alias. But a function that returns can state the fact: nil from `Unload` says that no earlier call is still at work.
The holder records a failed unload, and puts off orders for that id until one succeeds.

We first meant to repeat the unload whenever an order came. That would delete a last copy just when an operator lists it again to save it. So each repeat of a copy that the storage
still describes takes the store's word. That in turn left a replica stuck once it was listed there as offline, since the store never let a listed copy go. It now does, if the server
has reported that it cannot load it and another replica is confirmed. If the segment is growing, that replica must also have caught up with this one.

**Tests.** `TestAnUnloadThatEndsAtAnyLaterTimeTakesNoConfirmedCopy` in `internal/sidecar`, `TestAReplicaWhoseUnloadFailedIsNotConfirmedUntilOneSucceeds` in `client`, and
`TestACopyWhoseUnloadFailedIsLoadedAfreshUnlessItIsTheLast` in the roster.

## What an independent test found

A model that wrote none of this added a test for each of these, and saw it fail.

| Case | What happened | Now |
| --- | --- | --- |
| The folder is lost while a copy has an alias | The next copy took the id of the open unload, which deleted it. A growing one was confirmed at progress 1, beside a hidden copy at 1,000. | An order looks for the id's aliases in the listing. |
| A rollback, a load by the last release, and a second upgrade | An alias that had never been used hid the confirmed copy. | The alias's entry says whether a copy was held under it. |
| A Go server's growing replica is listed again after a failed unload | It stayed offline. | It is freed by the same test of progress as a leaving copy. |
| A restore lists a Go server's replica whose unload had failed | The holder made it an orphan, so it stayed offline. | A copy that the store has ordered is no orphan. |

Freeing an offline copy was found sound: no rule counts one as a copy, and it needs the evidence that any other unload does.

An alias that holds the id, and a count in its upper bits, would need no search. But ids reach 2^57 after a restore, which leaves room for only a dozen.

**Left open then.** If the folder is lost before the next copy has been loaded, nothing shows that an unload is open. That fact would have to be kept in the store, which was not built.
An older copy of the folder does the same, and `TestAnUnloadThatOutlivesTheSidecarsFolderTakesNoConfirmedCopy` shows both.

## Options for a lost record

We first thought that a sidecar with a new folder knows that it has lost its record. It does not. An empty folder beside an engine that lists nothing is also a first start,
and an older copy of a folder looks like an engine that has lost a file. These options were reasoned about, and none was built.

| Option | What it leaves |
| --- | --- |
| Every load gets an id that was never used before | Nothing. But no engine sees the store's ids any more, and after a rollback the last release knows none of the copies. |
| A new folder draws aliases if the engine lists any id | An engine whose only copies are being unloaded, as after a drain, and older folders. |
| A folder draws aliases unless the store registered the server with it | Older folders, a name that is retired and used again, and a restore from before the registration. A server that was declared before its first start loses plain ids. |
| Each load and unload carries a token, which the engine compares | Every engine must change, and the sidecar cannot check that it has. |
| The store counts the unloads that it allows each server, and the folder has the same count. One that is behind gives every later load an alias | A restore, unless it makes every new folder count as behind. It takes a commit before each unload, a new field in the protocol, and a finished upgrade. |

The last seemed the one to build, since it alone keeps plain ids at first use, sees an older folder and changes no engine. The second and third would add cases, and keep the row in the README.

All but the token have one more cost. After the next loss of a folder, the sidecar must tell from an alias alone whose it is, or a growing copy is hidden and a laggard stands in for it.
An alias has 62 bits, both to name its segment and to differ from those of lost folders. With 42 for a hash of the id and 20 at random, two of a server's 100,000 segments share a hash
with a chance of 1 in 900, and an open unload meets the same alias once in a million. A number that the store issues for each folder needs only about 10 bits,
which makes the first chance one in a million and the second nil. So the search of 32 aliases stays until the store keeps that number.

## The store keeps the record too

This was built, and then replaced by the fence. Working through those options showed two of my guesses to be wrong.

- **An id that was never used does leave something.** Say that a proxy holds the unload, so the engine still lists the copy, and an older folder is put back. A move back is then confirmed
  with no load at all, so no choice of ids helps. Aliases everywhere would also hide every orphan and every growing copy from a sidecar that had lost its folder.
- **A count says too little.** A folder that is behind would have to doubt every copy. A volume that was only away is behind too, and its copies may be the last, with no source left.

So the store records the unloads themselves: each id, and which of its aliases was named. The sidecar has that committed before it sends the request, and deleted once the engine has succeeded.
A sequencer sends what is left ahead of its offer, and the sidecar goes on as if it had seen those unloads fail. It also gives the store any that the store lacks, as after a restore or an upgrade.
Engines keep the store's ids, and only a copy that an unload really named is doubted.

**Cost.** Two versions for each request to unload, and one fact that stays for each that fails with new ids. A request whose record cannot be deleted within its minute counts as open.

**A mistake on the way.** An election during an unload put it in the new term's offer. The holder then took the next unload of that id for recorded already.

**What it left.** Both records can go: the folder is lost or put back, and the store is restored from before the unload, or has not finished its upgrade.
With an older folder, and the unload in a proxy, nothing that Tidemark can read differs from a sound restore. To doubt every copy after every restore would strand those whose source has gone.
Only a token that each engine compares would close it.
The search of 32 aliases stays for this case alone, since it finds a copy that was loaded before both records went.

**Go servers** have no such record. Their unloads run in their own process, so a kill ends them, and a storage must not list what one left half deleted. `tidemark-sql` deletes a replica's description
first, and checks each file's bytes as it starts. A storage that hands its unloads to another process is not covered, and the manual sends it to the sidecar. This was read, and not run.
To record every Go unload would add up to two versions to each move, for a case that the sidecar already serves.

## The engine keeps a fence

A second model, which wrote none of the above, was to close that last case. Any record that Tidemark keeps can be put back. The engine is the only party that a late unload must pass, so the guard has to be there.

| Option | Result |
| --- | --- |
| After a restore, load old ids under an alias that the epoch gives. Unload nothing before `upgrade finish` | Not built. A copy that is still listed is confirmed with no load, so no alias helps it. |
| Call what remains a failed disk | Not true. The request is Tidemark's own, and a drain sends it for every copy, so it need not be independent of the other replicas' fate. |
| A fence in place of both the store's record and the aliases | Not built. It would delete about 200 more lines. But an engine that forks a worker for each request can compare the fence, and forget the lock. The 503 at the top of this page would then take the last copy again. |
| A fence in place of the store's record | Chosen. The store has no part in it, so restores, elections, retirement and the upgrade cannot matter. |

The table of options above says that the sidecar cannot check a token. That was half wrong. It learns the fence only by having a wrong one refused, so it never names an id to an engine that does not compare.
At its start it also sees the fence change. Only the lock is taken on the engine's word, as it is for a Go storage. The other objection, that every engine must change, fell when they had to give a name.

The engine chooses the fence. If the sidecar did, the request that set it could be late too, and bring an old one back.

**Gain.** About 500 lines of product went, and 130 came. An unload takes no version, where it took two. **Cost.** One more request to the engine for each unload, and four at a start.
A new engine refuses the last release's unloads, so copies linger until its sidecar is upgraded. A nameless engine has no fence, so its strays now wait for its name, as its released copies did.

**Found on the way.** With an older folder and a restored store, a copy under an alias was hidden and loaded again, since aliases were sought only for ids with no record.
A growing one would have started from nothing, and the hidden one stayed for good. They are now sought for every load.

**Not covered.** An unload that the last release sent to an engine with no fence. The upgrade's steps therefore change the engine before its sidecar.

**Tests.** `TestAnUnloadThatOutlivesTheSidecarsFolderTakesNoConfirmedCopy` replays the held requests in 16 cases, of which 11 lose the copy without the sidecar's first unload.
`TestAnUnloadThatTheSidecarsFolderHasForgottenIsRefused` does so on real processes, and `TestAnEngineWhoseFenceIsNotSeenToWorkStaysDown` tries five wrong engines.

## What a test of the fence found

A third model wrote an engine from the manual, and ran it on real processes. An unload was held in a proxy, repeated by it, or slow in the engine. Then nothing restarted, or the engine did,
or the sidecar did with its own folder, none or an older one, or both did. The segment was moved back, and the unload sent again. All 18 cases kept the copy.

- **Two worker processes lost the last copy.** They shared the lock, as the manual asked, but each chose a fence as it started. A sidecar with a new folder replaced one worker's, and the held unload reached the other.
  The manual now asks for one fence too. A sidecar cannot choose which worker it reaches, so it cannot check that.
- **An engine with a name and no fence** stays down, and its sidecar says what to do. `upgrade check` called that server "not running", and now points to its status. It does not delay the finish, and returns once it has a fence.
- **An upgrade in the changelog's order** refused the old sidecar's held unloads. While only the engine is new, a segment that has moved away cannot move back: that change gets 503 until the sidecar is new too.
