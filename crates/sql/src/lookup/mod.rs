//! A broadcast join as a scalar expression: `lookup(keys…)` is a column of the row that matches.
//!
//! Since a joined column is only an expression of the large table's row, all that works for
//! expressions works for joins. A scan evaluates it once for each series, a rollup serves it from
//! its keys, and a cached partial takes deltas for as long as the small side stays the same.
//!
//! A lookup names its side in three ways, one after the other:
//!
//! 1. by its plan, when `joins` has made it;
//! 2. by the stage of the query that answers that plan, when `cut` has [staged](stages) it;
//! 3. by a hash of its rows, when the gateway has them. Only this form travels, and each node
//!    finds the rows in its [`SideStore`].

mod builder;
mod column;
mod distinct;
mod index;
mod probe;
mod side;
pub(crate) mod stages;
mod store;

use std::{
    hash::{Hash, Hasher},
    sync::Arc,
};

use arrow::{
    datatypes::{DataType, Field, Schema},
    error::ArrowError,
};
use datafusion::{
    common::tree_node::{TreeNode, TreeNodeRecursion},
    error::Result,
    logical_expr::{
        ColumnarValue, Expr, LogicalPlan, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
    },
};
use tallyfold_model::{Code, Error, Reason};

pub(crate) use self::column::MOST_TAKEN_BYTES;
pub(crate) use self::probe::Probes;
pub use self::{
    builder::SideBuilder,
    side::{SideVersion, SmallSide},
    store::{SidePool, SideStore},
};
use crate::{Fragment, error_of, scalar, types::canonical};

/// The error of a lookup that meets a row with more than one match. For a join, the gateway takes
/// it as the sign to join by itself, so a client hears it only of a subquery.
pub(crate) fn several_matches() -> Error {
    Error::new(Code::BadValue, "a subquery that stands for a value has several rows for some row")
        .because(Reason::SeveralMatches)
}

fn failed(error: ArrowError) -> Error {
    error_of(error.into())
}

/// The function that a joined column is a call of.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Lookup {
    pub(crate) side: Side,
    /// So many of its first arguments must equal the side's first columns. NULL equals nothing.
    pub(crate) keys: usize,
    /// What else a match must meet. It reads [`argument_name`]s and [`column_name`]s.
    pub(crate) residual: Option<Expr>,
    pub(crate) output: Output,
}

/// What a lookup gives for a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub(crate) enum Output {
    /// Whether it has a match.
    Exists,
    /// The same, but NULL where SQL's `IN` is. It is spelled out once the side is known.
    In,
    /// Whether it has a match, as an inner join asks. This and the next two fail on several.
    ExactlyOne,
    /// True, as a left join asks.
    AtMostOne,
    /// This column of its match, or NULL.
    Column(usize),
}

/// The small side of a lookup.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Side {
    pub(crate) name: SideName,
    pub(crate) types: Arc<[DataType]>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum SideName {
    Planned(PlannedSide),
    /// The position of the stage, counted from 1.
    Staged(usize),
    Known(SideVersion),
}

/// It is told from others by its number alone.
#[derive(Clone, Debug)]
pub(crate) struct PlannedSide {
    number: usize,
    plan: Arc<LogicalPlan>,
    role: SideRole,
}

/// What a stage's rows are for, if they are a side.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct SideRole {
    /// How many of their columns are keys.
    pub(crate) keys: usize,
    /// Whether they are too many to be read by the gateway, if that can be helped.
    pub(crate) stays_on_workers: bool,
}

impl PartialEq for PlannedSide {
    fn eq(&self, other: &Self) -> bool {
        self.number == other.number
    }
}

impl Eq for PlannedSide {}

impl Hash for PlannedSide {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.number.hash(state);
    }
}

impl Side {
    pub(crate) fn planned(number: usize, plan: LogicalPlan, role: SideRole) -> Self {
        let types =
            plan.schema().fields().iter().map(|field| canonical(field.data_type())).collect();
        Self { name: SideName::Planned(PlannedSide { number, plan: Arc::new(plan), role }), types }
    }
}

pub(crate) fn argument_name(at: usize) -> String {
    format!("\0argument {at}")
}

pub(crate) fn column_name(at: usize) -> String {
    format!("\0column {at}")
}

impl Lookup {
    /// The lookup that an expression is, and its arguments.
    pub(crate) fn of(expr: &Expr) -> Option<(&Self, &[Expr])> {
        let Expr::ScalarFunction(call) = expr else { return None };
        Some((call.func.inner().downcast_ref()?, &call.args))
    }

