# A huge number as a setting stopped backups and new routers

**Found by** an independent, model-run test of the store. Two settings, each a JSON number of 34 million digits, were accepted. The table's
chunk was then too long for a checkpoint, so backups failed and no new router got ready. `GET /v1/backup` ended cleanly after 120 bytes.

**Cause.** A number is stored as its text, and that path skipped the check on a string's length. The backup's handler dropped its error.

**Fix.** A number has the limit of a string. A backup that cannot be finished aborts its reply. A store that has such a setting mends by removing it.
[Many servers](many-servers-stop-checkpoints.md) filled another chunk in the same way.

**Test.** `TestANumberAsASettingHasTheLimitOfAString`. **Cost.** None.
