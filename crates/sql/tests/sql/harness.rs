//! One small table, and the plainest possible way to run a fragment on it.

use std::sync::Arc;

use arrow::{
    array::{
        Array, ArrayRef, AsArray, Int32Array, RecordBatch, StringArray, UInt32Array, new_null_array,
    },
    compute::{
        SortColumn, cast, concat_batches, filter_record_batch, lexsort_to_indices, take,
        take_record_batch,
    },
    row::{RowConverter, SortField},
    util::display::{ArrayFormatter, FormatOptions},
};
use datafusion::logical_expr::Expr;
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use tallyfold_model::{Catalog, Result, Snapshot, Table, TableId, View, ViewId};
use tallyfold_sql::{
    Fragment, Planned, PlannedQuery, Planner, Query, Shape, SideBuilder, Statement,
};
use tallyfold_summary::States;

/// 2027-01-01 12:30 UTC.
pub const NOW_MICROS: i64 = 1_798_806_600_000_000;

const TABLE: &str = "CREATE TABLE r (id BIGINT NOT NULL, district TEXT, feeder INT, ts TIMESTAMP, \
    day DATE, kwh DECIMAL(12,3), volts DOUBLE PRECISION, ok BOOLEAN) WITH (time_column = 'ts')";
const VIEW: &str = "SELECT district, date_trunc('hour', ts) AS hour, count(*), sum(kwh), \
    approx_quantile(kwh, 0.5) FROM r GROUP BY 1, 2";
const ROWS: [&str; 6] = [
    "1,a,1,2027-01-01T10:15:00,2027-01-01,1.500,0.0,true",
    "2,a,2,2027-01-01T10:45:00,2027-01-01,2.250,-0.0,false",
    "3,a,2,2027-01-01T11:00:00,2027-01-02,2.250,230.5,true",
    "4,b,0,2027-01-01T12:00:00,2027-01-03,10.000,NaN,true",
    "5,b,,1969-12-31T23:59:59.5,,,,",
    "9223372036854775807,,2147483647,,2027-01-03,-0.001,1e300,true",
];

pub struct Database {
    pub planner: Planner,
    pub catalog: Arc<Catalog>,
    pub table: Arc<Table>,
    pub rows: RecordBatch,
    /// Whether fragments' results are streamed. Only a sandbox takes those, unless they are just picked from.
    pub streams_inputs: bool,
}

impl Database {
    pub fn new() -> Self {
        Self::with(Planner::default())
    }

    pub fn with(planner: Planner) -> Self {
        let Ok(Statement::CreateTable { spec, .. }) = planner.plan(TABLE, &Catalog::default(), 0)
        else {
            panic!("the table is not made")
        };
        let schema = spec.arrow_schema();
        let columns = schema.fields().iter().enumerate().map(|(at, field)| {
            let texts = ROWS.map(|row| row.split(',').nth(at).filter(|text| !text.is_empty()));
            cast(&StringArray::from_iter(texts), field.data_type()).unwrap()
        });
        let rows = RecordBatch::try_new(schema.clone(), columns.collect()).unwrap();
        let table = Arc::new(Table {
            losses: Vec::new(),
            last_rise: Default::default(),
            history: Default::default(),
            id: TableId(1),
            created: Snapshot(1),
            spec,
            watermark: Default::default(),
            limit: Default::default(),
        });
        let view =
            View { id: ViewId(2), name: "hours".into(), table: table.id, select: VIEW.into() };
        let (tables, views) = ([(table.id, table.clone())].into(), [(view.id, view.into())].into());
        Self {
            planner,
            catalog: Catalog { version: Snapshot(2), tables, views, ..Catalog::default() }.into(),
            table,
            rows,
            streams_inputs: false,
        }
    }

    pub fn plan(&self, sql: &str) -> Result<Statement> {
        self.planner.plan(sql, &self.catalog, NOW_MICROS)
    }

