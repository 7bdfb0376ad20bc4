//! A `NUMERIC` that is too small for a decimal is a double where it meets one. Anywhere else it is refused, since as a
//! decimal it would be 0, and as a double it would round the exact numbers beside it.

use arrow::datatypes::DataType;
use datafusion::{
    common::tree_node::{Transformed, TransformedResult, TreeNode},
    error::Result,
    logical_expr::Expr,
};

use super::{Typer, origins::call_in};
use crate::{
    error::unsupported,
    syntax::{TINY, WITH_LISTED},
};

/// These make doubles of all their numbers if one is a double.
const SHARING_A_TYPE: [&str; 10] =
    ["+", "-", "*", "/", "cast", "coalesce", "greatest", "least", "nullif", WITH_LISTED];

impl Typer<'_> {
    /// The node with its operands typed.
    pub(super) fn with_typed_operands(&self, node: Expr) -> Result<Expr> {
        let mut has_tiny = false;
        let node = node.map_children(|part| match tiny_number(&part) {
            Some(_) => {
                has_tiny = true;
                Ok(Transformed::no(part))
            }
            None => self.typed(part).map(Transformed::yes),
        });
        let node = node.data()?;
        if !has_tiny {
            return Ok(node);
        } else if !self.computes_in_doubles(&node) {
            return Err(too_small());
        }
        let with_doubles = node.map_children(|part| match tiny_number(&part) {
            Some(number) => self.typed(number.clone()).map(Transformed::yes),
            None => Ok(Transformed::no(part)),
        });
        with_doubles.data()
    }

    fn computes_in_doubles(&self, node: &Expr) -> bool {
        let is_double = |operand: &Expr| {
            tiny_number(operand).is_none()
                && self.type_of(operand).is_ok_and(|own| own == DataType::Float64)
        };
        match (node, call_in(node)) {
            (Expr::BinaryExpr(it), _) => is_double(&it.left) || is_double(&it.right),
            (Expr::Between(it), _) => is_double(&it.expr),
            (Expr::InList(it), _) => is_double(&it.expr),
            (_, Some((name, all))) => SHARING_A_TYPE.contains(&name) && all.iter().any(is_double),
            _ => false,
        }
    }
}

fn tiny_number(value: &Expr) -> Option<&Expr> {
    match value {
        Expr::ScalarFunction(call) if call.name() == TINY => call.args.first(),
        _ => None,
    }
}

pub(super) fn too_small() -> datafusion::error::DataFusionError {
    unsupported("a NUMERIC is too small for a decimal's 38 digits; cast it to DOUBLE PRECISION")
}
