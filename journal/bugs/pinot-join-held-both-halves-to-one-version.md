# A Pinot join held both halves to one version

**Found by** a model-run tester.

**How it showed.** An import that refreshed the real-time half had its join refused for its own change, a regression. One of the offline half joined though the live half had since lost a day.

**Cause.** A join has one `if_version`, but the half that the import wrote is known as of now, and the other as of the base.

**Fix.** The join is tried at the base. If that is refused and the import wrote a half, the other half is compared with the base, and the join is tried at the version compared.

**Test.** `TestAPinotJoinGivesWayOnlyToOtherWritersOfTheLiveHalf`.

**Cost.** An import of one half that changes it needs a base that the log still reaches. A segment that came and went since the base is not seen.
