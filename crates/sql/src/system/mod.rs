//! Queries about the system itself: PostgreSQL's catalog, the session, and the `system` tables.
//!
//! Tools find tables by asking PostgreSQL's catalog, in SQL that only PostgreSQL runs as it stands.
//! We rewrite it into ours and give it to the planner that takes every other query, so it has the
//! same sandbox, and no function with which to reach a file:
//!
//! 1. `empty` takes out whatever reads a list of things that we never have, such as triggers.
//! 2. `arrays`, `subscripts` and `respell` write out the catalog's own idioms, functions, casts and operators.
//! 3. `tables` and `keys` give the rest their rows, through the views of `catalog.sql`.

mod arrays;
mod empty;
pub(crate) mod identities;
mod keys;
mod lists;
mod privileges;
mod relations;
mod respell;
mod signals;
mod starts;
mod subscripts;
mod tables;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::ControlFlow,
};

pub(crate) use self::{relations::columns_of, signals::take as take_signals, tables::source};
use arrow::array::RecordBatch;
use datafusion::{
    error::Result,
    sql::sqlparser::ast::{self, Expr, SelectItem, SetExpr, Visitor},
};
use serde::{Deserialize, Serialize};
pub use signals::{Action, Signal};
use tallyfold_model::{Rights, TableId};

use crate::{
    syntax::{self, name_of, parts_of},
    walk::{Walk, walk_relations},
};

/// What a gateway knows, beside its catalog, that a query may ask about.
#[derive(Clone, Debug, Default)]
pub struct System {
    /// The tables of the schema `system`.
    pub tables: Vec<(String, RecordBatch)>,
    /// The session's settings, by name.
    pub settings: Vec<(String, String)>,
    /// What the session's token allows.
    pub rights: Rights,
    /// What one copy of each table takes on disk, if the query [asks](Self::SIZES).
    pub table_bytes: BTreeMap<TableId, u64>,
}

impl System {
    /// Stands among the relations of a [`SystemQuery`] if the query calls a function of sizes.
    pub const SIZES: &str = "pg_catalog.sizes";
}

/// What a statement is about.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Subject {
    /// Tables and views.
    Data {
        /// The statement, with NULL for each fact.
        sql: String,
        /// The output columns, by name, that ask for a fact about the answer that they stand in.
        facts: Vec<(String, Fact)>,
    },
    /// The system, and no table or view.
    System(SystemQuery),
}

/// A query about the system.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SystemQuery {
    /// Its text, with the process id in the place of each signal.
    pub sql: String,
    /// The relations that it names, each with its schema.
    pub named: BTreeSet<String>,
    /// What it sends.
    pub signals: Vec<Signal>,
}

/// Something that is known of an answer once it is made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fact {
    /// Its snapshot.
    Snapshot,
    /// Whether it is complete.
    Complete,
    /// What it lacks.
    Missing,
    /// What its columns promise.
    Bounds,
    /// What has been given up of its tables.
    GivenUp,
}

impl Fact {
    /// Each, with the function that gives it and that function's type.
    pub const ALL: [(Self, &str, &str); 5] = [
        (Self::Snapshot, "tallyfold_snapshot", "BIGINT"),
        (Self::Complete, "tallyfold_complete", "BOOLEAN"),
        (Self::Missing, "tallyfold_missing", "TEXT"),
        (Self::Bounds, "tallyfold_bounds", "TEXT"),
        (Self::GivenUp, "tallyfold_given_up", "TEXT"),
    ];
}

impl Subject {
    /// True for nearly every statement about data, at far less cost than parsing it.
    pub fn is_plainly_data(sql: &str) -> bool {
        !Self::may_be_system(sql) && !crate::layout::may_have_private_names(sql)
    }

    fn may_be_system(sql: &str) -> bool {
        let sql = sql.to_ascii_lowercase();
        let words = sql.split(|c: char| !c.is_alphanumeric() && c != '_');
        words.filter(|word| !word.is_empty()).any(|word| {
            ["system", "regclass", "regtype"].contains(&word)
                || is_catalog_name(word)
                || respell::is_function(word)
        })
    }

    pub(crate) fn of(sql: &str) -> Result<Self> {
        crate::layout::refuse_private_names(sql)?;
        let may_be_system = Self::may_be_system(sql) && syntax::parse_undrop(sql).is_none();
        let statement = may_be_system.then(|| syntax::parse(sql)).transpose()?;
        let Some(ast::Statement::Query(mut query)) =
            statement.filter(|it| !crate::write::is_write(it))
        else {
            return Ok(Self::Data { sql: sql.into(), facts: Vec::new() });
        };
        let mut named = Named::default();
        let _ = query.walk(&mut named);
        if named.others.is_subset(&named.with_queries) {
            let signals = signals::take(&mut query)?;
            let sql = if signals.is_empty() { sql.into() } else { syntax::sql_of(&query) };
            return Ok(Self::System(SystemQuery { sql, named: named.of_system, signals }));
        }
        let facts = take_facts(&mut query)?;
        let sql = if facts.is_empty() { sql.into() } else { syntax::sql_of(&query) };
        Ok(Self::Data { sql, facts })
    }
}

