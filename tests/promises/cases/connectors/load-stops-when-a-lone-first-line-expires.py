"""P56: a file was first loaded when it had one row and no line break after it. It grows, and that row expires. Its new rows
are still loaded, once. No fault is needed. CONTROL=1 has the line break from the start."""
from _connectors import CONTROL, ago, must, tool, write
from lab import Cluster, case, demand, until


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (n INT, ts TIMESTAMP) WITH (time_column = 'ts')")
        lines = ["n,ts", f"1,{ago(days=40)}", f"2,{ago(days=1)}"]
        (file := c.folder / "rows.csv").write_text("\n".join(lines[:2]) + "\n" * CONTROL)
        must(c, "load", "t", file)
        must(c, "load", "t", write(c, file.name, *lines))
        c.sql("ALTER TABLE t SET (retention = '30 days')")
        assert until(lambda: c.rows("SELECT n FROM t") == [[2]], 50)
        code, said = tool(c, "load", "t", write(c, file.name, *lines, f"3,{ago(hours=1)}"))
        if "--another" in said:
            print(tool(c, "load", "t", file, "--another", "--as", file.name))
        rows = c.rows("SELECT n FROM t ORDER BY n")
        demand(code == 0 and rows == [[2], [3]], f"load exits with {code}, and forcing it leaves {rows}: {said.partition('error: ')[2]}")
