//! Spells out, in the syntax tree, what PostgreSQL does and DataFusion would not: the names of
//! columns, casts as calls of our own function, and a few other ways to say the same thing.

use std::{collections::BTreeSet, ops::ControlFlow};

use arrow::datatypes::DataType;
use datafusion::{
    error::{DataFusionError, Result},
    sql::sqlparser::ast::{
        self, ArrayElemTypeDef::SquareBracket, BinaryOperator, CastKind, ExactNumberInfo, Expr,
        FunctionArg, FunctionArgExpr, FunctionArguments, Ident, ObjectName, Query, Select, SetExpr,
        TableFactor, UnaryOperator, Value, VisitorMut,
    },
};

use super::{
    LABEL,
    columns::{bare_sort_keys, marked_name, name_columns_in, number_sort_keys, qualify_sort_keys},
    flow,
    lookalikes::Lookalikes,
    name_of, parts_of,
    scope::{Scope, Tables},
};
use crate::{
    error::{bad_sql, carry, suggestion, unsupported},
    names::FUNCTIONS,
    types::{self, MOST_DIGITS},
    walk::WalkMut,
};

const UNMERGEABLE: &str = "json_agg jsonb_agg any_value first last";
const UNREPEATABLE: &str = "random uuid gen_random_uuid clock_timestamp timeofday";

pub(crate) fn spell_out(query: &mut Query, tables: Tables) -> Result<Lookalikes> {
    super::clauses::check(query)?;
    super::outer_using::write_out(query, tables)?;
    let mut dialect = Dialect {
        scope: Scope::new(tables),
        inner_depth: 0,
        unnamed: 0,
        lookalikes: Lookalikes::default(),
    };
    query.walk_mut(&mut dialect).break_value().map_or(Ok(()), Err)?;
    super::hiding::mend(query, tables)?;
    super::labels::add(query);
    Ok(dialect.lookalikes)
}

struct Dialect<'a> {
    scope: Scope<'a>,
    /// How many expressions and lateral subqueries lie around the visited node.
    inner_depth: usize,
    /// How many subqueries have been given a name.
    unnamed: usize,
    lookalikes: Lookalikes,
}

