import datetime
import decimal
import sys

import psycopg

SQL = """SELECT count(*), max(id), sum(price), max(ts), list(DISTINCT tenant) FROM events
    WHERE ts >= %s AND tenant = %s AND id = ANY(%s) AND price < %s"""
VALUES = [datetime.datetime(2024, 3, 2), "acme", [9007199254740993], decimal.Decimal("0.251")]

with psycopg.connect(sys.argv[1]) as conn:
    for binary in False, True:
        for prepare in False, True:
            print(conn.execute(SQL, VALUES, binary=binary, prepare=prepare).fetchone())
    for sql in [
        "SELECT * FROM nothing",
        "SELECT table_name FROM information_schema.tables",
        "SET statement_timeout = 50; SELECT sum(hash(range)) FROM range(99999999999999)",
    ]:
        try:
            print(conn.execute(sql).fetchall())
        except psycopg.Error as error:
            print(type(error).__name__)
            conn.rollback()
