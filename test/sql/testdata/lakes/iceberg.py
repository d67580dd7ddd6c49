"""Changes Iceberg tables with pyiceberg. It writes no delete files, so those are made here and committed through it."""
import uuid

import pyarrow.compute as pc
from pyiceberg import manifest as m, types
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.table.snapshots import Operation
from pyiceberg.table.update.snapshot import _FastAppendFiles
from pyiceberg.transforms import DayTransform
from pyiceberg.typedef import Record

from steps import *

# Its own needs a package that is optional.
DayTransform.pyarrow_transform = lambda self, source: lambda times: pc.cast(pc.cast(times, pa.date32()), pa.int32())

s3 = {"s3.endpoint": endpoint, "s3.region": os.environ["AWS_REGION"]} if endpoint else {}
catalog = SqlCatalog("test", uri=f"sqlite:///{truths}/catalog.db", warehouse=lake, **s3)
catalog.create_namespace("db")


def create(name, schema, **properties):
    return catalog.create_table("db." + name, schema, location=f"{lake}/{name}", properties=properties)


def did(name, table, rows=None, **more):
    step(name, table.name()[-1], table.scan().to_arrow() if rows is None else rows, commit=table.metadata_location, **more)


def rows(*args):
    return pa.Table.from_pylist(events(*args), t.schema().as_arrow())


def data_files(table):
    return sorted((task.file for task in table.scan().plan_files()), key=lambda f: -f.record_count)


class DeleteManifest(m.ManifestWriterV2):
    def content(self):
        return m.ManifestContent.DELETES

    @property
    def _meta(self):
        return {**super()._meta, "content": "deletes"}

    def _with_partition(self, format_version):
        return super()._with_partition(3)


def commit_delete(table, content, data, like, count, added=(), **fields):
    path = f"{table.location()}/data/{uuid.uuid4()}-deletes"
    file = m.DataFile.from_args(3, **{"content": content, "file_path": path, "file_format": m.FileFormat.PARQUET, "record_count": count,
                                      "partition": like.partition if like else Record(), "file_size_in_bytes": save(path, data), **fields})

    class Commit(_FastAppendFiles):
        def _manifests(self):
            spec = table.specs()[like.spec_id if like else 0]
            with DeleteManifest(spec, table.schema(), self.new_manifest_output(), self._snapshot_id, "deflate") as writer:
                writer.add(m.ManifestEntry.from_args(status=m.ManifestEntryStatus.ADDED, snapshot_id=self._snapshot_id, data_file=file))
            return super()._manifests() + [writer.to_manifest_file()]

    with table.transaction() as tx, Commit(Operation.APPEND, tx, table.io) as commit:
        for data_file in added:
            commit.append_data_file(data_file)


def numbered(**columns):
    return parquet(pa.table([values for _, values in columns.values()], pa.schema(
        pa.field(name, pa.array(values).type, metadata={"PARQUET:field_id": str(id)}) for name, (id, values) in columns.items())))


def delete_positions(table, positions):
    paths = [file.file_path for file, _ in positions]
    data = numbered(file_path=(2147483546, paths), pos=(2147483545, [at for _, at in positions]))
    commit_delete(table, m.DataFileContent.POSITION_DELETES, data, positions[0][0], len(paths),
                  lower_bounds={2147483546: min(paths).encode()}, upper_bounds={2147483546: max(paths).encode()})


def delete_by_vector(table, file, positions):
    vector = framed(bitmap(positions))
    blob = {"type": "deletion-vector-v1", "fields": [], "snapshot-id": -1, "sequence-number": -1, "offset": 4, "length": len(vector),
            "properties": {"referenced-data-file": file.file_path, "cardinality": str(len(positions))}}
    footer = json.dumps({"blobs": [blob]}).encode()
    commit_delete(table, m.DataFileContent.POSITION_DELETES, b"PFA1" + vector + b"PFA1" + footer + struct.pack("<II", len(footer), 0) + b"PFA1",
                  file, len(positions), file_format=m.FileFormat.PUFFIN, referenced_data_file=file.file_path, content_offset=4, content_size_in_bytes=len(vector))


t = create("events", EVENTS)
t.append(rows(0, 30, 1))
t.append(rows(30, 30, 2))
did("appends", t, where="ts >= '2024-03-02 00:00:00+00'", reads=1)
before = t.current_snapshot().snapshot_id
t.overwrite(t.scan().to_arrow())
did("a compaction", t, files=1)
t.overwrite(rows(100, 5, 3), "n < 3")
did("an overwrite", t)
t.manage_snapshots().rollback_to_snapshot(before).commit()
did("a rollback", t, files=2)
t.manage_snapshots().create_branch(before, "draft").commit()
t.append(rows(900, 5, 3), branch="draft")
with t.update_spec() as spec:
    spec.add_identity("tenant")
    spec.add_field("ts", DayTransform())
