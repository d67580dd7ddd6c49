"""Changes Delta tables with deltalake. It writes no deletion vectors, mapped columns or new partitions, so those commits are made here."""
import base64
import uuid

from deltalake import DeltaTable, QueryBuilder, write_deltalake

from steps import *

options = {"aws_endpoint_url": endpoint, "aws_allow_http": "true"} if endpoint else None


def table(name):
    return DeltaTable(f"{lake}/{name}", storage_options=options)


def did(name, of="events", **more):
    rows = pa.table(QueryBuilder().register("t", table(of)).execute("SELECT * FROM t").read_all())
    step(name, of, pa.Table.from_pylist(rows.to_pylist(), pa.schema(table(of).schema().to_arrow())), **more)


def write(rows, of="events", mode="append", **more):
    write_deltalake(f"{lake}/{of}", rows, mode=mode, storage_options=options, **more)


def rows(*args):
    return pa.Table.from_pylist(events(*args), EVENTS)


def commit(of, version, *actions):
    save(f"{lake}/{of}/_delta_log/{version:020}.json", "\n".join(map(json.dumps, actions)).encode())


def z85(data):
    digits = b"0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ.-:+=^!/*?&<>()[]{}@%$#"
    return base64.b85encode(data, pad=True).translate(bytes.maketrans(base64.b85encode(b"".join(n.to_bytes(4, "big") for n in range(85)))[4::5], digits)).decode()


write(rows(0, 30, 1))
write(rows(30, 30, 2))
did("appends", where="ts >= '2024-03-02 00:00:00+00'", reads=1)
table("events").optimize.compact()
did("a compaction", files=1)
table("events").delete("n = 3")
table("events").update({"n": "n + 100"}, predicate="id < 10")
did("a delete and an update")
table("events").restore(1)
did("a restore", files=2)
write(rows(70, 3, 2), mode="overwrite")
did("an overwrite")
first = files.open_input_stream(place(f"{lake}/events/_delta_log/{0:020}.json")).read()
described = next(action for action in map(json.loads, first.splitlines()) if "metaData" in action)
described["metaData"]["partitionColumns"] = ["tenant"]
removes = [{"remove": {"path": uri.split("/")[-1], "dataChange": True}} for uri in table("events").file_uris()]
commit("events", table("events").version() + 1, described, *removes)
write(rows(100, 30, 3))
did("new partitions", where="tenant = 'a'", reads=2)
write(rows(200, 6, 4).append_column("extra", pa.array([dt.datetime(2024, 1, 1)] * 6)), schema_mode="merge")
did("a new column")
write(rows(300, 6, 5), schema_mode="merge")
table("events").alter.set_table_properties({"delta.checkpoint.writeStatsAsJson": "false", "delta.checkpoint.writeStatsAsStruct": "true"})
table("events").create_checkpoint()
version = table("events").version()
for old in range(version):
    files.delete_file(place(f"{lake}/events/_delta_log/{old:020}.json"))
checkpoint = f"{lake}/events/_delta_log/{version:020}.checkpoint"
whole = pq.read_table(place(checkpoint + ".parquet"), filesystem=files)
for part, actions in enumerate([whole[:5], whole[5:]], 1):
    save(f"{checkpoint}.{part:010}.{2:010}.parquet", parquet(actions))
for name in [checkpoint + ".parquet", f"{lake}/events/_delta_log/_last_checkpoint"]:
    files.delete_file(place(name))
write(rows(400, 6, 6), schema_mode="merge")
did("a checkpoint of two parts in place of the first commits", where="ts >= '2024-03-06 00:00:00+00'", reads=3, restart=True)

typed = pa.table({"v": [1, 2], "on": [dt.date(2024, 3, 1), None], "at": [dt.datetime(2024, 3, 1, 1, 2, 3, 4, dt.timezone.utc), None], "yes": [True, None], "n": pa.array([-1, None], pa.int16())})
write(typed, "typed", partition_by=["on", "at", "yes", "n"])
did("partitions of other types", "typed")
files.delete_dir(place(f"{lake}/typed"))
write(typed[:1], "typed")
did("another table in the same place", "typed")


