# A restore was refused for a dead router behind a proxy

**Found by** an independent, model-run test of the fixes to restores.

**How it showed.** A router's `--advertise` address was a TCP proxy's, and the router had died. `restore` and `recover` were refused, though another router had every change. The advice was `--overrule`, which also turns off other guards.

**Cause.** The proxy takes the connection and hangs up. [Only silence counted as down](restore-with-an-expired-certificate-passes-over-routers.md), since a running router that rejects the command may hang up too.

**Fix.** A router that rejects the command has said something first: its part of the TLS handshake, or a status. An address that hangs up before that, or gives 502, 503 or 504 without a store's name, is *not being served*.
It is asked for 2 s, and then named and passed over as a silent one is, provided that another router was compared, by this run or one whose placement it keeps.

**Not chosen.** Passing over it in every case. A router that is out of descriptors also hangs up before a byte, and an overload takes all routers at once. With no router compared the command still refuses,
and names `--no-roll-forward`, which then gives up nothing that could be had.

**Tests.** `TestARestorePassesOverADeadRouterBehindAProxy` and the others of `internal/store/backup/unserved_test.go`.

**Cost.** 2 s for such a restore. A router that stays full for that long, while the one that answers is behind it, is passed over as a paused one is. The report names it.
