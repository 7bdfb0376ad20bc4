//! The names of a query's output columns, and which column a sort key means.

use std::{cell::LazyCell, collections::BTreeSet, ops::ControlFlow};

use datafusion::{
    error::{DataFusionError, Result},
    sql::sqlparser::ast::{
        self, ExactNumberInfo::Precision, Expr, Ident, OrderByKind, Query, SelectItem, SetExpr,
        VisitorMut,
    },
};

use super::{
    ambiguity::ambiguous,
    name_of, number, parts_of,
    scope::{Column, Scope},
};
use crate::walk::WalkMut;

/// DataFusion wants the columns of a result to have different names. A repeated name gets this
/// mark and a number, which [`shown_name`] takes off.
const REPEAT_MARK: char = '\u{1}';

/// Another name for the column at this position, which is shown as the same.
pub(super) fn marked_name(name: &str, at: usize) -> String {
    format!("{name}{REPEAT_MARK}{at}")
}

/// A column's name as the client sees it.
pub(crate) fn shown_name(name: &str) -> &str {
    name.split(REPEAT_MARK).next().unwrap_or(name)
}

pub(super) fn is_star(item: &SelectItem) -> bool {
    matches!(item, SelectItem::Wildcard(_) | SelectItem::QualifiedWildcard(..))
}

/// `starred` has the names of the columns that the stars among the items stand for, if they are known.
pub(crate) fn name_columns(items: &mut [SelectItem], starred: Option<&[String]>) {
    name_columns_in(items, starred, &Scope::new(&|_| None));
}

pub(super) fn name_columns_in(items: &mut [SelectItem], starred: Option<&[String]>, scope: &Scope) {
    let has_star = items.iter().any(is_star);
    let may_be_starred = |name: &String| has_star && starred.is_none_or(|all| all.contains(name));
    let mut taken = BTreeSet::new();
    for (at, item) in items.iter_mut().enumerate() {
        let is_named = matches!(item, SelectItem::ExprWithAlias { .. });
        let (expr, mut name, is_bare) = match item {
            SelectItem::ExprWithAlias { expr, alias } => (&*expr, name_of(alias), false),
            SelectItem::UnnamedExpr(expr) => {
                let is_bare = matches!(expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_));
                (&*expr, column_name(expr, scope), is_bare)
            }
            _ => continue,
        };
        let is_starred = !is_named && may_be_starred(&name) && (is_bare || starred.is_some());
        if !taken.insert(name.clone()) || is_starred {
            name = marked_name(&name, at);
        } else if is_bare {
            continue;
        }
        *item =
            SelectItem::ExprWithAlias { expr: expr.clone(), alias: Ident::with_quote('"', name) };
    }
}

/// The name that PostgreSQL gives a column: one that is found in the expression, or else that of its form.
pub(super) fn column_name(expr: &Expr, scope: &Scope) -> String {
    own_name(expr, scope).unwrap_or_else(|| form_name(expr))
}

fn form_name(expr: &Expr) -> String {
    match expr {
        Expr::Nested(inner) | Expr::Collate { expr: inner, .. } => form_name(inner),
        Expr::Cast { data_type, .. } => type_name(data_type),
        Expr::TypedString(typed) => type_name(&typed.data_type),
        Expr::Case { .. } => "case".into(),
        Expr::Interval(_) => "interval".into(),
        _ => "?column?".into(),
    }
}

/// PostgreSQL's own name for a type, or for that of an array's elements.
fn type_name(data_type: &ast::DataType) -> String {
    let written = data_type.to_string().to_lowercase();
    match written.split(['(', ' ', '[']).next().unwrap_or_default() {
        "smallint" => "int2",
        "int" | "integer" => "int4",
        "bigint" => "int8",
        "real" => "float4",
        _ if matches!(data_type, ast::DataType::Float(Precision(..=24))) => "float4",
        "double" | "float" => "float8",
        "decimal" | "dec" => "numeric",
        "boolean" => "bool",
        "character" | "char" if written.contains("varying") => "varchar",
        "timestamp" if written.contains("with time zone") => "timestamptz",
        other => other,
    }
    .into()
}

