//! Whether cells that were grouped for one query can answer another, and how.
//!
//! They can if they dropped no row that the query wants, and if all rows of any one cell pass or
//! fail the query's filter together and fall in the same group. The one exception is a window of
//! time: whole buckets come from cells, and its edges from rows. A worker asks this of its rollups,
//! and a gateway of the answers that it keeps.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, AsArray, RecordBatch, UInt32Array},
    datatypes::{DataType, Field, Schema, SchemaRef, UInt32Type},
};
use datafusion::{
    common::tree_node::{Transformed, TreeNode, TreeNodeRecursion},
    logical_expr::{Expr, ident},
};
use tallyfold_model::{ColumnType, Result, Table, TimeSpan};
use tallyfold_sql::Planner;

use crate::{
    error::OrModelError,
    fold::{GroupingSets, Selected, Selection, batch_of},
    grain::Grain,
    local_clock::LocalClock,
    region::{times_passing, window, within},
};

/// The last column of a page of keys: the number of the cell.
const CELL: &str = "\0cell";

/// Some cells, apart from what is in them.
pub struct CellShape {
    filter: Vec<Expr>,
    /// With a `bucket`, the first key is the bucket's start, however it is written.
    keys: Vec<Expr>,
    pub bucket: Option<Bucket>,
    /// The cells' keys as a table, over which a query's expressions are evaluated.
    page_schema: SchemaRef,
}

/// How cells cut time.
#[derive(Clone)]
pub struct Bucket {
    pub column: String,
    pub grain: Grain,
}

/// How to answer a query from some cells.
pub struct Fit {
    /// From a page of keys to the query's keys, and then the cell's number.
    selection: Selection,
    /// The zones in which the query takes the cells for whole buckets.
    clocks: Vec<LocalClock>,
    /// Times that the query wants and that no chosen cell covers.
    pub edges: Vec<TimeSpan>,
    /// The query's grouping sets. Each chosen cell counts in all of them.
    pub sets: GroupingSets,
}

impl Fit {
    /// Whether some cell may yet turn out not to serve.
    pub fn rests_on_clocks(&self) -> bool {
        !self.clocks.is_empty()
    }

    /// The cells of a page that the query wants, and the query's key for each.
    pub fn choose(&self, page: &RecordBatch) -> Result<(Vec<usize>, Vec<ArrayRef>)> {
        self.clocks.iter().try_for_each(|clock| clock.check(page.column(0)))?;
        let page = page.project(&self.selection.reads).or_model()?;
        let Selected { mut columns, .. } = self.selection.apply(&page)?;
        let cells = columns.pop().expect("the cell's number is selected");
        let cells = cells.as_primitive::<UInt32Type>().values().iter();
        Ok((cells.map(|&cell| cell as usize).collect(), columns))
    }
}

impl CellShape {
    pub fn new(filter: &[Expr], keys: &[Expr], types: &[DataType], bucket: Option<Bucket>) -> Self {
        let fields = types.iter().enumerate().map(|(at, data_type)| {
            let bucket = bucket.as_ref().filter(|_| at == 0);
            Field::new(bucket.map_or(key_name(at), |b| b.column.clone()), data_type.clone(), true)
        });
        let fields: Vec<_> = fields.chain([Field::new(CELL, DataType::UInt32, false)]).collect();
        let page_schema = Arc::new(Schema::new(fields));
        Self { filter: filter.to_vec(), keys: keys.to_vec(), bucket, page_schema }
    }

    /// The keys of the cells numbered from `first` on, as a table for [`Fit::choose`].
    pub fn page(&self, mut keys: Vec<ArrayRef>, first: usize) -> Result<RecordBatch> {
        let cells = keys[0].len();
        keys.push(Arc::new(UInt32Array::from_iter_values(first as u32..(first + cells) as u32)));
        batch_of(&self.page_schema, keys, cells)
    }

