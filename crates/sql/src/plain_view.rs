//! `CREATE VIEW`. The catalog keeps only the text of a plain view, and `names` plans that text
//! wherever a query names the view.
//!
//! The names in that text must go on meaning what they did. So `ALTER TABLE` rewrites it, and what it
//! reads cannot be dropped.

use std::{collections::BTreeSet, sync::Arc};

use arrow::datatypes::{DataType, FieldRef};
use datafusion::{
    error::Result,
    sql::sqlparser::{
        ast,
        tokenizer::{Span, Token},
    },
};
use tallyfold_model::{Catalog, Code, Error, PlainView, Table, TableSpec, ViewId};

use crate::{
    Clock, Statement,
    alter::{as_before, cannot_follow, full_name, reading_from},
    ddl::relation_name,
    error::{bad_sql, carry, unsupported},
    names::Names,
    planner::{check_view_in_zone, typed},
    syntax::{self, name_of, shown_name, visit_sources},
    text::STATEMENT_TIME,
    types::canonical,
    typing,
};

/// Checks that the view could be read now, and that its columns have different names.
pub(crate) fn create(
    create: &ast::CreateView,
    catalog: &Catalog,
    clock: Clock,
) -> Result<Statement> {
    if create.temporary || create.or_alter || create.options != ast::CreateTableOptions::None {
        return Err(unsupported(
            "a view is made by CREATE [OR REPLACE] VIEW name [(columns)] AS SELECT ...",
        ));
    }
    let name = relation_name(&create.name)?;
    let mut select = syntax::sql_of(&create.query);

    if words_of(&select)?.contains(STATEMENT_TIME) {
        return Err(unsupported(format!("a view cannot use \"{STATEMENT_TIME}\"; use now()")));
    }

    // The query is planned with the view in place, so that a cycle among views shows.
    let mut with_view = catalog.clone();
    if let Some(replaced) = with_view.plain_views.get_mut(&name).filter(|_| create.or_replace) {
        *replaced = Arc::new(PlainView { id: ViewId(0), select: select.clone() });
    }
    let names = Names::new(&with_view, None, Some(clock));
    let plan = typing::typed(names.plan(syntax::parse_query(&select)?)?, Some(clock))?;
    let fields = plan.schema().fields();
    check_view_in_zone(&select, catalog, clock, false)?;

    if create.columns.len() > fields.len() {
        return Err(bad_sql(format!("\"{name}\" names more columns than its query has")));
    }
    let given = create.columns.iter().map(|column| name_of(&column.name));
    let others =
        fields[create.columns.len()..].iter().map(|field| shown_name(field.name()).to_owned());
    let columns = Vec::from_iter(given.chain(others));
    let mut seen = BTreeSet::new();
    if let Some(twice) = columns.iter().find(|column| !seen.insert(*column)) {
        return Err(bad_sql(format!("the view would have two columns called \"{twice}\"")));
    }
    if !create.columns.is_empty() {
        let quoted = columns.iter().map(|it| format!("\"{}\"", it.replace('"', "\"\"")));
        let list = Vec::from_iter(quoted).join(", ");
        select = format!("SELECT * FROM ({select}) AS renamed ({list})");
    }
    if create.or_replace {
        let types = fields.iter().map(|field| canonical(field.data_type()));
        let columns = Vec::from_iter(columns.into_iter().zip(types));
        check_replacement(&name, &select, &columns, catalog, clock)?;
    }
    Ok(Statement::CreatePlainView {
        name,
        select,
        reads: names.relations.take(),
        or_replace: create.or_replace,
        if_not_exists: create.if_not_exists,
    })
}

/// Refuses new columns for a view if they could give another meaning to a view that reads it.
fn check_replacement(
    name: &str,
    select: &str,
    columns: &[(String, DataType)],
    catalog: &Catalog,
    clock: Clock,
) -> Result<()> {
    let Some(former) = catalog.plain_views.get(name) else { return Ok(()) };
    // A view that cannot be read has no meaning to keep.
    let former = syntax::parse_query(&former.select).and_then(|it| typed(it, catalog, Some(clock)));
    let Ok(former) = former else { return Ok(()) };
    let column =
        |field: &FieldRef| (shown_name(field.name()).to_owned(), canonical(field.data_type()));
    let added =
        columns.strip_prefix(&Vec::from_iter(former.schema().fields().iter().map(column))[..]);
    let mut after = catalog.clone();
    after
        .plain_views
        .insert(name.into(), PlainView { id: ViewId(0), select: select.into() }.into());
    for (reader, select) in readers(name, catalog) {
        let words = words_of(select)?;
        let takes_all = words.contains("natural") || select.replace("(*)", "").contains('*');
        let is_unseen = |(column, _): &(String, _)| !takes_all && !words.contains(column);
        let has_plan = |catalog| metadata(select, catalog, clock).is_some();
        if !added.is_some_and(|added| added.iter().all(is_unseen))
            || !has_plan(&after) && has_plan(catalog)
        {
            return Err(cannot_follow(reader));
        }
    }
    Ok(())
}

/// The name and the text of each plain view that reads the table or the view with this name.
fn readers<'a>(name: &'a str, catalog: &'a Catalog) -> impl Iterator<Item = (&'a str, &'a str)> {
    let naming = catalog.plain_views_naming(name).map(|(reader, view)| (&**reader, &*view.select));
    naming.filter(move |&(reader, select)| reader != name && reads(select, name))
}

