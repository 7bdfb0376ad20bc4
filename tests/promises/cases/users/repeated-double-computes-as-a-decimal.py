"""P21: an untyped parameter that first meets a double is a double in all its places, as in PostgreSQL.
CONTROL=1 declares it a double."""
from _users import CONTROL
from differ import postgres
from lab import Cluster, case, demand

FLOAT8 = 701
STATEMENTS = [
    ("UPDATE t SET kwh = kwh * $1, cents = cents * $1 RETURNING cents", "0.5"),
    ("SELECT count(*) FROM t WHERE kwh >= $1 AND kwh < $1 + 0.2", "0.1"),
    ("SELECT kwh / $1, cents / $1 FROM t", "3600000000000"),
]


def answers(db):
    db.execute("CREATE TABLE t (kwh DOUBLE PRECISION, cents BIGINT)")
    db.execute("INSERT INTO t VALUES (0.6, 5)")
    for sql, value in STATEMENTS:
        result = db.pgconn.exec_params(sql.encode(), [value.encode()], [FLOAT8 * CONTROL])
        assert not result.error_message, result.error_message
        yield float(result.get_value(0, result.nfields - 1))
        db.execute("UPDATE t SET cents = 1")


@case
def _():
    with Cluster(1) as c, postgres() as other:
        ours, theirs = list(answers(c.pg())), list(answers(other))
        demand(ours == theirs, f"{ours}, where PostgreSQL gives {theirs}")
