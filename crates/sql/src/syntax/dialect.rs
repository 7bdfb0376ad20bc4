//! Spells out, in the syntax tree, what PostgreSQL does and DataFusion would not: the names of
//! columns, casts as calls of our own function, and a few other ways to say the same thing.

use std::{collections::BTreeSet, ops::ControlFlow};

use datafusion::{
    error::{DataFusionError, Result},
    sql::sqlparser::ast::{
        self, BinaryOperator, CastKind, ExactNumberInfo, Expr, FunctionArg, FunctionArgExpr,
        FunctionArguments, Ident, LimitClause, ObjectName, OrderByKind, Query, Select, SelectItem,
        SetExpr, SetOperator, SetQuantifier, TableFactor, UnaryOperator, Value, VisitMut,
        VisitorMut,
    },
};

use super::{name_of, parts_of};
use crate::{
    error::{bad_sql, suggestion, unsupported},
    names::FUNCTIONS,
};

/// DataFusion wants the columns of a result to have different names. A repeated name gets this
/// mark and a number, which [`shown_name`] takes off.
const REPEAT_MARK: char = '\u{1}';

const UNMERGEABLE: &str = "corr covar_pop covar_samp regr_slope regr_intercept regr_r2 regr_count \
    regr_avgx regr_avgy regr_sxx regr_sxy regr_syy mode bit_and bit_or bit_xor json_agg jsonb_agg \
    any_value first last percentile_cont median";
const UNREPEATABLE: &str = "random uuid gen_random_uuid clock_timestamp timeofday";

/// A column's name as the client sees it.
pub(crate) fn shown_name(name: &str) -> &str {
    name.split(REPEAT_MARK).next().unwrap_or(name)
}

pub(crate) fn spell_out(query: &mut Query) -> Result<()> {
    query.visit(&mut Dialect).break_value().map_or(Ok(()), Err)
}

struct Dialect;

fn flow(result: Result<()>) -> ControlFlow<DataFusionError> {
    result.map_or_else(ControlFlow::Break, ControlFlow::Continue)
}

