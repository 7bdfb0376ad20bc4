//! Writes out the functions, casts and operators that only catalog queries use.

use std::{collections::HashMap, ops::ControlFlow, sync::LazyLock};

use datafusion::{
    error::{DataFusionError, Result},
    sql::sqlparser::ast::{
        self, BinaryOperator, DataType, Expr, FunctionArg::Unnamed,
        FunctionArgExpr::Expr as Argument, FunctionArguments, Query, Value, VisitorMut,
    },
};
use tallyfold_model::Catalog;

use super::{Fact, System, empty, lists, signals, tables};
use crate::{
    bind,
    error::carry,
    quoted,
    syntax::{self, name_of, number, parts_of, sql_of},
    walk::{WalkMut, walk_expressions_mut},
};

/// What each function stands for.
static FUNCTIONS: LazyLock<HashMap<&str, String>> = LazyLock::new(|| {
    let definitions = tables::definitions("CREATE FUNCTION ").map(|(name, is)| (name, is.into()));
    let version = format!("'PostgreSQL 14.0 (Tallyfold {})'", env!("CARGO_PKG_VERSION"));
    let facts = Fact::ALL.map(|(_, name, to)| (name, format!("current_setting('{name}')::{to}")));
    definitions.chain(facts).chain([("version", version)]).collect()
});

pub(super) fn is_function(name: &str) -> bool {
    name == "current_setting" || FUNCTIONS.contains_key(name)
}

pub(super) fn respell(query: &mut Query, catalog: &Catalog, system: &System) -> Result<()> {
    if let ast::SetExpr::Select(select) = &mut *query.body {
        for item in &mut select.projection {
            if let ast::SelectItem::ExprWithAlias { expr, .. } = item {
                show_name(expr)?;
            }
        }
    }
    let mut respeller = Respeller { catalog, system };
    query.walk_mut(&mut respeller).break_value().map_or(Ok(()), Err)?;
    // The lists come last, since they may be too long to be written out and read again.
    let _ = walk_expressions_mut(query, |expr| {
        if let Expr::Function(ast::Function { name, args: FunctionArguments::List(list), .. }) =
            expr
            && let [Unnamed(Argument(list)), Unnamed(Argument(key))] = &list.args[..]
            && parts_of(name) == ["listed"]
            && let Some(list) = text_of(list)
            && let Some(call) = lists::look_up(list, key.clone(), catalog, system)
        {
            *expr = call;
        }
        ControlFlow::<()>::Continue(())
    });
    Ok(())
}

/// If the value is a `regclass` or a `regtype`, puts the name that PostgreSQL shows in the place of the id.
/// The options of an index are shown as its `int2vector` is.
fn show_name(value: &mut Expr) -> Result<()> {
    let of_type = match &mut *value {
        Expr::Nested(inner) => return show_name(inner),
        Expr::Cast { data_type, .. } => data_type.to_string(),
        Expr::Function(call) => call.name.to_string(),
        Expr::CompoundIdentifier(parts)
            if parts.last().is_some_and(|it| name_of(it) == "indoption") =>
        {
            let vector = format!("array_to_string({}, ' ')", sql_of(value));
            return syntax::parse_expr(&vector).map(|text| *value = text);
        }
        _ => return Ok(()),
    };
    let template = match of_type.to_lowercase().trim_start_matches("pg_catalog.") {
        "regclass" | "to_regclass" => {
            "CASE WHEN $1 = 0 THEN '-' ELSE coalesce(listed('relation names', $1::TEXT), $1::TEXT) END"
        }
        "regnamespace" => "listed('schema names', $1::TEXT)",
        "regtype" | "to_regtype" => "format_type($1, -1)",
        _ => return Ok(()),
    };
    let text = bind(template, &[format!("({})::BIGINT", sql_of(value))]).map_err(carry)?;
    syntax::parse_expr(&text).map(|name| *value = name)
}

struct Respeller<'a> {
    catalog: &'a Catalog,
    system: &'a System,
}

impl VisitorMut for Respeller<'_> {
    type Break = DataFusionError;

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Self::Break> {
        let Expr::Cast { expr: value, data_type, .. } = expr else {
            return ControlFlow::Continue(());
        };
        match data_type.to_string().to_lowercase().trim_start_matches("pg_catalog.") {
            "text" | "name" | "varchar" | "character varying" => syntax::flow(show_name(value)),
            _ => ControlFlow::Continue(()),
        }
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Self::Break> {
        let respelt = self.expr(std::mem::replace(expr, Expr::value(Value::Null)));
        respelt.map(|new| *expr = new).map_or_else(ControlFlow::Break, ControlFlow::Continue)
    }
}

