# Two sidecars on one engine unloaded the last copy

Found by an independent, model-run test of the sidecar.

**How it showed.** Two sidecars were given the same `--engine`, as by a copied command line. One file counted as two replicas. A change that kept one of them had the file deleted.

**Cause.** Nothing tied an engine to one sidecar.

**Fix.** A sidecar claims its engine's address on its machine, and a second does not start. On Linux the claim is an abstract socket, which needs no folder, ends with
the process, and has the same scope as a loopback address. Every request also names the store and the server in a `Tidemark-Server` header.

A sidecar that named the engine by the machine's name or address escaped the claim. So the claim is on the name and on each address that it resolves to, and all of the machine's own count as one.
Two engines on one machine therefore need two ports, even on different addresses. `TestASecondSidecarIsRefusedUnderTheMachinesOwnName` shows it.

**From two machines.** Nothing passive can tell. With two replicas of everything on two servers, each sidecar's requests and replies are the same with one engine as with two, up to the unload that loses the copy.
All that two sidecars share is the engine's list of ids. So each keeps a signature there: a second copy of one sealed segment, under an id made from its store and its name. It is loaded before the first replica is confirmed.
Each unload of a replica follows a listing, and is refused if that has another server's signature. This needs no running rival and no readable source at that moment, and nothing of an engine but the four endpoints.

**Considered.**

- To compare the engines' addresses in the store. Private addresses repeat from host to host, and a false match would keep a sound server out.
- A probe just before an unload. It needs the source, and the copy is at stake just when that has gone. It also rests on the rival answering in time.
- To remove a rival's signature, and see whether it comes back. A paused rival would look like a renamed server, so the operator removes it.
- Ids of its own for each sidecar. Every engine's ids would stop being the store's.

**What remains.** A sidecar has no signature while it holds only growing segments, since a second copy would be a second consumer, or while none of its sources can be read again. One from an earlier release has none either.
Its rival then unloads as before, unless the engine checks the header. And the store still counts a shared copy twice, so it does not know that the loss of that engine takes both.

**Tests.** `TestSidecarsThatShareAnEngineFromTwoMachinesKeepItsLastCopy`, in `test/engine`. In `internal/sidecar`: `TestAnEngineServesOneSidecarAtATime`, `TestNothingIsUnloadedFromAnEngineThatAnotherServerHasSigned` and
`TestASignatureIsOneCopyOfASealedSegmentAndLeavesWithIt`.

**Cost.** A header on each request. Each engine holds one segment twice, and its first load takes twice as long. Each batch of unloads takes a listing. An engine's disk that is given to a server of another name
frees nothing until the old signature is unloaded by hand.
