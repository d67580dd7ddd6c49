# A dry run hid that the restore would be refused

**Found by** an independent, model-run test that followed leads from reading the code.

**How it showed.** With two members still serving, `restore --dry-run` exited 0 with a clean report. The real run was refused.

**Cause.** The refusal was dropped, so that a dry run could compare a backup with a running store.

**Fix.** The dry run prints its report, and then fails with "the real run would be refused" and the reason.

**Test.** `TestDryRunGivesItsReportAndTheRefusal`, in `test/member`.

**Cost.** A script that dry-runs beside a running store gets exit status 1, with the same report on standard output.
