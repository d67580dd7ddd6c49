# Deciding that a server is down

## Problem

Marking a live server down takes its replicas from every router. Marking a dead one down late costs
little, since routers retry by themselves; only changes that place replicas on it have to wait. So the
design leans towards patience. The case to design out is a fault of the *store* that looks like the death
of every server.

## Count ticks, not time

A deadline on a clock expires for everybody when the store is paused. The sequencer adds 250 ms of silence
for each tick of its own, and only if that tick came on time and a quorum read is under 1 s old. Any break
gives every server its whole allowance again. The reader of a link notes a heartbeat without the roster's
lock, so a large change cannot look like silence either.

One more case has a quorum and is still the member's fault: it hears its peers and none of the servers.
With five or more alive and none heard, it used to mark none down. [Asking others](#asking-others) replaced that guess.

## A link to every member

The obvious design has one connection, to the sequencer. After the sequencer is paused, each server must
then notice the silence and search for the next one, and loads stall for that long. To keep that well under
2 s takes several heartbeats a second from every server. I did not build it.

Here a server stays linked to all members, and a new sequencer offers its term on links that are already
open. On the simulated network the first change after an election waits for no timer at all
(`TestLeaderChangeMarksNobodyDownAndStallsNoLoad`). The price is three heartbeats a second where one would
do: 600 idle stubs use 0.37 of a core between them, and 8.4 MB of memory each (32 cores, load average 57).

## A closed connection

A process that dies closes its connection, which is better evidence than silence, so the allowance is then
1.5 s and not 4 s. At first that ran from the last heartbeat. A test of four servers killed together failed
now and then with two versions in place of one, which showed two flaws: servers were marked down by the phase
of their heartbeats, and one whose link broke just before a beat had half a second to dial again. It now runs
from the closing.

## Changes do not wait for a server that is not up

My first version had a change wait for a server that was connected but still being compared with its listing,
on the guess that this takes milliseconds. With a third of the fleet wiped it took up to 16 s (see
[reconciling](reconciling.md)). Such a replica is now listed as offline at once, and goes online when it is
reported. A move *to* such a server still gets 503 until it is up.

## Asking others

The sequencer's own hearing answered two questions: whether a server's word counts, and whether routers may use it. It is right only for the first.
In model-run fault tests, three or eight of nine servers lost the store, and 2,746 or 4,932 queries were refused for data that routers could reach.
The guess above had the opposite fault: a fleet that had really fallen silent stayed up for good.

Now a lost server is *unheard* while another member or a router reaches it, and down otherwise. Only routers treat the two differently.

| Question | Not built | Chosen |
| --- | --- | --- |
| Who knows? | Routers try down servers as a last resort. A refusal for a dead one would then take a timeout, and the rest would get all of a zone's load. | The store asks |
| How do routers say? | Each reports whom its queries reached. That costs every query something, and says nothing of an idle server. | They probe on request, so a calm cluster sends nothing |
| When is it asked? | Once the server is lost. Every death would take a second longer, or two versions. | From its first missed beat |
| What is recorded? | Nothing. Drains and picks read the placement, so they would have counted on a server that reports nothing. | A mark in the server's record |
| In what form? | A new field. No router of the last release could read it. | A label, which that release carries and also clears |
| Does a member pass on orders? | That would keep loads going when only the leader is out of reach, but needs a second path for sessions. | No |

`lab bench --scale 0.05 --routers 6 --rate 1500 --changes 60 --server-flags "--work reference" --drill NAME --seed N`, with 29 of 30 servers cut, or all paused, for 12 s.
**The host was busy** with other work, on 32 cores. Each run has about 28,600 queries.

| Seed | Load average | `servers-lose-store`: refused | `servers-lose-leader`: refused | `all-silent`: all down after |
| --- | --- | --- | --- | --- |
| 3711, before | 272 | **9,119** | **8,891** | **Never** |
| 3701 | 241 | 0 | 0 | 4.1 s |
| 3711 | 272 | 0 | 0 | 4.3 s |
| 3722 | 156 | **5** | 0 | 4.2 s |
| 3733 | 107 | 0 | 0 | 4.3 s |
| 3744 | 118 | 0 | 0 | 4.1 s |

No answer was wrong. The five refusals were not traced, since the run kept no history. Overload is the likely cause: its median query took 127 ms, and
it had no partial answer, where lost servers gave one for every three refusals.

A change that names only unheard servers still waits for the cut to end, as it did. A server stays up if any router that is asked reaches it, so the other routers rely on their retries.
Where members cannot dial routers, only members are witnesses. An added member still takes seconds to stand in for a silent one, but routers now keep the server up meanwhile. That case was not run.

### What a second test found

A model that had not written the design tested it, and found no loss. TLS, an election, a restore and a revert of the server's labels, each while a server with sealed segments was unheard, showed no fault.

| Finding | Outcome |
| --- | --- |
| An unheard server's last report counted against it, but not for it. A replica two minutes behind came online beside it. | Fixed: that report counts toward the furthest, and its replica can be the last resort. |
| A server that was wiped while it reached every member but the leader stayed up, and its replicas counted as available. Routers ask whether it is ready, and members did not. | Fixed: a beat says if its process has never been compared. Servers of the last release do not say so. |
| A new sequencer has no last report, so a laggard takes the unheard replica's place. | Fixed, with no word from witnesses. Its last report was no later than the election, so a laggard comes online once it has read up to that time, or the server is down. On a stream that is far behind the clock, a replica that has overtaken the unheard one waits too. |
| Picks leave out a required zone whose servers are all unheard. | Fixed: one of them is listed, offline. That zone's routers miss the segment until the server is heard again, since no order reaches it. That stays open: it takes orders passed on by routers, or no new segments for any zone while one is cut off. Neither was built. |
