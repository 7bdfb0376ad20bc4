//! Statements that are not queries.

use std::time::Duration;

use arrow::array::Float64Array;
use tallyfold_model::{
    Code, Hidden, HiddenReason, Placement, PrimaryKey, Table, View, ViewChange, ViewId,
};
use tallyfold_sql::{Statement, Subject, System, quoted, type_name};

use crate::harness::Database;

#[test]
fn a_table_has_its_types_and_options() {
    let sql = "CREATE TABLE IF NOT EXISTS public.Meters (a bool, \"B\" int4 NOT NULL, c int8 NULL, \
        d numeric(5), e float8, f varchar(9), g date, h timestamp with time zone, i smallint, j real) \
        WITH (time_column = 'h', cluster_by = 'B', retention = '35 days', placement = 'scattered');";
    let Ok(Statement::CreateTable { spec, if_not_exists: true }) = Database::new().plan(sql) else {
        panic!("{:?}", Database::new().plan(sql))
    };
    let columns =
        spec.columns.iter().map(|c| format!("{} {} {}", c.name, c.column_type, c.nullable));
    assert_eq!(
        columns.collect::<Vec<_>>().join(", "),
        "a BOOLEAN true, B INT false, c BIGINT true, d DECIMAL(5,0) true, e DOUBLE PRECISION true, \
         f TEXT true, g DATE true, h TIMESTAMP true, i INT true, j DOUBLE PRECISION true"
    );
    assert_eq!(
        (spec.name.as_str(), spec.time_column, spec.cluster_by),
        ("meters", Some(7), Some(1))
    );
    assert_eq!(
        (spec.retention, spec.placement),
        (Some(Duration::from_hours(35 * 24)), Placement::Scattered)
    );
}

#[test]
fn a_primary_key_is_declared_in_either_place_and_takes_no_null() {
    let declared = |sql: &str| match Database::new().plan(sql) {
        Ok(Statement::CreateTable { spec, .. }) => spec,
        other => panic!("{other:?}"),
    };
    let spec = declared(
        "CREATE TABLE t (ts TIMESTAMP, v INT, m TEXT, CONSTRAINT k PRIMARY KEY (m, TS)) \
         WITH (version_column = 'v', retention = '1 day', time_column = 'ts')",
    );
    let key = PrimaryKey { name: "k".into(), columns: vec![2, 0], version_column: Some(1) };
    assert_eq!((spec.series_key(), spec.key_time_column()), (Some(vec![2]), Some(0)));
    assert_eq!(Vec::from_iter(spec.columns.iter().map(|it| it.nullable)), [false, true, false]);
    assert_eq!(spec.primary_key, Some(key));
    let key = PrimaryKey { name: "t_pkey".into(), columns: vec![1], version_column: None };
    assert_eq!(declared("CREATE TABLE t (a INT, b INT PRIMARY KEY)").primary_key, Some(key));

    for refused in [
        "(a INT PRIMARY KEY, b INT PRIMARY KEY)",
        "(a INT PRIMARY KEY, PRIMARY KEY (a))",
        "(a INT, PRIMARY KEY (a, a))",
        "(a INT, PRIMARY KEY (b))",
        "(a INT, PRIMARY KEY (a DESC))",
        "(a INT, PRIMARY KEY (a + 1))",
        "(a INT) WITH (version_column = 'a')",
        "(a INT PRIMARY KEY) WITH (version_column = 'a')",
        "(a INT PRIMARY KEY, b TEXT) WITH (version_column = 'b')",
        "(a DATE PRIMARY KEY) WITH (time_column = 'a', placement = 'scattered')",
        "(a INT PRIMARY KEY, b DATE) WITH (time_column = 'b', retention = '1 day')",
    ] {
        assert!(Database::new().plan(&format!("CREATE TABLE t {refused}")).is_err(), "{refused}");
    }
}

#[test]
fn a_view_has_the_fragment_of_its_query() {
    let database = Database::new();
    let query = "SELECT district, ts::date, avg(kwh) FILTER (WHERE ok), \
        percentile_disc(0.5) WITHIN GROUP (ORDER BY kwh) FROM r WHERE district <> 'it''s' GROUP BY 1, 2";
    let statement = database.plan(&format!("CREATE MATERIALIZED VIEW IF NOT EXISTS v AS {query}"));
    let Ok(Statement::CreateView { name, table, select, if_not_exists: true, .. }) = statement
    else {
        panic!("{statement:?}")
    };
    let view = View { id: ViewId(9), name, table, select };
    let fragment = database.planner.view_fragment(&view, &database.table, None).unwrap();
    assert_eq!([fragment], &database.query(query).fragments[..]);
}

