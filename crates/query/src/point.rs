//! Point queries: fragments that read the few rows of some keys, all of which lie in one partition.
//!
//! Such a query takes microseconds of real work, and far longer to be compiled, admitted, merged and handed
//! from thread to thread. So it has a short path. Its fragment is taken apart into the keys and times, which
//! change with every query, and a *template*, which both nodes compile once. One call then brings the result.
//!
//! The path is only a shortcut. A worker that finds many rows declines, and the gateway plans as usual.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, AsArray, BooleanArray, RecordBatch},
    compute::cast,
    datatypes::{DataType, Int64Type, SchemaRef},
};
use bytes::Bytes;
use datafusion::{logical_expr::Expr, scalar::ScalarValue};
use serde::{Deserialize, Serialize};
use tallyfold_codec::{Condition, Expression, Reader, hash_of_integer, hash_of_text};
use tallyfold_model::{KeySet, NodeId, Result, Shard, Snapshot, TableSpec, TimeSpan, Version};
use tallyfold_sql::{Shape, sides_of};
use tallyfold_summary::Kind;

use crate::{
    error::OrModelError,
    fold::RowLimit,
    log::Serial,
    messages::RowWatermark,
    partial::finished,
    plan::{GroupPlan, Plan, Target},
    region::values_passing,
    scheduled::Call,
};

/// A node keeps so many templates.
pub const MOST_TEMPLATES: usize = 64;
const LONGEST_TEMPLATE_BYTES: usize = 1 << 10;
/// A point query compares each value with all its keys, so they must be few.
const MOST_POINT_KEYS: usize = 16;

/// Run a point query on your copy of this shard.
#[derive(Clone, Serialize, Deserialize)]
pub struct PointQuery {
    pub gateway: NodeId,
    /// The fragment without its tests of keys and times.
    pub template: Bytes,
    pub shard: Shard,
    pub watermark: RowWatermark,
    /// These two are the fragment's [`Region`](crate::region::Region).
    pub cluster_keys: KeySet,
    pub times: Option<TimeSpan>,
    /// These two are as in a [`Piece`](crate::messages::Piece).
    pub through: Snapshot,
    pub batches: u64,
    pub serial: Serial,
    pub tests: Vec<KeyTest>,
}

impl Call for PointQuery {
    /// `None` if the worker declines.
    type Reply = Option<PointResult>;
    const ID: u8 = 192;
    const SINCE: Version = Version::V12;
}

/// All of a point query's rows or finished groups.
#[derive(Serialize, Deserialize)]
pub struct PointResult {
    pub encoded: Bytes,
    pub rows_scanned: u64,
}

/// A conjunct which says that a column has one of a few values.
#[derive(Clone, Serialize, Deserialize)]
pub enum KeyTest {
    Integers(usize, Vec<i64>),
    Texts(usize, Vec<String>),
}

impl KeyTest {
    pub fn of(conjunct: &Expr, table: &TableSpec) -> Option<Self> {
        let mut columns = table.columns.iter().enumerate();
        let (column, values) =
            columns.find_map(|(at, it)| Some((at, values_passing(conjunct, it)?)))?;
        (1..=MOST_POINT_KEYS).contains(&values.len()).then_some(())?;
        let integers = values.iter().map(|value| match *value {
            ScalarValue::Int32(value) => value.map(i64::from),
            ScalarValue::Int64(value) => value,
            _ => None,
        });
        if let Some(integers) = integers.collect() {
            return Some(Self::Integers(column, integers));
        }
        let text = |value| if let ScalarValue::Utf8(text) = value { text } else { None };
        Some(Self::Texts(column, values.into_iter().map(text).collect::<Option<_>>()?))
    }

