//! `INSERT`, `UPDATE`, `DELETE` and `MERGE`, all planned in one way: queries find the rows.
//!
//! ```text
//! UPDATE t SET v = n.v FROM n WHERE n.k = t.k RETURNING t.k, n.note
//!
//! SELECT t.k, t.v,    n.v,           n.note    FROM t, n WHERE n.k = t.k
//!        the old row  what is set    carried for RETURNING
//! ```
//!
//! Each such query is a [`Part`], and a `MERGE` has one for each `WHEN`. The caller runs them all at one
//! snapshot, and then removes the old rows and adds the new ones. `ON CONFLICT` and `RETURNING` are further
//! queries, over rows that the caller [gives](Given) them.

mod conflict;
mod given;
mod merge;
mod returning;
mod select;
mod target;
mod truncate;
mod update;

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, RecordBatch, new_null_array},
    datatypes::DataType,
};
use datafusion::{
    error::Result,
    sql::sqlparser::ast::{self, SetExpr},
};
use serde::{Deserialize, Serialize};
use tallyfold_model::{Catalog, Code, Error, Right, Table, TableId, TableSpec};

pub use self::{
    conflict::OnConflict,
    given::{Given, unnamed_rows},
    returning::Returning,
    select::Select,
};
pub(crate) use self::{
    given::named_rows,
    target::{require_one_for_each_row, visit_outside_subqueries},
    truncate::plan_truncate,
    update::find_subquery,
};
use self::{
    returning::ReturningDraft,
    target::{PartDraft, Target},
};
use crate::{
    Clock, Planner, Statement, Values, error::unsupported, insert, names::Names, parameters,
    syntax, ties,
};

/// A planned statement that adds, changes or removes rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Write {
    /// The table.
    pub table: TableId,
    /// Which statement it is.
    pub verb: Verb,
    /// What it does to which rows.
    pub parts: Vec<Part>,
    /// If its `WHERE` reads nothing but the row: a query that counts the rows, whose fragment has all of it.
    pub count: Option<Select>,
    /// Whether its queries may give one row of the table several times.
    pub is_joined: bool,
    /// The columns that its conditions may read. Rows that agree in these are all changed, or none is.
    pub tested_columns: Vec<usize>,
    /// Whether it has neither a join nor a subquery, so that what it does to a row depends on no other.
    pub is_row_by_row: bool,
    /// Whether it is a `MERGE` that inserts a row only under the key which it has looked for in vain.
    inserts_sought_keys: bool,
    /// What an `INSERT` does about a key that is taken.
    pub on_conflict: OnConflict,
    /// What the client is to be given for each row.
    pub returning: Option<Returning>,
}

/// The kinds of [`Write`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verb {
    /// `INSERT`.
    Insert,
    /// `UPDATE`.
    Update,
    /// `DELETE`.
    Delete,
    /// `MERGE`, whose parts each have one of the other verbs.
    Merge,
}

/// Some rows, and one thing that is done to them all.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Part {
    /// What is done.
    pub verb: Verb,
    /// Where the rows come from.
    pub values: Values,
    /// The positions of the columns that are given new values.
    pub assigned: Vec<usize>,
}

impl Write {
    /// Whether it only gives keys new rows, and what it gives one depends on no other key's having a row.
    pub fn is_key_by_key(&self, table: &TableSpec) -> bool {
        let keeps_to_its_key = |part: &Part| match part.verb {
            Verb::Update => !part.sets_key(table),
            Verb::Insert => {
                self.inserts_sought_keys || !matches!(self.on_conflict, OnConflict::Fail)
            }
            _ => false,
        };
        let mut parts = self.parts.iter().chain(self.on_conflict.part());
        table.primary_key.is_some() && parts.all(keeps_to_its_key)
    }

    /// What its client must be allowed. If it turns out to change a key, its commit needs `Remove` too.
    pub fn rights(&self, table: &TableSpec) -> Vec<Right> {
        let parts = self.parts.iter().chain(self.on_conflict.part());
        let rights = parts.flat_map(|part| part.verb.rights(table.primary_key.is_some())).copied();
        rights.chain(self.returning.is_some().then_some(Right::Read)).collect()
    }
}