/// Refuses to drop what a plain view reads, or something of another kind than the statement says.
pub(crate) fn check_drop(kind: ast::ObjectType, name: &str, catalog: &Catalog) -> Result<()> {
    let is_table = catalog.table(name).is_ok();
    let is_of_kind = match kind {
        ast::ObjectType::Table => is_table,
        ast::ObjectType::MaterializedView => catalog.view(name).is_some(),
        _ => !is_table,
    };
    if !catalog.has_name(name) {
        return Ok(());
    } else if !is_of_kind {
        let message = format!("\"{name}\" is not a {}", kind.to_string().to_lowercase());
        return Err(carry(Error::new(Code::UnknownTable, message)));
    }
    let Some((view, read)) = dependants(name, catalog).next() else { return Ok(()) };
    let advice = "drop or replace that view first, or write CASCADE";
    Err(unsupported(format!("\"{read}\" is read by the view \"{view}\"; {advice}")))
}

/// The plain views that cannot outlast a table or a view, each with the name that it reads.
pub(crate) fn dependants<'a>(
    name: &'a str,
    catalog: &'a Catalog,
) -> impl Iterator<Item = (&'a str, &'a str)> {
    // A table takes its materialized views along.
    let views = catalog.table(name).into_iter().flat_map(|table| catalog.views_of(table.id));
    let dropped = views.map(|view| view.name.as_str()).chain([name]);
    dropped.flat_map(move |read| readers(read, catalog).map(move |(reader, _)| (reader, read)))
}

/// The name, the former text and the new text of each plain view that names a table which is altered.
/// `materialized` has the same of the table's materialized views.
pub(crate) fn following(
    catalog: &Catalog,
    former: &Table,
    altered: &Table,
    materialized: &[(String, String, String)],
    clock: Clock,
) -> Result<Vec<(String, String, String)>> {
    let mut texts = Vec::new();
    for (name, view) in catalog.plain_views_naming(&former.spec.name) {
        let select = rewritten(&view.select, catalog, former, altered, clock);
        texts.push((name.clone(), view.select.clone(), select.ok_or_else(|| cannot_follow(name))?));
    }
    let mut after = with_table(catalog, altered.clone());
    for (name, _, select) in materialized.iter().chain(&texts) {
        let views = after.views.values_mut().filter(|view| view.name == *name);
        views.for_each(|view| Arc::make_mut(view).select = select.clone());
        after
            .plain_views
            .entry(name.clone())
            .and_modify(|view| Arc::make_mut(view).select = select.clone());
    }
    for (name, was, is) in texts.iter().filter(|(_, was, is)| was != is) {
        if metadata(was, catalog, clock).is_some() && metadata(is, &after, clock).is_none() {
            return Err(cannot_follow(name));
        }
    }
    Ok(texts)
}

/// A text that means over the altered table what this one meant over the former.
fn rewritten(
    select: &str,
    catalog: &Catalog,
    former: &Table,
    altered: &Table,
    clock: Clock,
) -> Option<String> {
    let name = &former.spec.name;
    if !reads(select, name) {
        return Some(select.into());
    }
    let words = words_of(select).ok()?;
    let mut columns = former.spec.columns.iter().zip(&altered.spec.columns);
    let spec = TableSpec { name: name.clone(), ..altered.spec.clone() };
    let with_columns = with_table(catalog, Table { spec, ..altered.clone() });
    // A new column may show in a `*`, or take a name that stood for a column of an outer query.
    // Of a view that has no plan just now, that cannot be ruled out.
    let is_planned_alike = || {
        let before = metadata(select, catalog, clock);
        before.is_some() && before == metadata(select, &with_columns, clock)
    };
    // A plan has only names, so it does not show that one has passed to another column.
    let may_be_read = |name: &String| {
        words.contains(name) || altered.spec.columns.iter().any(|column| column.name == *name)
    };
    // The other side of a natural join may gain the same name in another transaction.
    let meets_columns = columns.any(|(was, is)| was.name != is.name && may_be_read(&was.name))
        || former.spec.columns != altered.spec.columns
            && (words.contains("natural") || !is_planned_alike());
    let source = match meets_columns {
        true => as_before(&former.spec, &altered.spec),
        false if *name == altered.spec.name => return Some(select.into()),
        false => full_name(&altered.spec),
    };
    reading_from(select, name, &source).ok()
}

fn with_table(catalog: &Catalog, table: Table) -> Catalog {
    let mut catalog = catalog.clone();
    catalog.tables.insert(table.id, Arc::new(table));
    catalog
}

/// A query's plan as text, in which each column has its table. `None` if it has no plan.
fn metadata(select: &str, catalog: &Catalog, clock: Clock) -> Option<String> {
    let names = Names::new(catalog, None, Some(clock));
    let plan = names.plan(syntax::parse_query(select).ok()?).ok()?;
    Some(plan.display_indent().to_string())
}

/// Whether a query reads the table or the view with this name.
fn reads(select: &str, name: &str) -> bool {
    let Ok(mut query) = syntax::parse_query(select) else { return false };
    let mut is_read = false;
    visit_sources(&mut query, |_, relation| is_read |= relation == Some(name));
    is_read
}

/// All the names and keywords in a text.
fn words_of(select: &str) -> Result<BTreeSet<String>> {
    let word = |token: Token| match token {
        Token::Word(word) => Some(name_of(&word.into_ident(Span::empty()))),
        _ => None,
    };
    Ok(syntax::tokenize(select)?.into_iter().filter_map(|it| word(it.token)).collect())
}
