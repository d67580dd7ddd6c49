# Two sidecars on one engine unloaded the last copy

Found by an independent, model-run test of the sidecar.

**How it showed.** Two sidecars were given the same `--engine`, as by a copied command line. One file counted as two replicas. A change that kept one of them had the file deleted.

**Cause.** Nothing tied an engine to one sidecar.

**Fix.** A sidecar claims its engine's address on its machine, and a second does not start. On Linux the claim is an abstract socket, which needs no folder, ends with
the process, and has the same scope as a loopback address. Every request also names the store and the server in a `Tidemark-Server` header.

A sidecar that named the engine by the machine's name or address escaped the claim. So the claim is on the name and on each address that it resolves to, and all of the machine's own count as one.
Two engines on one machine therefore need two ports, even on different addresses. `TestASecondSidecarIsRefusedUnderTheMachinesOwnName` shows it.

**What remains.** Sidecars on two machines that share an engine are caught only if the engine checks that header. They cannot tell by themselves: when both load the same ids,
each sees exactly what an engine of its own would show. The store could compare their engines' addresses, but private addresses repeat from host to host, and a false match
would keep a sound server out. Each could load a segment under an id of its own, as a mark, but that copy would outlive the segment's deletion.

Nothing passive can tell the cases apart. With two replicas of everything on two servers, each sidecar's requests and replies are the same with one engine as with two, up to the unload that loses the copy.
To hold every such unload would never free a disk. Hints do not close the gap: ids that appear unasked show sharing only once the two servers differ, and a lost folder looks the same.
A probe just before an unload needs the source, and the copy is at stake just when that has gone. It also rests on the rival answering in time. With ids of its own for each sidecar, an engine's ids would stop being the store's.
`TestSidecarsThatShareAnEngineFromTwoMachinesKeepItsLastCopy`, in `test/engine`, is expected to fail.

**Tried and undone: a signature** (e907ce3). All that two sidecars share is the engine's list of ids. So each kept a second copy of one sealed segment there, under an id made from its store, its name and that segment.
It was loaded before the first replica was confirmed, and unloaded with its segment, after which another was made. Each unload followed a listing, and was refused if that had another server's signature.
Only the operator removed a rival's, since a paused rival looks like a renamed server. The test passed. An independent, model-run test then found three faults that need no shared engine:

- A signature outlived its segment if the engine had lost the replica, if its load ended after the sidecar had given it up, or if an earlier release ran during the drop. A dropped table's rows then stayed in the engine for good.
- Every load waited for a signature's. After a plain drop or an upgrade, adds were refused for 23 s while a large segment was copied, and for 58 s if its source hung.
- An unload waited too, after the store had allowed it. It deleted a last copy 20 s after the store had listed the other as lost.

It also left gaps. A sidecar had no signature while it held only growing segments, or while no source could be read again, and the store still counted a shared copy twice.
By reading, an engine that removes duplicate rows could be misled by the second copy.

One lock caused both waits, and it was what kept a segment from being copied while it was unloaded. Without it, more signatures outlive their segments, and replicas are confirmed on an unsigned engine.
A sweep would need its own record of loads in flight, and could not run under an earlier release. That is a second life cycle for copies, which every user pays for,
against a mistake that needs two sidecars on one engine that also ignores their header. So it was removed. A mark that holds no rows would have none of these faults, but needs a new endpoint, and an engine that adds one can as well check the header.

**Looks before and after an unload cannot mend it.**

- A last look at the kept copy, by the store or by either sidecar, finds it there: it is the copy that is about to go. A query of it succeeds too.
- A look afterwards is what the other sidecar's listing already is. On real processes it listed the replica offline 0.4 s after the unload, and had one whose source remained loaded again by then. The one whose source had gone was lost. No endpoint reads a segment back, so a sidecar cannot save one first.
- To unload something worthless first, and see whether the other sidecar loses it, needs a worthless copy that both have. One segment on two servers has none, and to make one is the signature again.
- To unload only what can be loaded again doubles every move's reads, and never frees a copy whose source has gone, which is plain use.

Of an engine's four endpoints, only `/load` and `/unload` change what another sidecar can see. So a sidecar that orders just what the store orders cannot know before the first unload, and any other must load copies that nobody asked for.
Within these endpoints, every fix has the signature's second life cycle. The engine's check of the header has none.

**Test.** `TestAnEngineServesOneSidecarAtATime`, in `internal/sidecar`.

**Cost.** A header on each request.

**Since then.** [The engine's own name](../engine-names.md) has replaced the claim and the header, and closes what remained.
