"""Queries that are described once, and written in each engine's SQL from that description."""

import math
from dataclasses import dataclass, field

# Each shard finishes its groups by itself, and the initiator only joins their lists.
NO_MERGE = "SETTINGS distributed_group_by_no_merge = 1"


@dataclass(frozen=True)
class Measure:
    name: str
    ours: str
    # ClickHouse's aggregate, in the parts between which a combinator such as -State goes.
    function: str
    argument: str
    parameters: str = ""
    # Whether both engines must give the same value.
    is_exact: bool = True
    # Whether shards that hold different series may each finish it, and their values be added.
    adds: bool = False

    def theirs(self, combinator="", argument=None):
        return f"{self.function}{combinator}{self.parameters}({argument or self.argument})"

    def state(self):
        """The name of its column in a rollup."""
        return f"{self.name}_state"


COUNT = Measure("n", "count(*)", "count", "")


@dataclass(frozen=True)
class Table:
    name: str
    # ClickHouse's columns and sort key.
    columns: str
    order: str
    # The keys and measures of the rollup that both engines keep.
    rollup_keys: tuple
    rollup_measures: tuple
    # The keys that are no columns, each with its SQL for Tallyfold and for ClickHouse.
    buckets: dict = field(default_factory=dict)

    def our_key(self, key):
        return self.buckets[key][0] if key in self.buckets else key

    def their_key(self, key):
        return f"{self.buckets[key][1]} AS {key}" if key in self.buckets else key

    def our_rollup(self):
        keys = listed(map(self.our_key, self.rollup_keys))
        measures = listed(measure.ours for measure in self.rollup_measures)
        return f"CREATE MATERIALIZED VIEW {self.name}_rollup AS SELECT {keys}, {measures} FROM {self.name} GROUP BY {keys}"

    def create_on(self, node):
        """Makes the table on a ClickHouse node, with a rollup that each insert updates."""
        node.sql(f"CREATE TABLE peer.{self.name} ({self.columns}) ENGINE MergeTree ORDER BY ({self.order})")
        keys = listed(self.rollup_keys)
        states = listed(f"{measure.theirs('State')} AS {measure.state()}" for measure in self.rollup_measures)
        select = f"SELECT {listed(map(self.their_key, self.rollup_keys))}, {states} FROM peer.{self.name} GROUP BY {keys}"
        # A state is large, so small granules spare a query for a few groups from reading many.
        engine = f"AggregatingMergeTree ORDER BY ({keys}) SETTINGS index_granularity = 8, min_bytes_for_wide_part = 0"
        node.sql(f"CREATE TABLE peer.{self.name}_rollup ENGINE {engine} EMPTY AS {select}")
        node.sql(f"CREATE MATERIALIZED VIEW peer.{self.name}_feed TO peer.{self.name}_rollup AS {select}")

    def distribute(self, initiator, subsets):
        """Makes a Distributed table over the rows and one over the rollup, for each subset of shards."""
        self.create_on(initiator)
        for subset in subsets:
            for local in (self.name, f"{self.name}_rollup"):
                initiator.sql(
                    f"CREATE TABLE peer.{local}_{subset} AS peer.{local} ENGINE Distributed({subset}, peer, {local})"
                )


