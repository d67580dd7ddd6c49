# A handover ended the warning of a swap

**Found by** an independent, model-run tester.

**How it showed.** Five rows came after their day had been swapped in, so answers had 105 rows for 100, with a warning. A plain handover then moved their file into the history. Answers still had 105, and no warning.

**Cause.** Servers look for rows of a swapped time only in the live half. Nothing records which history segments came from a job, so they cannot look further.

**Fix.** A handover needs `force` if a live segment that goes and a history segment that comes both meet a time in `x_swapped`.

**Test.** `TestALateRowOfASwappedTimeIsNotHandedOver`.

**Cost.** A late file of a swapped day cannot simply be handed over. Swap the day again, or take its time out of the setting.
