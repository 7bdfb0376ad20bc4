"""P53: a backup to a folder finishes whatever the tables are called. Each byte beyond ASCII takes three in the name of
a table's folder. CONTROL=1 takes names of as many bytes in ASCII."""
from _backups import CONTROL, must, tool
from lab import Cluster, case, demand

SCHEMA, TABLE = "коммерческий_учёт", "показания_приборов_учёта_за_сутки"


@case
def _():
    schema, table = ("s" * len(SCHEMA.encode()), "t" * len(TABLE.encode())) if CONTROL else (SCHEMA, TABLE)
    with Cluster(1) as c, Cluster(1) as empty:
        c.sql(f"CREATE SCHEMA {schema}")
        c.sql(f"CREATE TABLE {schema}.{table} (n INT)")
        c.sql(f"INSERT INTO {schema}.{table} VALUES (1)")
        for _ in range(2):
            code, said = tool(c, "backup", "--to", c.folder / "backup")
        demand(code == 0, f"the backup exits with {code}, also when it is run again: {said[-90:]}")
        must(empty, "restore", "--from", c.folder / "backup")
        demand(empty.rows(f"SELECT n FROM {schema}.{table}") == [[1]], "the row is not restored")
