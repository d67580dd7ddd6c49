# An add committed after a rebuild that had its rows

**Found by** an independent, model-run tester.

**How it showed.** A rebuild read a file whose `add`, with a true `if_version`, was still loading. Both committed: 160 rows for 130.

**Cause.** A range was guarded only for the change that stated it.

**Fix.** A guarded rebuild records its range in its version. A change with `if_version` is refused if it brings sealed data to a range that has been rebuilt since.

**Test.** `TestAWriteIsRefusedOnceARivalHasMadeItFalse`.

**Cost.** A fact of about 20 bytes in each guarded rebuild, and one look-up for each guarded add.

**Limit.** An add with no `if_version` still commits. Its request is the same whether or not the rebuild read its file, so any rule either doubles the one or turns away the other's rows.
