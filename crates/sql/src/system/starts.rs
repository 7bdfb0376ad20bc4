//! Follows the lists that PostgreSQL counts from 0 through the scopes of a query, by their names and positions.

use std::rc::Rc;

use datafusion::{
    error::Result,
    sql::sqlparser::ast::{
        AccessExpr, DataType, Expr, FunctionArguments, Ident, JoinConstraint, Query, Select,
        SelectItem, SelectItemQualifiedWildcardKind, SetExpr, Subscript, TableAlias, TableFactor,
        TableWithJoins,
    },
};

use crate::{
    error::unsupported,
    syntax::{Tables, constraint, name_of, output_name, parts_of, plain_arguments, shown_name},
};

/// Where a list may begin, as a set of the next two bits. It is empty for a value that is not known to be a list.
type Starts = u8;
const AT_ZERO: Starts = 1;
const AT_ONE: Starts = 2;

/// The columns of `pg_index` that begin at 0.
const VECTORS: [&str; 4] = ["indkey", "indoption", "indcollation", "indclass"];

#[derive(Clone, Default)]
struct Column {
    table: Option<String>,
    name: String,
    starts: Starts,
    /// Whether `USING` has merged it with another, so that only its table's name leads to it.
    is_merged: bool,
}

/// The names that one place of a query can use. Later ones hide earlier ones.
#[derive(Clone)]
pub(super) struct Sight<'a> {
    tables: Tables<'a>,
    /// The columns of each query of a `WITH`.
    queries: Vec<(String, Rc<[Column]>)>,
    /// Those of each `FROM`.
    rows: Vec<Rc<[Column]>>,
}

impl<'a> Sight<'a> {
    pub(super) fn new(tables: Tables<'a>) -> Self {
        Self { tables, queries: Vec::new(), rows: Vec::new() }
    }

    pub(super) fn with_queries_of(&self, query: &Query) -> Self {
        let mut inner = self.clone();
        for named in query.with.iter().flat_map(|with| &with.cte_tables) {
            let columns = renamed(inner.of_query(&named.query), Some(&named.alias));
            inner.queries.push((name_of(&named.alias.name), columns.into()));
        }
        inner
    }

    pub(super) fn with_rows_of(&self, select: &Select) -> Self {
        let mut columns = Vec::new();
        for item in &select.from {
            columns.extend(self.with_rows(&columns).of_joins(item));
        }
        self.with_rows(&columns)
    }

    fn with_rows(&self, columns: &[Column]) -> Self {
        let mut inner = self.clone();
        inner.rows.push(columns.into());
        inner
    }

    pub(super) fn begins_at_zero(&self, list: &Expr) -> Result<bool> {
        match self.starts(list) {
            AT_ZERO => Ok(true),
            0 | AT_ONE => Ok(false),
            _ => Err(unsupported(format!(
                "{list} may be the columns of an index, which are counted from 0, or another array"
            ))),
        }
    }

    #[recursive::recursive]
    fn starts(&self, list: &Expr) -> Starts {
        let any = |all: Vec<&Expr>| all.into_iter().fold(0, |so_far, it| so_far | self.starts(it));
        match list {
            Expr::Identifier(name) => self.named(&[name]),
            Expr::CompoundIdentifier(parts) => self.named(&Vec::from_iter(parts)),
            Expr::CompoundFieldAccess { root, access_chain } => match access_chain.last() {
                None => self.starts(root),
                Some(AccessExpr::Subscript(Subscript::Slice { .. })) => AT_ONE,
                Some(_) => {
                    let steps = access_chain.iter().map(|step| match step {
                        AccessExpr::Dot(name) => identifier(name),
                        AccessExpr::Subscript(_) => None,
                    });
                    let parts: Option<Vec<_>> =
                        [identifier(root)].into_iter().chain(steps).collect();
                    parts.map_or(0, |parts| self.named(&parts))
                }
            },
            Expr::Nested(inner) | Expr::Cast { expr: inner, data_type: DataType::Array(_), .. } => {
                self.starts(inner)
            }
            Expr::Subquery(query) => self.of_query(query).first().map_or(0, |it| it.starts),
            Expr::Case { conditions, else_result, .. } => {
                any(conditions.iter().map(|it| &it.result).chain(else_result.as_deref()).collect())
            }
            Expr::Array(_) => AT_ONE,
            _ => match called(list) {
                Some((name, values)) if name == "coalesce" => any(values),
                Some((name, _)) if name == "array_agg" || name == "string_to_array" => AT_ONE,
                _ => 0,
            },
        }
    }

    /// That of the innermost column with a name, before which that of its table may stand.
    fn named(&self, parts: &[&Ident]) -> Starts {
        let mut parts = parts.iter().rev().map(|it| name_of(it));
        let (name, table) = (parts.next(), parts.next());
        let mut all = self.rows.iter().rev().flat_map(|columns| columns.iter());
        let found = all.find(|it| it.is_among(table.as_ref()) && Some(&it.name) == name.as_ref());
        found.map_or(0, |it| it.starts)
    }

    fn of_query(&self, query: &Query) -> Vec<Column> {
        self.with_queries_of(query).of_body(&query.body)
    }

