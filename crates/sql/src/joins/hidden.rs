//! The hidden columns that a rewrite adds to some rows.

use datafusion::{
    error::Result,
    logical_expr::{
        Expr, ExprFunctionExt, LogicalPlan, Projection, SortExpr, Window, WindowFrame, ident,
    },
};

use crate::{names::FUNCTIONS, typing::Typer};

/// Makes names that no other column has.
#[derive(Default)]
pub(super) struct Names(usize);

impl Names {
    pub(super) fn next(&mut self) -> String {
        self.0 += 1;
        format!("\0hidden {}", self.0)
    }

    /// Some values of each row, under such names.
    pub(super) fn project(&mut self, values: Vec<Expr>, rows: LogicalPlan) -> Result<LogicalPlan> {
        let columns = values.into_iter().map(|value| value.alias(self.next())).collect();
        Projection::try_new(columns, rows.into()).map(LogicalPlan::Projection)
    }

    /// Adds the result of a window function to some rows, and gives its column.
    pub(super) fn window(
        &mut self,
        rows: &mut LogicalPlan,
        (function, arguments): (&str, Vec<Expr>),
        keys: &[Expr],
        order: &[SortExpr],
    ) -> Result<Expr> {
        let name = self.next();
        let call = FUNCTIONS.windows[function].call(arguments).partition_by(keys.to_vec());
        let call =
            call.order_by(order.to_vec()).window_frame(WindowFrame::new(Some(true))).build()?;
        // Two steps might take rows that tie in different orders, so a second call joins the first.
        let (mut calls, input) = match &*rows {
            LogicalPlan::Window(first) if is_alike(&first.window_expr[0], &call) => {
                (first.window_expr.clone(), first.input.clone())
            }
            other => (Vec::new(), other.clone().into()),
        };
        calls.push(call.alias(&name));
        *rows = LogicalPlan::Window(Window::try_new(calls, input)?);
        Typer::of(rows.schema()).canonical(ident(name))
    }
}

/// Whether two calls of window functions have the same keys and the same order.
fn is_alike(one: &Expr, other: &Expr) -> bool {
    matches!((one.clone().unalias(), other), (Expr::WindowFunction(one), Expr::WindowFunction(other))
        if one.params.partition_by == other.params.partition_by && one.params.order_by == other.params.order_by)
}
