# A live segment that narrowed beside a push was refused as a loss

An independent, model-run test of imports found it. A Pinot sync that corrected the guess at the time step, and also brought a daily push, was refused, and so was each later one.

**Cause.** [The fix that judges a narrowed segment apart](pinot-reimport-refused-when-step-guess-shrinks.md) reported all the time that the segment gave up, even where new segments took it over.
Such a loss is excused only if no push overlaps it. The same losses decide how far `whole_from` rises.

**Fix.** What the gained segments cover is taken off, as for any other loss: `TestANarrowedSegmentLosesNoTimeThatOthersTakeOver`.

**Cost.** A change that narrows a segment sorts the gained ones once more.
