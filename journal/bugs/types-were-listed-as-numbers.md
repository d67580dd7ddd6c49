# A regtype was sent as its number

**Found by** an independent, model-run tester.

**How it showed.** `SELECT attname, atttypid::regtype FROM pg_attribute` gave 23 and 25 for integer and text.

**Cause.** The catalog made a number of each such cast, and a name only directly under a cast to text.

**Fix.** The dialect's type says that the number stands for a name. Its text is that name, in an answer too, and it still sorts by its number.

**Test.** `TestNoNameOrCallIsLeftToDuckDB`.

**Cost.** It is sent as `text`. One that reaches the answer through a `*`, an array or a set operation is refused.
