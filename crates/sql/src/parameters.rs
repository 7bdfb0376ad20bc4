//! The types that a statement's parameters should have, for drivers that ask before they send.

use std::ops::ControlFlow;

use arrow::datatypes::DataType;
use datafusion::{error::Result, sql::sqlparser::ast};
use tallyfold_model::Catalog;

use crate::{names::Names, text::parameter_at, types};

/// A parameter has the type that it is cast to, or that of what it is compared with. One that
/// stands anywhere else has none, and is read as a quoted constant would be.
pub(crate) fn infer(
    query: Box<ast::Query>,
    catalog: &Catalog,
    types: &mut [Option<DataType>],
) -> Result<()> {
    let mut learn = |name: &str, found: Option<DataType>| {
        if let Some(unknown @ None) = parameter_at(name).and_then(|at| types.get_mut(at)) {
            *unknown = found.filter(|found| !found.is_null());
        }
    };
    let _ = ast::visit_expressions(&query, |expr| {
        if let ast::Expr::Cast { expr, data_type, .. } = expr
            && let ast::Expr::Value(value) = &**expr
            && let ast::Value::Placeholder(name) = &value.value
        {
            use ast::{DataType::*, ExactNumberInfo};
            let any_digits = matches!(data_type, Numeric(ExactNumberInfo::None));
            learn(
                name,
                any_digits.then(|| types::decimal(22, 16)).or(types::named(data_type).ok()),
            );
        }
        ControlFlow::<()>::Continue(())
    });
    let plan = Names { catalog, system: None, now_micros: Some(0) }.plan(query)?;
    for (name, found) in plan.get_parameter_types()? {
        learn(&name, found.as_ref().map(types::canonical));
    }
    Ok(())
}
