# Each new if_version restarts a slow load

**Found by** a model that reviewed the code.

**How it shows.** A load with no `content` outlasts the confirm timeout, and each retry has a new `if_version`. The change gets 503 for ever. Give `content`, or keep the version.

**Cause.** Data that no content names may differ whenever the version that it was built from does, so it is loaded afresh.

**Not fixed.**

**Test.** `TestASlowLoadWithNoContentCommitsThoughEachRetryHasANewVersion`, which is expected to fail.