    pub(crate) fn call(self, arguments: Vec<Expr>) -> Expr {
        ScalarUDF::from(self).call(arguments)
    }

    pub(crate) fn result_type(&self) -> DataType {
        match self.output {
            Output::Column(at) => self.side.types[at].clone(),
            _ => DataType::Boolean,
        }
    }

    /// All that its residual may read: the arguments, and then the side's columns.
    pub(crate) fn pair_schema(&self, arguments: &[DataType]) -> Schema {
        let fields = |name: fn(usize) -> String, types: &[DataType]| {
            Vec::from_iter(
                types.iter().enumerate().map(|(at, it)| Field::new(name(at), it.clone(), true)),
            )
        };
        Schema::new(
            [fields(argument_name, arguments), fields(column_name, &self.side.types)].concat(),
        )
    }

    /// How `EXPLAIN` writes a call.
    pub(crate) fn written(&self, arguments: &[Expr]) -> String {
        let arguments = Vec::from_iter(arguments.iter().map(Expr::to_string)).join(", ");
        match self.output {
            Output::Column(at) => format!("lookup({arguments}).c{at}"),
            _ => format!("matches({arguments})"),
        }
    }
}

impl ScalarUDFImpl for Lookup {
    fn name(&self) -> &str {
        "lookup"
    }

    fn signature(&self) -> &Signature {
        &scalar::ANY_ARGUMENTS
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.result_type())
    }

    fn invoke_with_args(&self, _: ScalarFunctionArgs) -> Result<ColumnarValue> {
        // Only a program has the small side. A lookup that reads no column may end up at the gateway.
        Err(crate::error::unsupported(
            "this subquery within a subquery's test is not supported; use a join",
        ))
    }
}

/// One place in a fragment that reads a small side.
#[derive(Clone, Debug)]
pub struct SideUse {
    /// The side.
    pub version: SideVersion,
    /// The types of its columns.
    pub types: Arc<[DataType]>,
    /// How many of those are keys.
    pub keys: usize,
    /// What the first key is matched with.
    pub first_argument: Option<Expr>,
}

/// Each call of a lookup in some expressions.
pub(crate) fn lookups_in<'a>(exprs: impl IntoIterator<Item = &'a Expr>) -> Vec<&'a Expr> {
    let mut found = Vec::new();
    for expr in exprs {
        let _ = expr.apply(|node| {
            found.extend(Lookup::of(node).map(|_| node));
            Ok(TreeNodeRecursion::Continue)
        });
    }
    found
}

/// Tells the most that some expressions look up for one row, by the sides that are there when it is asked.
pub fn looked_up_bytes(exprs: &[Expr], sides: Arc<SideStore>) -> impl Fn() -> usize + use<> {
    let lookups = lookups_in(exprs).into_iter().filter_map(Lookup::of);
    let columns = Vec::from_iter(lookups.filter_map(|(lookup, _)| {
        match (&lookup.side.name, &lookup.output) {
            (&SideName::Known(version), &Output::Column(column)) => Some((version, column)),
            _ => None,
        }
    }));
    move || {
        let widest = columns.iter().filter_map(|&(version, column)| {
            Some(sides.get(version)?.columns.get(column)?.widest_bytes)
        });
        widest.sum()
    }
}

/// The small sides that a fragment reads.
pub fn sides_of(fragment: &Fragment) -> Vec<SideUse> {
    let calls = lookups_in(fragment.expressions()).into_iter().filter_map(Lookup::of);
    let uses = calls.filter_map(|(lookup, arguments)| {
        let SideName::Known(version) = lookup.side.name else { return None };
        let first_argument = arguments[..lookup.keys].first().cloned();
        Some(SideUse {
            version,
            types: lookup.side.types.clone(),
            keys: lookup.keys,
            first_argument,
        })
    });
    uses.collect()
}

/// Whether a join in the fragment may yet meet a row with several matches.
pub fn may_match_several(fragment: &Fragment) -> bool {
    let mut calls = lookups_in(&fragment.filter).into_iter().filter_map(Lookup::of);
    calls.any(|(lookup, _)| matches!(lookup.output, Output::ExactlyOne | Output::AtMostOne))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn several_matches_are_known_in_the_layout_of_version_11() {
        let sent = postcard::to_stdvec(&several_matches()).unwrap();
        assert_eq!(postcard::from_bytes::<Error>(&sent).unwrap(), several_matches());
    }
}
