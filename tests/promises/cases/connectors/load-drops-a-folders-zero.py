"""D44: with --create, a later value that its guessed type would change stops the load, also if a folder has it.
CONTROL=1 has the postcodes in the files."""
from _connectors import CONTROL, tool, write
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        for meter, postcode in enumerate(["10115", "01067"]):
            (c.folder / f"postcode={postcode}").mkdir()
            lines = ["meter,postcode", f"{meter},{postcode}"] if CONTROL else ["meter,kwh", f"{meter},2"]
            code, said = tool(c, "load", "t", write(c, f"postcode={postcode}/part-{meter}.csv", *lines), "--create")
            assert code == 0 or meter, said
        saved = c.rows("SELECT postcode::text FROM t WHERE meter = 1")
        demand(saved == ([] if code else [["01067"]]), f"the folder postcode=01067 was loaded as {saved}, with exit code {code}")
