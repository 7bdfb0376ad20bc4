"""What a utility's analysts ask, and how each engine spells it."""

import re
from dataclasses import dataclass

from analyst_tables import DAY_2, DAY_3


@dataclass
class Query:
    """`{r}` is the table of readings, `{local}` its time in Zurich, and `{half}` its half hour."""

    kind: str
    sql: str
    duckdb: str | None = None
    clickhouse: str | None = None

    def on(self, engine: str, table: str = "readings") -> str:
        sql = getattr(self, engine, None) or self.sql
        for pattern, replacement in IN_CLICKHOUSE if engine == "clickhouse" else []:
            sql = re.sub(pattern, replacement, sql)
        return sql.format(r=table, **SPELLINGS[engine])


BY_METER = "OVER (PARTITION BY meter_id ORDER BY ts)"
LAST_BY_ARG_MAX = "SELECT meter_id, max(ts), arg_max(total, ts) FROM {r} GROUP BY 1"
QUERIES = {
    "one meter's rows": Query("small", "SELECT ts, kwh, quality FROM {r} WHERE meter_id = 1000299997 ORDER BY ts"),
    "one meter's days": Query("small", "SELECT CAST({local} AS DATE), sum(kwh), max(kwh) FROM {r} WHERE meter_id = 1000299997 GROUP BY 1"),
    "one transformer's curve": Query("small", f"""SELECT ts, sum(kwh) FROM {{r}} WHERE ts >= {DAY_3}
        AND meter_id IN (SELECT meter_id FROM meters WHERE transformer = 777) GROUP BY 1"""),
    "a district's hours": Query("small", f"""SELECT date_trunc('hour', ts), sum(kwh), count(*) FROM {{r}}
        WHERE district = 'district 3' AND ts >= {DAY_3} GROUP BY 1"""),
    "settlement": Query("few groups", "SELECT supplier, {half}, sum(kwh), count(*) FROM {r} JOIN meters USING (meter_id) GROUP BY 1, 2"),
    "load profiles": Query("few groups", """SELECT segment, extract(hour FROM {local}), avg(kwh), count(*)
        FROM {r} JOIN meters USING (meter_id) GROUP BY 1, 2"""),
    "share of estimates": Query("few groups", """SELECT district, CAST({local} AS DATE), count(*) FILTER (WHERE quality = 'estimated'),
        count(*), sum(kwh) FILTER (WHERE quality = 'estimated') FROM {r} GROUP BY 1, 2"""),
    "system peaks": Query("few groups", "SELECT ts, sum(kwh) AS load FROM {r} GROUP BY 1 ORDER BY load DESC, ts LIMIT 10"),
    "bills": Query("each meter", """SELECT m.name, sum(r.kwh), round(sum(r.kwh * p.price), 2) FROM {r} r
        JOIN meters m ON m.meter_id = r.meter_id
        JOIN prices p ON p.plan = m.plan AND p.hour = CAST(extract(hour FROM {local}) AS INT) GROUP BY 1"""),
    "daily totals": Query("each meter", "SELECT meter_id, CAST({local} AS DATE), sum(kwh), count(*) FROM {r} GROUP BY 1, 2"),
    "last registers": Query("each meter", "SELECT DISTINCT ON (meter_id) meter_id, ts, total FROM {r} ORDER BY meter_id, ts DESC",
                            LAST_BY_ARG_MAX, LAST_BY_ARG_MAX),
    "incomplete days": Query("each meter", f"""SELECT meter_id, count(*), max(total) - min(total) FROM {{r}}
        WHERE ts >= {DAY_2} AND ts < {DAY_3} GROUP BY 1 HAVING count(*) < 95"""),
    "top 100": Query("each meter", "SELECT meter_id, sum(kwh) AS used FROM {r} GROUP BY 1 ORDER BY used DESC, meter_id LIMIT 100"),
    "cohorts": Query("each meter", f"""SELECT segment, plan, count(*), sum(later) - sum(earlier), count(*) FILTER (WHERE later > earlier)
        FROM (SELECT meter_id, sum(kwh) FILTER (WHERE ts < {DAY_2}) AS earlier, sum(kwh) FILTER (WHERE ts >= {DAY_3}) AS later
              FROM {{r}} GROUP BY 1) AS days JOIN meters USING (meter_id) GROUP BY 1, 2"""),
    "hourly values": Query("many groups", "SELECT meter_id, date_trunc('hour', ts), sum(kwh) FROM {r} GROUP BY 1, 2"),
    "half-hour demand": Query("many groups", """SELECT meter_id, 2 * max(energy)
        FROM (SELECT meter_id, {half} AS half, sum(kwh) AS energy FROM {r} GROUP BY 1, 2) AS halves GROUP BY 1"""),
    "transformer loading": Query("many groups", """SELECT transformer, kva, 4 * max(energy), count(*) FILTER (WHERE 4 * energy > kva)
        FROM (SELECT transformer, ts, sum(kwh) AS energy FROM {r} JOIN meters USING (meter_id) GROUP BY 1, 2) AS curves
        JOIN transformers USING (transformer) GROUP BY 1, 2"""),
    "fleet: use by meter": Query("many groups", "SELECT meter_id, max(total) - min(total), count(*) FROM fleet GROUP BY 1"),
    "fleet: bands of use": Query("many groups", """SELECT CAST(floor(used) AS INT), count(*)
        FROM (SELECT meter_id, max(total) - min(total) AS used FROM fleet GROUP BY 1) AS meters GROUP BY 1"""),
    "gaps": Query("windows", f"""SELECT meter_id, since, ts FROM (SELECT meter_id, ts, lag(ts) {BY_METER} AS since FROM {{r}}) AS steps
        WHERE ts > since + interval '15 minutes'"""),
    "register deltas": Query("windows", f"""SELECT meter_id, count(*), sum(step - kwh)
        FROM (SELECT meter_id, kwh, total - lag(total) {BY_METER} AS step FROM {{r}}) AS steps WHERE step <> kwh GROUP BY 1"""),
    "rolling hour": Query("windows", f"""SELECT meter_id, max(energy) FROM (SELECT meter_id,
        sum(kwh) OVER (PARTITION BY meter_id ORDER BY ts ROWS 3 PRECEDING) AS energy FROM {{r}} WHERE ts >= {DAY_3}) AS hours GROUP BY 1"""),
    "p95 by district": Query("percentiles", """SELECT district, date_trunc('hour', ts), percentile_disc(0.95) WITHIN GROUP (ORDER BY kwh)
        FROM {r} GROUP BY 1, 2"""),
    "base load": Query("percentiles", "SELECT meter_id, percentile_disc(0.1) WITHIN GROUP (ORDER BY kwh) FROM {r} GROUP BY 1"),
    "sales by category": Query("no series", """SELECT category, CAST(date_trunc('month', ts) AS DATE), sum(quantity * price), count(*)
        FROM sales JOIN products USING (product) GROUP BY 1, 2"""),
    "best customers": Query("no series", """SELECT customer, sum(quantity * price) AS spent, count(*) FROM sales
        GROUP BY 1 ORDER BY spent DESC, customer LIMIT 50"""),
    "customers of shops": Query("no series", "SELECT shop, count(DISTINCT customer) FROM sales GROUP BY 1"),
    "top paths": Query("no series", "SELECT path, count(*) AS hits FROM requests GROUP BY 1 ORDER BY hits DESC, path LIMIT 20"),
    "failed invoices": Query("no series", """SELECT date_trunc('hour', ts), count(*), avg(millis) FROM requests
        WHERE status >= 500 AND path LIKE '%/invoices/%' GROUP BY 1"""),
    "sessions": Query("no series", """SELECT count(*) FROM (SELECT ts, lag(ts) OVER (PARTITION BY visitor ORDER BY ts) AS before
        FROM requests) AS steps WHERE before IS NULL OR ts > before + interval '30 minutes'"""),
    "a day's rows": Query("exports", f"SELECT * FROM {{r}} WHERE ts >= {DAY_3}"),
    "a supplier's file": Query("exports", f"""SELECT meter_id, ts, kwh, quality FROM {{r}} JOIN meters USING (meter_id)
        WHERE supplier = 'supplier 1' AND ts >= {DAY_3} ORDER BY meter_id, ts"""),
}

SPELLINGS = {
    "tallyfold": {"local": "(ts AT TIME ZONE 'Europe/Zurich')", "half": "date_bin('30 minutes', ts, TIMESTAMP '2026-01-01')"},
    "duckdb": {"local": "make_timestamp(epoch_us(ts) + 3600000000)", "half": "make_timestamp(epoch_us(ts) // 1800000000 * 1800000000)"},
    "clickhouse": {"local": "toTimeZone(ts, 'Europe/Zurich')", "half": "toStartOfInterval(ts, INTERVAL 30 MINUTE)"},
}
IN_CLICKHOUSE = [
    (r"percentile_disc\((.*?)\) WITHIN GROUP \(ORDER BY (\w+)\)", r"quantileExact(\1)(\2)"),
    (r"arg_max", "argMax"),
    (r"lag\((\w+)\)", r"lagInFrame(toNullable(\1))"),
    (r"ROWS (\d+) PRECEDING", r"ROWS BETWEEN \1 PRECEDING AND CURRENT ROW"),
]
