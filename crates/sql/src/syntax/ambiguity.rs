//! Names that several columns have, where DataFusion would pick a column in silence.
//!
//! - All but the first of the columns of one subquery that have one name, its *twins*, are renamed for
//!   DataFusion, which then finds that one alone. The same goes for output columns.
//! - If several tables of a subquery have a name, DataFusion looks for it in the query around. It does
//!   so even for a column that `USING` shares, which is therefore written with its table here.
//! - In any query, it takes an output for a shared column of that name. So that always gets its table.

use std::{borrow::Cow, ops::ControlFlow};

use datafusion::{
    error::{DataFusionError, Result},
    sql::sqlparser::ast::{
        Distinct, Expr, GroupByExpr, JoinConstraint, JoinOperator, OrderByKind, Query, Select,
        SelectItem, SelectItemQualifiedWildcardKind::ObjectName, SetExpr, TableFactor,
        TableWithJoins, VisitorMut,
    },
};

use super::{
    called,
    joins::{constraint, shares_columns},
    name_of, parts_of,
    scope::{Column, Scope, table_called},
    shown_name,
};
use crate::{error::bad_sql, walk::WalkMut};

pub(super) fn ambiguous(name: &str) -> DataFusionError {
    bad_sql(format!("the column \"{name}\" could mean more than one thing"))
}

/// `is_inner` says whether the `SELECT` can read the row of another.
pub(super) fn resolve_select(select: &mut Select, scope: &Scope, is_inner: bool) -> Result<()> {
    let mut search = Search::new(&select.from, scope, is_inner)?.with_stars(select);
    group_by_both_sides(select, &search.joined);
    let (mut from, mut distinct) = (std::mem::take(&mut select.from), select.distinct.take());
    search.through_select(select)?;
    if let Some(Distinct::On(keys)) = &mut distinct {
        keys.iter_mut().try_for_each(|key| search.through_key(key, select))?;
    }
    for join in from.iter().flat_map(|item| &item.joins) {
        if let Some(JoinConstraint::Using(names)) = constraint(join)
            && let Some(twin) = search
                .twins
                .iter()
                .find(|it| names.iter().any(|name| parts_of(name) == [&*it.name]))
        {
            return Err(ambiguous(&twin.name));
        }
    }
    for item in from.iter().filter(|_| !search.twins.is_empty()) {
        check_natural_joins(item, &search.twins, scope)?;
    }
    search.joined.clear();
    search.through(&mut from)?;
    // An `ON` sees only the tables that have been joined so far.
    for item in from.iter_mut().filter(|_| is_inner || search.shares_columns) {
        for at in 0..item.joins.len() {
            let so_far = TableWithJoins {
                relation: item.relation.clone(),
                joins: item.joins[..=at].to_vec(),
            };
            Search::new(&[so_far], scope, is_inner)?.through(&mut item.joins[at].join_operator)?;
        }
    }
    (select.from, select.distinct) = (from, distinct);
    Ok(())
}

/// Lets `SELECT u.a FROM t JOIN u USING (a) GROUP BY a` stand. After an inner join, `u.a` splits no group.
fn group_by_both_sides(select: &mut Select, joined: &[Column]) {
    let GroupByExpr::Expressions(keys, _) = &select.group_by else { return };
    if keys.iter().any(|key| matches!(key, Expr::GroupingSets(_) | Expr::Rollup(_) | Expr::Cube(_)))
    {
        return;
    }
    let joins = select.from.iter().flat_map(|item| &item.joins);
    let sides = Vec::from_iter(joins.filter_map(|join| match &join.join_operator {
        JoinOperator::Join(by) | JoinOperator::Inner(by)
            if matches!(by, JoinConstraint::Using(_) | JoinConstraint::Natural) =>
        {
            called(&join.relation).map(name_of)
        }
        _ => None,
    }));
    let mut more = Vec::new();
    for key in keys {
        if let Some((None, name)) = reference(key)
            && let [shared] = Vec::from_iter(joined.iter().filter(|it| it.name == name))[..]
            && let [output] = outputs_called(&name, select)[..]
            && let Some((Some(table), column)) = reference(output)
            && column == name
            && sides.contains(&table)
            && shared.table.as_ref().map(name_of) != Some(table)
        {
            more.push(output.clone());
        }
    }
    if let GroupByExpr::Expressions(keys, _) = &mut select.group_by {
        keys.extend(more);
    }
}

