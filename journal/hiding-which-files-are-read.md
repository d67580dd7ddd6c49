# Hiding from a tenant which files are read

**The problem.** Files are skipped by ranges that count hidden rows. Whatever depends on which files are read tells a tenant of [other tenants' times](bugs/skipping-tells-hidden-times.md).

| Option | Outcome |
| --- | --- |
| Read every file for a filtered token | It closes every way, timing too. But a tenant's last hour would cost its table's whole history. Not built. |
| Give no counts | Needed, and not enough: a failure tells the same. |
| Also apply the range inside the filter's fence | The SQL then sees the same rows whichever files are read. This was expected to be enough, and was not. `error()` on a joined table failed only if some server was asked. |
| Ask again with a wider range if no file matched | The second request would count toward the tenant's quota, which would tell the same. Not built. |
| Widen an empty range before asking | Chosen. The gateway bisects for the least margin, by about 64 plans that each stop at their second segment. |

The tries for the newest rows began at a file's edge, so the range itself was the secret. With no tries, a tenant's latest rows would read its whole table.
They now go by the clock, which is good for a table that is still written to. One whose rows are all over 32 days old is read whole, after three tries that each read its newest file.

**What stays.** A file that cannot be read must refuse the statements that need it, and reading takes time. Only the first option hides those.