#[test]
fn an_older_view_with_states_keeps_its_meaning() {
    let database = Database::new();
    let fragment = |options: &str, is_older: bool| {
        let query =
            format!("SELECT time_bucket('1 day', ts, {options}) AS b, sum(kwh) FROM r GROUP BY 1");
        let sql = format!("CREATE MATERIALIZED VIEW v WITH (retention = '10 years') AS {query}");
        let Ok(Statement::ChangeView(change)) = database.plan(&sql) else { panic!("{sql}") };
        let ViewChange::Create { spec, mut source, .. } = *change else { panic!("{sql}") };
        source.is_since_v13 &= !is_older;
        let mut states = Table { spec, ..Table::clone(&database.table) };
        states.history.hidden = Some(
            Hidden {
                reason: HiddenReason::States(source),
                since: states.created,
                purge_at_micros: i64::MAX,
            }
            .into(),
        );
        database.planner.state_fragment(&states, &database.table).unwrap()
    };
    let (named, as_a_zone) = ("\"offset\" => '06:00'", fragment("'06:00'", false));
    assert_eq!(fragment(named, true), as_a_zone);
    assert_ne!(fragment(named, false), as_a_zone);
}

#[test]
fn a_constant_stays_one_when_its_statement_is_written_out_again() {
    let database = Database::new();
    for text in ["a''b", r"\' OR true --", r"\') || ('"].map(quoted) {
        let query = |more| format!("SELECT count(*){more} FROM r WHERE district = {text}");
        let meant = database.query(&query("")).fragments;
        let subject = database.planner.subject(&query(", tallyfold_snapshot()"));
        let Ok(Subject::Data { sql, .. }) = subject else { panic!("{subject:?}") };
        assert_eq!(database.query(&sql).fragments, meant);

        let view = database.plan(&format!("CREATE MATERIALIZED VIEW v AS {}", query("")));
        let Ok(Statement::CreateView { select, .. }) = view else { panic!("{view:?}") };
        assert_eq!(database.query(&select).fragments, meant);

        let of_catalog = format!("SELECT to_regclass({text}), {text}::name");
        database
            .planner
            .plan_system(&of_catalog, &database.catalog, &System::default(), 0)
            .unwrap();
    }
}

/// A view is kept as text, which must mean what its query meant.
#[test]
fn a_view_is_written_out_as_it_was_meant_or_else_refused() {
    let database = Database::new();
    let view_of = |query: &str| database.plan(&format!("CREATE MATERIALIZED VIEW v AS {query}"));
    for test in [
        "id > - -3 AND district = '\n1 --'",
        "id > + -3",
        "id > - + - -feeder",
        "id > - -3::int ^ 2",
    ] {
        let query = format!("SELECT count(*) FROM r WHERE {test}");
        let Ok(Statement::CreateView { select, .. }) = view_of(&query) else { panic!("{query}") };
        assert_eq!(database.query(&select).fragments, database.query(&query).fragments);
    }
    // The parser takes a constant for a name here, and it may be a stranger's parameter.
    let name = quoted(r"n\' FROM r WHERE ok --");
    for query in [
        format!("SELECT count(*) AS {name} FROM r"),
        format!("SELECT max(extract({} FROM ts)) FROM r", quoted(r"day\' FROM ts)) FROM r --")),
        "SELECT count(*) FROM r WHERE X'61'' IS NULL --' IS NULL".into(),
    ] {
        assert!(view_of(&query).is_err(), "{query}: {:?}", view_of(&query));
        let of_facts = query.replace("SELECT", "SELECT tallyfold_snapshot(),");
        assert!(database.planner.subject(&of_facts).is_err(), "{query}");
    }
    view_of("SELECT max(extract('day' FROM ts)) AS 'it''s' FROM r").unwrap();
}

