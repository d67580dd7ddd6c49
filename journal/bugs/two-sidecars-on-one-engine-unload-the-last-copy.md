# Two sidecars on one engine unloaded the last copy

Found by an independent, model-run test of the sidecar.

**How it showed.** Two sidecars were given the same `--engine`, as by a copied command line. One file counted as two replicas. A change that kept one of them had the file deleted.

**Cause.** Nothing tied an engine to one sidecar.

**Fix.** A sidecar claims its engine's address on its machine, and a second does not start. On Linux the claim is an abstract socket, which needs no folder, ends with
the process, and has the same scope as a loopback address. Every request also names the store and the server in a `Tidemark-Server` header.

**What remains.** Sidecars on two machines that share an engine are caught only if the engine checks that header. They cannot tell by themselves: when both load the same ids,
each sees exactly what an engine of its own would show. The store could compare their engines' addresses, but private addresses repeat from host to host, and a false match
would keep a sound server out. Each could load a segment under an id of its own, as a mark, but that copy would outlive the segment's deletion.

**Test.** `TestAnEngineServesOneSidecarAtATime`, in `internal/sidecar`.

**Cost.** A header on each request.
