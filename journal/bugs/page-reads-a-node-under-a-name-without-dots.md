# A page could read a loopback node under any name without dots

**Found by** the project's own earlier runs.

**How it showed.** Without TLS, a GET with `Host: rebound:7400` was served. Whoever answers for the local network's names can serve a page as `rebound`, point that name
at loopback, and read the node as the page's own origin.

**Cause.** Names without dots were allowed for nginx, which sends its upstream's name, and for aliases in `/etc/hosts`. No site can own one, but a network can.

**Fix.** A browser must use `localhost` or an IP address. It is known by `Accept-Language`. In Chromium 156, a page that deleted the header still sent it, and one that
emptied it sent it empty, so only its presence counts. Other browsers were not run.

**Not chosen.** `Sec-Fetch-Site`, which Chromium did not send to such a name. `User-Agent`, which the Fetch standard lets a page set. Refusing every such name breaks nginx's
defaults, and nodes that advertise an alias.

**Test.** `TestAPageCannotReadALocalNodeUnderANameWithoutDots`.

**Cost.** A browser, or a library that sends that header, is refused under an alias, and behind a proxy that sends one. The refusal says what to use.

The same test found that [the balancer needed a `node` certificate](balancer-needs-a-nodes-certificate.md).
