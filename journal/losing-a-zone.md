# Losing a zone

**Problem.** A zone takes a member, a third of the routers and a third of the servers at once. In model-run fault tests, changes then waited 4.8 s if it was killed, and 9 s if it fell silent.
The targets are 3 s, and a p99 in the other zones that stays within twice the calm one in every second.

## Where writers' time went

| Wait | Length | Outcome |
| --- | --- | --- |
| The election | 0.7 to 1.5 s | Kept |
| A silent router | 1.7 s, beside the election | Kept: promise 3 needs it |
| A load on one of the zone's servers, until that is lost | 4 s, and only from the election on, even if its link had closed | Now 2 s from its last beat, or 1.25 s from the election if its link has closed |
| The Go client, on a silent member | 3 s. A change that had waited 3 s elsewhere came round to that member with twice the patience, which made 9 s | Now 1.5 s, and then calls avoid that member for 10 s |

| Option | Outcome |
| --- | --- |
| Mark servers down sooner | Not built. A false verdict takes replicas from every router, and witnesses need the time. |
| Carry servers' allowances over an election | Not built. It leaves 4 s, and the store's own fault could then look like the servers'. |
| **Go on without a quiet server, and conclude nothing of it** | Chosen. Its replica is listed offline until it reports, as after the confirm timeout. A change that would be refused that way waits as before. |
| Less patience in the client | Not built. Every slow change would be sent more often, and each repeat can meet the silent member. |
| **Ask a late member for `/healthz`** | Chosen. Calls that wait together share the probe, and one that ends within half a second sends none. |

A move into the lost zone still waits for it to return, or gets 503, since nothing else would be that move. The drills count those apart: 53 to 85 of about 1,700 changes.
A change of over 256 segments, or a staged one, still waits until the servers are lost.

**Wrong guesses.** The lab's writers had a patience of 1 s, which would have hidden the client's share, so these drills use the default.
The first drills also kept the workload's maintenance. With seed 4102, both builds then had 115 incomplete answers. Those that were read had no online replica, just after a server in a second zone was declared down. The drills now take none down.

## Limits of the roster that stay

| Limit | Why it was left |
| --- | --- |
| A twin takes a paused server's name, under a running store or a returning one | A pause cannot be told from a hang, and the replacement of a hung server must get its name. [One fix was undone](bugs/refused-twin-takes-a-running-servers-name.md) for that. To hand the name back later would let a machine that was replaced on purpose evict its successor. |
| A data server waits for an added member to stand in | A race between the probes of given and added members was written, and dropped. It is aimed at silent members, which the test has, but a member that has lost its quorum [answers probes for seconds](bugs/stand-in-comes-after-the-deadline.md). The whole fix is a link to every added member. But two links to one member end each other, so a given URL that is another name for it would keep breaking the session. Members would first have to name themselves in the handshake. |
| A slow router reads a replica that has gone offline for lag | Its version lists that replica as online, and the answer's `progress` is true. The router hears only the replica that it asks, so it cannot tell a laggard from an idle stream. Any word from the store would cross the same slow link. |
| Three members lose power during a seat's second replacement | The new, empty machine [looks like the one that was replaced before](bugs/replacement-rule-stops-sound-restarts.md), and to count that one can lose acknowledged changes. It would take a record of every replaced address, outside the log that is being compared, to save a wait that needs two replacements and a loss of power. |