    #[recursive::recursive]
    fn of_body(&self, body: &SetExpr) -> Vec<Column> {
        match body {
            SetExpr::Select(select) => {
                let inner = self.with_rows_of(select);
                select.projection.iter().flat_map(|item| inner.of_item(item)).collect()
            }
            SetExpr::Query(query) => self.of_query(query),
            SetExpr::SetOperation { left, right, .. } => {
                let mut columns = self.of_body(left);
                columns
                    .iter_mut()
                    .zip(self.of_body(right))
                    .for_each(|(it, other)| it.starts |= other.starts);
                columns
            }
            SetExpr::Values(values) => {
                let column = |at| Column {
                    name: format!("column{}", at + 1),
                    starts: values
                        .rows
                        .iter()
                        .filter_map(|row| row.get(at))
                        .fold(0, |so_far, it| so_far | self.starts(it)),
                    ..Column::default()
                };
                (0..values.rows.first().map_or(0, |row| row.len())).map(column).collect()
            }
            _ => Vec::new(),
        }
    }

    fn of_item(&self, item: &SelectItem) -> Vec<Column> {
        let output = |name: &str, starts| Column {
            name: shown_name(name).into(),
            starts,
            ..Column::default()
        };
        let table = match item {
            SelectItem::ExprWithAlias { expr, alias } => {
                return vec![output(&name_of(alias), self.starts(expr))];
            }
            SelectItem::UnnamedExpr(expr) => {
                return vec![output(&output_name(item).unwrap_or_default(), self.starts(expr))];
            }
            SelectItem::Wildcard(_) => None,
            SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(name), _) => {
                parts_of(name).pop()
            }
            _ => return vec![Column::default()],
        };
        let rows = self.rows.last().into_iter().flat_map(|columns| columns.iter());
        rows.filter(|it| it.is_among(table.as_ref()))
            .map(|it| output(&it.name, it.starts))
            .collect()
    }

    /// The columns that a join's sides share come first.
    #[recursive::recursive]
    fn of_joins(&self, from: &TableWithJoins) -> Vec<Column> {
        let mut columns = self.of_table(&from.relation);
        for join in &from.joins {
            let right = self.with_rows(&columns).of_table(&join.relation);
            let shared: Vec<_> = match constraint(join) {
                Some(JoinConstraint::Using(names)) => names.iter().flat_map(parts_of).collect(),
                Some(JoinConstraint::Natural) => {
                    let names = columns.iter().filter(|it| !it.is_merged).map(|it| it.name.clone());
                    names.filter(|name| right.iter().any(|it| it.name == *name)).collect()
                }
                _ => Vec::new(),
            };
            columns.extend(right);
            for name in shared.into_iter().rev() {
                let mut starts = 0;
                for side in columns.iter_mut().filter(|it| !it.is_merged && it.name == name) {
                    (side.is_merged, starts) = (true, starts | side.starts);
                }
                columns.insert(0, Column { name, starts, ..Column::default() });
            }
        }
        columns
    }

    fn of_table(&self, table: &TableFactor) -> Vec<Column> {
        let (columns, alias) = match table {
            TableFactor::Table { name, alias, args: None, .. } => {
                let parts = parts_of(name);
                let column = |name: String| {
                    let starts = if VECTORS.contains(&&*name) { AT_ZERO } else { AT_ONE };
                    Column { table: parts.last().cloned(), name, starts, is_merged: false }
                };
                let columns = match self.queries.iter().rfind(|(own, _)| parts == [own.as_str()]) {
                    Some((_, columns)) => columns.to_vec(),
                    None => (self.tables)(name).into_iter().flatten().map(column).collect(),
                };
                (columns, alias)
            }
            TableFactor::Derived { subquery, alias, .. } => (self.of_query(subquery), alias),
            TableFactor::NestedJoin { table_with_joins, alias } => {
                (self.of_joins(table_with_joins), alias)
            }
            TableFactor::Table { alias, .. }
            | TableFactor::Function { alias, .. }
            | TableFactor::UNNEST { alias, .. } => (vec![Column::default()], alias),
            _ => return Vec::new(),
        };
        renamed(columns, alias.as_ref())
    }
}

impl Column {
    /// Whether `table.*` has it, or else a bare `*`.
    fn is_among(&self, table: Option<&String>) -> bool {
        table.map_or(!self.is_merged, |table| self.table.as_ref() == Some(table))
    }
}

fn renamed(mut columns: Vec<Column>, alias: Option<&TableAlias>) -> Vec<Column> {
    let Some(alias) = alias else { return columns };
    columns.retain(|it| !it.is_merged);
    columns.resize(columns.len().max(alias.columns.len()), Column::default());
    columns.iter_mut().for_each(|it| it.table = Some(name_of(&alias.name)));
    columns.iter_mut().zip(&alias.columns).for_each(|(it, given)| it.name = name_of(&given.name));
    columns
}

fn identifier(expr: &Expr) -> Option<&Ident> {
    match expr {
        Expr::Identifier(name) => Some(name),
        _ => None,
    }
}

/// The name and the arguments of a call.
pub(super) fn called(expr: &Expr) -> Option<(String, Vec<&Expr>)> {
    let Expr::Function(call) = expr else { return None };
    let FunctionArguments::List(list) = &call.args else { return None };
    Some((parts_of(&call.name).pop()?, plain_arguments(&list.args)?))
}