@dataclass(frozen=True)
class Query:
    table: Table
    keys: tuple
    measures: tuple
    # The start of the window, as a timestamp's text.
    since: str
    # A further filter, which both engines can read.
    filter: str = "true"
    # If given, only so many groups are wanted: those with the largest first measure.
    top: int | None = None
    # Whether the window and the filter allow the rollup, if it has the keys and the measures.
    is_aligned: bool = True
    # The shards that ClickHouse asks.
    subset: str = "everywhere"

    def ours_anew(self, serial):
        """The same query in a form that Tallyfold has not seen, if `serial` is new and below 1,000.

        Even with caches off it keeps the plan of a text, and workers keep what they folded for a
        query's rounds. So the window starts some microseconds earlier, where there are no rows.
        """
        if self.fits_rollup():
            return f"{self.ours()} -- {serial}"
        return self.ours(f" - INTERVAL '{serial} microseconds'")

    def ours(self, earlier=""):
        keys = listed(map(self.table.our_key, self.keys))
        measures = listed(f"{measure.ours} AS {measure.name}" for measure in self.measures)
        where = f"ts >= TIMESTAMP '{self.since}'{earlier}" + (
            f" AND {self.filter}" if self.filter != "true" else ""
        )
        return f"SELECT {keys}, {measures} FROM {self.table.name} WHERE {where} GROUP BY {keys} {self.tail(keys)}"

    def tail(self, keys=None):
        keys = keys or listed(self.keys)
        return (
            f"ORDER BY {self.measures[0].name} DESC, {keys} LIMIT {self.top}"
            if self.top
            else f"ORDER BY {keys}"
        )

    def fits_rollup(self):
        table = self.table
        return (
            self.is_aligned
            and {*self.keys} <= {*table.rollup_keys}
            and {*self.measures} <= {*table.rollup_measures}
        )

    def theirs(self):
        """The SQL that ClickHouse's users write, with no thought for where the rows lie."""
        return f"{self.select(self.finished)} {self.tail()}"

    def finished(self, measure):
        value = measure.theirs("Merge", measure.state()) if self.fits_rollup() else measure.theirs()
        return f"{value} AS {measure.name}"

    def select(self, column, more="true"):
        table = self.table
        if self.fits_rollup():
            source = f"{table.name}_rollup"
            keys = listed(self.keys)
            time = next(key for key in table.rollup_keys if key in table.buckets)
        else:
            source = table.name
            keys = listed(map(table.their_key, self.keys))
            time = "ts"
        where = " AND ".join(
            test for test in (f"{time} >= '{self.since}'", self.filter, more) if test != "true"
        )
        columns = listed(map(column, self.measures))
        return f"SELECT {keys}, {columns} FROM peer.{source}_{self.subset} WHERE {where} GROUP BY {listed(self.keys)}"

    def theirs_finished_on_shards(self):
        """By hand, on trust that each group lies on one shard."""
        if self.top:
            return f"{self.theirs()} SETTINGS distributed_group_by_no_merge = 2"
        return f"SELECT * FROM ({self.select(self.finished)} {NO_MERGE}) {self.tail()}"

    def theirs_with_counts_added(self, whole=None):
        """By hand, on trust that each series lies on one shard, so that distinct counts add.

        `whole` is a filter for the groups that lie on one shard. They are then finished there.
        """

        def partial(measure):
            if measure.adds:
                return f"{self.finished(measure)}_part"
            state = (
                measure.theirs("MergeState", measure.state())
                if self.fits_rollup()
                else measure.theirs("State")
            )
            return f"{state} AS {measure.name}_part"

        def merged(measure):
            part = f"{measure.name}_part"
            return f"{f'sum({part})' if measure.adds else measure.theirs('Merge', part)} AS {measure.name}"

        keys = listed(self.keys)
        partials = self.select(partial, f"NOT {whole}" if whole else "true")
        sql = f"SELECT {keys}, {listed(map(merged, self.measures))} FROM ({partials} {NO_MERGE}) GROUP BY {keys}"
        if whole:
            sql = f"SELECT * FROM ({sql} UNION ALL SELECT * FROM ({self.select(self.finished, whole)} {NO_MERGE}))"
        return f"{sql} {self.tail()}"

    def check(self, ours, theirs):
        """Fails unless both answers have the same groups with the same exact values."""
        exact = [at for at, measure in enumerate(self.measures, len(self.keys)) if measure.is_exact]
        if len(ours) != len(theirs):
            raise AssertionError(f"{len(ours)} rows against ClickHouse's {len(theirs)}: {self.ours()}")
        for our_row, their_row in zip(ours, theirs):
            # ClickHouse rounds a sum of doubles at each row.
            if not all(math.isclose(float(our_row[at]), float(their_row[at]), rel_tol=1e-9) for at in exact):
                raise AssertionError(f"{our_row} against ClickHouse's {their_row}: {self.ours()}")


def listed(items):
    return ", ".join(items)
