# An import lost its file's settings in three ways

**Found by** an independent, model-run test of [the fix that gave exports their settings](export-has-no-settings.md).

**How it showed.** A dropped table was imported while its writer made it again, bare. It was served without `strict_groups`. If the writer came first, the file's
partition schemes were thrown away. And an import that only set partition numbers back noted no scheme. In the last two, keys read as complete and empty.

**Cause.** The settings were judged only on the head at which the file was read. Schemes were noted only in a table that had one, and only for lines with other data.

**Fix.** They are judged again with the change that shows the data. A table with no scheme gains the file's in `partition_former` too, and so does one that a revert brings segments back to.
A change with renumbered lines notes the schemes itself.

**Tests.** `TestAnImportGivesNoSegmentsToABareTableThatAWriterMakesMeanwhile`, `TestASmallImportNotesItsSchemesInATableThatHasNone` and `TestAnImportThatOnlyRenumbersNotesItsScheme`.

**Not chosen.** Giving a bare table the file's scheme as its own. The writer's new segments may follow another.

**Cost.** An import can stop after it has loaded its data. Set the setting that it names, and it resumes.
