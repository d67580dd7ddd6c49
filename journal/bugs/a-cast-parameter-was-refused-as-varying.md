# A cast parameter was refused as varying

**Found by** an independent, model-run tester.

**How it showed.** SQLAlchemy's `round(avg(price), $1::INTEGER)` was refused at Parse, with the advice to give a constant.

**Cause.** A statement is first rewritten with no values, to find its types. Only a bare parameter was excused there.

**Fix.** No rule refuses an argument that still awaits a value.

**Test.** `TestNoNameOrCallIsLeftToDuckDB`.

**Cost.** Such a refusal comes at Describe or Execute instead.