t.append(rows(200, 30, 4))
t.append(rows(230, 30, 4))
did("a branch, and new partitions", t, where="tenant = 'a'", reads=6, files=8)

one, two = [f for f in data_files(t) if f.spec_id == 1 and f.partition[0] == "a"]
delete_positions(t, [(one, 0), (one, 9), (two, 1)])
did("position deletes for two files", t)
delete_positions(t, [(one, 0), (one, 2)])
did("position deletes that overlap", t)
delete_by_vector(t, data_files(t)[0], [0, 7, 29])
delete_by_vector(t, two, [1, 5])
did("deletion vectors", t)

with t.update_schema() as s:
    s.rename_column("id", "was_id")
    s.delete_column("price")
    s.rename_column("who.name", "called")
    s.delete_column("tags.element.tag")
    s.update_column("n", types.LongType())
with t.update_schema() as s:
    s.rename_column("n", "id")
    s.add_column("price", types.StringType())
    s.add_column(("who", "name"), types.StringType())
    s.move_first("seen")
t.append(pa.Table.from_pylist([{"id": 1 << 40, "was_id": 1, "price": "new", "who": {"name": "new"}}], t.schema().as_arrow()))
did("columns that are renamed, dropped, added again and widened", t)

# pyiceberg reads no equality deletes, so these rows are worked out from the specification.
u = create("keyed", pa.schema([("k", pa.int64()), ("v", pa.string()), ("part", pa.string())]))
with u.update_spec() as spec:
    spec.add_identity("part")


def keyed(*rows):
    return pa.Table.from_pylist([dict(zip(["k", "v", "part"], row)) for row in rows], u.schema().as_arrow())


def only_file(part):
    return next(f for f in data_files(u) if f.partition[0] == part)


u.append(keyed((1, "old", "x"), (2, "old", "x"), (None, "old", "x"), (1, "old", "y"), (3, "old", "y")))
x, before = only_file("x"), u.current_snapshot().snapshot_id
path = f"{u.location()}/data/upsert.parquet"
upsert = m.DataFile.from_args(content=m.DataFileContent.DATA, file_path=path, file_format=m.FileFormat.PARQUET, partition=x.partition,
                              record_count=1, file_size_in_bytes=save(path, numbered(k=(1, [1]), v=(2, ["new"]))))
upsert.spec_id = x.spec_id
commit_delete(u, m.DataFileContent.EQUALITY_DELETES, numbered(k=(1, [1, None])), x, 2, added=[upsert], equality_ids=[1])
did("an upsert in one partition", u, keyed((1, "new", "x"), (2, "old", "x"), (1, "old", "y"), (3, "old", "y")))
commit_delete(u, m.DataFileContent.EQUALITY_DELETES, numbered(v=(2, ["old", "old"]), k=(1, [2, 3])), None, 2, equality_ids=[1, 2])
did("equality deletes for every partition", u, keyed((1, "new", "x"), (1, "old", "y")), files=2)
u.manage_snapshots().rollback_to_snapshot(before).commit()
did("a rollback of deletes", u)
with u.transaction() as tx, tx.update_snapshot().fast_append() as append:
    orc = m.DataFile.from_args(content=m.DataFileContent.DATA, file_path=path + ".orc", file_format=m.FileFormat.ORC, partition=x.partition, record_count=1, file_size_in_bytes=1)
    orc.spec_id = x.spec_id
    append.append_data_file(orc)
step("a file of another format", "keyed", refused="ORC files", commit=u.metadata_location)
u.manage_snapshots().rollback_to_snapshot(before).commit()
u.delete("k = 3")
did("a rollback of what was refused", u)
u.delete()
did("a delete of every row", u)

plain = pa.table({"a": [1, 2], "b": [[1.5], None], "on": [dt.date(2024, 3, 1), None], "at": [dt.time(1, 2), None], "raw": [b"\xff", None], "yes": [True, None]})
v = create("added", plain.schema, **{"format-version": "1", "write.data.path": f"{lake}/_elsewhere"})
save(f"{lake}/_plain/a=7/file.parquet", parquet(plain))
v.add_files([f"{lake}/_plain/a=7/file.parquet"])
v.append(plain)
with v.update_schema() as s:
    s.rename_column("a", "renamed")
did("the first format, with files elsewhere and files that have no ids", v)
