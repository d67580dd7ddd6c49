# A list of times loses its PM

**Found by** a model that tested [the fix for times through calls](time-through-a-call-loses-its-pm.md). 31564537 has it too.

**How it showed.** `$1::text[]::timestamp[]` read `03:00:00 PM` as three in the morning.

**Cause.** A cast to a list was checked only if its operand was a written list, or a call that splits text.

**Fix.** Any operand that the parameter reaches has its items checked, if its type turns out to be text or a list of text. The list of calls is gone.
Arrays of fixed size and lists of lists are read too. A cast to a struct is not: see `TestATimeParameterInARarePlaceIsRead`.
No fix for that has been tried. The check must bind whatever the operand's type is, and a call that replaces a field does not.

**Test.** `TestAParameterChangesOnlyTheCastsThatItReaches`.

**Cost.** A pattern is matched for each item, when a parameter is not in ISO form.
