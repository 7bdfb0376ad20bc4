"""P21: statements that a data team writes every day are answered, and as PostgreSQL answers them. One after a `!` must fail in both."""
from differ import answer, difference, postgres
from lab import Cluster, case, demand

STATEMENTS = """
CREATE TABLE readings (meter BIGINT, ts TIMESTAMPTZ, kwh DECIMAL(12,3) DEFAULT 0 CHECK (kwh >= 0), status INT, PRIMARY KEY (meter, ts))
INSERT INTO readings SELECT m, TIMESTAMPTZ '2018-10-27 20:00Z' + h * interval '1 hour', m * h * 0.125, nullif(h % 4, 3) FROM generate_series(1, 3) m, generate_series(0, 29) h
CREATE TABLE customers (meter, name, since) AS VALUES (1, 'Ada', DATE '2018-10-28'), (2, 'Ben', '2018-10-29'), (2, 'Bea', '2018-10-29'), (3, 'Cleo', NULL)
CREATE TABLE bands (starts TIME, ends TIME); INSERT INTO bands VALUES ('22:00', '24:00'), ('01:30', '06:00')

SELECT starts + interval '3 hours', starts - interval '2 hours', ends - starts, starts - '07:00', '07:00' - ends, '1 hour' + ends, DATE '2018-10-28' + starts, ends::interval, (ends - starts)::time FROM bands
SELECT to_char(ends, 'HH24:MI FMHH12 am'), to_char(interval '26 hours 3 minutes', 'HH24:MI:SS') FROM bands
SELECT to_char(ts, 'TZ OF CC SSSS IDDD FMYY FMMS FMIW WW W D FMDay DAY "a b" FMMI') FROM readings
SELECT set_config('TimeZone', 'Europe/Zurich', false)
SELECT pg_catalog.set_config('TimeZone', 'Asia/Tokyo', true)
SELECT to_char(ts, 'HH24:MI TZ tz OF TZH:TZM'), to_char(ts::date, 'TZ OF'), to_char(ts::timestamp, 'TZ OF') FROM readings
SELECT starts, sum(kwh) FROM readings JOIN bands ON ts >= ts::date + starts AND ts < ts::date + ends GROUP BY 1
SET TIME ZONE 'America/St_Johns'
SELECT extract(timezone FROM ts), extract(timezone_hour FROM ts), date_part('timezone_minute', ts), count(*) FROM readings GROUP BY 1, 2, 3

SELECT name, (SELECT sum(kwh) FROM readings r WHERE r.meter = c.meter AND r.ts >= c.since) FROM customers c
SELECT name, (SELECT count(*) FROM readings r WHERE r.ts >= coalesce(c.since, '2000-01-01')) FROM customers c
SELECT name, r.* FROM customers c LEFT JOIN LATERAL (SELECT round(avg(kwh), 3), count(DISTINCT status) FROM readings WHERE meter = c.meter AND ts >= c.since) r ON true
WITH days AS (SELECT ts::date AS day, sum(kwh) AS kwh FROM readings GROUP BY 1) SELECT day, (SELECT sum(kwh) FROM days e WHERE e.day <= d.day) FROM days d
SELECT count(*) FROM readings r WHERE status > (SELECT avg(status) FROM readings o WHERE o.meter = r.meter AND o.ts BETWEEN r.ts - interval '3 hours' AND r.ts)
SELECT name, sum(value) FROM readings, LATERAL (VALUES ('kwh', kwh), ('status', status)) AS pairs (name, value) GROUP BY 1
SELECT lag(meter, 1, meter) OVER (PARTITION BY (SELECT min(name) FROM customers c WHERE c.meter = r.meter) ORDER BY status) FROM readings r
SELECT name, n, letter, twice FROM customers LEFT JOIN generate_series(2, meter) n ON true LEFT JOIN LATERAL unnest(string_to_array(nullif(name, 'Ada'), 'e')) letter ON true LEFT JOIN LATERAL (SELECT meter * 2 AS twice) x ON true
SELECT name, (SELECT sum(kwh * c.meter) FILTER (WHERE ts >= c.since) FROM readings r WHERE r.meter = c.meter) FROM customers c
SELECT (since, interval '1 day') OVERLAPS (DATE '2018-10-29', DATE '2018-10-01'), NOT (since, since) OVERLAPS ('2018-10-29', '2018-10-30') AND true FROM customers
SELECT (starts, ends) OVERLAPS (TIME '05:00', interval '2 hours'), date_trunc('hour', starts), date_trunc('hour', starts - ends), localtime < '24:00' FROM bands
SELECT DISTINCT status, array_position(ARRAY[2, NULL, 0], status) FROM readings

SELECT meter FROM readings GROUP BY 1 HAVING sum(kwh) >= ALL (SELECT sum(kwh) FROM readings GROUP BY meter)
SELECT meter < ANY (SELECT status FROM readings), meter > ALL (SELECT status FROM readings), NULL::int < ALL (SELECT 1 WHERE false) FROM customers
SELECT name LIKE ANY (ARRAY['A%', '%n']), name NOT ILIKE ALL (ARRAY['a%', NULL]), name ~ ANY ('{o,d}'), meter < SOME ('{1,3}') FROM customers
SELECT DISTINCT array_append(ARRAY[1], status), array_prepend(status, ARRAY[1]) FROM readings

CREATE TEMP TABLE staging (LIKE readings INCLUDING ALL)
INSERT INTO staging (meter, ts) VALUES (1, '2019-01-01')
! INSERT INTO staging VALUES (1, '2019-01-01', 5)
! INSERT INTO staging VALUES (2, '2019-01-01', -5)
CREATE TABLE empty AS TABLE readings WITH NO DATA
INSERT INTO empty TABLE staging
TABLE empty UNION ALL TABLE staging
CREATE SCHEMA archive; ALTER TABLE empty SET SCHEMA archive
SELECT count(kwh) FROM archive.empty
! TABLE empty
VACUUM (ANALYZE) readings
! VACUUM FULL missing
"""


@case
def everyday_statements():
    with postgres() as theirs, Cluster(3) as cluster:
        ours = cluster.pg()
        for line in filter(None, STATEMENTS.splitlines()):
            expected, given = (answer(connection, line.removeprefix("!")) for connection in (theirs, ours))
            assert isinstance(expected, Exception) == line.startswith("!"), f"{line}: {expected}"
            demand(isinstance(given, Exception) == line.startswith("!") and not difference(expected, given, False), f"{line}: {given}")
        for connection in theirs, ours:
            zone = connection.execute("SELECT set_config('TimeZone', %s, %s)", ["Asia/Kolkata", False]).fetchall()
            demand(zone == connection.execute("SHOW TIME ZONE").fetchall() == [("Asia/Kolkata",)], f"set_config with parameters gave {zone}")
