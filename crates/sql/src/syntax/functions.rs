//! Refuses calls of functions that do not exist here, and types the counts that others are given.

use datafusion::{
    error::Result,
    sql::sqlparser::ast::{self, FunctionArg, FunctionArgExpr, FunctionArguments},
};
use tallyfold_model::{Declared, Reason};

use super::{casts::cast, expressions::is_untyped, parts_of};
use crate::{
    error::{bad_sql_for, suggestion, unsupported},
    names::FUNCTIONS,
};

const UNMERGEABLE: &str = "json_agg jsonb_agg any_value first last";
const UNREPEATABLE: &str = "random uuid gen_random_uuid clock_timestamp timeofday";

pub(super) fn checked(mut function: ast::Function) -> Result<ast::Function> {
    if parts_of(&function.name).len() == 2 && parts_of(&function.name)[0] == "pg_catalog" {
        function.name.0.remove(0);
    }
    let name = parts_of(&function.name).join(".");
    let is_in = |list: &str| list.split(' ').any(|listed| listed == name);
    let is_row = |it: &_| matches!(it, FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(_)));
    if matches!(&function.args, FunctionArguments::List(list) if list.args.iter().any(is_row)) {
        Err(unsupported(format!("\"{name}\" cannot take a table's *; give it a column")))
    } else if FUNCTIONS.names().any(|known| known == name)
        || super::calls::OF_MANY_ROWS.contains(&&*name)
        || super::calls::SHORTHANDS.contains(&&*name)
        || name == Declared::IN_TIME_ZONE
        || crate::typing::GAP_FUNCTIONS.contains(&&*name)
    {
        Ok(function)
    } else if crate::Fact::ALL.iter().any(|fact| fact.1 == name) {
        Err(unsupported(format!("\"{name}\" must be a whole column of the outermost SELECT")))
    } else if is_in(UNMERGEABLE) {
        Err(unsupported(format!("the aggregate \"{name}\" is not supported")))
    } else if is_in(UNREPEATABLE) {
        Err(unsupported(format!("\"{name}\" is refused, since no one could repeat the answer")))
    } else {
        let hint = suggestion(&name, FUNCTIONS.names());
        Err(bad_sql_for(Reason::UnknownFunction, format!("there is no function \"{name}\"{hint}")))
    }
}

/// Casts a count or a position that has no type. DataFusion would take it for a text.
pub(super) fn with_typed_count(mut function: ast::Function) -> ast::Function {
    let place = match parts_of(&function.name).concat().as_str() {
        "ntile" => 0,
        "round" | "trunc" | "left" | "right" | "lpad" | "rpad" | "repeat" => 1,
        "lag" | "lead" | "nth_value" => 1,
        "split_part" => 2,
        _ => return function,
    };
    if let FunctionArguments::List(list) = &mut function.args
        && let Some(FunctionArg::Unnamed(FunctionArgExpr::Expr(count))) = list.args.get_mut(place)
        && is_untyped(count)
    {
        *count = cast(count.clone(), ast::DataType::Int(None));
    }
    function
}