/// The name of a column or a function, which shows through a cast and from the `ELSE` of a `CASE`.
fn own_name(expr: &Expr, scope: &Scope) -> Option<String> {
    Some(match expr {
        Expr::Identifier(name) => name_of(name),
        Expr::CompoundIdentifier(parts) => name_of(parts.last()?),
        Expr::Function(function) => parts_of(&function.name).pop()?,
        Expr::Nested(inner)
        | Expr::Cast { expr: inner, .. }
        | Expr::Collate { expr: inner, .. } => own_name(inner, scope)?,
        Expr::Case { else_result, .. } => own_name(else_result.as_ref()?, scope)?,
        Expr::CompoundFieldAccess { root, access_chain } => {
            let mut fields = access_chain.iter().rev().filter_map(|step| match step {
                ast::AccessExpr::Dot(field) => Some(field),
                ast::AccessExpr::Subscript(_) => None,
            });
            own_name(fields.next().unwrap_or(root), scope)?
        }
        Expr::Subquery(query) => scope.first_name(query)?,
        Expr::Extract { .. } => "extract".into(),
        Expr::Floor { .. } => "floor".into(),
        Expr::Ceil { .. } => "ceil".into(),
        Expr::Substring { shorthand: true, .. } => "substr".into(),
        Expr::Substring { .. } => "substring".into(),
        Expr::Overlay { .. } => "overlay".into(),
        Expr::Position { .. } => "position".into(),
        Expr::Trim { trim_where: Some(ast::TrimWhereField::Leading), .. } => "ltrim".into(),
        Expr::Trim { trim_where: Some(ast::TrimWhereField::Trailing), .. } => "rtrim".into(),
        Expr::Trim { .. } => "btrim".into(),
        Expr::Exists { negated: false, .. } => "exists".into(),
        Expr::Array(_) => "array".into(),
        Expr::Tuple(_) => "row".into(),
        Expr::AtTimeZone { .. } => "timezone".into(),
        _ => return None,
    })
}

/// Parentheses do not make an expression of a name or a position.
pub(super) fn bare_sort_keys(query: &mut Query) {
    let Some(OrderByKind::Expressions(keys)) = query.order_by.as_mut().map(|it| &mut it.kind)
    else {
        return;
    };
    for key in keys {
        while let Expr::Nested(inner) = &key.expr {
            key.expr = (**inner).clone();
        }
    }
}

/// A sort key that repeats an output column's expression means that column.
pub(super) fn number_sort_keys(query: &mut Query) {
    let (SetExpr::Select(select), Some(order)) = (&*query.body, &mut query.order_by) else {
        return;
    };
    let OrderByKind::Expressions(keys) = &mut order.kind else { return };
    for key in
        keys.iter_mut().filter(|key| !matches!(key.expr, Expr::Identifier(_) | Expr::Value(_)))
    {
        let repeats =
            |item: &_| matches!(item, SelectItem::ExprWithAlias { expr, .. } if *expr == key.expr);
        if let Some(at) =
            select.projection.iter().take_while(|item| !is_star(item)).position(repeats)
        {
            key.expr = number(&(at + 1).to_string());
        }
    }
}

/// In `SELECT sum(kwh) AS kwh … ORDER BY max(kwh)`, the last `kwh` is the table's. Only a sort key
/// that is a bare name means the output column.
pub(super) fn qualify_sort_keys(query: &mut Query, scope: &Scope) -> Result<()> {
    let (SetExpr::Select(select), Some(order)) = (&*query.body, &mut query.order_by) else {
        return Ok(());
    };
    let OrderByKind::Expressions(keys) = &mut order.kind else { return Ok(()) };
    let aliases = select.projection.iter().filter_map(|item| match item {
        SelectItem::ExprWithAlias { alias, .. } => Some(name_of(alias)),
        _ => None,
    });
    let mut qualifier = Qualifier {
        aliases: aliases.collect(),
        inputs: LazyCell::new(|| scope.of_from(&select.from).unwrap_or_default()),
        depth: 0,
    };
    let mut computed = keys.iter_mut().filter(|key| !matches!(key.expr, Expr::Identifier(_)));
    computed.try_for_each(|key| key.expr.walk_mut(&mut qualifier)).break_value().map_or(Ok(()), Err)
}

/// Puts the table before each name that is both an output column's and an input's.
struct Qualifier<F> {
    aliases: BTreeSet<String>,
    inputs: LazyCell<Vec<Column>, F>,
    /// How many subqueries lie around the visited node. They have names of their own.
    depth: usize,
}

impl<F: FnOnce() -> Vec<Column>> VisitorMut for Qualifier<F> {
    type Break = DataFusionError;

    fn pre_visit_query(&mut self, _: &mut Query) -> ControlFlow<Self::Break> {
        self.depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<Self::Break> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Self::Break> {
        if let Expr::Identifier(name) = expr
            && let name = name_of(name)
            && self.depth == 0
            && self.aliases.contains(&name)
        {
            match self.inputs.iter().filter(|input| input.name == name).collect::<Vec<_>>()[..] {
                [] => {}
                [input] if input.table.is_some() => *expr = input.reference(),
                _ => return ControlFlow::Break(ambiguous(&name)),
            }
        }
        ControlFlow::Continue(())
    }
}
