"""P1, P61: a write through SQL either saves each row that it counts, or says which it did not. In a keyed table with a retention,
a row that is already too old never counts, and `UPDATE` may move a row there, which deletes it."""
import psycopg

from lab import Cluster, case, demand


@case
def main():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (m INT, ts TIMESTAMP, PRIMARY KEY (m, ts)) WITH (time_column = 'ts', retention = '30 days')")
        session, notices, silent = c.pg(), [], []
        session.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        for meter, sql in enumerate(["INSERT INTO t VALUES (0, now() - interval '2 days'), (0, now() - interval '90 days')",
                                     "UPDATE t SET ts = ts - interval '15 days' WHERE m = 1"]):
            c.sql("TRUNCATE t")
            c.sql("INSERT INTO t VALUES (1, now()), (1, now() - interval '25 days')")
            notices.clear()
            try:
                counted = session.execute(sql).rowcount
            except psycopg.Error:
                demand(c.rows("SELECT count(*) FROM t") == [[2]], f"{sql} has failed, and changed the table")
                continue
            is_told = any("retention" in notice for notice in notices)
            [[found]] = c.rows(f"SELECT count(*) FROM t WHERE m = {meter}")
            if found != counted and not is_told:
                silent.append(f"{sql.split()[0]} counts {counted} rows, of which the table has {found}")
        demand(not silent, "; ".join(silent))
