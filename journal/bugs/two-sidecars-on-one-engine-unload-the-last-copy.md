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
An active probe could: before its first unload, a sidecar loads a segment under a marked id, and any other that sees the mark suspends itself. It was not built. It needs a source that can still be read,
rests on the other sidecar listing within a set time, and has every engine load data that nobody ordered. `TestSidecarsThatShareAnEngineFromTwoMachinesKeepItsLastCopy` is expected to fail.

**Test.** `TestAnEngineServesOneSidecarAtATime`, in `internal/sidecar`.

**Cost.** A header on each request.
