//! `CREATE VIEW`. The catalog keeps only the text of a plain view, and `names` plans that text
//! wherever a query names the view.
//!
//! The names in that text must go on meaning what they did. So a change to columns rewrites it, a rename is noted
//! beside it, and what it reads cannot be dropped.

use std::{collections::BTreeSet, sync::Arc};

use arrow::datatypes::{DataType, FieldRef};
use datafusion::{
    common::tree_node::{TreeNode, TreeNodeRecursion},
    error::Result,
    logical_expr::{Expr, LogicalPlan},
    sql::sqlparser::{
        ast,
        tokenizer::{Span, Token},
    },
};
use tallyfold_model::{
    Catalog, Code, Error, PlainView, Table, TemporarySchema, ViewId, ViewSecurity,
};

use crate::{
    Clock, Statement,
    alter::{as_before, cannot_follow, reading_from},
    barrier,
    ddl::name_to_create,
    error::{bad_sql, carry, unsupported},
    layout::STORED,
    names::{Names, table_of},
    planner::{guarded, typed},
    syntax::{self, name_of, shown_name, visit_sources},
    text::{STATEMENT_TIME, source_name},
    types::canonical,
    typing,
    view_zone::{IN_UTC, check_view_in_zone},
};

/// Whether a view is kept as a plain one. So is a materialized view of a join, of views or of plain rows: it gives the
/// same answers, and the gateways' caches keep the aggregates within it.
pub(crate) fn is_plain(create: &ast::CreateView, catalog: &Catalog) -> bool {
    let mut sources = Vec::new();
    visit_sources(&mut create.query.clone(), |_, relation| {
        sources.extend(relation.map(String::from))
    });
    let reads_one_table = matches!(&sources[..], [only] if catalog.table(only).is_ok());
    let is_aggregate = |step: &LogicalPlan| {
        Ok(matches!(step, LogicalPlan::Aggregate(_) | LogicalPlan::Distinct(_)))
    };
    let has_plain_rows = || {
        let plan = Names::of_view(catalog, None).plan(create.query.clone());
        plan.and_then(|plan| plan.exists(is_aggregate)).is_ok_and(|aggregates| !aggregates)
    };
    let has_no_options = create.options == ast::CreateTableOptions::None && !create.or_replace;
    !create.materialized || has_no_options && (!reads_one_table || has_plain_rows())
}

/// The tables and views that the text of a view names. It need not be one that can be planned.
pub fn sources_of(select: &str) -> tallyfold_model::Result<BTreeSet<String>> {
    guarded(select, || {
        let (mut query, mut sources) = (syntax::parse_query(select)?, BTreeSet::new());
        visit_sources(&mut query, |_, relation| sources.extend(relation.map(String::from)));
        Ok(sources)
    })
}

/// The query of a view, with the names that its tables and views have now.
pub fn present_text(view: &PlainView, catalog: &Catalog) -> String {
    let source = |(written, now): (&String, &String)| {
        (written.clone(), syntax::object_name(now, catalog).to_string())
    };
    let rewrite = || {
        guarded(&view.select, || {
            reading_from(&view.select, &view.renamed.iter().map(source).collect())
        })
        .ok()
    };
    // A text that cannot be parsed reads nothing.
    (!view.renamed.is_empty()).then(rewrite).flatten().unwrap_or_else(|| view.select.clone())
}

