# An engine gives its own name

**The problem.** Two sidecars on one engine made one copy count as two replicas, and taking one replica away deleted it. A lock on the engine's address caught
two sidecars on one machine. From two machines, only an engine that chose to check a `Tidemark-Server` header was safe. Two engines on one folder were never caught.
The missing fact is whose data this is, and only the engine's disk can say.

| Option | Result |
| --- | --- |
| Lock the address | 118 lines. It missed other machines and shared folders, and made two engines on one machine use two ports. |
| Tell the engine the name in a header | An engine that ignores it looks like one that checks it. |
| Leave a signed copy of a segment in the engine | Built and [undone](bugs/two-sidecars-on-one-engine-unload-the-last-copy.md), after three faults of its own. |
| The engine stores a name with its data, and gives it in each listing | One field. Silence is a refusal, and a shared or cloned folder is caught too. Chosen. |

The header had to go, or engines would echo it. Loads were already confirmed only by a listing. An unload now takes one first, since another engine may have taken the port.

The name leaves out the store's identity, so an engine can be set up before its cluster. Two clusters that share an engine under one name are not caught.
Each counts its ids from a random number, so neither confirms or unloads the other's copies, and an id from the first releases that is in use [gets an alias](bugs/cluster-that-shares-an-engine-replaces-the-others-copy.md).

## Engines of the last release

They must serve until `upgrade finish`, and that must list them. The store could tell each sidecar whether the upgrade has finished, but a sidecar would then have to
register in order to learn that it must not. So the sidecar says `nameless` as it links, and the store turns it away just as it does an old build.

- We first meant to drop the header at once. But the last manual told engines to refuse requests without it, so a nameless engine still gets it. A name counts only if it is given without it.
- The lock has gone, so nothing guards a nameless engine. Its sidecar therefore unloads nothing that the store releases. That costs disk space until the engine is mended, which can be done before the upgrade.

**Not checked.** An engine that takes its name from its flags, and not from its disk, hides a shared folder. An engine can still change in the moment between a listing and an unload.

**Tests.** `TestSidecarsThatShareAnEngineFromTwoMachinesKeepItsLastCopy` and `TestAnEngineThatGivesNoNameIsDownUntilItDoes` in `test/engine`, and
`TestTheLastReleasesEngineServesAndHoldsUpTheFinishUntilItGivesItsName` in `test/upgrade`.
