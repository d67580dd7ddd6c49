# Deletes missed a partition whose float was promoted

**Found by** an independent, model-run tester.

**How it showed.** An Iceberg table was partitioned by a float that later became a double. An equality delete then left its row in older files.

**Cause.** Partitions were compared by their printed values, and one number prints differently in the two widths.

**Fix.** Each value is first put in the widest form that its column can be promoted to. That covers a date that becomes a timestamp, and text that becomes binary.

**Test.** `TestAPartitionStaysTheSameWhenItsColumnIsPromoted`.

**Cost.** None.
