//! The columns that a `FROM` clause offers, worked out from the syntax tree.
//!
//! DataFusion resolves names itself. It differs from PostgreSQL in the columns of `*` and in the
//! names inside sort keys, and those are spelled out for it from what is found here.

use std::collections::{BTreeSet, VecDeque};

use datafusion::sql::sqlparser::ast::{
    Expr, Ident, JoinConstraint, ObjectName, Query, Select, SelectItem,
    SelectItemQualifiedWildcardKind, SetExpr, TableAlias, TableFactor, TableWithJoins,
};

use super::{
    called,
    columns::{column_name, is_star},
    joins::constraint,
    limits::MOST_COLUMNS,
    name_of, parts_of, shown_name,
};

/// The names of the columns of a table or a view, if there is one of that name.
pub(crate) type Tables<'a> = &'a dyn Fn(&ObjectName) -> Option<Vec<String>>;

#[derive(Clone)]
pub(super) struct Column {
    pub(super) table: Option<Ident>,
    pub(super) name: String,
}

impl Column {
    /// An expression that names it, with its table if that has a name.
    pub(super) fn reference(&self) -> Expr {
        let name = Ident::with_quote('"', &self.name);
        match &self.table {
            Some(table) => Expr::CompoundIdentifier(vec![table.clone(), name]),
            None => Expr::Identifier(name),
        }
    }
}

/// The tables in sight at one place of a statement. Wherever a method gives `None`, the columns are
/// not known, mostly because the statement has a mistake that DataFusion will report.
#[derive(Clone)]
pub(super) struct Scope<'a> {
    tables: Tables<'a>,
    /// The queries of the `WITH` clauses, the innermost last, each with its columns.
    ctes: Vec<(String, Option<Vec<String>>)>,
    /// For each query around this place: how many CTEs were in sight before it, and those of its
    /// own that have not been visited yet.
    queries: Vec<(usize, VecDeque<TableAlias>)>,
}

impl<'a> Scope<'a> {
    pub(super) fn new(tables: Tables<'a>) -> Self {
        Self { tables, ctes: Vec::new(), queries: Vec::new() }
    }

    pub(super) fn enter(&mut self, query: &Query) {
        let ctes = query.with.iter().flat_map(|with| &with.cte_tables);
        self.queries.push((self.ctes.len(), ctes.map(|cte| cte.alias.clone()).collect()));
        // A recursive query is in sight within itself, with the columns of its first term.
        for cte in query.with.iter().filter(|with| with.recursive).flat_map(|it| &it.cte_tables) {
            let columns = listed_names(&cte.alias).or_else(|| self.of_query(&cte.query));
            self.ctes.push((name_of(&cte.alias.name), columns));
        }
    }

    /// A visitor comes to a query's CTEs before any other of its subqueries. So the query that is
    /// left is a CTE if the one around it still has any to be visited.
    pub(super) fn leave(&mut self, query: &Query) {
        let (outer_ctes, _) = self.queries.pop().expect("the query was entered");
        let alias = self.queries.last_mut().and_then(|(_, waiting)| waiting.pop_front());
        let cte = alias.map(|alias| {
            (name_of(&alias.name), listed_names(&alias).or_else(|| self.of_body(&query.body)))
        });
        self.ctes.truncate(outer_ctes);
        self.ctes.extend(cte);
    }

    /// The columns of `SELECT *`, in their order.
    pub(super) fn of_from(&self, from: &[TableWithJoins]) -> Option<Vec<Column>> {
        Some(from.iter().map(|item| self.of_joins(item)).collect::<Option<Vec<_>>>()?.concat())
    }

    /// The columns of a `FROM` whose names other columns of the same subquery have too.
    pub(super) fn twins(&self, from: &[TableWithJoins]) -> Vec<Column> {
        let joined = from.iter().flat_map(|item| &item.joins).map(|join| &join.relation);
        let mut twins = Vec::new();
        for table in from.iter().map(|item| &item.relation).chain(joined) {
            let columns = match table {
                TableFactor::NestedJoin { table_with_joins, alias: None } => {
                    twins.extend(self.twins(std::slice::from_ref(table_with_joins)));
                    continue;
                }
                // A table or a view has none.
                TableFactor::Table { name, .. } if self.cte(name).is_none() => continue,
                _ => self.of_table(table).unwrap_or_default(),
            };
            let mut seen = BTreeSet::new();
            let shown =
                columns.into_iter().map(|it| Column { name: shown_name(&it.name).into(), ..it });
            twins.extend(shown.filter(|it| !seen.insert(it.name.clone())));
        }
        twins
    }