    pub fn query(&self, sql: &str) -> Query {
        match self.plan(sql) {
            Ok(Statement::Query(query)) => query,
            other => panic!("{sql}: {other:?}"),
        }
    }

    /// The rows as `a b; c d`, or the error as `code: message`.
    pub async fn ask(&self, sql: &str) -> String {
        self.answer(sql).await.unwrap_or_else(|error| format!("{}: {error}", error.code.name()))
    }

    async fn answer(&self, sql: &str) -> Result<String> {
        let planned = self.planner.sandboxed().plan(sql, &self.catalog, NOW_MICROS, true).await?;
        let Planned::Query(query) = planned else { return Ok("done".into()) };
        self.rows_of(query).await
    }

    pub async fn rows_of(&self, mut query: PlannedQuery) -> Result<String> {
        while !query.is_at_last_stage() {
            let rows = self.run(&query).await?;
            let Some((metadata, schema)) = query.small_side() else {
                query.supply(rows).await?;
                continue;
            };
            let types = Vec::from_iter(schema.fields().iter().map(|it| it.data_type().clone()));
            let mut side = SideBuilder::new(&types, metadata.keys, None)?;
            rows.try_for_each(|batch| std::future::ready(side.push(batch.columns()))).await?;
            let space = tallyfold_sql::SidePool {
                own_bytes: usize::MAX,
                budget_bytes: usize::MAX,
                lender: tallyfold_host::Budget::new(0),
                lender_bytes: 0,
            };
            let side = self.planner.sides().insert(side.finish()?, &space)?;
            query.supply_side(&side).await?;
        }
        let batches: Vec<_> = self.run(&query).await?.try_collect().await?;
        let (mut lines, options) = (Vec::new(), FormatOptions::new().with_null("NULL"));
        for batch in batches {
            let columns = batch
                .columns()
                .iter()
                .map(|column| ArrayFormatter::try_new(column, &options).unwrap());
            let columns: Vec<_> = columns.collect();
            let line = |row| {
                columns.iter().map(|column| column.value(row).to_string()).collect::<Vec<_>>()
            };
            lines.extend((0..batch.num_rows()).map(|row| line(row).join(" ")));
        }
        Ok(lines.join("; "))
    }

