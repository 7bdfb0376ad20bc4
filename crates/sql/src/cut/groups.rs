//! Cuts below an aggregate, whose groups become the result of a fragment.

use std::sync::Arc;

use datafusion::{
    common::{DFSchema, ScalarValue, tree_node::TreeNode},
    error::Result,
    logical_expr::{Aggregate, Expr, ExprSchemable, LogicalPlan, lit},
};

use super::{Cutter, Part, Rows, expressions::picked, inline, position};
use crate::{
    Measure, Shape, Statistic, barrier::is_leakproof, joins::combine, pushdown::Trail,
    typing::Typer,
};

pub(super) struct Groups {
    pub(super) fragment: usize,
    /// Each column that follows from the keys alone, in terms of the table's columns.
    pub(super) columns: Vec<Option<Expr>>,
    pub(super) trail: Option<Trail>,
    /// Whether a condition of a view with a security barrier has left some of them out.
    pub(super) are_concealed: bool,
}

impl Groups {
    pub(super) fn on_keys(&self, expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
        let reads_more = expr.exists(|node| {
            use Expr::{Exists, InSubquery, OuterReferenceColumn, ScalarSubquery};
            Ok(matches!(
                node,
                ScalarSubquery(_) | InSubquery(_) | Exists(_) | OuterReferenceColumn(..)
            ))
        });
        if reads_more? || self.are_concealed && !is_leakproof(expr) {
            return Ok(None);
        }
        inline(expr, schema, |at| self.columns[at].clone())
    }
}

impl Cutter {
    pub(super) fn groups(
        &mut self,
        keys: Vec<Expr>,
        measures: Vec<Measure>,
        rows: Rows,
        names: &DFSchema,
    ) -> Result<Part> {
        let stored = rows.schema()?;
        let (mut own_keys, mut own_measures, mut positions) = (Vec::new(), Vec::new(), Vec::new());
        let keys = keys.into_iter().map(|key| Typer::of(&stored).comparable(key));
        let keys = keys.collect::<Result<Vec<_>>>()?;
        for key in &keys {
            positions.push(position(&mut own_keys, key.clone()));
        }
        for measure in measures {
            positions.push(own_keys.len() + position(&mut own_measures, measure));
        }
        if !rows.windows.is_empty() {
            let groups = self.groups_of_windows(own_keys, own_measures, rows)?;
            return Ok(Part::Results(picked(groups, &positions, names)?, None));
        }
        let fragment = self.fragments.len();
        let slot = self.slot(Shape::Groups { keys: own_keys, measures: own_measures }, rows)?;
        let output = DFSchema::try_from(slot.schema().inner().clone())?;
        // With no keys there is a group even of no rows, so no filter can move below it.
        let groups = (!keys.is_empty()).then(|| {
            let mut columns: Vec<_> = keys.into_iter().map(Some).collect();
            columns.resize(positions.len(), None);
            Groups {
                fragment,
                columns,
                trail: Some(Trail::new(output, &positions)),
                are_concealed: false,
            }
        });
        Ok(Part::Results(picked(slot, &positions, names)?, groups))
    }

    /// The keys and measures of each group. A group that lies within one partition of the windows is
    /// finished there. Of any other, each node sends states, which the gateway merges.
    fn groups_of_windows(
        &mut self,
        keys: Vec<Expr>,
        measures: Vec<Measure>,
        mut rows: Rows,
    ) -> Result<LogicalPlan> {
        let schema = rows.schema()?;
        let windows = std::mem::take(&mut rows.windows);
        if windows.keeps_together(&keys) {
            let stream = windows.into_stream(keys, Some(measures))?;
            return self.slot(Shape::Stream(stream.into()), rows);
        }
        let key_count = keys.len();
        let state_of = |measure: &Measure| Measure {
            statistic: Statistic::State(measure.statistic.kind()),
            argument: measure.argument.clone(),
        };
        let stream = windows.into_stream(keys, Some(measures.iter().map(state_of).collect()))?;
        let slot = self.slot(Shape::Stream(stream.into()), rows)?;
        let mut keys = Vec::from_iter(slot.schema().columns().into_iter().map(Expr::Column));
        let merged = keys.split_off(key_count).into_iter().zip(measures).map(|(state, measure)| {
            let no_value = lit(ScalarValue::try_from(measure.argument.get_type(&schema)?)?);
            Ok(combine(&measure.statistic, state, no_value, lit(1i64)))
        });
        let merged = merged.collect::<Result<_>>()?;
        Aggregate::try_new(Arc::new(slot), keys, merged).map(LogicalPlan::Aggregate)
    }
}