impl Verb {
    /// What it takes to do this to the rows of a table. Without a key, an updated row is removed and added again.
    pub(crate) fn rights(self, has_key: bool) -> &'static [Right] {
        match self {
            Self::Insert => &[Right::Write],
            Self::Update if has_key => &[Right::Write, Right::Read],
            Self::Update | Self::Merge => &[Right::Write, Right::Remove, Right::Read],
            Self::Delete => &[Right::Remove, Right::Read],
        }
    }
}

impl Part {
    /// Its query. Only that of an `INSERT` may have none.
    pub fn select(&self) -> tallyfold_model::Result<&Select> {
        self.values.select.as_ref().ok_or_else(Error::met_a_bug)
    }

    /// Whether it gives a value to a column of the primary key.
    pub fn sets_key(&self, table: &TableSpec) -> bool {
        table.primary_key.iter().flat_map(|key| &key.columns).any(|at| self.assigned.contains(at))
    }

    /// Makes of some rows of its query: the table's columns as they were stored, the same as they are to be, and
    /// what is carried. An inserted row was all NULL, and a deleted one stays as it was.
    pub fn changes(
        &self,
        table: &TableSpec,
        rows: &RecordBatch,
    ) -> tallyfold_model::Result<RecordBatch> {
        let converted = self.values.converted(rows)?;
        let null =
            |it: &tallyfold_model::Column| new_null_array(&it.column_type.arrow(), rows.num_rows());
        let (mut old, rest): (Vec<ArrayRef>, _) = match self.verb {
            Verb::Insert => (table.columns.iter().map(null).collect(), &converted[..]),
            _ => (converted[..table.columns.len()].to_vec(), &converted[table.columns.len()..]),
        };
        let (values, carried) = rest.split_at(self.assigned.len());
        let mut new = old.clone();
        self.assigned.iter().zip(values).for_each(|(&at, value)| new[at] = value.clone());
        table.unfill(&mut old)?;
        table.stamp(&mut new);
        unnamed_rows([&old, &new, carried].concat())
    }
}

/// A statement as the texts of its queries, whose types are not known yet.
struct Draft<'a> {
    target: Target<'a>,
    verb: Verb,
    /// That of an `INSERT`.
    source: Option<ast::Insert>,
    parts: Vec<PartDraft>,
    count: Option<String>,
    is_joined: bool,
    tested_columns: Vec<usize>,
    is_row_by_row: bool,
    inserts_sought_keys: bool,
    on_conflict: OnConflict<PartDraft>,
    returning: Option<ReturningDraft>,
    /// For a `DELETE` from a view: its query over the view itself. The state table has only the view's keys,
    /// and would leave the name of any other column to another table.
    over_view: Option<String>,
}

/// Whether a statement is for [`plan`].
pub(crate) fn is_write(statement: &ast::Statement) -> bool {
    use ast::Statement::{Delete, Insert, Merge, Query, Update};
    match statement {
        Query(query) => matches!(
            *query.body,
            SetExpr::Insert(_) | SetExpr::Update(_) | SetExpr::Delete(_) | SetExpr::Merge(_)
        ),
        other => matches!(other, Insert(_) | Update(_) | Delete(_) | Merge(_)),
    }
}

pub(crate) fn plan(
    planner: &Planner,
    statement: ast::Statement,
    catalog: &Catalog,
    clock: Clock,
) -> Result<Statement> {
    let draft = Draft::of(statement, catalog)?;
    let Draft { target, verb, source, parts, on_conflict, returning, over_view, .. } = draft;
    if let Some(select) = over_view {
        Names::new(catalog, None, Some(clock)).plan(syntax::parse_query(&select)?)?;
    }
    let carried = returning.as_ref().map_or(&[][..], |it| &it.carried);
    let mut planned = Vec::new();
    let mut carried_types = Vec::new();
    if let Some(insert) = source {
        let (assigned, values) = insert::plan(planner, insert, target.table, catalog, clock)?;
        planned.push(Part { verb, values, assigned });
    }
    for part in &parts {
        let (part, types) = part.plan(planner, &target, carried, catalog, clock)?;
        planned.push(part);
        carried_types = types;
    }
    let returning = returning.map(|it| it.plan(planner, &target, &carried_types, clock));
    Ok(Statement::Write(Box::new(Write {
        table: target.table.id,
        verb,
        parts: planned,
        count: draft.count.map(Select::from),
        is_joined: draft.is_joined,
        tested_columns: draft.tested_columns,
        is_row_by_row: draft.is_row_by_row,
        inserts_sought_keys: draft.inserts_sought_keys,
        on_conflict: on_conflict.plan(planner, &target, clock)?,
        returning: returning.transpose()?,
    })))
}