    /// The names of the columns that the `*` and `t.*` of a `SELECT` stand for.
    pub(super) fn of_stars(&self, select: &Select) -> Option<Vec<String>> {
        let mut columns = Vec::new();
        for item in select.projection.iter().filter(|item| is_star(item)) {
            let SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(name), _) =
                item
            else {
                columns.extend(self.of_from(&select.from)?);
                continue;
            };
            columns.extend(self.of_table(table_called(&select.from, &parts_of(name).pop()?)?)?);
        }
        Some(columns.into_iter().map(|column| column.name).collect())
    }

    /// The columns that a join's sides share come first, and once.
    #[recursive::recursive]
    fn of_joins(&self, from: &TableWithJoins) -> Option<Vec<Column>> {
        let mut left = self.of_table(&from.relation)?;
        for join in &from.joins {
            let mut right = self.of_table(&join.relation)?;
            let shared: Vec<_> = match constraint(join) {
                Some(JoinConstraint::Using(names)) => names.iter().flat_map(parts_of).collect(),
                Some(JoinConstraint::Natural) => {
                    let names = left.iter().map(|column| column.name.clone());
                    names.filter(|name| right.iter().any(|other| other.name == *name)).collect()
                }
                _ => Vec::new(),
            };
            let mut columns = Vec::new();
            for name in shared {
                columns.push(left.remove(left.iter().position(|column| column.name == name)?));
                right.retain(|column| column.name != name);
            }
            left = [columns, left, right].concat();
        }
        Some(left)
    }

    pub(super) fn of_table(&self, table: &TableFactor) -> Option<Vec<Column>> {
        let (alias, names) = match table {
            TableFactor::NestedJoin { table_with_joins, alias: None } => {
                return self.of_joins(table_with_joins);
            }
            TableFactor::NestedJoin { table_with_joins, alias } => {
                let columns = self.of_joins(table_with_joins)?;
                (alias, Some(columns.into_iter().map(|column| column.name).collect()))
            }
            TableFactor::Table { name, alias, args: None, .. } => (alias, self.of_name(name)),
            TableFactor::Table { name, alias: None, .. }
            | TableFactor::Function { name, alias: None, .. } => {
                return Some(vec![Column { table: None, name: parts_of(name).pop()? }]);
            }
            TableFactor::UNNEST { alias, array_exprs, .. } => {
                let own = alias.as_ref().filter(|_| array_exprs.len() == 1);
                let name = own.map_or("unnest".into(), |alias| name_of(&alias.name));
                (alias, Some(vec![name; array_exprs.len()]))
            }
            TableFactor::Table { alias, .. } | TableFactor::Function { alias, .. } => (alias, None),
            TableFactor::Derived { subquery, alias, .. } => (alias, self.of_query(subquery)),
            _ => return None,
        };
        let table = alias.as_ref().map(|alias| &alias.name).or(called(table));
        let names = alias.as_ref().and_then(listed_names).or(names)?;
        Some(names.into_iter().map(|name| Column { table: table.cloned(), name }).collect())
    }

    fn of_name(&self, name: &ObjectName) -> Option<Vec<String>> {
        self.cte(name).map_or_else(|| (self.tables)(name), Clone::clone)
    }

    /// The columns of each table of a `FROM`, shared or not, and whether that is a table or a view
    /// under its own name.
    #[recursive::recursive]
    pub(super) fn of_each_table(&self, from: &[TableWithJoins]) -> Vec<(Column, bool)> {
        let joined = from.iter().flat_map(|item| &item.joins).map(|join| &join.relation);
        let tables = from.iter().map(|item| &item.relation).chain(joined);
        let columns = tables.flat_map(|table| {
            let has_own_name = match table {
                TableFactor::NestedJoin { table_with_joins, alias: None } => {
                    return self.of_each_table(std::slice::from_ref(table_with_joins));
                }
                TableFactor::Table { name, alias: None, .. } => self.cte(name).is_none(),
                _ => false,
            };
            self.of_table(table).into_iter().flatten().map(|it| (it, has_own_name)).collect()
        });
        columns.collect()
    }

    pub(super) fn has_cte(&self, name: &str) -> bool {
        self.ctes.iter().any(|(cte, _)| cte == name)
    }

    /// The columns of the query of a `WITH` that has this name, if there is one.
    fn cte(&self, name: &ObjectName) -> Option<&Option<Vec<String>>> {
        let parts = parts_of(name);
        self.ctes.iter().rev().find(|(cte, _)| parts == [cte.as_str()]).map(|(_, columns)| columns)
    }

    /// The name of a query's first column.
    pub(super) fn first_name(&self, query: &Query) -> Option<String> {
        Some(shown_name(self.of_query(query)?.first()?).into())
    }

    pub(super) fn of_query(&self, query: &Query) -> Option<Vec<String>> {
        let Some(with) = &query.with else { return self.of_body(&query.body) };
        let mut inner = self.clone();
        for cte in &with.cte_tables {
            let columns = listed_names(&cte.alias).or_else(|| inner.of_query(&cte.query));
            inner.ctes.push((name_of(&cte.alias.name), columns));
        }
        inner.of_body(&query.body)
    }

    /// The names of the output columns. Those that repeat differ once [`super::name_columns`] has run.
    #[recursive::recursive]
    pub(super) fn of_body(&self, body: &SetExpr) -> Option<Vec<String>> {
        let select = match body {
            SetExpr::Select(select) => select,
            SetExpr::Query(query) => return self.of_query(query),
            SetExpr::SetOperation { left, .. } => return self.of_body(left),
            SetExpr::Values(values) => {
                return Some(
                    (1..=values.rows.first()?.len()).map(|n| format!("column{n}")).collect(),
                );
            }
            _ => return None,
        };
        let has_star = select.projection.iter().any(is_star);
        let inputs = if has_star { self.of_from(&select.from)? } else { Vec::new() };
        let mut names = Vec::new();
        for item in &select.projection {
            match item {
                SelectItem::Wildcard(_) => names.extend(inputs.iter().map(|it| it.name.clone())),
                SelectItem::QualifiedWildcard(
                    SelectItemQualifiedWildcardKind::ObjectName(name),
                    _,
                ) => {
                    let table = table_called(&select.from, &parts_of(name).pop()?)?;
                    names.extend(self.of_table(table)?.into_iter().map(|column| column.name));
                }
                SelectItem::UnnamedExpr(expr) => names.push(column_name(expr, self)),
                other => names.push(output_name(other)?),
            }
            if names.len() > MOST_COLUMNS {
                return None;
            }
        }
        Some(names)
    }
}

