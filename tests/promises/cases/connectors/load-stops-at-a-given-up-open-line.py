"""P56, D45: a file is loaded while its last line is half written, and a partition is given up that had the mark of that line,
but none of the rows. The rest of the file is still loaded. CONTROL=1 loses nothing."""
from _connectors import CONTROL, must, tool, write
from _losses import batch, lose
from lab import Cluster, case, demand


@case
def _():
    with Cluster(6) as c:
        c.sql("CREATE TABLE t (file INT, wh INT)")
        for n in range(10, 40):
            (file := c.folder / f"{n}.csv").write_text(f"file,wh\n{n},100\n{n},2")
            must(c, "load", "t", file)
            places = [batch(c, ending, seq, f"load~{n}.csv")["partition"] for ending, seq in [("~open4", 1), ("~0", 0), ("~0", 1)]]
            if places[0] not in places[1:]:
                break
        if not CONTROL:
            lose(c, places[0])
        for _ in range(2):
            _, said = tool(c, "load", "t", write(c, file.name, "file,wh", f"{n},100", f"{n},200", f"{n},300"))
        rows = c.rows(f"SELECT wh FROM t WHERE file = {n} ORDER BY 1")
        demand(rows == [[100], [200], [300]], f"the table has {rows}: {said.partition('error: ')[2]}")