impl VisitorMut for Dialect {
    type Break = DataFusionError;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Self::Break> {
        flow(check_query(query).and_then(|()| fetch_as_limit(query)))
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Self::Break> {
        qualify_sort_keys(query);
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Self::Break> {
        if select.into.is_some() {
            return ControlFlow::Break(unsupported("SELECT \"INTO\" is not supported"));
        }
        name_columns(&mut select.projection);
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, from: &mut TableFactor) -> ControlFlow<Self::Break> {
        if let TableFactor::Table { sample: Some(_), .. } = from {
            return ControlFlow::Break(unsupported("\"TABLESAMPLE\" is not supported"));
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Self::Break> {
        flow(respell(std::mem::replace(expr, Expr::value(Value::Null))).map(|new| *expr = new))
    }
}

fn check_query(query: &Query) -> Result<()> {
    if query.with.as_ref().is_some_and(|with| with.recursive) {
        return Err(unsupported("WITH \"RECURSIVE\" is not supported"));
    }
    let mut bodies = vec![&*query.body];
    while let Some(body) = bodies.pop() {
        match body {
            SetExpr::Select(_) | SetExpr::Query(_) | SetExpr::Values(_) => {}
            SetExpr::SetOperation { op, set_quantifier: SetQuantifier::All, .. }
                if *op != SetOperator::Union =>
            {
                return Err(unsupported(format!("\"{op}\" ALL is not supported")));
            }
            SetExpr::SetOperation { left, right, .. } => bodies.extend([&**left, &**right]),
            _ => return Err(unsupported("a query may hold only SELECT and VALUES")),
        }
    }
    Ok(())
}

fn fetch_as_limit(query: &mut Query) -> Result<()> {
    let Some(fetch) = query.fetch.take() else { return Ok(()) };
    let offset = match query.limit_clause.take() {
        _ if fetch.with_ties || fetch.percent => {
            return Err(unsupported("\"FETCH\" takes a number of rows ONLY"));
        }
        Some(LimitClause::LimitOffset { limit: None, offset, .. }) => offset,
        Some(_) => return Err(bad_sql("\"FETCH\" and LIMIT cannot both be given")),
        None => None,
    };
    let limit = Some(fetch.quantity.unwrap_or_else(|| number("1")));
    query.limit_clause = Some(LimitClause::LimitOffset { limit, offset, limit_by: Vec::new() });
    Ok(())
}

fn name_columns(items: &mut [SelectItem]) {
    let is_star =
        |item: &_| matches!(item, SelectItem::Wildcard(_) | SelectItem::QualifiedWildcard(..));
    let has_star = items.iter().any(is_star);
    let mut taken = BTreeSet::new();
    for (at, item) in items.iter_mut().enumerate() {
        let (expr, mut name, is_bare) = match item {
            SelectItem::ExprWithAlias { expr, alias } => (&*expr, name_of(alias), false),
            SelectItem::UnnamedExpr(expr) => {
                let is_bare = matches!(expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_));
                (&*expr, default_name(expr).unwrap_or_else(|| "?column?".into()), is_bare)
            }
            _ => continue,
        };
        if !taken.insert(name.clone()) || (has_star && is_bare) {
            name = format!("{name}{REPEAT_MARK}{at}");
        } else if is_bare {
            continue;
        }
        *item =
            SelectItem::ExprWithAlias { expr: expr.clone(), alias: Ident::with_quote('"', name) };
    }
}

fn default_name(expr: &Expr) -> Option<String> {
    let of_type = |data_type: &ast::DataType| {
        let name = data_type.to_string().to_lowercase();
        let name = name.split(['(', ' ']).next().unwrap_or_default();
        let internal = [("int", "int4"), ("integer", "int4"), ("bigint", "int8")].into_iter();
        let mut internal = internal.chain([("double", "float8"), ("decimal", "numeric")]);
        internal.find(|(written, _)| *written == name).map_or(name, |(_, name)| name).to_owned()
    };
    Some(match expr {
        Expr::Identifier(name) => name_of(name),
        Expr::CompoundIdentifier(parts) => name_of(parts.last()?),
        Expr::Function(function) => parts_of(&function.name).pop()?,
        Expr::Nested(inner) => default_name(inner)?,
        Expr::Cast { expr, data_type, .. } => {
            default_name(expr).unwrap_or_else(|| of_type(data_type))
        }
        Expr::TypedString(typed) => of_type(&typed.data_type),
        Expr::Subquery(query) => match query.body.as_select()?.projection.first()? {
            SelectItem::UnnamedExpr(expr) => default_name(expr)?,
            SelectItem::ExprWithAlias { alias, .. } => name_of(alias),
            _ => return None,
        },
        Expr::Case { .. } => "case".into(),
        Expr::Extract { .. } => "extract".into(),
        Expr::Floor { .. } => "floor".into(),
        Expr::Ceil { .. } => "ceil".into(),
        Expr::Substring { .. } => "substring".into(),
        Expr::Position { .. } => "position".into(),
        Expr::Trim { .. } => "btrim".into(),
        Expr::Interval(_) => "interval".into(),
        Expr::Exists { .. } => "exists".into(),
        Expr::Array(_) => "array".into(),
        Expr::AtTimeZone { .. } => "timezone".into(),
        _ => return None,
    })
}

/// In `SELECT sum(kwh) AS kwh … ORDER BY max(kwh)`, the last `kwh` is the table's. Only a sort key
/// that is a bare name means the output column.
fn qualify_sort_keys(query: &mut Query) {
    let (SetExpr::Select(select), Some(order)) = (&*query.body, &mut query.order_by) else {
        return;
    };
    let (OrderByKind::Expressions(keys), [from]) = (&mut order.kind, &select.from[..]) else {
        return;
    };
    let table = match &from.relation {
        _ if !from.joins.is_empty() => None,
        TableFactor::Table { alias: Some(alias), .. }
        | TableFactor::Derived { alias: Some(alias), .. } => Some(&alias.name),
        TableFactor::Table { name, .. } => name.0.last().and_then(|part| part.as_ident()),
        _ => None,
    };
    let Some(table) = table else { return };
    let mut inputs = BTreeSet::new();
    let _ = ast::visit_expressions(&select.projection, |expr| {
        match expr {
            Expr::Identifier(name) => drop(inputs.insert(name_of(name))),
            Expr::Subquery(_) | Expr::InSubquery { .. } | Expr::Exists { .. } => {
                return ControlFlow::Break(());
            }
            _ => {}
        }
        ControlFlow::Continue(())
    });
    for key in keys.iter_mut().filter(|key| !matches!(key.expr, Expr::Identifier(_))) {
        let _ = ast::visit_expressions_mut(&mut key.expr, |expr| {
            if let Expr::Identifier(name) = expr
                && inputs.contains(&name_of(name))
            {
                *expr = Expr::CompoundIdentifier(vec![table.clone(), name.clone()]);
            }
            ControlFlow::<()>::Continue(())
        });
    }
}

fn respell(expr: Expr) -> Result<Expr> {
    Ok(match expr {
        Expr::Cast { kind: CastKind::Cast | CastKind::DoubleColon, expr, data_type, .. } => {
            cast(*expr, data_type)
        }
        Expr::Cast { .. } => return Err(unsupported("\"TRY_CAST\" is not supported")),
        Expr::TypedString(typed) => cast(Expr::Value(typed.value), typed.data_type),
        Expr::Interval(ast::Interval { value, leading_field: None, .. }) if matches!(&*value, Expr::Value(text) if matches!(text.value, Value::SingleQuotedString(_))) => {
            cast(*value, ast::DataType::Interval { fields: None, precision: None })
        }
        Expr::AtTimeZone { timestamp, time_zone } => call("timezone", vec![*time_zone, *timestamp]),
        Expr::UnaryOp { op: UnaryOperator::Minus, expr } if !matches!(*expr, Expr::Value(_)) => {
            call("*", vec![*expr, number("-1")])
        }
        Expr::BinaryOp { left, op: BinaryOperator::StringConcat, right } => {
            let text = |side: Box<Expr>| Box::new(cast(*side, ast::DataType::Text));
            Expr::BinaryOp {
                left: text(left),
                op: BinaryOperator::StringConcat,
                right: text(right),
            }
        }
        Expr::AnyOp { left, compare_op: BinaryOperator::Eq, right, .. } => {
            among(left, *right, false)?
        }
        Expr::AllOp { left, compare_op: BinaryOperator::NotEq, right } => {
            among(left, *right, true)?
        }
        Expr::AnyOp { .. } | Expr::AllOp { .. } => {
            return Err(unsupported("ANY works only with =, and ALL with <>; use min or max"));
        }
        Expr::Tuple(values) => call("struct", values),
        Expr::Function(function) => Expr::Function(checked(function)?),
        Expr::Value(value) if matches!(value.value, Value::Placeholder(_)) => {
            return Err(bad_sql(format!("the parameter \"{value}\" has no value")));
        }
        other => other,
    })
}

fn among(expr: Box<Expr>, values: Expr, negated: bool) -> Result<Expr> {
    match values {
        Expr::Array(array) if !array.elem.is_empty() => {
            Ok(Expr::InList { expr, list: array.elem, negated })
        }
        Expr::Subquery(subquery) => Ok(Expr::InSubquery { expr, subquery, negated }),
        _ => Err(unsupported("ANY and ALL take ARRAY[...] or a subquery")),
    }
}

fn checked(mut function: ast::Function) -> Result<ast::Function> {
    if parts_of(&function.name).len() == 2 && parts_of(&function.name)[0] == "pg_catalog" {
        function.name.0.remove(0);
    }
    let name = parts_of(&function.name).join(".");
    let is_in = |list: &str| list.split(' ').any(|listed| listed == name);
    if FUNCTIONS.scalars.contains_key(&name)
        && (function.filter.is_some() || function.over.is_some())
    {
        Err(bad_sql(format!("\"{name}\" is not an aggregate or a window function")))
    } else if FUNCTIONS.names().any(|known| known == name) || name == "unnest" {
        Ok(function)
    } else if function.args == FunctionArguments::None {
        // The parser takes a column called `user` for a function.
        Ok(function)
    } else if is_in(UNMERGEABLE) {
        Err(unsupported(format!("the aggregate \"{name}\" is not supported")))
    } else if is_in(UNREPEATABLE) {
        Err(unsupported(format!("\"{name}\" is refused, since no one could repeat the answer")))
    } else {
        let hint = suggestion(&name, FUNCTIONS.names());
        Err(bad_sql(format!("there is no function \"{name}\"{hint}")))
    }
}

fn cast(value: Expr, data_type: ast::DataType) -> Expr {
    use ast::DataType::{Dec, Decimal, Numeric};
    if let Numeric(digits) | Decimal(digits) | Dec(digits) = data_type
        && digits == ExactNumberInfo::None
    {
        return call("numeric", vec![value]);
    }
    let expr = Box::new(Expr::value(Value::Null));
    let of_type = Expr::Cast { kind: CastKind::Cast, expr, data_type, array: false, format: None };
    call("cast", vec![value, of_type])
}

fn number(digits: &str) -> Expr {
    Expr::value(Value::Number(digits.into(), false))
}

fn call(name: &str, arguments: Vec<Expr>) -> Expr {
    let args =
        arguments.into_iter().map(|value| FunctionArg::Unnamed(FunctionArgExpr::Expr(value)));
    let args = ast::FunctionArgumentList {
        duplicate_treatment: None,
        args: args.collect(),
        clauses: Vec::new(),
    };
    Expr::Function(ast::Function {
        name: ObjectName::from(vec![Ident::new(name)]),
        uses_odbc_syntax: false,
        parameters: FunctionArguments::None,
        args: FunctionArguments::List(args),
        filter: None,
        null_treatment: None,
        over: None,
        within_group: Vec::new(),
    })
}