pub(super) fn text_of(expr: &Expr) -> Option<&str> {
    match expr {
        Expr::Value(ast::ValueWithSpan { value: Value::SingleQuotedString(text), .. }) => {
            Some(text)
        }
        Expr::Nested(inner) | Expr::Cast { expr: inner, .. } => text_of(inner),
        _ => None,
    }
}

fn orders_by_bytes(collation: &ast::ObjectName) -> bool {
    parts_of(collation)
        .last()
        .is_some_and(|it| ["C", "POSIX", "default", "ucs_basic"].contains(&&**it))
}

/// Whether an array's items have one of the types of the catalog's own lists, which need no cast.
fn are_of_catalog(items: &ast::ArrayElemTypeDef) -> bool {
    use DataType::{Char, Custom, Int2, Regclass, SmallInt, Text, Varchar};
    matches!(items, ast::ArrayElemTypeDef::SquareBracket(item, _)
        if matches!(**item, Custom(..) | Regclass | Text | Varchar(None) | Char(None) | Int2(_) | SmallInt(_)))
}

/// Whether the cast is of a written list to integers, and that list has anything else.
fn may_round(list: &Expr, items: &ast::ArrayElemTypeDef) -> bool {
    let (Expr::Array(list), ast::ArrayElemTypeDef::SquareBracket(item, _)) = (list, items) else {
        return false;
    };
    let item = item.to_string().to_lowercase();
    ["int2", "int4", "int8", "smallint"].contains(&item.trim_start_matches("pg_catalog."))
        && list.elem.iter().any(|it| it.to_string().parse::<i16>().is_err())
}

fn names_function(expr: &Expr) -> bool {
    let column = match expr {
        Expr::Identifier(name) => Some(name),
        Expr::CompoundIdentifier(parts) => parts.last(),
        _ => None,
    };
    column.is_some_and(|name| ["typinput", "typreceive", "typsend"].contains(&&*name_of(name)))
}

/// DataFusion runs a subquery for each row only if it is an aggregate. One that looks a value up in
/// the catalog finds one row at most, and so `max` changes nothing.
fn aggregate_lookup(lookup: &mut Query) {
    let (ast::SetExpr::Select(select), None) = (&mut *lookup.body, &lookup.order_by) else {
        return;
    };
    // A default that is found says as much, and DataFusion takes no condition on the outer row alone.
    if select.from.iter().any(|from| from.relation.to_string().contains("pg_attrdef")) {
        let _ = walk_expressions_mut(&mut select.selection, |expr| {
            if matches!(expr, Expr::CompoundIdentifier(parts) if parts.last().is_some_and(|it| name_of(it) == "atthasdef"))
            {
                *expr = Expr::value(Value::Boolean(true));
            }
            ControlFlow::<()>::Continue(())
        });
    }
    let reads_catalog = select.from.iter().any(|from| from.relation.to_string().starts_with("pg_"));
    if reads_catalog
        && select.selection.is_some()
        && !empty::aggregate_nothing(&mut select.projection.clone())
        && let [ast::SelectItem::ExprWithAlias { expr, .. }] = &mut select.projection[..]
    {
        *expr = syntax::call("max", vec![expr.clone()]);
    }
}

