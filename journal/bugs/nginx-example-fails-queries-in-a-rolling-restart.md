# A rolling restart failed queries behind both example proxies

Found by an independent, model-run test of the manual's steps. About 2% got 502 from nginx or 503 from HAProxy, while a router was always ready.

**Cause.** nginx avoided a restarted router for 10 s, by when the next had stopped. HAProxy took the draining router out before two checks had put the
restarted one back.

**Fix.** nginx falls back on a second list of the same routers, which marks none as down. Setting `max_fails=0` on the only list would have sent half
of all queries to a dead machine first. HAProxy checks a router that is down every 100 ms, and one pass puts it back.

**Test.** `TestARollingRestartFailsNoQueryBehindTheExamples` in `test/proxy`.

**Cost.** Upgrade step: copy the changes from `deploy/nginx.conf` or `deploy/haproxy.cfg`. Behind nginx, a query that every router refuses with 502 or
503 is tried three times. HAProxy still needs the drain delay that its example asks for: at 500 ms, 2 of 831 queries failed.