    pub fn fit(
        &self,
        planner: &Planner,
        table: &Table,
        filter: &[Expr],
        keys: &[Expr],
    ) -> Option<Fit> {
        let only_in = |some: &[Expr], others: &[Expr]| -> Vec<Expr> {
            some.iter().filter(|test| !others.contains(test)).cloned().collect()
        };
        let (mut asked, mut dropped) =
            (only_in(filter, &self.filter), only_in(&self.filter, filter));
        let (mut tests, mut edges) = (Vec::new(), Vec::new());
        if let Some(Bucket { column, grain }) = &self.bucket
            && let (Some(times), others) = window(&asked, column)
        {
            let (whole, kept);
            (whole, edges) = grain.cut(times)?;
            (kept, dropped) = window(&dropped, column);
            // Only by the table's own time column can an edge be found without reading everything.
            let is_indexed = table.spec.time_column_name() == Some(column);
            if kept.is_some_and(|kept| kept.intersection(whole) != whole)
                || !(is_indexed || edges.is_empty())
            {
                return None;
            }
            (tests, asked) = (within(column, whole), others);
        }
        if !dropped.is_empty() {
            return None;
        }
        let mut local_times = Vec::new();
        let mut over_cells =
            |expr| over_cells(expr, &self.keys, self.bucket.as_ref(), &mut local_times);
        for test in &asked {
            tests.push(over_cells(test)?);
        }
        let outputs = keys.iter().map(over_cells).chain([Some(ident(CELL))]);
        let outputs = outputs.collect::<Option<Vec<_>>>()?;
        let selection = Selection::compile(planner, &self.page_schema, &tests, &outputs).ok()?;
        let clock = |local| {
            let Bucket { column, grain } = self.bucket.as_ref()?;
            LocalClock::new(planner, local, column, *grain)
        };
        let clocks = local_times.iter().map(clock).collect::<Option<_>>()?;
        Some(Fit { selection, clocks, edges, sets: GroupingSets::default() })
    }
}

impl Bucket {
    /// Whether the bucket alone decides the value of `expr`.
    pub fn decides(&self, expr: &Expr) -> bool {
        let mut local_times = Vec::new();
        over_cells(expr, &[], Some(self), &mut local_times).is_some() && local_times.is_empty()
    }

    /// Whether `expr` has the same value for every time in a bucket as for the bucket's start.
    fn settles(&self, expr: &Expr) -> bool {
        let is_coarser = |grain| self.grain.divides(grain);
        let has_no_edges = |times| self.grain.cut(times).is_some_and(|(_, edges)| edges.is_empty());
        match expr {
            Expr::IsNull(time) | Expr::IsNotNull(time) => Grain::of(time, &self.column).is_some(),
            _ => {
                Grain::of(expr, &self.column).is_some_and(is_coarser)
                    || times_passing(expr, &self.column).is_some_and(has_no_edges)
            }
        }
    }

    /// The finest bucket in any of the keys, of the table's time column if there is a choice.
    pub fn among(keys: &[Expr], table: &Table) -> Option<Self> {
        let columns = &table.spec.columns;
        let candidates = table.spec.time_column.map(|at| &columns[at]).into_iter().chain(columns);
        candidates.filter(|column| column.column_type == ColumnType::Timestamp).find_map(|column| {
            let mut grains = Vec::new();
            for key in keys {
                let visit = key.apply(|part| {
                    // A key such as `date_trunc('day', ts + …)` asks for no cell a microsecond.
                    let is_meant = |grain: &Grain| grain.width > 1 || part == key;
                    let grain = Grain::of(part, &column.name).filter(is_meant);
                    grains.extend(grain);
                    Ok(grain.map_or(TreeNodeRecursion::Continue, |_| TreeNodeRecursion::Jump))
                });
                visit.ok()?;
            }
            let grain = grains.into_iter().min_by_key(|grain| grain.width)?;
            Some(Self { column: column.name.clone(), grain })
        })
    }
}

/// A name that no column of a table can have.
fn key_name(at: usize) -> String {
    format!("\0{at}")
}

/// An expression over rows as one over a page of keys, if all rows of a cell agree on it. That may rest
/// on the clocks of some zones, which are added to `local_times`.
fn over_cells(
    expr: &Expr,
    keys: &[Expr],
    bucket: Option<&Bucket>,
    local_times: &mut Vec<Expr>,
) -> Option<Expr> {
    let mut sees_rows = expr.is_volatile();
    let rewritten = expr.clone().transform_down(|part| {
        let whole = |part| Ok(Transformed::new(part, true, TreeNodeRecursion::Jump));
        if bucket.is_some_and(|bucket| bucket.settles(&part)) {
            return whole(part);
        }
        let mut plain_keys = keys.iter().enumerate().skip(bucket.is_some().into());
        if let Some((at, _)) = plain_keys.find(|(_, key)| **key == part) {
            return whole(ident(key_name(at)));
        }
        if let Some(local) = bucket.and_then(|it| LocalClock::settling(&part, &it.column, it.grain))
        {
            local_times.extend((!local_times.contains(&local)).then_some(local));
            return whole(part);
        }
        sees_rows |= matches!(part, Expr::Column(_));
        Ok(Transformed::no(part))
    });
    rewritten.ok().filter(|_| !sees_rows).map(|rewritten| rewritten.data)
}
