# An interrupted Pinot import did not note that its table had a lineage

An independent, model-run test of imports noticed it by reading. `x_pinot_has_lineage` was set after the segments. If the import stopped between the two, the next could take an empty lineage on trust, and count rows twice.

**Fix.** It is one of the settings that precede the segments, and is still removed only after them: `TestALineageIsNotedBeforeItsSegmentsAndForgottenOnlyAfterThem`.

**Cost.** The import that first brings a lineage is checked by a dry run first, and a new table gets a stand-in segment meanwhile. As with other such settings, that run's dry run does not foresee a refusal over a hybrid boundary.