impl VisitorMut for Dialect<'_> {
    type Break = DataFusionError;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Self::Break> {
        flow(super::brackets::merge(query))?;
        flow(super::recursion::check(query))?;
        self.scope.enter(query);
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Self::Break> {
        flow(write_out_windows(&mut query.body, &mut query.order_by))?;
        bare_sort_keys(query);
        flow(super::ambiguity::resolve_order(query, &self.scope, self.inner_depth > 0))?;
        number_sort_keys(query);
        flow(qualify_sort_keys(query, &self.scope))?;
        self.scope.leave(query);
        self.lookalikes.note_sorted(query);
        flow(super::sorting::free_input_names(query))
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Self::Break> {
        self.lookalikes.note_unnested(select);
        if self.inner_depth == 0 {
            name_after_its_table(select);
        }
        super::schemas::qualify_stars(select);
        let starred = self.scope.of_stars(select);
        name_columns_in(&mut select.projection, starred.as_deref(), &self.scope);
        flow(super::keys::spell_out(select))
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<Self::Break> {
        flow(select.selection.iter_mut().try_for_each(super::rows::listed_as_exists))?;
        flow(super::ambiguity::resolve_select(select, &self.scope, self.inner_depth > 0))?;
        flow(super::joins::mend(select, &self.scope))
    }

    fn pre_visit_table_factor(&mut self, from: &mut TableFactor) -> ControlFlow<Self::Break> {
        // DataFusion lets a subquery without a name show its tables, which would hide outer ones
        // and add to a `t.*`. It takes its own columns and the outputs of their names for each other.
        if let TableFactor::Derived { subquery, alias: alias @ None, .. } = from {
            self.unnamed += 1;
            let columns = marked_repeats(self.scope.of_query(subquery).unwrap_or_default());
            let named = alias_of(format!("subquery {}", self.unnamed));
            *alias = Some(ast::TableAlias { columns, ..named });
        }
        super::calls::spell_out_unnest(from);
        // The one column of a function is called what the function is.
        let alias = match from {
            TableFactor::Table { name, args: Some(_), alias, .. }
            | TableFactor::Function { name, alias, .. } => {
                Some(alias.get_or_insert(alias_of(parts_of(name).pop().unwrap_or_default())))
            }
            TableFactor::UNNEST { alias, array_exprs, .. } if array_exprs.len() == 1 => {
                Some(alias.get_or_insert(alias_of("unnest".into())))
            }
            _ => None,
        };
        if let Some(alias) = alias.filter(|alias| alias.columns.is_empty()) {
            alias
                .columns
                .push(ast::TableAliasColumnDef { name: alias.name.clone(), data_type: None });
        }
        flow(super::calls::spell_out_series(from))?;
        self.inner_depth += usize::from(is_lateral(from));
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, from: &mut TableFactor) -> ControlFlow<Self::Break> {
        self.inner_depth -= usize::from(is_lateral(from));
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Self::Break> {
        self.inner_depth += 1;
        shorten_operands(expr);
        match expr {
            Expr::AnyOp { right, .. } | Expr::AllOp { right, .. } => flow(list_elements(right)),
            _ => ControlFlow::Continue(()),
        }
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Self::Break> {
        self.inner_depth -= 1;
        flow(respell(std::mem::replace(expr, Expr::value(Value::Null))).map(|new| *expr = new))
    }
}

/// Keeps `SELECT t.a FROM (SELECT a FROM t)` readable, where that name can meet no other.
fn name_after_its_table(select: &mut Select) {
    let is_table_star = |item: &_| matches!(item, ast::SelectItem::QualifiedWildcard(..));
    if let [ast::TableWithJoins { relation, joins }] = &mut select.from[..]
        && let TableFactor::Derived { subquery, alias: alias @ None, .. } = relation
        && let Some([source]) = subquery.body.as_select().map(|it| &it.from[..])
        && joins.is_empty()
        && source.joins.is_empty()
        && !select.projection.iter().any(is_table_star)
    {
        *alias = super::called(&source.relation).map(|name| alias_of(name_of(name)));
    }
}

/// The columns for an alias, if any name repeats. DataFusion would head the second `a:1`.
fn marked_repeats(names: Vec<String>) -> Vec<ast::TableAliasColumnDef> {
    let mut seen = BTreeSet::new();
    let columns = Vec::from_iter(names.iter().enumerate().map(|(at, name)| {
        let name = if seen.insert(name) { name.clone() } else { marked_name(name, at) };
        ast::TableAliasColumnDef { name: Ident::with_quote('"', name), data_type: None }
    }));
    if seen.len() < names.len() { columns } else { Vec::new() }
}

pub(super) fn alias_of(name: String) -> ast::TableAlias {
    let name = Ident::with_quote('"', name);
    ast::TableAlias { explicit: true, name, columns: Vec::new(), at: None }
}

fn is_lateral(from: &TableFactor) -> bool {
    matches!(from, TableFactor::Derived { lateral: true, .. })
}

fn write_out_windows(body: &mut SetExpr, order: &mut Option<ast::OrderBy>) -> Result<()> {
    match body {
        SetExpr::Select(select) => super::windows::write_out(select, order),
        SetExpr::SetOperation { left, right, .. } => {
            [left, right].into_iter().try_for_each(|side| write_out_windows(side, &mut None))
        }
        _ => Ok(()),
    }
}

/// Cuts the long constants that give their places to a result, which would have no space for more.
fn shorten_operands(expr: &mut Expr) {
    use BinaryOperator::{Divide, Minus, Modulo, Multiply, Plus};
    let operands: Vec<&mut Expr> = match expr {
        Expr::BinaryOp { left, op: Plus | Minus | Multiply | Divide | Modulo, right } => {
            vec![left, right]
        }
        Expr::Case { conditions, else_result, .. } => {
            let results = conditions.iter_mut().map(|when| &mut when.result);
            results.chain(else_result.as_deref_mut()).collect()
        }
        Expr::Function(ast::Function { name, args: FunctionArguments::List(list), .. })
            if ["coalesce", "greatest", "least", "sum"].contains(&&*parts_of(name).concat()) =>
        {
            let values = list.args.iter_mut().filter_map(|argument| match argument {
                FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) => Some(value),
                _ => None,
            });
            values.collect()
        }
        _ => return,
    };
    operands.into_iter().for_each(shorten_constant);
}

#[recursive::recursive]
fn shorten_constant(operand: &mut Expr) {
    match operand {
        Expr::Nested(expr) | Expr::UnaryOp { expr, .. } => shorten_constant(expr),
        // A parameter brings such a cast.
        Expr::Cast { expr, data_type, .. } if is_any_numeric(data_type) => shorten_constant(expr),
        Expr::Value(ast::ValueWithSpan { value: Value::Number(text, _), .. }) => {
            if let Some(shorter) = crate::scalar::shortened_operand(text) {
                *text = shorter;
            }
        }
        _ => {}
    }
}

/// Writes the `'{1,2}'::int[]` of an `ANY` or `ALL` as an array of casts.
fn list_elements(array: &mut Expr) -> Result<()> {
    while let Expr::Nested(inner) = array {
        *array = (**inner).clone();
    }
    cast_by_items(array)?;
    let Expr::Cast { expr, data_type: ast::DataType::Array(SquareBracket(item, _)), .. } = &*array
    else {
        return Ok(());
    };
    let Expr::Value(constant) = &**expr else { return Ok(()) };
    // A long list of names stays one text.
    let is_known =
        is_any_numeric(item) || **item != ast::DataType::Text && types::named(item).is_ok();
    *array = match constant.clone().into_string().filter(|_| is_known) {
        Some(text) => {
            let elements = crate::text::elements(&text).map_err(carry)?.into_iter();
            let elem = elements.map(|it| written_cast(element(it), (**item).clone())).collect();
            Expr::Array(ast::Array { elem, named: true })
        }
        // Tools cast to types such as `name[]`, whose elements take the type that they meet.
        None => (**expr).clone(),
    };
    Ok(())
}

fn respell(expr: Expr) -> Result<Expr> {
    if let Some(condition) = super::rows::by_fields(&expr) {
        return Ok(condition);
    }
    Ok(match expr {
        // How a time is read depends on its own type, and not on the one that it meets.
        Expr::Cast {
            ref expr, data_type: ast::DataType::Array(SquareBracket(item, _)), ..
        } if is_time(&item)
            && let Expr::Value(constant) = &**expr
            && let Value::SingleQuotedString(array) = &constant.value =>
        {
            let times = crate::text::elements(array).map_err(carry)?.into_iter().map(element);
            let elem = times.map(|time| cast(time, (*item).clone())).collect();
            Expr::Array(ast::Array { elem, named: true })
        }
        Expr::Cast { kind: CastKind::Cast | CastKind::DoubleColon, expr, data_type, .. } => {
            narrowing_cast(*expr, data_type)?
        }
        Expr::Cast { .. } => return Err(unsupported("\"TRY_CAST\" is not supported")),
        Expr::TypedString(typed) => narrowing_cast(Expr::Value(typed.value), typed.data_type)?,
        Expr::Interval(interval) => super::intervals::spell_out(interval)?,
        Expr::Value(ast::ValueWithSpan { value: Value::Number(text, _), .. }) => numeral(&text),
        Expr::Value(ast::ValueWithSpan { value: Value::UnicodeStringLiteral(text), .. }) => {
            Expr::value(Value::SingleQuotedString(text))
        }
        Expr::AtTimeZone { timestamp, time_zone } => call("timezone", vec![*time_zone, *timestamp]),
        Expr::UnaryOp { op: UnaryOperator::Minus, expr } if !matches!(*expr, Expr::Value(_)) => {
            call("*", vec![*expr, number("-1")])
        }
        Expr::Substring {
            expr,
            substring_from: Some(from),
            substring_for,
            shorthand: false,
            ..
        } if is_text(&from) => {
            if substring_for.is_some() {
                return Err(unsupported("\"substring\" takes a pattern, or two numbers"));
            }
            call("regexp_substring", vec![*expr, *from])
        }
        // After `FROM`, a text is a pattern.
        Expr::Substring { expr, substring_from, substring_for, special, shorthand } => {
            let may_be_pattern = !shorthand && substring_from.as_deref().is_some_and(is_untyped);
            let count = |count: Box<Expr>| match is_untyped(&count) && !may_be_pattern {
                true => cast(*count, ast::DataType::Int(None)).into(),
                false => count,
            };
            let (substring_from, substring_for) =
                (substring_from.map(count), substring_for.map(count));
            Expr::Substring { expr, substring_from, substring_for, special, shorthand }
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
        Expr::CompoundFieldAccess { access_chain, .. }
            if access_chain.windows(2).any(|pair| pair.iter().all(is_position)) =>
        {
            return Err(unsupported("an array has one dimension, and takes one subscript"));
        }
        Expr::CompoundFieldAccess { root, mut access_chain }
            if matches!(*root, Expr::Nested(_)) =>
        {
            for step in &mut access_chain {
                if let ast::AccessExpr::Dot(Expr::Identifier(field)) = step {
                    let name = Value::SingleQuotedString(name_of(field));
                    *step = ast::AccessExpr::Dot(Expr::value(name));
                }
            }
            Expr::CompoundFieldAccess { root, access_chain }
        }
        // These change no value, but a sort key or a key of groups is no longer the bare name.
        Expr::Collate { expr, collation } if parts_of(&collation) == ["C"] => {
            call(LABEL, vec![*expr])
        }
        Expr::UnaryOp { op: UnaryOperator::Plus, expr: ref value }
            if !matches!(**value, Expr::Value(_)) =>
        {
            call(LABEL, vec![expr])
        }
        Expr::Collate { .. } => return Err(unsupported("\"COLLATE\" can only be \"C\"")),
        // DataFusion takes its pattern for a regular expression.
        Expr::SimilarTo { .. } => {
            return Err(unsupported("\"SIMILAR\" TO is not supported; use LIKE or ~"));
        }
        Expr::Tuple(values) => call("struct", values),
        Expr::Function(ref function) if let Some(time) = statement_time(function) => time.clone(),
        Expr::Function(function) => {
            match with_typed_count(checked(function)?) {
                // DataFusion gives it 64 bits.
                tile if parts_of(&tile.name) == ["ntile"] => {
                    cast(Expr::Function(tile), ast::DataType::Int(None))
                }
                other => super::calls::spell_out(other)?,
            }
        }
        other => other,
    })
}

/// Turns a cast of a list into a list of casts, unless that list is a plain text. A parameter brings a
/// cast of its own, which in `$1::int[]` is followed by another.
#[recursive::recursive]
fn cast_by_items(array: &mut Expr) -> Result<()> {
    let Expr::Cast { expr: list, data_type: ast::DataType::Array(SquareBracket(to, _)), .. } =
        array
    else {
        return Ok(());
    };
    while let Expr::Nested(inner) = &**list {
        *list = inner.clone();
    }
    cast_by_items(list)?;
    let cast = |item: Expr, to: &ast::DataType| written_cast(item, to.clone());
    let items = match &**list {
        Expr::Array(items) => items.elem.clone(),
        Expr::Cast {
            expr: text, data_type: ast::DataType::Array(SquareBracket(from, _)), ..
        } if let Expr::Value(constant) = &**text
            && let Value::SingleQuotedString(items) = &constant.value =>
        {
            let [from_type, to_type] = [&**from, &**to].map(|it| crate::types::named(it).ok());
            let is_integer = |of: &Option<DataType>| of.as_ref().is_some_and(DataType::is_integer);
            // A long list of ids stays one text.
            if from_type == to_type
                || **from == ast::DataType::Text
                || is_integer(&from_type) && is_integer(&to_type)
            {
                *list = text.clone();
                return Ok(());
            }
            let items = crate::text::elements(items).map_err(carry)?;
            items.into_iter().map(|text| cast(element(text), from)).collect()
        }
        _ => return Ok(()),
    };
    let elem = items.into_iter().map(|item| cast(item, to)).collect();
    *array = Expr::Array(ast::Array { elem, named: true });
    Ok(())
}

/// The value that [`crate::with_statement_time`] has put into a call.
fn statement_time(function: &ast::Function) -> Option<&Expr> {
    let FunctionArguments::List(list) = &function.args else { return None };
    let [FunctionArg::Unnamed(FunctionArgExpr::Expr(time))] = &list.args[..] else { return None };
    (parts_of(&function.name).last()? == crate::text::STATEMENT_TIME).then_some(time)
}

/// Whether the step picks from an array. A text in brackets names a field of a record.
fn is_position(step: &ast::AccessExpr) -> bool {
    match step {
        ast::AccessExpr::Subscript(ast::Subscript::Index { index }) => !is_text(index),
        ast::AccessExpr::Subscript(ast::Subscript::Slice { .. }) => true,
        ast::AccessExpr::Dot(_) => false,
    }
}

pub(super) fn is_text(expr: &Expr) -> bool {
    matches!(expr, Expr::Value(constant) if constant.clone().into_string().is_some())
}

/// Whether it is a quoted constant, or a parameter that may become one.
fn is_untyped(expr: &Expr) -> bool {
    is_text(expr) || matches!(expr, Expr::Value(it) if matches!(it.value, Value::Placeholder(_)))
}

/// An element of an array that was written as a text.
fn element(text: Option<String>) -> Expr {
    Expr::value(text.map_or(Value::Null, Value::SingleQuotedString))
}

fn is_time(data_type: &ast::DataType) -> bool {
    matches!(data_type, ast::DataType::Date | ast::DataType::Timestamp(..))
}

fn among(expr: Box<Expr>, values: Expr, negated: bool) -> Result<Expr> {
    let in_list = |expr: Box<Expr>, list: Vec<Expr>| match list.is_empty() {
        // The value stays, since it may be the aggregate that makes its query give one row.
        true => Expr::BinaryOp {
            left: Expr::value(Value::Boolean(negated)).into(),
            op: if negated { BinaryOperator::Or } else { BinaryOperator::And },
            right: Expr::IsNull(expr).into(),
        },
        false => Expr::InList { expr, list, negated },
    };
    match values {
        Expr::Array(array) => Ok(in_list(expr, array.elem)),
        Expr::Value(ast::ValueWithSpan { value: Value::SingleQuotedString(array), .. }) => {
            let elements = crate::text::elements(&array).map_err(carry)?;
            Ok(in_list(expr, elements.into_iter().map(element).collect()))
        }
        null @ Expr::Value(ast::ValueWithSpan { value: Value::Null, .. }) => {
            Ok(in_list(expr, vec![null]))
        }
        Expr::Subquery(subquery) => Ok(Expr::InSubquery { expr, subquery, negated }),
        array => Ok(super::calls::among_items(*expr, array, negated)),
    }
}

/// Casts a count or a position that has no type. DataFusion would take it for a text.
fn with_typed_count(mut function: ast::Function) -> ast::Function {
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

fn checked(mut function: ast::Function) -> Result<ast::Function> {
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
    {
        Ok(function)
    } else if function.args == FunctionArguments::None {
        // The parser takes a column called `user` for a function.
        Ok(function)
    } else if crate::Fact::ALL.iter().any(|fact| fact.1 == name) {
        Err(unsupported(format!("\"{name}\" must be a whole column of the outermost SELECT")))
    } else if is_in(UNMERGEABLE) {
        Err(unsupported(format!("the aggregate \"{name}\" is not supported")))
    } else if is_in(UNREPEATABLE) {
        Err(unsupported(format!("\"{name}\" is refused, since no one could repeat the answer")))
    } else {
        let hint = suggestion(&name, FUNCTIONS.names());
        Err(bad_sql(format!("there is no function \"{name}\"{hint}")))
    }
}

/// A cast that also cuts, rounds or checks the value, if the type is narrower than the one that
/// holds it here.
fn narrowing_cast(value: Expr, data_type: ast::DataType) -> Result<Expr> {
    if let ast::DataType::Array(SquareBracket(item, _)) = &data_type
        && narrowing(item).is_some()
    {
        return Err(unsupported(format!("there are no arrays of {item}; use a wider type")));
    }
    let narrowing = narrowing(&data_type);
    let wide = cast(value, data_type);
    Ok(match narrowing {
        Some((name, length)) => call(name, [wide].into_iter().chain(length).collect()),
        None => wide,
    })
}

/// The function that narrows a value to this type, and its second argument.
fn narrowing(data_type: &ast::DataType) -> Option<(&'static str, Option<Expr>)> {
    use ast::{CharacterLength::IntegerLength, DataType::*};
    match data_type {
        SmallInt(_) | Int2(_) => Some(("int2", None)),
        Real | Float4 | Float(ExactNumberInfo::Precision(..=24)) => Some(("float4", None)),
        Varchar(Some(IntegerLength { length, .. }))
        | CharacterVarying(Some(IntegerLength { length, .. }))
        | CharVarying(Some(IntegerLength { length, .. })) => {
            Some(("left", Some(number(&length.to_string()))))
        }
        _ => None,
    }
}

/// Whether it is `NUMERIC` with no digits given.
pub(crate) fn is_any_numeric(data_type: &ast::DataType) -> bool {
    use ast::DataType::{Dec, Decimal, Numeric};
    matches!(data_type, Numeric(digits) | Decimal(digits) | Dec(digits) if *digits == ExactNumberInfo::None)
}

fn written_cast(value: Expr, data_type: ast::DataType) -> Expr {
    Expr::Cast { kind: CastKind::Cast, expr: value.into(), data_type, array: false, format: None }
}

fn cast(value: Expr, data_type: ast::DataType) -> Expr {
    if is_any_numeric(&data_type) {
        return call("numeric", vec![value]);
    }
    if let ast::DataType::Timestamp(Some(places @ ..6), zone) = data_type {
        let step_micros = number(&10_u32.pow(6 - places as u32).to_string());
        let time = cast(value, ast::DataType::Timestamp(None, zone));
        return call("round_timestamp", vec![time, step_micros]);
    }
    call("cast", vec![value, written_cast(Expr::value(Value::Null), data_type)])
}

/// A number without an exponent, or as a double if it is too large or too small for a decimal. One
/// with a point or an exponent is a decimal even if it is whole, so that `n / 1e6` has a fraction.
fn numeral(text: &str) -> Expr {
    let text = text.replace('_', "");
    let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((&text, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let (digits, most) = (format!("{whole}{fraction}"), i64::from(MOST_DIGITS));
    let count = digits.trim_start_matches('0').len() as i64;
    let shift = exponent.parse::<i32>().map(|exponent| i64::from(exponent) - fraction.len() as i64);
    match shift {
        Ok(0) if count <= most && digits == text => number(&text),
        Ok(shift @ 0..) if count + shift <= most => {
            call("numeric", vec![number(&(digits + &"0".repeat(shift as usize)))])
        }
        Ok(shift @ ..0) if count.max(-shift) <= most => number(&text),
        _ if let Some(shorter) = crate::scalar::shortened_decimal(&text) => numeral(&shorter),
        _ => cast(Expr::value(Value::SingleQuotedString(text)), ast::DataType::Float8),
    }
}

pub(crate) fn number(digits: &str) -> Expr {
    Expr::value(Value::Number(digits.into(), false))
}

pub(crate) fn call(name: &str, arguments: Vec<Expr>) -> Expr {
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
