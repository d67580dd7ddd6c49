# A fixed boundary before the live half's start hid the history

**Found by** two independent, model-run tests, of hybrid tables and of reverts.

**How it showed.** The history had one segment for January, and the stream began on the 29th. `boundary` was set to the 3rd without `force`, and the weeks between were complete and empty. A join that stated a later `whole_from` passed too.

**Cause.** The search for holes began where the live half is whole, and a join that stated that time was not checked. Both are right only for a moving boundary, which is never earlier.

**Fix.** Under a fixed boundary a join is always checked, and history between the boundary and where the live half is whole is refused, unless the halves count the same rows. Less than an hour passes, since ranges may be cut to their rows.

**Tests.** `TestAFixedBoundaryDoesNotGoBackToBeforeTheLiveHalfIsWhole` and `TestWholeFromDoesNotVouchForAJoinUnderAFixedBoundary`.