/// [`Scope::of_stars`], with no query of a `WITH` in sight.
pub(crate) fn starred_names(select: &Select, tables: Tables) -> Option<Vec<String>> {
    Scope::new(tables).of_stars(select)
}

/// The table of a `FROM` that has this name, also within brackets.
#[recursive::recursive]
pub(super) fn table_called<'a>(from: &'a [TableWithJoins], name: &str) -> Option<&'a TableFactor> {
    let joined = from.iter().flat_map(|item| &item.joins).map(|join| &join.relation);
    from.iter().map(|item| &item.relation).chain(joined).find_map(|table| {
        let own = match table {
            TableFactor::NestedJoin { table_with_joins, alias: None } => {
                return table_called(std::slice::from_ref(table_with_joins), name);
            }
            TableFactor::NestedJoin { alias, .. }
            | TableFactor::Function { alias, .. }
            | TableFactor::UNNEST { alias, .. } => alias.as_ref().map(|alias| &alias.name),
            _ => called(table),
        };
        own.is_some_and(|own| name_of(own) == name).then_some(table)
    })
}

fn listed_names(alias: &TableAlias) -> Option<Vec<String>> {
    let names = alias.columns.iter().map(|column| name_of(&column.name));
    (!alias.columns.is_empty()).then(|| names.collect())
}

pub(crate) fn output_name(item: &SelectItem) -> Option<String> {
    match item {
        SelectItem::ExprWithAlias { alias: name, .. }
        | SelectItem::UnnamedExpr(Expr::Identifier(name)) => Some(name_of(name)),
        SelectItem::UnnamedExpr(Expr::CompoundIdentifier(parts)) => parts.last().map(name_of),
        _ => None,
    }
}