fn is_catalog_name(name: &str) -> bool {
    name.starts_with("pg_") || name == "information_schema"
}

/// A relation's name with its schema, if it is not one of the users'.
fn qualified(parts: &[String]) -> Option<String> {
    match parts {
        [name] if tables::exists(name) || empty::is_listed(name) => {
            Some(format!("pg_catalog.{name}"))
        }
        [.., schema, name] if is_catalog_name(schema) || schema == "system" => {
            Some(format!("{schema}.{name}"))
        }
        _ => None,
    }
}

/// The functions that look up tables and views, beside those of sizes and of `regclass`.
const READING_RELATIONS: [&str; 9] = [
    "col_description",
    "current_schema",
    "current_schemas",
    "obj_description",
    "to_regnamespace",
    "has_schema_privilege",
    "has_table_privilege",
    "pg_get_viewdef",
    "pg_table_is_visible",
];

#[derive(Default)]
struct Named {
    of_system: BTreeSet<String>,
    others: BTreeSet<String>,
    with_queries: BTreeSet<String>,
}

impl Visitor for Named {
    type Break = ();

    fn pre_visit_query(&mut self, query: &ast::Query) -> ControlFlow<()> {
        let named = query.with.iter().flat_map(|with| &with.cte_tables);
        // In `WITH t AS (SELECT … FROM t)`, the second is a table.
        let reads_namesake = |named: &&ast::Cte| {
            let found = |name: &ast::ObjectName| match parts_of(name) {
                parts if parts == [name_of(&named.alias.name)] => ControlFlow::Break(()),
                _ => ControlFlow::Continue(()),
            };
            walk_relations(&named.query, found).is_break()
        };
        let is_recursive = query.with.as_ref().is_some_and(|with| with.recursive);
        let named = named.filter(|named| is_recursive || !reads_namesake(named));
        self.with_queries.extend(named.map(|named| name_of(&named.alias.name)));
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        let called = match expr {
            Expr::Function(call) => parts_of(&call.name).pop().unwrap_or_default(),
            Expr::Cast { data_type, .. } => data_type.to_string().to_lowercase(),
            _ => return ControlFlow::Continue(()),
        };
        if called.ends_with("_size") && respell::is_function(&called) {
            self.of_system.insert(System::SIZES.into());
        } else if called.ends_with("regclass") || READING_RELATIONS.contains(&called.as_str()) {
            // A query that names this waits for the newest catalog.
            self.of_system.insert("pg_catalog.pg_class".into());
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, from: &ast::TableFactor) -> ControlFlow<()> {
        if let ast::TableFactor::Table { name, args: None, .. } = from {
            match qualified(&parts_of(name)) {
                Some(name) => self.of_system.insert(name),
                None => self.others.insert(parts_of(name).join(".")),
            };
        }
        ControlFlow::Continue(())
    }
}

/// Puts NULL in the place of each output column that is a fact, and lists those.
fn take_facts(query: &mut ast::Query) -> Result<Vec<(String, Fact)>> {
    let SetExpr::Select(select) = &mut *query.body else { return Ok(Vec::new()) };
    let mut facts = Vec::new();
    for item in &mut select.projection {
        let (call, alias) = match item {
            SelectItem::UnnamedExpr(Expr::Function(call)) => (call, None),
            SelectItem::ExprWithAlias { expr: Expr::Function(call), alias } => (call, Some(alias)),
            _ => continue,
        };
        let called = parts_of(&call.name);
        if let Some((fact, name, of_type)) = Fact::ALL.into_iter().find(|it| called == [it.1]) {
            let name = alias.map_or(name.into(), |alias| name_of(alias));
            let expr = syntax::parse_expr(&format!("NULL::{of_type}"))?;
            *item = SelectItem::ExprWithAlias { expr, alias: ast::Ident::with_quote('"', &name) };
            facts.push((name, fact));
        }
    }
    Ok(facts)
}

/// A query about the system, in the SQL that the rest of this crate takes.
pub(crate) fn rewrite(
    query: &mut ast::Query,
    catalog: &tallyfold_model::Catalog,
    system: &System,
    tables: syntax::Tables,
) -> Result<()> {
    identities::write_out(query)?;
    empty::prune(query, catalog, &|name| qualified(&parts_of(name)).and_then(|_| tables(name)));
    arrays::write_out(query)?;
    subscripts::rebase(query, tables)?;
    respell::respell(query, catalog, system)?;
    syntax::check_tree(query)
}