    /// The same as a scan applies it. Unlike a compiled conjunct, it takes no time to make.
    pub fn into_condition(self) -> Condition {
        let (condition, hashes) = match self {
            Self::Integers(column, wanted) => {
                let hashes = wanted.iter().map(|&it| hash_of_integer(column, it)).collect();
                match wanted[..] {
                    [only] => (Condition::within(column, only..=only), hashes),
                    _ => (among_integers(column, wanted), hashes),
                }
            }
            Self::Texts(column, wanted) => {
                let hashes = wanted.iter().map(|it| hash_of_text(column, it.as_bytes())).collect();
                (among_texts(column, wanted), hashes)
            }
        };
        Condition { key_hashes: Some(hashes), ..condition }
    }
}

fn among_integers(column: usize, wanted: Vec<i64>) -> Condition {
    Condition::new(Expression::new(vec![column], move |columns: Vec<ArrayRef>, _| {
        let values = cast(&columns[0], &DataType::Int64).or_model()?;
        let values = values.as_primitive::<Int64Type>();
        Ok(Arc::new(BooleanArray::from_unary(values, |value| wanted.contains(&value))))
    }))
}

fn among_texts(column: usize, wanted: Vec<String>) -> Condition {
    Condition::new(Expression::new(vec![column], move |columns: Vec<ArrayRef>, _| {
        let is_wanted = |text: &str| wanted.iter().any(|it| it == text);
        Ok(Arc::new(BooleanArray::from_unary(columns[0].as_string::<i32>(), is_wanted)))
    }))
}

/// A template, compiled.
pub struct PointPlan {
    pub plan: Plan,
    /// That of the whole table.
    pub schema: SchemaRef,
    pub target: PointTarget,
}

pub enum PointTarget {
    Groups(Arc<GroupPlan>),
    Rows(RowLimit),
}

impl PointPlan {
    /// `None` if the template needs more than one pass over its rows, or could make much of few.
    pub fn of(plan: Plan) -> Option<Self> {
        let fragment = &plan.fragment;
        let (target, inputs) = match (&plan.target, &fragment.shape) {
            (Target::Groups(groups), _) => {
                groups.types.states.iter().all(|(kind, _)| *kind != Kind::List).then_some(())?;
                (PointTarget::Groups(groups.clone()), groups.grouping.inputs())
            }
            (Target::Rows(wanted), Shape::Rows { columns, .. }) => {
                (PointTarget::Rows(wanted.clone()), columns.clone())
            }
            (_, Shape::Stream(stream)) if stream.passes.is_empty() && stream.top.is_none() => {
                let (schema, order) = (plan.output.clone(), stream.order.clone());
                let all =
                    RowLimit { schema, order, limit: usize::MAX, best: None, first_key: None };
                (PointTarget::Rows(all), stream.columns.clone())
            }
            _ => return None,
        };
        let mut inputs = inputs.iter().zip(&plan.selection.types);
        let is_modest = inputs
            .all(|(input, of)| input.try_as_col().is_some() || is_of_fixed_size(of))
            && plan.encoded.len() <= LONGEST_TEMPLATE_BYTES
            && fragment.grouping_sets.is_empty()
            && !plan.selection.makes_pairs()
            && sides_of(fragment).is_empty();
        is_modest.then(|| Self { schema: plan.table.spec.arrow_schema(), plan, target })
    }

    /// The fragment's result, from a worker's [`PointResult::encoded`]. No column may take over `limit_bytes`.
    pub fn decode(&self, encoded: &[u8], limit_bytes: usize) -> Result<RecordBatch> {
        let mut input = Reader::with_limit(encoded, limit_bytes);
        match &self.target {
            PointTarget::Groups(groups) => self.plan.present(&[finished::read(groups, input)?]),
            PointTarget::Rows(wanted) => {
                let rows = input.rows(&wanted.schema, None)?;
                input.finish().map(|()| rows)
            }
        }
    }
}

fn is_of_fixed_size(data_type: &DataType) -> bool {
    match data_type {
        DataType::Struct(fields) => fields.iter().all(|field| is_of_fixed_size(field.data_type())),
        other => other.is_primitive() || *other == DataType::Boolean,
    }
}
