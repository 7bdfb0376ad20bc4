"""Cursors and prepared statements as SQL."""

import unittest

import psycopg, psycopg2
from psycopg import errors

from cluster import Cluster, shared
from test_tools import psql

NUMBERS = "SELECT n FROM generate_series(1, 20000) n ORDER BY 1"


class Cursors(unittest.TestCase):
    def setUp(self):
        self.db = self.enterContext(psycopg.connect(shared().url))

    def test_named_cursors_of_both_psycopgs(self):
        old = psycopg2.connect(shared().url)
        self.addCleanup(old.close)
        for cursor in self.db.cursor("for"), self.db.cursor("Binary", binary=True), old.cursor("c"):
            with cursor:
                cursor.itersize = 3000
                cursor.execute("SELECT n FROM generate_series(1, %s) n ORDER BY 1", (20000,))
                self.assertEqual((cursor.fetchone(), cursor.fetchmany(2)), ((1,), [(2,), (3,)]))
                cursor.scroll(6)
                self.assertEqual([n for n, in cursor], list(range(10, 20001)))
                self.assertEqual(cursor.fetchall(), [])

    def test_psql_fetches_by_count(self):
        self.assertEqual(psql(r"\set FETCH_COUNT 2", "SELECT meter_id FROM readings ORDER BY 1").stdout, "1\n2\n3\n")

    def test_a_cursor_ends_with_its_transaction_and_goes_only_forward(self):
        for sql, error in [("FETCH BACKWARD 1 FROM c", errors.ObjectNotInPrerequisiteState),
                           (f"DECLARE c CURSOR FOR {NUMBERS}", errors.DuplicateCursor),
                           (f"DECLARE d CURSOR WITH HOLD FOR {NUMBERS}", errors.FeatureNotSupported),
                           ("DECLARE d CURSOR FOR DROP TABLE readings", errors.SyntaxError),
                           ("CLOSE c; FETCH c", errors.InvalidCursorName),
                           ("COMMIT; FETCH c", errors.InvalidCursorName)]:
            self.db.execute(f"DECLARE c NO SCROLL CURSOR FOR {NUMBERS}")
            self.assertRaises(error, self.db.execute, sql)
            self.db.rollback()

    def test_a_cursor_that_has_failed_never_seems_to_have_ended(self):
        self.db.execute("DECLARE c CURSOR FOR SELECT repeat('x', 100), 1 / (n - 50000) FROM generate_series(1, 50000) n")
        self.db.execute("SAVEPOINT s")
        for _ in range(2):
            self.assertRaises(psycopg.Error, self.db.execute, "FETCH ALL FROM c")
            self.db.execute("ROLLBACK TO s")


class Prepared(unittest.TestCase):
    def test_prepare_and_execute(self):
        db = self.enterContext(psycopg.connect(Cluster(1).url, autocommit=True))
        db.execute("CREATE TABLE t (n INT, price DECIMAL(5,2), note TEXT)")
        db.execute("PREPARE add (int, decimal(5, 2)) AS INSERT INTO t VALUES ($1, $2, $3)")
        self.assertEqual(db.execute("EXECUTE add (1 + 2, '1.5', 'a, b)')").statusmessage, "INSERT 0 1")
        db.execute("PREPARE \"Q\" AS SELECT n * $1, note FROM t WHERE n = ANY($2)")
        for prepare in False, True:
            self.assertEqual(db.execute('EXECUTE "Q" (1 + 1, ARRAY[3, 4])', prepare=prepare).fetchall(), [(6, "a, b)")])
        for sql, error in [("EXECUTE add (1)", errors.SyntaxError),
                           ("PREPARE add AS SELECT 1", errors.DuplicatePreparedStatement),
                           ("PREPARE other AS DROP TABLE t", errors.SyntaxError),
                           ("DEALLOCATE add; EXECUTE add (1, 2, 3)", errors.InvalidSqlStatementName)]:
            self.assertRaises(error, db.execute, sql)
