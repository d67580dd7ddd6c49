#!/usr/bin/env python3
"""An engine on SQLite, to run behind `tidemark server --engine`. Usage: engine.py FOLDER PORT

A segment's uri is the path of a SQLite file in UTF-8 with a table `events`, whose column `time` holds numbers or nulls.
A table's segments have the same columns, in any order, with SQLite's own collations.
A content of 64 hex digits is the file's SHA-256.
A query's payload is {"sql": "SELECT ... FROM events ..."}, with its text values in single quotes. Its local time is UTC.
"""
import contextlib, hashlib, http.server, json, os, pathlib, re, select, sqlite3, sys, tempfile, time

os.environ["TZ"] = "UTC0"  # Or SQL's 'localtime' would be each machine's own.
time.tzset()
folder = pathlib.Path(sys.argv[1]).resolve()
folder.mkdir(parents=True, exist_ok=True)
READING = {sqlite3.SQLITE_SELECT, sqlite3.SQLITE_READ, sqlite3.SQLITE_FUNCTION, sqlite3.SQLITE_RECURSIVE}
# Comments, text and names in quotes. The group is a name in double quotes.
QUOTED = re.compile(r"""--[^\n]*|/\*.*?(?:\*/|\Z)|'[^']*'|`[^`]*`|\[[^]]*]|((?:"[^"]*")+)""", re.DOTALL)
# Finds whatever may stand for all of a table's columns: a * that ends a term of a SELECT, or an IN with no brackets.
STAR = re.compile(r"\*\s*(,|FROM\b)|\bIN\b(?!\s*\()", re.IGNORECASE)

def file_of(id):
    return folder / f"{int(id)}.db"

def reading(path):
    return path.as_uri() + "?mode=ro&immutable=1"

def scratch_database():
    return contextlib.closing(sqlite3.connect(":memory:", uri=True, isolation_level=None))

def attach(db, path):
    db.execute("ATTACH ? AS segment", [reading(path)])

def damage(path):
    """Says how a file is damaged, if it is. A fault of the machine raises an error instead."""
    with contextlib.closing(sqlite3.connect(reading(path), uri=True)) as db:
        try:
            verdict, size = db.execute("SELECT quick_check, page_count * page_size FROM pragma_quick_check, pragma_page_count, pragma_page_size").fetchone()
            has_time = db.execute("SELECT 1 FROM pragma_table_xinfo('events') WHERE lower(name) = 'time'").fetchone()
        except sqlite3.OperationalError:
            raise
        except sqlite3.DatabaseError as error:
            return str(error)
    if verdict != "ok" or path.stat().st_size < size:
        return "it is damaged or cut short"
    return None if has_time else "it has no table events with a column time"

def unfit(path):
    """Says why queries would fail on a file or misread it, if they would. It takes a query's own steps, but keeps no rows."""
    if why := damage(path):
        return why
    with scratch_database() as db:
        try:
            attach(db, path)
            # Generated columns and views can fail at any row, so every value is read.
            found = columns(db)
            db.execute(f"SELECT {', '.join(f'count({name})' for name in found)} FROM segment.events").fetchall()
            # A view may join columns of two types, and a query's copy would then turn '007' into 7.
            for name, kind in found.items():
                converted = {"": "0", "TEXT": f"typeof({name}) IN ('integer', 'real')"}.get(
                    kind.partition(" ")[0], f"typeof({name}) = 'text' AND CAST({name} AS NUMERIC) = +{name}")
                if db.execute(f"SELECT max({converted}) FROM segment.events").fetchone()[0]:
                    return f"column {name} mixes text and numbers: cast it to one type"
            # Text is compared with a range letter by letter, or counts as above every number.
            odd = db.execute("SELECT 1 FROM segment.events WHERE typeof(time) IN ('text', 'blob')").fetchone()
        except sqlite3.Error as error:
            return str(error)
    return "it has a time that is not a number" if odd else None

def segments(request, connection):
    # Unlike glob, listdir fails while the folder is away, so the replicas are not taken for lost.
    return 200, {"ids": [name[:-3] for name in os.listdir(folder) if name.endswith(".db")]}