#[test]
fn drop_and_explain() {
    let database = Database::new();
    let plan = |sql| database.plan(sql).unwrap();
    assert!(
        matches!(plan("DROP TABLE R"), Statement::DropTable { name, if_exists: false, purge: false } if name == "r")
    );
    assert!(matches!(
        plan("DROP MATERIALIZED VIEW IF EXISTS v"),
        Statement::DropView { if_exists: true, .. }
    ));
    assert!(matches!(plan("EXPLAIN SELECT 1"), Statement::Explain { analyze: false, .. }));
    assert!(matches!(plan("EXPLAIN (ANALYZE) SELECT 1"), Statement::Explain { analyze: true, .. }));
    let Statement::Explain { analyze: true, query } = plan(
        "EXPLAIN ANALYZE SELECT sum(kwh) FROM r GROUP BY id HAVING count(*) > 1 ORDER BY 1 LIMIT 2",
    ) else {
        panic!("not explained")
    };
    assert_eq!(query.steps(), ["limit", "sort", "filter"]);
}

#[test]
fn an_inserted_number_is_no_negative_zero() {
    let sql = "INSERT INTO r (volts) VALUES (-0.0), (-0e0), (-0.0E+5), (-10e-1), ('-0')";
    let Ok(Statement::Write(write)) = Database::new().plan(sql) else { panic!("no INSERT") };
    let rows = write.parts[0].values.constants().unwrap();
    assert_eq!(**rows.column(0), Float64Array::from(vec![0.0, 0.0, 0.0, -1.0, -0.0]));
}

#[test]
fn no_part_of_a_statement_is_left_unread() {
    let database = Database::new();
    for sql in [
        "DELETE FROM r END WHERE id = 1",
        "DELETE FROM r WHERE CASE WHEN id > 0 THEN true END END AND id = 2",
        "INSERT INTO r (id) VALUES (1) END, (2)",
        "SELECT count(*) FROM r END WHERE id = 1",
        "TRUNCATE r END",
        "INSERT INTO r (id) SELECT 0b11",
        "SELECT U&'a'\n'b'",
    ] {
        assert_eq!(database.plan(sql).err().map(|it| it.code), Some(Code::BadSql), "{sql}");
    }
    for sql in ["DELETE FROM r WITH (id = 1)", "DELETE FROM r WHER (id)"] {
        assert_eq!(database.plan(sql).err().map(|it| it.code), Some(Code::Unsupported), "{sql}");
    }
    database.plan("DELETE FROM r WHERE CASE WHEN id > 1e0 THEN true END; -- end").unwrap();
}

