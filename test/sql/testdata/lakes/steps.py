"""What the two writers share. Each takes a lake's location and a folder for its reader's rows, and waits after each step."""
import datetime as dt
import decimal
import json
import os
import struct
import sys
import zlib

import pyarrow as pa
import pyarrow.fs
import pyarrow.parquet as pq

lake, truths = sys.argv[1:]
endpoint = os.environ.get("AWS_ENDPOINT_URL_S3")
files = pyarrow.fs.LocalFileSystem()
if endpoint:
    files = pyarrow.fs.S3FileSystem(endpoint_override=endpoint, region=os.environ["AWS_REGION"],
                                    access_key=os.environ["AWS_ACCESS_KEY_ID"], secret_key=os.environ["AWS_SECRET_ACCESS_KEY"])


def place(uri):
    return uri.split("://")[-1]


def save(uri, data):
    """Writes a file, which appears whole."""
    if endpoint:
        with files.open_output_stream(place(uri)) as out:
            return out.write(data)
    os.makedirs(os.path.dirname(place(uri)), exist_ok=True)
    with open(truths + "/saving", "wb") as out:
        out.write(data)
    os.rename(truths + "/saving", place(uri))
    return len(data)


def parquet(rows, **options):
    out = pa.BufferOutputStream()
    pq.write_table(rows, out, **options)
    return out.getvalue().to_pybytes()


def step(name, table, rows=None, **more):
    """Says what a table should now have: rows, or else its last ones and the words of a refusal."""
    if rows is not None:
        pq.write_table(rows, f"{truths}/{table}.parquet")
    print(json.dumps({"name": name, "table": table, **more}), flush=True)
    sys.stdin.readline()


def events(first, count, day):
    noon = dt.datetime(2024, 3, day, 12, tzinfo=dt.timezone.utc)
    return [{
        "id": n, "ts": noon + dt.timedelta(microseconds=1001 * n), "tenant": ["a", "b/c d=é%", None][n % 3], "n": n % 7,
        "price": decimal.Decimal(n) / 4, "who": None if n % 5 == 0 else {"name": f"é{n}", "age": n},
        "tags": None if n % 4 == 0 else [{"tag": "x", "weight": n}, None][:n % 3], "seen": [("k", n)] if n % 2 else None,
    } for n in range(first, first + count)]


EVENTS = pa.schema([
    ("id", pa.int64()), ("ts", pa.timestamp("us", "UTC")), ("tenant", pa.string()), ("n", pa.int32()), ("price", pa.decimal128(9, 2)),
    ("who", pa.struct([("name", pa.string()), ("age", pa.int32())])),
    ("tags", pa.list_(pa.struct([("tag", pa.string()), ("weight", pa.int32())]))), ("seen", pa.map_(pa.string(), pa.int64())),
])


def bitmap(positions):
    """A deletion vector of a few low positions: its magic, and one portable Roaring bitmap with one array."""
    array = struct.pack(f"<IIHHI{len(positions)}H", 12346, 1, 0, len(positions) - 1, 16, *sorted(positions))
    return struct.pack("<IQI", 1681511377, 1, 0) + array


def framed(vector):
    return struct.pack(">I", len(vector)) + vector + struct.pack(">I", zlib.crc32(vector))
