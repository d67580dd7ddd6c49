# What a roll forward knows of the versions between

**Problem.** Routers keep no facts. A restore that takes a router's placement can keep its backup's, but nothing says how the later segments came. One may be a rebuild that read a late file, or the successor of a commit that kept its name.

| Option | Result |
| --- | --- |
| Keep the backup's facts alone | It misses every rebuild since the backup. |
| Count every later segment as rebuilt, and every later stream as a kept name, until an operator settles it | Safe. But a segment with no range covers all time, and the manual's commit has no `if_version`, so every plain writer stops. Seven tests of restores in `test/member` failed at their first `add`. |
| Do so only in tables that show a sign | Chosen. The signs are an earlier rebuild, a sealed segment that is gone from the time gained, being half of a hybrid table, and a stream's name that has been used twice. |
| Have the store mark a table's first rebuild in its settings, which routers keep | It would be exact. Not built: exports, imports and reverts would each need a rule for a setting that no writer set. |

**What is left.** A table's first rebuild is missed if all that it dropped came after the backup too. So is a table's first reuse of a stream's name, if that name is new since the backup,
and a cluster's first real engine, unless it serves SQL. The last option would close the first of these.

**A test that had to change.** `TestLossOfEveryDiskIsRolledForwardFromARouter` adds one segment and drops another after its backup, which a router cannot tell from a rebuild. It required the next plain add to pass. It now requires the refusal, settles the table as the report says, and goes on as before.
A model that had not written it checked that it is as strict.
