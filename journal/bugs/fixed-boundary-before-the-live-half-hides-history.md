# A fixed boundary before the live half's start hid the history

**Found by** two independent, model-run tests, of hybrid tables and of reverts.

**How it showed.** The history had one segment for January, and the stream began on the 29th. `boundary` was set to the 3rd without `force`, and the weeks between were complete and empty. A join that stated a later `whole_from` passed too.

**Cause.** The search for holes began where the live half is whole, and a join that stated that time was not checked. Both are right only for a moving boundary, which is never earlier.

**Fix.** Under a fixed boundary a join is always checked, and history between the boundary and where the live half is whole is refused, unless the halves count the same rows. At a join, or when the boundary goes back,
less than an hour passes, since ranges may be cut to their rows. At any other change less than a day passes, as [any short hole](outage-is-read-from-the-live-half.md) does, unless [the history counts far more](fixed-boundary-hides-the-hours-before-the-stream.md).

**On the way.** The first rule took an hour everywhere. Where no segment was being filled, retention left a quiet night after the boundary, and then it or the next push was refused.
It also counted only the first segment of the history there.

**The audit** lists the refusals that it allows, so it had to learn this one, for a `whole_from` that is later than the live half's start. `precedesLive` asks for rows, and for the same lengths.
No rule about answers, or about what must be refused, is looser. `TestAFixedBoundaryExcusesARefusalOnlyWellBeforeTheLiveHalfIsWhole` holds its limits.

**Cost.** Under a fixed boundary, [a quiet day](quiet-weekend-refuses-mondays-push.md) before the live half's start can stop a push or retention until the boundary is moved past it.

**Tests.** `TestAFixedBoundaryDoesNotGoBackToBeforeTheLiveHalfIsWhole`, `TestAFixedBoundaryStopsNoRoutineChangeAfterAQuietNight`, `TestAPushIsRefusedBetweenAFixedBoundaryAndAStreamThatBeganDaysLater` and `TestWholeFromDoesNotVouchForAJoinUnderAFixedBoundary`.
