# An Iceberg commit that never was

With no catalog, `sync` read an Iceberg folder at its highest-numbered metadata file. A writer makes that file and then asks its catalog to take it. If it died between the two, answers had its rows, with no mark.

The folder lacks that fact, so it is now asked for: `--catalog`, or the user's word in `--newest-metadata`. Only `vN.metadata.json` beside a `version-hint.text` needs neither, since there the file is the commit.

A catalog that adopts such a table numbers its files from zero again, so the old `vN` would stay the highest. A folder with both kinds of name is refused.