/// Learns the types of a statement's parameters.
pub(crate) fn infer_parameters(
    statement: ast::Statement,
    catalog: &Catalog,
    clock: Clock,
    types: &mut [Option<DataType>],
) -> Result<()> {
    let queries_of = |statement| {
        let Draft { target, source, parts, on_conflict, returning, .. } =
            Draft::of(statement, catalog)?;
        let source = source.map(|insert| insert::query_with_typed_parameters(insert, target.table));
        let parts = parts.iter().chain(on_conflict.part());
        let parts = parts.map(|part| part.query_with_typed_parameters(&target));
        let returning = returning.map(|it| syntax::parse_query(&it.as_written));
        source.into_iter().chain(parts).chain(returning).collect()
    };
    let table = Draft::of(statement.clone(), catalog)?.target.table;
    let with_given = given::without_rows(catalog, table, &[])?;
    parameters::infer(statement, queries_of, &Names::new(&with_given, None, Some(clock)), types)
}

impl<'a> Draft<'a> {
    fn of(statement: ast::Statement, catalog: &'a Catalog) -> Result<Self> {
        let (mut with, statement) = match statement {
            ast::Statement::Query(query) => without_with(*query)?,
            other => (None, other),
        };
        if let Some(with) = with.as_mut().filter(|_| has_several_queries(&statement)) {
            with.cte_tables.extend(ties::repeatable_with()?.cte_tables);
        }
        match statement {
            ast::Statement::Insert(insert) => conflict::draft_insert(insert, with, catalog),
            ast::Statement::Update(update) => update::draft_update(update, with, catalog),
            ast::Statement::Delete(delete) => update::draft_delete(delete, with, catalog),
            ast::Statement::Merge(merge) => merge::draft(merge, with, catalog),
            _ => unreachable!("it is a write"),
        }
    }

    /// One that does nothing yet.
    fn new(verb: Verb, target: Target<'a>) -> Self {
        Self {
            target,
            verb,
            source: None,
            parts: Vec::new(),
            count: None,
            is_joined: false,
            tested_columns: Vec::new(),
            is_row_by_row: false,
            inserts_sought_keys: false,
            on_conflict: OnConflict::Fail,
            returning: None,
            over_view: None,
        }
    }
}

/// Whether the queries of a write's `WITH` may be run more than once.
fn has_several_queries(statement: &ast::Statement) -> bool {
    match statement {
        ast::Statement::Insert(insert) => insert.on.is_some() || insert.returning.is_some(),
        ast::Statement::Update(ast::Update { returning, .. })
        | ast::Statement::Delete(ast::Delete { returning, .. }) => returning.is_some(),
        _ => true,
    }
}

/// The parser takes a write that begins with `WITH` for the body of a query.
fn without_with(query: ast::Query) -> Result<(Option<ast::With>, ast::Statement)> {
    let ast::Query { with, body, order_by, limit_clause, fetch, locks, .. } = query;
    let is_bare =
        order_by.is_none() && limit_clause.is_none() && fetch.is_none() && locks.is_empty();
    match *body {
        SetExpr::Insert(it) | SetExpr::Update(it) | SetExpr::Delete(it) | SetExpr::Merge(it)
            if is_bare =>
        {
            Ok((with, it))
        }
        _ => Err(unsupported("a write takes no ORDER BY, LIMIT or FOR")),
    }
}

/// The table with this name, or an error that says why it cannot be written to.
pub fn table_to_write<'a>(
    catalog: &'a Catalog,
    name: &str,
) -> tallyfold_model::Result<&'a Arc<Table>> {
    catalog.table(name).map_err(|unknown| match catalog.has_name(name) {
        true => Error::new(Code::Unsupported, format!("{name:?} is a view; write to its table")),
        false => unknown,
    })
}
