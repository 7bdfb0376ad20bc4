"""P21, P34: `CREATE TABLE AS` holds its query's values from before or after a rival's `ALTER TABLE`, and no others."""
# Nightly: it takes longer than a few seconds.
from decimal import Decimal

from _race import races
from lab import Cluster, case, demand


@case
def _():
    with Cluster(3) as c:
        setup = "CREATE TABLE readings (energy INT); INSERT INTO readings VALUES (1499)"
        migration = "ALTER TABLE readings ALTER energy TYPE DECIMAL(12,3) USING energy / 1000.0"
        for db in races(c, setup, migration, "CREATE TABLE billed AS SELECT energy FROM readings"):
            [[energy]] = db.execute("SELECT energy FROM billed")
            demand(energy in (1499, Decimal("1.499")), f"the reading was 1499 and then 1.499, and its copy is {energy}")
