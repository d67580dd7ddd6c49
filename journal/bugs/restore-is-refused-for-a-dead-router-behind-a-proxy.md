# A restore is refused for a dead router behind a proxy

**Found by** an independent, model-run test of the fixes to restores.

**How it shows.** A router's `--advertise` address is a TCP proxy's, and the router has died. `restore` and `recover` are refused, though another router has every change.

**Cause.** The proxy takes the connection and hangs up. [Only silence counts as down](restore-with-an-expired-certificate-passes-over-routers.md), since a running router that rejects the command may hang up too.

**Tried and undone.** An address that for 2 s hung up before a byte, or gave 502, 503 or 504, was passed over if another router had been compared. An independent, model-run test lost acknowledged changes in three ways:

- A live router that was out of descriptors hung up as a proxy does. The router that answered was behind the backup.
- A router that restarts while the store is down is never ready, so a haproxy that checks `/readyz` gave 503 for it, though it had the last change on its disk.
- A restarted router whose checkpoint was behind its floor did not count as compared. The refusal then named `--no-roll-forward`, which gave up that checkpoint.

The last could be mended, but not the first two. A dead router's proxy gives the same bytes as these live ones, and no other router can show that it has the store's last change. The refusal loses nothing, so it is back.

**Fix.** Only the operator knows that the router is dead, and says so in `--lost-routers URL`. The refusal shows that flag last, after the steps that let a live router answer.
Before, the only way on was `--overrule`, which also passed over every other router, member and trail that could not be read. A router that is named and answers is compared like any other.

**Tests.** `TestARestorePassesOverADeadRouterBehindAProxy`, in `internal/store/backup`.
`TestARestorePassesOverNoRouterThatGivesNoStatusThoughAnotherAnswers` and `TestTheAdviceBesideADeadRouterKeepsWhatARestartedOneHas` fail with what was undone.