def fetch(segment):
    uri, content = segment["uri"], segment.get("content", "").lower()
    for beside in map(pathlib.Path, [uri + "-wal", uri + "-journal"]):
        if beside.exists() and any(beside.read_bytes()[:8]):
            raise ValueError(f"{beside} has changes that the file lacks: publish a copy made by VACUUM INTO")
    # A file gets its name only once it is whole and checked, so a crash never leaves half a segment.
    with tempfile.TemporaryDirectory(dir=folder) as scratch:
        path, digest = pathlib.Path(scratch, "copy"), hashlib.sha256()
        with open(uri, "rb") as source, open(path, "wb") as copy:
            while block := source.read(1 << 20):
                digest.update(block)
                copy.write(block)
            copy.flush()
            os.fsync(copy.fileno())
        if re.fullmatch("[0-9a-f]{64}", content) and digest.hexdigest() != content:
            raise ValueError(f"the SHA-256 of {uri} is not the segment's content")
        if why := unfit(path):
            raise ValueError(f"{uri}: {why}")
        os.replace(path, file_of(segment["id"]))

def load(request, connection):
    for segment in request["segments"]:
        if not file_of(segment["id"]).exists() or unfit(file_of(segment["id"])):
            fetch(segment)
    os.fsync(folder_descriptor := os.open(folder, os.O_RDONLY))
    os.close(folder_descriptor)
    return 200, {}

def unload(request, connection):
    for id in request["ids"]:
        file_of(id).unlink(missing_ok=True)
        file_of(id).with_suffix(".damaged").unlink(missing_ok=True)
    return 200, {}

def quoted(name):
    return "`" + name.replace("`", "``") + "`"

def columns(db):
    """Gives the quoted name of each column of segment.events, with its affinity and its collation."""
    db.execute("CREATE TEMP TABLE shape AS SELECT * FROM segment.events LIMIT 0")
    found = {}
    for name, affinity in db.execute("SELECT name, type FROM pragma_table_info('shape')").fetchall():
        name = quoted(name)
        # No pragma gives a column's collation, but a UNION shows it by the values that it keeps apart.
        kept = db.execute(f"SELECT {name} FROM segment.events WHERE 0 UNION VALUES ('a'), ('A'), ('a '), ('a  ')").fetchall()
        found[name] = f"{affinity} COLLATE { {2: 'RTRIM', 3: 'NOCASE', 4: 'BINARY'}[len(kept)] }"
    db.execute("DROP TABLE shape")
    return found

def gather(db, ids, start, end):
    """Copies the segments' rows in a range into one table, events."""
    first = None
    for id in ids:
        try:
            attach(db, file_of(id))
            found = columns(db)
            shape = {name.encode().lower(): kind for name, kind in found.items()}  # SQLite folds only ASCII.
            if first is None:
                first = shape
                db.execute(f"CREATE TABLE main.events ({', '.join(f'{name} {kind}' for name, kind in found.items())})")
            if shape != first:
                raise ValueError(f"the columns of segments {ids[0]} and {id} differ in name, type or collation")
            db.execute(f"INSERT INTO main.events ({', '.join(found)}) SELECT * FROM segment.events "
                       "WHERE (:start IS NULL OR time >= :start) AND (:end IS NULL OR time < :end)", {"start": start, "end": end})
            db.execute("DETACH segment")
        except sqlite3.Error as error:
            if str(error) != "interrupted" and damage(file_of(id)):
                file_of(id).rename(file_of(id).with_suffix(".damaged"))  # It is not listed, so it is loaded again.
            raise

def only_reading(action, *_):
    return sqlite3.SQLITE_OK if action in READING else sqlite3.SQLITE_DENY

def no_row_numbers(action, table, column, *_):
    """A server that lacks a column oid would give row numbers for it. SQLite calls them ROWID, so no column may be spelt so."""
    return sqlite3.SQLITE_DENY if (table, column) == ("events", "ROWID") else only_reading(action)

def program(sql, names):
    """Gives what a statement compiles to if events has these columns."""
    with scratch_database() as db:
        db.execute(f"CREATE TABLE events ({', '.join(map(quoted, names))})".replace("ROWID", "rowid"))
        db.set_authorizer(no_row_numbers)
        # A virtual table is shown by its address, and the last field is a comment.
        return [re.sub(r"vtab:\w+", "", str(step[:7])) for step in db.execute("EXPLAIN " + sql)]

