//! `CREATE VIEW`. The catalog keeps only the text of a plain view, and `names` plans that text
//! wherever a query names the view.

use std::{collections::BTreeSet, sync::Arc};

use datafusion::{
    error::Result,
    sql::sqlparser::{
        ast,
        tokenizer::{Span, Token},
    },
};
use tallyfold_model::{Catalog, PlainView, ViewId};

use crate::{
    Statement,
    ddl::relation_name,
    error::{bad_sql, unsupported},
    planner::typed,
    syntax::{self, name_of, shown_name},
    text::STATEMENT_TIME,
};

/// Checks that the view could be read now, and that its columns have different names.
pub(crate) fn create(
    create: &ast::CreateView,
    catalog: &Catalog,
    now_micros: i64,
) -> Result<Statement> {
    if create.temporary || create.options != ast::CreateTableOptions::None {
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
    let plan = typed(syntax::parse_query(&select)?, &with_view, Some(now_micros))?;
    let fields = plan.schema().fields();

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
    Ok(Statement::CreatePlainView {
        name,
        select,
        or_replace: create.or_replace,
        if_not_exists: create.if_not_exists,
    })
}

/// All the names and keywords in a text.
fn words_of(select: &str) -> Result<BTreeSet<String>> {
    let word = |token: Token| match token {
        Token::Word(word) => Some(name_of(&word.into_ident(Span::empty()))),
        _ => None,
    };
    Ok(syntax::tokenize(select)?.into_iter().filter_map(|it| word(it.token)).collect())
}