    async fn run(&self, query: &PlannedQuery) -> Result<BoxStream<'static, Result<RecordBatch>>> {
        let mut inputs = Vec::new();
        for fragment in &query.fragments {
            let received = self.planner.decode(&fragment.encode(&self.table)?, &self.catalog)?;
            assert_eq!(&received, fragment);
            let mut rows = self.fold(&received)?;
            if let Shape::Rows { order, .. } = &fragment.shape
                && self.streams_inputs
                && !order.is_empty()
            {
                let key = |&(at, by)| SortColumn {
                    values: Arc::clone(rows.column(at)),
                    options: Some(by),
                };
                let sorted =
                    lexsort_to_indices(&Vec::from_iter(order.iter().map(key)), None).unwrap();
                rows = take_record_batch(&rows, &sorted).unwrap();
            }
            let mut rows = Some(Ok(rows));
            inputs.push(match self.streams_inputs {
                true => stream::iter(std::iter::from_fn(move || rows.take())).boxed(),
                false => stream::iter(rows).boxed(),
            });
        }
        query.finish(inputs).await
    }

    fn evaluate(&self, expr: &Expr, rows: &RecordBatch) -> Result<ArrayRef> {
        Ok(self
            .planner
            .compile(std::slice::from_ref(expr), &rows.schema())?
            .evaluate(rows)?
            .remove(0))
    }

    /// Folds each set by its own keys, and puts its number and NULLs in the places of the others.
    fn fold_each_set(&self, fragment: &Fragment) -> Result<RecordBatch> {
        let Shape::Groups { keys, measures } = &fragment.shape else { panic!("{fragment}") };
        let schema = fragment.output_schema(&self.table)?;
        let mut batches = Vec::new();
        for (number, set) in (0..).zip(&fragment.grouping_sets) {
            let kept = (1..keys.len()).filter(|at| !set.left_out.contains(at));
            let own_keys = kept.map(|at| keys[at].clone()).collect();
            let shape = Shape::Groups { keys: own_keys, measures: measures.clone() };
            let groups =
                self.fold(&Fragment::new(fragment.table, fragment.filter.clone(), shape))?;
            let mut columns = groups.columns().to_vec();
            columns.insert(0, Arc::new(Int32Array::from_value(number, groups.num_rows())));
            for &at in &set.left_out {
                columns.insert(at, new_null_array(schema.field(at).data_type(), groups.num_rows()));
            }
            batches.push(RecordBatch::try_new(schema.clone(), columns).unwrap());
        }
        Ok(concat_batches(&schema, &batches).unwrap())
    }

    fn fold(&self, fragment: &Fragment) -> Result<RecordBatch> {
        let mut rows = self.rows.clone();
        for condition in &fragment.filter {
            rows =
                filter_record_batch(&rows, self.evaluate(condition, &rows)?.as_boolean()).unwrap();
        }
        if !fragment.grouping_sets.is_empty() {
            return self.fold_each_set(fragment);
        }
        let each = |exprs: &[Expr]| {
            exprs.iter().map(|expr| self.evaluate(expr, &rows)).collect::<Result<Vec<_>>>()
        };
        let columns = match &fragment.shape {
            Shape::Rows { columns, .. } => each(columns)?,
            Shape::Stream(_) => panic!("streams are tested on clusters"),
            Shape::Groups { keys, measures } => {
                let keys = each(keys)?;
                let (groups, firsts) = group(&keys, rows.num_rows());
                let all: Vec<_> = (0..firsts.len()).collect();
                let mut columns: Vec<_> =
                    keys.iter().map(|key| take(key, &firsts, None).unwrap()).collect();
                for measure in measures {
                    let values = self.evaluate(&measure.argument, &rows)?;
                    let mut states = States::new(measure.statistic.kind(), values.data_type())?;
                    states.resize(all.len());
                    states.add(&groups, &values)?;
                    columns.push(states.finish(&measure.statistic, &all)?);
                }
                columns
            }
        };
        Ok(RecordBatch::try_new(fragment.output_schema(&self.table)?, columns).unwrap())
    }
}

/// Each row's group, going by the bits of its keys, and each group's first row.
fn group(keys: &[ArrayRef], rows: usize) -> (Vec<usize>, UInt32Array) {
    if keys.is_empty() {
        return (vec![0; rows], vec![0].into());
    }
    let fields = keys.iter().map(|key| SortField::new(key.data_type().clone())).collect();
    let bits = RowConverter::new(fields).unwrap().convert_columns(keys).unwrap();
    let first = |row| (0..rows).find(|&other| bits.row(other) == bits.row(row)).unwrap();
    let firsts: Vec<_> = (0..rows).filter(|&row| first(row) == row).collect();
    let groups = (0..rows).map(|row| firsts.binary_search(&first(row)).unwrap()).collect();
    (groups, firsts.into_iter().map(|row| row as u32).collect())
}

/// Checks cases of two lines: SQL, then `= ` and what `outcome` gives for it, or `! ` and how that
/// begins. Reports every miss.
pub async fn check(cases: &str, outcome: impl AsyncFn(&str) -> String) {
    let lines: Vec<_> =
        cases.lines().filter(|line| !line.is_empty() && !line.starts_with('#')).collect();
    let mut misses = String::new();
    for case in lines.chunks(2) {
        let (sql, got) = (case[0], outcome(case[0]).await);
        let is_right = match case[1].split_at(1) {
            ("=", wanted) => got == wanted.trim(),
            (_, start) => got.starts_with(start.trim()),
        };
        if !is_right {
            misses += &format!("\n{sql}\n  wanted {}\n  got      {got}", case[1]);
        }
    }
    assert!(misses.is_empty(), "{misses}");
}