def check_names(have, sql):
    """Refuses a statement that a server without one of these columns would read in another way, such as by an alias of that name."""
    # SQLite takes an unknown name for text if it is in double quotes, but not in backticks.
    sql = QUOTED.sub(lambda found: f""" {quoted(found[1][1:-1].replace('""', '"'))} """ if found[1] else found[0], sql)
    usual = program(sql, have)
    text = sql.replace("`", "").casefold()
    for name in have:
        # Every server has time, and only a NATURAL JOIN looks for a name that is not in the text.
        if name.lower() == "time" or (name.replace("`", "").casefold() not in text and "natural" not in text):
            continue
        with contextlib.suppress(sqlite3.DatabaseError):  # Then that server refuses it too.
            if program(sql, [os.urandom(8).hex() if other == name else other for other in have]) != usual:
                raise ValueError(f"{name} is a column and also an alias, which a server without the column would read in another way: "
                                 f"change the alias, write events.{name}, or join with USING in place of NATURAL")

def run(db, sql):
    # The SQL is the user's. It may only read, so it cannot ATTACH a file.
    db.set_authorizer(only_reading)
    cursor = db.execute(sql)
    names = [column[0] for column in cursor.description]
    rows = [dict(zip(names, row)) for row in cursor]
    db.set_authorizer(lambda *_: sqlite3.SQLITE_OK)
    if len(set(names)) < len(names):
        raise ValueError(f"the result has two columns named {max(names, key=names.count)}: give one an alias")
    json.dumps(rows, allow_nan=False)  # Blobs and infinities have no JSON.
    return rows

def run_in_any_order(db, have, sql):
    """Refuses rows that would differ with the columns sorted by name, which is an order that every server can find."""
    by_name = sorted(have, key=lambda name: name.encode().lower())
    bare = QUOTED.sub(lambda found: " " if found[0][0] in "-/" else " x ", sql)
    if have == by_name or not STAR.search(bare):
        return run(db, sql)
    arrange = list if re.search(r"\bORDER\b", bare, re.IGNORECASE) else sorted
    rows = run(db, sql)
    db.execute("ALTER TABLE events RENAME TO unsorted")
    db.execute(f"CREATE VIEW events AS SELECT {', '.join(map(quoted, by_name))} FROM unsorted")
    one, other = (arrange(json.dumps(row, sort_keys=True) for row in result) for result in (rows, run(db, sql)))
    if one != other:
        raise ValueError("the result depends on chance, the clock or the order of the columns, which may differ between servers: list them in place of *")
    return rows

def query(request, connection):
    missing = [id for id in request["ids"] if not file_of(id).exists()]
    held = [id for id in request["ids"] if id not in missing]
    if not held:
        return 200, {"missing": missing}
    with scratch_database() as db:
        # The connection becomes readable when the sidecar closes it, which cancels the query.
        db.set_progress_handler(lambda: bool(select.select([connection], [], [], 0)[0]), 100_000)
        gather(db, held, request.get("start"), request.get("end"))
        have = [column[0] for column in db.execute("SELECT * FROM events LIMIT 0").description]
        try:
            sql = request["payload"]["sql"]
            check_names(have, sql)
            rows = run_in_any_order(db, have, sql)
        except (sqlite3.Error, sqlite3.Warning, KeyError, TypeError, ValueError) as error:
            return 400, {"error": f'the payload must be {{"sql": "SELECT ..."}}: {error}'}
    return 200, {"result": rows, "missing": missing}

class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_POST(self):
        request = json.loads(self.rfile.read(int(self.headers.get("Content-Length", 0))) or "{}")
        try:
            endpoint = {"/segments": segments, "/load": load, "/unload": unload, "/query": query}[self.path]
            status, reply = endpoint(request, self.connection)
        except Exception as error:  # Any status but 400 blames this server, so another is asked.
            status, reply = 500, {"error": repr(error)}
        body = json.dumps(reply).encode()
        with contextlib.suppress(ConnectionError):  # The query was cancelled.
            self.send_response_only(status)
            self.send_header("Content-Length", len(body))
            self.end_headers()
            self.wfile.write(body)

    def do_GET(self):
        self.do_POST() if self.path == "/segments" else self.send_error(404)

http.server.ThreadingHTTPServer.request_queue_size = 128  # The default, 5, is fewer than the sidecar opens at once.
http.server.ThreadingHTTPServer(("127.0.0.1", int(sys.argv[2])), Handler).serve_forever()