impl Respeller<'_> {
    fn expr(&mut self, expr: Expr) -> Result<Expr> {
        Ok(match expr {
            Expr::Function(ref call) => {
                let arguments = match &call.args {
                    FunctionArguments::List(list) => list.args.as_slice(),
                    _ => &[],
                };
                self.call(&parts_of(&call.name).pop().unwrap_or_default(), arguments)?
                    .unwrap_or(expr)
            }
            Expr::Identifier(ref name)
                if name_of(name).starts_with("current_")
                    || name.quote_style.is_none()
                        && ["user", "session_user"].contains(&&*name_of(name)) =>
            {
                self.call(&name_of(name), &[])?.unwrap_or(expr)
            }
            Expr::Subquery(mut lookup) => {
                aggregate_lookup(&mut lookup);
                Expr::Subquery(lookup)
            }
            Expr::Collate { expr, collation } if orders_by_bytes(&collation) => *expr,
            Expr::BinaryOp { left, op: BinaryOperator::PGCustomBinaryOperator(name), right } => {
                let op = match name.last().map(String::as_str) {
                    Some("~") => BinaryOperator::PGRegexMatch,
                    Some("!~") => BinaryOperator::PGRegexNotMatch,
                    Some("=") => BinaryOperator::Eq,
                    _ => BinaryOperator::PGCustomBinaryOperator(name),
                };
                Expr::BinaryOp { left, op, right }
            }
            // A column that names a function is text here, and PostgreSQL writes the id 0 as `-`.
            Expr::BinaryOp { left, op, right }
                if names_function(&left) && *right == number("0") =>
            {
                Expr::BinaryOp { left, op, right: syntax::parse_expr("'-'")?.into() }
            }
            Expr::Cast { expr, data_type: DataType::Array(items), .. }
                if are_of_catalog(&items) && !may_round(&expr, &items) =>
            {
                *expr
            }
            Expr::Cast { expr, data_type: DataType::Char(None), .. } => self.cast(*expr, "char")?,
            Expr::Cast { expr, data_type: DataType::Regclass, .. } => {
                self.cast(*expr, "regclass")?
            }
            Expr::Cast { expr, data_type: DataType::Custom(name, modifiers), .. } => {
                let mut to = parts_of(&name).pop().unwrap_or_default();
                if !modifiers.is_empty() {
                    to += &format!("({})", modifiers.join(","));
                }
                self.cast(*expr, &to)?
            }
            // Tools take the search path apart with arrays.
            Expr::InSubquery { expr, subquery, negated }
                if let Some((_, path)) =
                    self.system.settings.iter().find(|it| it.0 == "search_path")
                    && subquery
                        .to_string()
                        .contains(&format!("string_to_array({}, ',')", quoted(path))) =>
            {
                let listed = self.catalog.listed_schemas().into_iter().chain([""]);
                let list = listed.map(|it| Expr::value(Value::SingleQuotedString(it.into())));
                Expr::InList { expr, list: list.collect(), negated }
            }
            other => other,
        })
    }

    fn call(&mut self, name: &str, arguments: &[ast::FunctionArg]) -> Result<Option<Expr>> {
        if signals::is_signal(name) {
            return Err(signals::misplaced(name));
        }
        if let ("current_setting", [Unnamed(Argument(name)), ..]) = (name, arguments)
            && let Some(name) = text_of(name)
        {
            let found = self.system.settings.iter().find(|(it, _)| it.eq_ignore_ascii_case(name));
            let value = found.map_or("NULL::TEXT".into(), |(_, value)| quoted(value));
            return self.written(&value, &[]).map(Some);
        }
        let mut arguments: Vec<_> =
            arguments.iter().map(|it| format!("({})", sql_of(it))).collect();
        if name.ends_with("_privilege") {
            // There is only one role, so it need not be named.
            arguments.drain(..arguments.len().saturating_sub(2));
        }
        if name == "pg_get_indexdef" && arguments.len() == 1 {
            arguments.push("0".into());
        }
        if let ("_pg_expandarray", [list]) = (name, &arguments[..]) {
            return self
                .written(&format!("unnest{}", list.replace("indkey", "indkey_expanded")), &[])
                .map(Some);
        }
        if name == "current_schemas" {
            let implicit = self.catalog.temporary_schema().into_iter().chain(["pg_catalog"]);
            let all =
                implicit.filter(|_| arguments == ["(true)"]).chain(self.catalog.listed_schemas());
            return self
                .written(&format!("ARRAY[{}]", Vec::from_iter(all.map(quoted)).join(", ")), &[])
                .map(Some);
        }
        FUNCTIONS.get(name).map(|body| self.written(&format!("({body})"), &arguments)).transpose()
    }

    fn written(&mut self, template: &str, arguments: &[String]) -> Result<Expr> {
        let text = bind(template, arguments).map_err(carry)?;
        let mut expr = syntax::parse_expr(&text)?;
        expr.walk_mut(self).break_value().map_or(Ok(expr), Err)
    }

    /// An object's id is a plain number here, whichever of PostgreSQL's types it is said to have.
    fn cast(&mut self, value: Expr, to: &str) -> Result<Expr> {
        let template = match (to, text_of(&value)) {
            ("regclass", Some(name)) if name.parse::<u32>().is_err() => {
                return Ok(number(&tables::oid_of(name, self.catalog, self.system)?.to_string()));
            }
            ("regclass", None) => {
                // It is a name or an id. A name that is not listed is left to fail in the cast.
                "coalesce(to_regclass($1::TEXT)::BIGINT::TEXT, $1::TEXT)::BIGINT".into()
            }
            ("regproc", Some(_)) => "replace($1, 'pg_catalog.', '')".into(),
            ("regnamespace", Some(_)) => "to_regnamespace($1)".into(),
            ("regtype", Some(_)) => "to_regtype($1)".into(),
            ("name" | "bpchar", _) => "$1::TEXT".into(),
            ("char", _) => "$1::VARCHAR(1)".into(),
            _ if to == "oid" || to.starts_with("reg") => "$1::BIGINT".into(),
            ("text" | "varchar" | "bool" | "int2" | "int4" | "int8", _) => format!("$1::{to}"),
            _ => return Err(crate::error::unsupported(format!("there is no type \"{to}\""))),
        };
        self.written(&template, &[format!("({})", sql_of(&value))])
    }
}
