# A replace that races with an add

## The problem

A writer read a day's segments, rebuilt the day, and sent a `replace` under `if_version`. Meanwhile another added a file that the rebuild included.
`if_version` guards only the segments that a change names, so both committed. Complete answers had 22,242 rows for 14,828.

## The rule

A `replace` with `unchanged_since` is refused if any data in its time range has come, gone or changed after that version. The range is that of the sealed segments which it drops and adds.
A file that the rebuild includes lies within the rebuilt segment's range, so no range has to be stated.

## Options

These were reasoned, and not measured.

| Option | Why it lost |
| --- | --- |
| Widen `if_version` | It counts moves, so a balancer could starve a slow rebuild. Compactions that rightly run beside adds would start to fail. |
| Use the change's `base` | A base is from before the first attempt, and may be after the read. The Go client finds one by itself and raises it, which would void the guard in silence. |
| Require that the replace drops all that is in its range | It needs no log, but misses a correction or a drop since the read, and allows no other segment in the range. |
| Record the last change of each table's each day | It would reach past the log, at the cost of a fact in every change, and a bucket size to guess. |

Growing segments match every range, and each commit of a stream changes two, so counting them would starve every rebuild in a live table. They count only if the replace drops them.
A commit's sealed segment counts by its range.

Past the log, the guard holds only if the table's data has not changed at all. Otherwise the writer reads the range again and compares, which does not repeat the rebuild.

## The race in the other order

If the rebuild has a file whose `add` is still waiting for its load, the rebuild commits first and finds nothing changed. The add then counts the rows twice.
The store cannot know that the rebuild has them. The adder can ask, by sending a `replace` that drops nothing, with its own `unchanged_since`.
