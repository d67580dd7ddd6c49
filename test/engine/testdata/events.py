"""events.py FOLDER N: writes N segments, FOLDER/0.db and so on, and all.db with the rows of all.

Segment s has the times from 10*s to 10*s+20, so neighbours overlap. Each has twelve pages of its own that
outrank there the pages which lead overall, and visitors return in many segments.
"""
import hashlib, random, sqlite3, sys

folder, count = sys.argv[1], int(sys.argv[2])
random.seed(1)


def write(name, rows):
    with sqlite3.connect(f"{folder}/{name}.db") as db:
        db.execute("CREATE TABLE events (time, id, page, visitor, hash, ms)")
        db.executemany("INSERT INTO events VALUES (?, ?, ?, ?, ?, ?)", rows)


everything = []
for s in range(count):
    pages = [f"/local/{s}/{i}" for i in range(12)] * 400 + [f"/é/{i}" for i in range(15) for _ in range(190 + i // 2)] + [None, "/untimed"]
    random.shuffle(pages)
    rows = []
    for page in pages:
        visitor = f"v{random.randrange(30_000)}" if random.random() < 0.95 else None
        hashed = visitor and int.from_bytes(hashlib.sha256(visitor.encode()).digest()[:8], "big") >> 1
        ms = None if page == "/untimed" or random.random() < 0.05 else int(random.lognormvariate(3, 2))
        rows.append((10 * s + random.randrange(20), 2**62 + len(everything) + len(rows), page, visitor, hashed, ms))
    write(s, rows)
    everything += rows
write("all", everything)
