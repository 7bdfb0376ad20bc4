//! Finds dashboards that differ only in one constant, such as the hours of each of 200 stores.
//!
//! Each would have a partial of its own, and each of those would scan every new batch. One partial
//! that is grouped by the constant's column serves them all.

use std::sync::Arc;

use arrow::{array::AsArray, datatypes::Int64Type};
use datafusion::logical_expr::{Expr, Operator};
use tallyfold_model::Result;
use tallyfold_sql::{Fragment, Measure, Planner as Compiler, Shape, Statistic};

use super::Statistics;
use crate::{
    fold::identifying_column,
    gateway::cache::{CachedPartial, Definition, Key},
    region::comparison,
    tuning::cache::{FEWEST_CONSTANTS, MOST_VALUES_A_CONSTANT},
};

/// A test `column = constant` for which the cache has partials with many constants.
pub struct Varied {
    /// The fragment without that test, and grouped by the column as well.
    pub grouped: Key,
    /// The fragment that counts the column's values.
    counted: Key,
    constants: usize,
}

impl Varied {
    pub fn find(key: &Key, statistics: &Statistics) -> Option<Self> {
        let by_bucket = key.by_bucket();
        let own = by_bucket.as_ref().unwrap_or(key);
        let fragment = &own.family.fragment;
        let Shape::Groups { keys, measures } = &fragment.shape else { return None };
        fragment.grouping_sets.is_empty().then_some(())?;
        let spec = &statistics.table.spec;
        fragment.filter.iter().enumerate().find_map(|(nth, test)| {
            let column = tested_column(test).filter(|_| fragment.pushdown.is_open())?;
            // One value of `cluster_by` is cheap as it is, since few batches have it.
            identifying_column(column, spec).filter(|&at| Some(at) != spec.cluster_by)?;
            let is_sibling = |cached: &&CachedPartial| {
                let Key { family, window, .. } = &cached.definition.key;
                let other = &family.fragment;
                (by_bucket.is_some() || *window == own.window)
                    && other.filter.get(nth).and_then(tested_column) == Some(column)
                    && other.filter[..nth] == fragment.filter[..nth]
                    && other.filter[nth + 1..] == fragment.filter[nth + 1..]
                    && other.shape == fragment.shape
            };
            let constants = statistics.cached.iter().filter(is_sibling).count();
            if constants < FEWEST_CONSTANTS {
                return None;
            }
            let reshaped = |keys, measures| {
                let mut filter = fragment.filter.clone();
                filter.remove(nth);
                let shape = Shape::Groups { keys, measures };
                own.with_family(Fragment { filter, shape, ..fragment.clone() })
            };
            let others = keys.iter().filter(|key| *key != column);
            let count =
                Measure { statistic: Statistic::ApproxCountDistinct, argument: column.clone() };
            Some(Self {
                grouped: reshaped(others.chain([column]).cloned().collect(), measures.clone()),
                counted: reshaped(Vec::new(), vec![count]),
                constants,
            })
        })
    }

    /// Whether the constants are a large share of the column's values. An old count will do.
    pub fn is_worth_grouping(&self, statistics: &Statistics) -> bool {
        let mut grouped = statistics.family_of(&self.grouped).peekable();
        if grouped.peek().is_some() {
            return grouped.all(|cached| !cached.has_failed);
        }
        let values = statistics.family_of(&self.counted).find_map(|cached| {
            cached.sheet.as_ref()?.rows.column(1).as_primitive_opt::<Int64Type>()?.iter().next()?
        });
        values.is_some_and(|values| values as usize <= self.constants * MOST_VALUES_A_CONSTANT)
    }
}

fn tested_column(test: &Expr) -> Option<&Expr> {
    comparison(test).filter(|(_, op, _)| *op == Operator::Eq).map(|(column, ..)| column)
}

/// The partial that counts a column's values, if the planner needs that count and the cache lacks it.
pub fn count_probe(
    compiler: &Compiler,
    fragment: &Fragment,
    statistics: &Statistics,
) -> Result<Option<Arc<Definition>>> {
    let is_absent = |key| statistics.family_of(key).next().is_none();
    match &Varied::find(&statistics.key_of(fragment), statistics) {
        Some(Varied { grouped, counted, .. }) if is_absent(grouped) && is_absent(counted) => {
            statistics.definition(compiler, counted).map(Some)
        }
        _ => Ok(None),
    }
}