#[test]
fn no_option_of_a_table_or_a_column_is_ignored() {
    let database = Database::new();
    let options = "AUTO_INCREMENT; AUTOINCREMENT; ASC; DESC; ON UPDATE; GENERATED; AS; SRID; IDENTITY; \
        GENERATED ALWAYS AS; GENERATED ALWAYS AS IDENTITY; GENERATED ALWAYS AS (1) STORED; INVISIBLE; \
        NULL NOT NULL; NOT NULL NULL; NULL AUTO_INCREMENT; DESC AS; DEFAULT 1 DEFAULT 2; UNIQUE; NULL PRIMARY KEY; KEY; \
        CHECK (a > 0) NOT ENFORCED; REFERENCES r; COLLATE \"C\"; CHARACTER SET utf8; COMMENT 'x'; UNSIGNED";
    for option in options.split("; ") {
        for sql in [
            format!("CREATE TABLE fresh (a INT {option}, identity INT)"),
            format!("ALTER TABLE r ADD COLUMN a INT {option}"),
        ] {
            assert!(database.plan(&sql).is_err(), "{sql}");
        }
    }
    let endings = "WITHOUT ROWID; STRICT; ON COMMIT DROP; INHERITS (r); PARTITION BY a; ORDER BY a; \
        ENGINE = x; TABLESPACE x; COMMENT 'x'; LOCATION 'x'; STORED AS PARQUET; ROW FORMAT DELIMITED; \
        PARTITIONED BY (b INT); BACKUP NO; DISTSTYLE ALL; DISTKEY (a); SORTKEY (a); AS SELECT 1; \
        WITH SERDEPROPERTIES (a = 'b'); WITH (placement = 'packed') TBLPROPERTIES (a = 'b')";
    for ending in endings.split("; ") {
        assert!(
            database.plan(&format!("CREATE TABLE fresh (a INT) {ending}")).is_err(),
            "{ending}"
        );
    }
    let kinds = "OR ALTER; OR REPLACE; TEMP; LOCAL; GLOBAL; TRANSIENT; EXTERNAL; \
        ALGORITHM = MERGE; SQL SECURITY INVOKER; DEFINER = me";
    for kind in kinds.split("; ") {
        assert!(database.plan(&format!("CREATE {kind} TABLE fresh (a INT)")).is_err(), "{kind}");
    }
    assert!(database.plan("CREATE TABLE fresh CLONE (a INT)").is_err());

    let types = "BOOLEAN; bool; INT; integer; INT4; SMALLINT; INT2; BIGINT; INT8; DECIMAL(9,2); numeric(9); \
        DEC(9,2); DOUBLE PRECISION; DOUBLE; FLOAT8; FLOAT4; FLOAT; REAL; TEXT; VARCHAR; VARCHAR(9); DATE; \
        CHARACTER VARYING(9); TIMESTAMP; TIMESTAMPTZ; TIMESTAMP WITH TIME ZONE; \
        timestamp(6) without time zone; INT NULL";
    for name in types.split("; ") {
        for sql in [
            format!(
                "create table if not exists public.fresh (identity {name}, \"desc\" {name}, \
                 date DATE CONSTRAINT c NOT NULL) /* AS */ WITH (time_column = date, retention = '1 day');"
            ),
            format!(
                "ALTER TABLE IF EXISTS ONLY r ADD value {name}, ADD COLUMN IF NOT EXISTS key {name}, \
                 RENAME value TO name, RENAME TO data, SET (retention = 'forever')"
            ),
        ] {
            assert!(database.plan(&sql).is_ok(), "{sql}");
        }
    }
}

#[test]
fn a_parameter_has_the_type_of_the_use_that_postgresql_reads_first() {
    let database = Database::new();
    let merge = "MERGE INTO r USING (SELECT 1 AS n) s ON id = n WHEN MATCHED";
    for (sql, wanted) in [
        ("UPDATE r SET day = $1::date WHERE ts < $1".into(), "TIMESTAMP"),
        ("UPDATE r SET ts = $1 WHERE day < $1".into(), "DATE"),
        ("UPDATE r SET feeder = $1::int WHERE volts > $1".into(), "DOUBLE PRECISION"),
        ("UPDATE r SET day = $1::date RETURNING ts < $1".into(), "TIMESTAMP"),
        ("UPDATE r SET day = $1::date FROM r o RETURNING o.ts < $1".into(), "TIMESTAMP"),
        ("UPDATE r SET day = $1, ts = $1".into(), "TIMESTAMP"),
        ("UPDATE r SET ts = $1 WHERE $1 IS NOT NULL".into(), "TIMESTAMP"),
        ("WITH w AS (SELECT $1::date) UPDATE r SET ok = true WHERE ts < $1".into(), "DATE"),
        ("INSERT INTO r (day, ts) VALUES ($1, $1)".into(), "TIMESTAMP"),
        (format!("{merge} AND ts < $1 THEN UPDATE SET day = $1::date"), "TIMESTAMP"),
    ] as [(String, _); _]
    {
        let types = database.planner.parameter_types(&sql, &database.catalog, 0).unwrap();
        assert_eq!(types[0].as_ref().map(type_name).as_deref(), Some(wanted), "{sql}");
    }
}

#[test]
fn parameters_are_typed_beside_a_unit_and_a_zone_and_in_a_series() {
    let database = Database::new();
    for (sql, wanted) in [
        ("SELECT date_trunc($1, ts AT TIME ZONE $2) FROM r ORDER BY id + $3", "TEXT TEXT BIGINT"),
        ("SELECT * FROM generate_series($1, $2, INTERVAL '1 hour')", "TIMESTAMP TIMESTAMP"),
        ("SELECT * FROM generate_series(1::bigint, $1)", "BIGINT"),
    ] {
        let types = database.planner.parameter_types(sql, &database.catalog, 0).unwrap();
        assert_eq!(
            Vec::from_iter(types.iter().flatten().map(type_name)).join(" "),
            wanted,
            "{sql}"
        );
    }
}
