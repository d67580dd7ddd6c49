# Which router a client asks

## The problem

[An earlier run](five-times-the-fleet.md) failed 4.7% of its queries with no fault, and nobody knew why. We ran the reference fleet on 25 machines, with each answer's timings, and counted by machine.
At 30,000 queries a second 7.4% missed. Of nine machines of routers, the best had a p99 of 77 ms, with 1% of its cores stolen by its host. The two worst had 14 s, with 54% and 63% stolen.

These machines carry their packets through a tunnel, whose two threads each took half a core at half that rate. With half of the time stolen, a tunnel could not keep up, and its queue grew without end.
The sender still gave those routers a full share, since it chose at random among all that passed `/readyz`, as our examples for nginx and HAProxy did in turn.
Machines of servers were starved as badly, and did little harm: routers already price a server's link.

## The options

Three runs each, in turns, of 20 s at 25,000 a second. Hosts stole 10 to 23% of routers' cores, and that changed from run to run. Every answer was checked.

| A query goes to | p99, ms | The echo's, by the same rule | Missed |
| --- | --- | --- | --- |
| Any router that is ready | 1,012; 1,939; 899 | 560; 5,144; 1,486 | 0; 95; 0 |
| **The one with the fewest open** | 87; 58; 51 | 140; 205; 47 | None |
| The least product of that and its recent waits ([patch](../experiments/router-price.patch)) | 37; 85; 107 | 24; 77; 650 | None |

We expected the price to win, as it does among servers. It tied: in its first run hosts stole 10%, and in the other two 23%. Counting open queries needs no constant, and every load balancer has it.
So the examples, the manual and `lab fleet` now use that. With the price, 30,000 a second had no miss and a p99 of 71 ms.

This is a gain of the deployment, and not of the router's code. `lab bench` still chooses at random, so that a slow router shows, and old figures compare.

## Not tried

- A router that fails `/readyz` for being slower than its neighbours. Probes crossed the same full tunnel, and the routers that did fail them came back and filled it again.
- Sending a late query to a second router. It would hide a router that falls silent with queries open.
- A Kubernetes Service chooses for each connection. A client that takes any idle connection from a pool already sends less to a slow router.
