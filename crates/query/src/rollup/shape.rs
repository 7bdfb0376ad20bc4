//! What a materialized view asks each partition to keep.

use std::sync::Arc;

use arrow::{
    array::{AsArray, RecordBatch},
    datatypes::{DataType, Field, Schema, SchemaRef, TimestampMicrosecondType},
};
use datafusion::{
    common::tree_node::{Transformed, TreeNode, TreeNodeRecursion},
    logical_expr::{Expr, ident},
};
use tallyfold_model::{Code, ColumnType, Error, Result, Table};
use tallyfold_sql::Planner;

use crate::{
    fold::{CellTypes, Cells, Grouping, Selected, Selection},
    grain::Grain,
    region::times_passing,
};

/// The last column of a rollup's table of keys: the number of the cell.
pub const CELL: &str = "\0cell";

/// The cells of a rollup, apart from what is in them.
pub struct RollupShape {
    pub filter: Vec<Expr>,
    /// With a `bucket`, the first key is its column, rounded down.
    pub grouping: Grouping,
    pub bucket: Option<Bucket>,
    pub selection: Selection,
    pub types: CellTypes,
    /// The cells' keys as a table, over which a question's expressions are evaluated.
    pub key_schema: SchemaRef,
}

/// How a rollup cuts time. However the view wrote it, a cell is keyed by its bucket's start.
pub struct Bucket {
    pub column: String,
    pub grain: Grain,
}

impl RollupShape {
    pub fn new(
        planner: &Planner,
        table: &Table,
        filter: Vec<Expr>,
        mut grouping: Grouping,
    ) -> Result<Self> {
        let bucket = Bucket::among(&grouping.keys, table);
        if let Some(bucket) = &bucket {
            grouping.keys.retain(|key| over_cells(key, &[], Some(bucket)).is_none());
            grouping.keys.insert(0, ident(&bucket.column));
        }
        let schema = table.spec.arrow_schema();
        let selection = Selection::compile(planner, &schema, &filter, &grouping.inputs())?;
        let types = grouping.cell_types(&selection.types);
        let keys = types.keys.iter().enumerate().map(|(at, data_type)| {
            let bucket = bucket.as_ref().filter(|_| at == 0);
            Field::new(bucket.map_or(key_name(at), |b| b.column.clone()), data_type.clone(), true)
        });
        let fields: Vec<_> = keys.chain([Field::new(CELL, DataType::UInt32, false)]).collect();
        let key_schema = Arc::new(Schema::new(fields));
        Ok(Self { filter, grouping, bucket, selection, types, key_schema })
    }

    /// Folds in rows that have the columns which `selection` reads.
    pub fn fold(&self, cells: &mut Cells, batch: &RecordBatch) -> Result<()> {
        let Selected { mut columns, rows } = self.selection.apply(batch)?;
        if let Some(Bucket { grain, .. }) = &self.bucket {
            let too_early = || Error::new(Code::Overflow, "a time is too early to have a bucket");
            let times = columns[0].as_primitive::<TimestampMicrosecondType>();
            let starts = times.try_unary::<_, TimestampMicrosecondType, _>(|time| {
                grain.round_down(time).ok_or_else(too_early)
            });
            columns[0] = Arc::new(starts?);
        }
        cells.add(&columns, rows)
    }

    /// An expression over rows as one over `key_schema`, if all rows of a cell agree on it.
    pub fn over_cells(&self, expr: &Expr) -> Option<Expr> {
        over_cells(expr, &self.grouping.keys, self.bucket.as_ref())
    }
}

impl Bucket {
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
    fn among(keys: &[Expr], table: &Table) -> Option<Self> {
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

fn over_cells(expr: &Expr, keys: &[Expr], bucket: Option<&Bucket>) -> Option<Expr> {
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
        sees_rows |= matches!(part, Expr::Column(_));
        Ok(Transformed::no(part))
    });
    rewritten.ok().filter(|_| !sees_rows).map(|rewritten| rewritten.data)
}
