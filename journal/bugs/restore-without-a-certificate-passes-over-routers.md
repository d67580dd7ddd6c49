# A restore without a certificate passed over the routers

**Found by** an independent, model-run test of the operator's tools, as a lead from reading.

**How it showed.** Under TLS, with every member stopped, `restore` was run without `--tls-dir`. It named the routers as not compared, and exited 0 with the backup's placement, though they had later changes.

**Cause.** A router that could not be asked counted as one that is down. Members [are told apart](recover-under-tls-takes-403-for-absent-member.md), but none was running.

**Fix.** A router whose certificate fails the check, or that answers 403, stops the command. So does [any other that is not silent](restore-with-an-expired-certificate-passes-over-routers.md).

**Test.** `TestARestoreWithNoCertificateDoesNotPassOverTheRouters`, in `test/member`.

**Cost.** If a stranger has a router's old address, the command needs `--overrule`.