/// Checks that the view could be read now, and that its columns have different names.
pub(crate) fn create(
    create: &ast::CreateView,
    catalog: &Catalog,
    clock: Clock,
) -> Result<Statement> {
    let Some(is_barrier) = barrier::is_asked_for(&create.options).filter(|_| !create.or_alter)
    else {
        return Err(unsupported(
            "a view is made by CREATE [OR REPLACE] VIEW name [(columns)] [WITH (security_barrier)] AS SELECT ...",
        ));
    };
    let reads_user = barrier::name_user(&mut create.query.clone(), Some(""))?;
    let mut is_temporary = create.temporary;
    visit_sources(&mut create.query.clone(), |_, read| {
        is_temporary |= read.and_then(TemporarySchema::of).is_some()
    });
    let name = name_to_create(&create.name, is_temporary, catalog)?;
    let mut select = syntax::sql_of(&create.query);

    if words_of(&select)?.contains(STATEMENT_TIME) {
        return Err(unsupported(format!("a view cannot use \"{STATEMENT_TIME}\"; use now()")));
    }

    // The query is planned with the view in place, so that a cycle among views shows.
    let mut with_view = catalog.clone();
    if let Some(replaced) = with_view.plain_views.get_mut(&name).filter(|_| create.or_replace) {
        *replaced = Arc::new(PlainView::new(ViewId(0), &*select));
    }
    let names = Names::of_view(&with_view, Some(clock)).materialized_if(create.materialized);
    let plan = names.plan(syntax::parse_query(&select)?)?;
    typing::check_conversions(&plan)?;
    let plan = typing::typed(plan, Some(clock))?;
    let fields = plan.schema().fields();
    check_view_in_zone(&select, catalog, clock, create.materialized)?;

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
    if create.materialized {
        select.insert_str(0, IN_UTC);
    }
    Ok(Statement::CreatePlainView {
        name,
        select,
        reads: names.relations.take(),
        or_replace: create.or_replace,
        is_materialized: create.materialized,
        security: ViewSecurity { is_barrier, reads_user },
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
    let former = syntax::parse_query(&present_text(former, catalog))
        .and_then(|it| typed(it, catalog, Some(clock)));
    let Ok(former) = former else { return Ok(()) };
    let column =
        |field: &FieldRef| (shown_name(field.name()).to_owned(), canonical(field.data_type()));
    let added =
        columns.strip_prefix(&Vec::from_iter(former.schema().fields().iter().map(column))[..]);
    let mut after = catalog.clone();
    after.plain_views.insert(name.into(), PlainView::new(ViewId(0), select).into());
    for (reader, ref select) in readers(name, catalog) {
        let words = words_of(select)?;
        let takes_all = takes_all_columns(select, &words);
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
fn readers<'a>(name: &'a str, catalog: &'a Catalog) -> impl Iterator<Item = (&'a str, String)> {
    let naming = catalog
        .plain_views
        .iter()
        .filter(move |(reader, view)| *reader != name && view.may_read(name));
    naming
        .map(|(reader, view)| (&**reader, present_text(view, catalog)))
        .filter(move |(_, select)| reads(select, name))
}

/// Refuses a rename that a view could not follow, as one with `public.t.*` cannot.
pub(crate) fn check_rename(name: &str, new_name: &str, catalog: &Catalog) -> Result<()> {
    let mut with_both = catalog.clone();
    let synonym = PlainView::new(ViewId(0), format!("SELECT * FROM {}", source_name(name)));
    with_both.plain_views.insert(new_name.into(), synonym.into());
    let has_plan = |select: &str| metadata(select, &with_both, 0.into()).is_some();
    for (reader, select) in readers(name, catalog) {
        if !has_plan(&reading_from(&select, &[(name.into(), source_name(new_name))].into())?)
            && has_plan(&select)
        {
            return Err(cannot_follow(reader));
        }
    }
    Ok(())
}

/// The plain views that read a table, and whose plans differ between two declarations of it.
pub(crate) fn planned_otherwise(
    catalog: &Catalog,
    tables: [Table; 2],
    clock: Clock,
) -> Vec<String> {
    let name = tables[0].spec.name.clone();
    let [before, after] = tables.map(|table| with_table(catalog, table));
    let differs = |(_, select): &(&str, String)| {
        metadata(select, &before, clock) != metadata(select, &after, clock)
    };
    readers(&name, catalog).filter(differs).map(|(reader, _)| reader.into()).collect()
}

/// What a `DROP` calls the table or view with this name.
pub(crate) fn kind_of(name: &str, catalog: &Catalog) -> ast::ObjectType {
    match catalog.plain_views.get(name) {
        _ if catalog.table(name).is_ok() => ast::ObjectType::Table,
        Some(view) if !view.is_materialized => ast::ObjectType::View,
        _ => ast::ObjectType::MaterializedView,
    }
}

/// Refuses something of another kind than the statement says. `VIEW` stands for a materialized one too.
pub(crate) fn check_kind(kind: ast::ObjectType, name: &str, catalog: &Catalog) -> Result<()> {
    let own = kind_of(name, catalog);
    if !catalog.has_name(name)
        || own == kind
        || kind == ast::ObjectType::View && own != ast::ObjectType::Table
    {
        return Ok(());
    }
    let message = format!("\"{name}\" is not a {}", kind.to_string().to_lowercase());
    Err(carry(Error::new(Code::UnknownTable, message)))
}

/// Refuses to drop what a plain view reads, or something of another kind than the statement says.
pub(crate) fn check_drop(kind: ast::ObjectType, name: &str, catalog: &Catalog) -> Result<()> {
    check_kind(kind, name, catalog)?;
    if !catalog.has_name(name) {
        return Ok(());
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
        let select = rewritten(&present_text(view, catalog), catalog, former, altered, clock);
        texts.push((name.clone(), view.stamp(), select.ok_or_else(|| cannot_follow(name))?));
    }
    let mut after = with_table(catalog, altered.clone());
    for (name, _, select) in materialized.iter().chain(&texts) {
        let views = after.views.values_mut().filter(|view| view.name == *name);
        views.for_each(|view| Arc::make_mut(view).select = select.clone());
        after
            .plain_views
            .entry(name.clone())
            .and_modify(|view| Arc::make_mut(view).rewrite(select.clone()));
    }
    for (name, _, is) in texts.iter().filter(|(_, stamp, is)| stamp != is) {
        let was = present_text(&catalog.plain_views[name], catalog);
        if metadata(&was, catalog, clock).is_some() && metadata(is, &after, clock).is_none() {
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
    let with_columns = with_table(catalog, altered.clone());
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
    if !meets_columns {
        return Some(select.into());
    }
    let source = match columns_read(select, catalog, former, clock) {
        Some(read) => as_before(&former.spec, &altered.spec, |it| read.contains(it)),
        None => {
            let takes_all = takes_all_columns(select, &words);
            as_before(&former.spec, &altered.spec, |it| takes_all || words.contains(it))
        }
    };
    reading_from(select, &[(name.clone(), source)].into()).ok()
}

/// The names of the columns that a query reads of a table, if its plan proves to be the same without the others.
/// A view depends on each column that its rewritten text lists, so that should list no more.
pub(crate) fn columns_read(
    select: &str,
    catalog: &Catalog,
    table: &Table,
    clock: Clock,
) -> Option<BTreeSet<String>> {
    let plan = Names::of_view(catalog, Some(clock)).plan(syntax::parse_query(select).ok()?).ok()?;
    let shown = table.spec.shown();
    let scans_table = |step: &LogicalPlan| {
        let LogicalPlan::TableScan(scan) = step else { return Ok(false) };
        Ok(table_of(scan).is_some_and(|it| it.id == table.id))
    };
    let (mut aliases, mut named) = (BTreeSet::new(), BTreeSet::new());
    let mut note = |expr: &Expr| {
        if let Expr::Column(column) | Expr::OuterReferenceColumn(_, column) = expr {
            named.insert(column.clone());
        }
        Ok(TreeNodeRecursion::Continue)
    };
    let walked = plan.apply_with_subqueries(|step| {
        let names = step.schema().fields().iter().map(|field| field.name());
        if names.eq(shown.iter().map(|(_, it)| &it.name)) && step.exists(scans_table)? {
            aliases.extend(step.schema().iter().filter_map(|(alias, _)| alias.cloned()));
        }
        step.apply_expressions(|expr| expr.apply(&mut note))
    });
    walked.ok()?;
    // The step by which a table shows its columns reads them all.
    aliases.retain(|alias| !alias.table().starts_with(STORED));
    named.retain(|column| column.relation.as_ref().is_some_and(|it| aliases.contains(it)));
    let read = BTreeSet::from_iter(named.into_iter().map(|column| column.name));

    let mut without = table.clone();
    for (at, _) in shown.into_iter().filter(|(_, it)| !read.contains(&it.name)) {
        without.spec.columns[at].name = table.spec.hidden_name(at);
    }
    let without = with_table(catalog, without);
    (metadata(select, catalog, clock) == metadata(select, &without, clock)).then_some(read)
}

fn with_table(catalog: &Catalog, table: Table) -> Catalog {
    let mut catalog = catalog.clone();
    catalog.tables.insert(table.id, Arc::new(table));
    catalog
}

/// A query's plan as text, in which each column has its table. `None` if it has no plan.
fn metadata(select: &str, catalog: &Catalog, clock: Clock) -> Option<String> {
    let names = Names::of_view(catalog, Some(clock));
    let plan = names.plan(syntax::parse_query(select).ok()?).ok()?;
    let text = plan.display_indent().to_string();
    let steps = Vec::from_iter(text.lines().map(str::trim_start).chain([""]));
    // The steps by which a table shows its columns tell nothing of what the query reads.
    let scan = format!("TableScan: {STORED}");
    let others = steps.windows(2).filter(|pair| !pair[1].starts_with(&scan)).map(|pair| pair[0]);
    Some(
        others
            .filter(|step| !step.starts_with("TableScan:") && !step.starts_with("SubqueryAlias:"))
            .collect(),
    )
}

/// Whether a query reads the table or the view with this name.
fn reads(select: &str, name: &str) -> bool {
    let Ok(mut query) = syntax::parse_query(select) else { return false };
    let mut is_read = false;
    visit_sources(&mut query, |_, relation| is_read |= relation == Some(name));
    is_read
}

/// Whether a query, which has these words, may read columns without naming them.
fn takes_all_columns(select: &str, words: &BTreeSet<String>) -> bool {
    let Ok(mut query) = syntax::parse_query(select) else { return true };
    let mut goes_by_place = false;
    visit_sources(&mut query, |factor, _| {
        goes_by_place |= matches!(factor, ast::TableFactor::Table { alias: Some(it), args: None, .. } if !it.columns.is_empty());
    });
    let text = syntax::sql_of(&query);
    goes_by_place
        || words.contains("natural")
        || [".*", "*,", "* FROM"].iter().any(|star| text.contains(star))
}

/// All the names and keywords in a text.
pub(crate) fn words_of(select: &str) -> Result<BTreeSet<String>> {
    let word = |token: Token| match token {
        Token::Word(word) => Some(name_of(&word.into_ident(Span::empty()))),
        _ => None,
    };
    Ok(syntax::tokenize(select)?.into_iter().filter_map(|it| word(it.token)).collect())
}
