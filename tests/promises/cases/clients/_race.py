"""A statement that begins just as a rival's migration commits."""
import contextlib
import os
import threading
import time

import psycopg

CONTROL = bool(os.environ.get("CONTROL"))


def races(c, setup, migration, statement, tries=100):
    """Gives the statement's connection after each try that did not end with 40001. Each has a schema of its own."""
    db, other = c.pg("n0", prepare_threshold=None), c.pg("n1", prepare_threshold=None)

    def commit():
        with contextlib.suppress(psycopg.errors.SerializationFailure):
            other.execute("COMMIT")

    for n in range(tries):
        db.execute(f"CREATE SCHEMA s{n}; SET search_path = s{n}; {setup}")
        other.execute(f"SET search_path = s{n}; BEGIN; {migration}")
        rival = threading.Timer(0.005, commit)
        rival.start()
        time.sleep(n * 7 % 20 / 1000)
        if CONTROL:
            rival.join()
        try:
            db.execute(statement)
        except psycopg.errors.SerializationFailure:
            continue
        finally:
            rival.join()
        yield db
