//! Takes an expression apart at its lookups, so that a scan can compute each part as seldom as it allows.

use std::sync::Arc;

use arrow::datatypes::{Field, Schema};
use datafusion::{
    common::{
        DFSchema,
        tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion},
    },
    logical_expr::{Expr, ExprSchemable, ident},
};
use tallyfold_model::Result;

use super::{Lookup, Output, SideName, SideStore, lookups_in};
use crate::{cut::position, error_of};

/// An expression as a function of some parts, which are evaluated before it in any case.
pub struct ExpressionParts {
    /// The arguments of a lookup, or else the lookups and the columns that the expression reads.
    pub parts: Vec<Expr>,
    /// A column for each part.
    pub schema: Schema,
    /// The expression over those columns.
    pub function: Expr,
}

impl ExpressionParts {
    /// `None` unless the expression looks something up and reads several of a table's columns.
    pub fn of(expr: &Expr, table: &Schema) -> Result<Option<Self>> {
        if lookups_in([expr]).is_empty() || expr.column_refs().len() < 2 {
            return Ok(None);
        }
        let name = |at: usize| format!("\0part {at}");
        let mut parts = Vec::new();
        let mut take = |part| ident(name(position(&mut parts, part)));
        let function = match Lookup::of(expr) {
            Some((lookup, arguments)) => {
                lookup.clone().call(arguments.iter().cloned().map(take).collect())
            }
            None => {
                let function = expr.clone().transform_down(|node| {
                    Ok(match node.try_as_col().is_some() || Lookup::of(&node).is_some() {
                        true => Transformed::new(take(node), true, TreeNodeRecursion::Jump),
                        false => Transformed::no(node),
                    })
                });
                function.data().map_err(error_of)?
            }
        };
        let table = DFSchema::try_from(table.clone()).map_err(error_of)?;
        let field = |(at, part): (usize, &Expr)| {
            Ok(Field::new(name(at), part.get_type(&table).map_err(error_of)?, true))
        };
        let fields = parts.iter().enumerate().map(field).collect::<Result<Vec<_>>>()?;
        Ok(Some(Self { parts, schema: Schema::new(fields), function }))
    }

    /// Tells the most that its parts look up for one row, by the sides that are there when it is asked.
    pub fn looked_up_bytes(&self, sides: Arc<SideStore>) -> impl Fn() -> usize + use<> {
        let lookups = lookups_in(&self.parts).into_iter().filter_map(Lookup::of);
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
}