def metadata(*fields, mode="name"):
    fields = [{"name": name, "type": kind, "nullable": True, "metadata": {"delta.columnMapping.id": id, "delta.columnMapping.physicalName": f"col-{id}"}} for id, name, kind in fields]
    return {"metaData": {"id": "mapped", "format": {"provider": "parquet", "options": {}}, "schemaString": json.dumps({"type": "struct", "fields": fields}), "partitionColumns": [],
                         "configuration": {"delta.columnMapping.mode": mode, "delta.columnMapping.maxColumnId": "9", "delta.enableDeletionVectors": "true"}}}


def protocol(*more):
    features = ["columnMapping", "deletionVectors", *more]
    return {"protocol": {"minReaderVersion": 3, "minWriterVersion": 7, "readerFeatures": features, "writerFeatures": features}}


file = {"path": "a%20b.parquet", "partitionValues": {}, "modificationTime": 1, "dataChange": True, "stats": '{"numRecords": 20}',
        "size": save(f"{lake}/mapped/a b.parquet", parquet(pa.table({"col-1": range(20), "col-2": [f"s{n}" for n in range(20)]}), row_group_size=6))}
commit("mapped", 0, protocol(), metadata((1, "a", "long"), (2, "b", "string")), {"add": file})
did("mapped columns", "mapped")
numbered = pa.table([[1, 2], [dt.datetime(2024, 3, 1, 1, 2, 3, 4), None]], pa.schema(
    pa.field(f"other-{id}", kind, metadata={"PARQUET:field_id": str(id)}) for id, kind in [(2, pa.int64()), (1, pa.timestamp("us"))]))
size = save(f"{lake}/numbered/a.parquet", parquet(numbered, use_deprecated_int96_timestamps=True, store_schema=False))
commit("numbered", 0, protocol(), metadata((1, "a", "timestamp"), (2, "b", "long"), mode="id"), {"add": {**file, "path": "a.parquet", "size": size, "stats": None}})
# deltalake panics at this table, so its rows are the ones that were written.
step("columns by id, with Spark's old timestamps and no statistics", "numbered", pa.table({"a": numbered[1].cast(pa.timestamp("us", "UTC")), "b": numbered[0]}))
commit("mapped", 1, metadata((1, "b", "long"), (3, "a", "string")))
did("columns that are renamed, dropped and added", "mapped")
id, vector = uuid.uuid4(), bitmap([0, 7, 19])
save(f"{lake}/mapped/xy/deletion_vector_{id}.bin", b"\x01" + framed(bitmap([1])) + framed(vector))
in_file = {**file, "deletionVector": {"storageType": "u", "pathOrInlineDv": "xy" + z85(id.bytes), "offset": 1 + len(framed(bitmap([1]))), "sizeInBytes": len(vector), "cardinality": 3}}
commit("mapped", 2, {"add": in_file}, {"remove": file})
did("a deletion vector in a file", "mapped")
by_path = {**file, "deletionVector": {"storageType": "p", "pathOrInlineDv": f"{'' if endpoint else 'file://'}{lake}/mapped/xy/deletion_vector_{id}.bin",
                                      "offset": 1, "sizeInBytes": len(bitmap([1])), "cardinality": 1}}
commit("mapped", 3, {"add": by_path}, {"remove": in_file})
did("a deletion vector at an absolute path", "mapped")
vector = bitmap([0, 7, 8, 12, 19])
inline = {**file, "deletionVector": {"storageType": "i", "pathOrInlineDv": z85(vector), "sizeInBytes": len(vector), "cardinality": 5}}
commit("mapped", 4, {"remove": by_path}, {"add": inline})
table("mapped").create_checkpoint()
did("a deletion vector in a checkpoint", "mapped", restart=True)
commit("mapped", 5, protocol("typeWidening"), {"remove": inline})
step("a feature that is not read", "mapped", refused="typeWidening")