/// The columns of a `FROM` that stand for those of several tables, and whose names no other has.
fn shared_columns(from: &[TableWithJoins], scope: &Scope) -> Vec<Column> {
    let (shown, all) = (scope.of_from(from).unwrap_or_default(), scope.of_each_table(from));
    let is_shared = |column: &&Column| {
        all.iter().filter(|it| it.0.name == column.name).count() > 1
            && shown.iter().filter(|it| it.name == column.name).count() == 1
    };
    shown.iter().filter(is_shared).cloned().collect()
}

/// A natural join cannot match a twin.
fn check_natural_joins(item: &TableWithJoins, twins: &[Column], scope: &Scope) -> Result<()> {
    let joins = item.joins.iter().enumerate();
    for (at, join) in joins.filter(|(_, it)| constraint(it) == Some(&JoinConstraint::Natural)) {
        let left =
            TableWithJoins { relation: item.relation.clone(), joins: item.joins[..at].to_vec() };
        let sides = [scope.of_from(&[left]), scope.of_table(&join.relation)];
        let is_shared = |twin: &&Column| {
            sides.iter().all(|side| side.iter().flatten().any(|it| it.name == twin.name))
        };
        if let Some(twin) = twins.iter().find(is_shared) {
            return Err(ambiguous(&twin.name));
        }
    }
    Ok(())
}

pub(super) fn resolve_order(query: &mut Query, scope: &Scope, is_inner: bool) -> Result<()> {
    let (SetExpr::Select(select), Some(order)) = (&*query.body, &mut query.order_by) else {
        return Ok(());
    };
    let OrderByKind::Expressions(keys) = &mut order.kind else { return Ok(()) };
    let mut search = Search::new(&select.from, scope, is_inner)?.with_stars(select);
    keys.iter_mut().try_for_each(|key| search.through_key(&mut key.expr, select))
}

/// Refuses the expressions if they read one of these bare names, other than from a subquery's own tables.
pub(super) fn check_is_unread<'a>(
    names: &[String],
    mut exprs: impl Iterator<Item = &'a mut Expr>,
    scope: &Scope,
) -> Result<()> {
    let mut search = Search::new(&[], scope, false)?;
    search.twins.extend(names.iter().map(|name| Column { table: None, name: name.clone() }));
    exprs.try_for_each(|expr| search.through(expr))
}

fn outputs_called<'a>(name: &str, select: &'a Select) -> Vec<&'a Expr> {
    let called = |item: &'a SelectItem| match item {
        SelectItem::ExprWithAlias { expr, alias } => {
            (shown_name(&name_of(alias)) == name).then_some(expr)
        }
        SelectItem::UnnamedExpr(expr) => (reference(expr)?.1 == name).then_some(expr),
        _ => None,
    };
    select.projection.iter().filter_map(called).collect()
}

pub(super) fn may_be_same(one: &Expr, other: &Expr) -> bool {
    match (reference(one), reference(other)) {
        (Some(one), Some(other)) => {
            one.1 == other.1 && one.0.zip(other.0).is_none_or(|(a, b)| a == b)
        }
        _ => one == other,
    }
}

/// The table, if one is given, and the name of the column that an expression is.
fn reference(expr: &Expr) -> Option<(Option<String>, String)> {
    match expr {
        Expr::Identifier(name) => Some((None, name_of(name))),
        Expr::CompoundIdentifier(parts) => match &parts[..] {
            [table, name] => Some((Some(name_of(table)), name_of(name))),
            _ => None,
        },
        _ => None,
    }
}

/// What lies around the visited node.
enum Level {
    /// The `SELECT` whose names are being resolved.
    Own,
    /// A subquery, whose sort keys have names of their own.
    Query,
    /// The `SELECT` of one, with its columns if they are known. They hide those of the others.
    Select(Option<Vec<Column>>),
}

struct Search<'a> {
    twins: Vec<Column>,
    /// The columns of the joined tables, if a name that several have could be taken for an outer column.
    /// Otherwise only the shared ones.
    joined: Vec<Column>,
    /// If there are any, the columns that each `t.*` among the outputs stands for.
    starred: Vec<Column>,
    shares_columns: bool,
    scope: Cow<'a, Scope<'a>>,
    levels: Vec<Level>,
}

