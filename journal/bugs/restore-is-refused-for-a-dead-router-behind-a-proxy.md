# A restore is refused for a dead router behind a proxy

**Found by** an independent, model-run test of the fixes to restores. **It is open.**

**How it shows.** A router's `--advertise` address is a TCP proxy's, and the router has died. `restore` and `recover` are refused, though another router has every change.

**Cause.** The proxy takes the connection and hangs up. [Only silence counts as down](restore-with-an-expired-certificate-passes-over-routers.md), since a running router that rejects the command may hang up too.

**Not chosen.** Passing over a hang-up once another router has answered. That one may be behind, and the changes that it lacks would be undone.

**What limits the harm.** Nothing is lost. The refusal names the address, the chance that it is a proxy's, and `--overrule`, whose help lists all that it passes over. With `--dry-run` it shows which nodes would not be compared.

**Test.** `TestARestorePassesOverADeadRouterBehindAProxy`, in `internal/store/backup`, is expected to fail.
