//! Finding the table, or making one that fits a file.

use anyhow::{Context, Result, ensure};
use tallyfold_client::QueryRequest;
use tallyfold_model::{Column, ColumnType, DATABASE, TableSpec, name_in};
use tallyfold_sql::{full_name, quoted, quoted_name};

use super::{
    dialect,
    guess::{self, Guesses},
    input::Input,
};
use crate::connect::{Connection, KnownTable};

/// The comment by which later runs tell such a table from one that was declared by hand.
const GUESSED: &str = "Its types were guessed by tallyfold load --create.";

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// If there is no such table, make it with the first file's columns
    #[arg(long)]
    create: bool,
    /// The new table's column of times, by which a filter skips batches
    #[arg(long, value_name = "COLUMN", requires = "create")]
    time_column: Option<String>,
    /// The new table's column whose equal values are kept together
    #[arg(long, value_name = "COLUMN", requires = "create")]
    cluster_by: Option<String>,
    /// A column's type in place of the guess, such as 'price=DECIMAL(9,2)'
    #[arg(long = "type", value_name = "COLUMN=TYPE", requires = "create")]
    types: Vec<String>,
}

pub async fn table(
    connection: &Connection,
    name: &str,
    args: &Args,
    dialect: &dialect::Args,
    input: &mut Input,
) -> Result<KnownTable> {
    let parts = parts_of(name, str::to_lowercase);
    let stored_name = |parts: &[String]| match parts {
        [table] => Some(table.clone()),
        [database @ .., schema, table] if database.is_empty() || database == [DATABASE] => {
            Some(name_in(schema, table))
        }
        _ => None,
    };
    ensure!(stored_name(&parts).is_some(), "{name} is not in {DATABASE:?}, the only database");
    // A shell takes the quotes from a name such as raw."Sales", so each part may be meant in its own case.
    let written = parts_of(name, str::to_owned);
    let spellings = (0..1 << parts.len()).filter_map(|folded: u32| {
        let part =
            |at: usize| if folded >> at & 1 == 1 { &parts[at] } else { &written[at] }.clone();
        stored_name(&Vec::from_iter((0..parts.len()).map(part)))
    });
    let spellings = Vec::from_iter(spellings);
    let find = async || -> Result<_> {
        let tables = connection.tables().await?;
        let named = |name: &String| tables.iter().find(|table| table.name == *name);
        spellings.iter().find_map(named).map(KnownTable::of).transpose()
    };
    if let Some(table) = find().await? {
        return Ok(table);
    }
    ensure!(args.create, "there is no table \"{name}\"; --create makes it from the file");
    input.content.read_ahead().with_context(|| format!("cannot read {}", input.shown))?;
    input.find_dialect(dialect, None)?;
    let columns =
        guess::columns(&input.content, &input.dialect).with_context(|| input.shown.clone())?;
    ensure!(!columns.is_empty(), "{} is empty, or none of its lines is a row", input.shown);
    let read_as = || format!("{} (read as {})", input.shown, input.dialect);
    let request = QueryRequest::new(declaration(&parts, columns, args).with_context(read_as)?);
    println!("{};", request.sql);
    connection.request(async |to| to.ask(&request).await).await?;
    let table = find().await?.context("the table was dropped as soon as it was made")?;
    let comment =
        format!("COMMENT ON TABLE {} IS {}", full_name(&table.spec.name), quoted(GUESSED));
    let request = QueryRequest::new(comment);
    connection.request(async |to| to.ask(&request).await).await?;
    Ok(table)
}

/// A name's parts as SQL reads them: between the points outside quotes, and folded unless quoted.
fn parts_of(name: &str, fold: fn(&str) -> String) -> Vec<String> {
    let mut is_quoted = false;
    let parts = name.split(move |it| {
        is_quoted ^= it == '"';
        it == '.' && !is_quoted
    });
    let unquoted =
        |part: &str| Some(part.strip_prefix('"')?.strip_suffix('"')?.replace("\"\"", "\""));
    parts.map(|part| unquoted(part).unwrap_or_else(|| fold(part))).collect()
}

/// The columns that `--create` may have guessed to hold numbers, in this run or an earlier one.
pub async fn guessed_numbers(
    connection: &Connection,
    table: &TableSpec,
    args: &Args,
) -> Result<Vec<Column>> {
    let is_guessed = |column: &&Column| {
        let mut given = args.types.iter().filter_map(|it| it.rsplit_once('='));
        matches!(column.column_type, ColumnType::BigInt | ColumnType::Double)
            && !given.any(|(name, _)| name.trim().eq_ignore_ascii_case(&column.name))
    };
    if !args.create || !has_guessed_types(connection, table).await? {
        return Ok(Vec::new());
    }
    Ok(table.columns.iter().filter(is_guessed).cloned().collect())
}

async fn has_guessed_types(connection: &Connection, table: &TableSpec) -> Result<bool> {
    let request = QueryRequest::new(format!(
        "SELECT obj_description(c.oid, 'pg_class') \
         FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace \
         WHERE concat_ws('.', nullif(n.nspname, 'public'), c.relname) = {}",
        quoted(&table.name)
    ));
    let answer = connection.request(async |to| to.ask(&request).await).await?;
    Ok(answer.rows.iter().flatten().any(|comment| *comment == GUESSED))
}

/// Names are in lower case, so that queries need not quote them.
fn declaration(table: &[String], columns: Guesses, args: &Args) -> Result<String> {
    let quoted = |name: &str, quote: &str| {
        format!("{quote}{}{quote}", name.to_lowercase().replace(quote, &quote.repeat(2)))
    };
    let spelled = columns.into_iter().map(|(name, guess)| (name, guess.map(|it| it.to_string())));
    let mut columns = Vec::from_iter(spelled);
    for given in &args.types {
        let (name, sql_type) = given.rsplit_once('=').context("--type takes COLUMN=TYPE")?;
        let column = columns.iter_mut().find(|(known, _)| known.eq_ignore_ascii_case(name.trim()));
        column.with_context(|| format!("the file has no column \"{name}\""))?.1 =
            Ok(sql_type.into());
    }
    let mut lines = Vec::new();
    for (name, sql_type) in columns {
        let sql_type = sql_type.with_context(|| format!("column {name:?}"))?;
        lines.push(format!("  {} {sql_type}", quoted(&name, "\"")));
    }
    let options = [("time_column", &args.time_column), ("cluster_by", &args.cluster_by)];
    let options = options.into_iter().filter_map(|(option, column)| {
        Some(format!("{option} = {}", quoted(column.as_ref()?, "'")))
    });
    let with = match options.collect::<Vec<_>>().join(", ") {
        none if none.is_empty() => none,
        options => format!(" WITH ({options})"),
    };
    let table = Vec::from_iter(table.iter().map(|it| quoted_name(it))).join(".");
    Ok(format!("CREATE TABLE IF NOT EXISTS {table} (\n{}\n){with}", lines.join(",\n")))
}