impl<'a> Search<'a> {
    fn new(from: &[TableWithJoins], scope: &'a Scope<'a>, is_inner: bool) -> Result<Self> {
        let is_joined = from.len() > 1
            || from.iter().any(|item| {
                !item.joins.is_empty() || matches!(item.relation, TableFactor::NestedJoin { .. })
            });
        let shares_columns = shares_columns(from)?;
        let joined = match is_inner {
            true => is_joined.then(|| scope.of_from(from)).flatten(),
            false => shares_columns.then(|| shared_columns(from, scope)),
        };
        Ok(Self {
            twins: scope.twins(from),
            joined: joined.unwrap_or_default(),
            starred: Vec::new(),
            shares_columns,
            scope: Cow::Borrowed(scope),
            levels: Vec::new(),
        })
    }

    fn with_stars(mut self, select: &Select) -> Self {
        for item in select.projection.iter().filter(|_| !self.joined.is_empty()) {
            if let SelectItem::QualifiedWildcard(ObjectName(name), _) = item
                && let Some(table) =
                    parts_of(name).last().and_then(|it| table_called(&select.from, it))
            {
                self.starred.extend(self.scope.of_table(table).unwrap_or_default());
            }
        }
        self
    }

    fn through(&mut self, tree: &mut impl WalkMut) -> Result<()> {
        self.levels = vec![Level::Own];
        self.visit(tree)
    }

    fn through_select(&mut self, select: &mut Select) -> Result<()> {
        self.levels.clear();
        self.visit(select)
    }

    fn visit(&mut self, tree: &mut impl WalkMut) -> Result<()> {
        if self.twins.is_empty() && self.joined.is_empty() {
            return Ok(());
        }
        tree.walk_mut(self).break_value().map_or(Ok(()), Err)
    }

    /// A key of `ORDER BY` or `DISTINCT ON` that is a bare name means an output column if one has it.
    fn through_key(&mut self, key: &mut Expr, select: &Select) -> Result<()> {
        if let Expr::Identifier(name) = key
            && let [first, others @ ..] = &outputs_called(&name_of(name), select)[..]
        {
            let is_clear = others.iter().all(|other| may_be_same(other, first));
            return if is_clear { Ok(()) } else { Err(ambiguous(&name_of(name))) };
        }
        // That of an optional side is not the shared column.
        if let Expr::Identifier(name) = key
            && let [only] =
                Vec::from_iter(self.starred.iter().filter(|it| it.name == name_of(name)))[..]
            && self.shares_columns
        {
            *key = only.reference();
            return Ok(());
        }
        self.through(key)
    }
}

impl VisitorMut for Search<'_> {
    type Break = DataFusionError;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Self::Break> {
        self.scope.to_mut().enter(query);
        self.levels.push(Level::Query);
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Self::Break> {
        self.scope.to_mut().leave(query);
        self.levels.pop();
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Self::Break> {
        self.levels.push(match self.levels.is_empty() {
            true => Level::Own,
            false => Level::Select(self.scope.of_from(&select.from)),
        });
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, _: &mut Select) -> ControlFlow<Self::Break> {
        self.levels.pop();
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Self::Break> {
        let Some((table, name)) = reference(expr) else { return ControlFlow::Continue(()) };
        let is_meant = |it: &&Column| {
            it.name == name && (table.is_none() || it.table.as_ref().map(name_of) == table)
        };
        let is_among = |columns: &[Column]| columns.iter().any(|it| is_meant(&it));
        let hides = |level: &Level| matches!(level, Level::Select(own) if own.as_deref().is_none_or(is_among));
        if matches!(self.levels.last(), Some(Level::Query)) || self.levels.iter().any(hides) {
            return ControlFlow::Continue(());
        }
        match Vec::from_iter(self.joined.iter().filter(is_meant))[..] {
            _ if is_among(&self.twins) => return ControlFlow::Break(ambiguous(&name)),
            [_, _, ..] => return ControlFlow::Break(ambiguous(&name)),
            [only] if self.shares_columns && self.levels.len() == 1 => *expr = only.reference(),
            _ => {}
        }
        ControlFlow::Continue(())
    }
}
