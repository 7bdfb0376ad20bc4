//! `tallyfold verify`: checks an answer against the rows that it claims to be made of.
//!
//! It asks the cluster, fetches every batch of the snapshot that the answer names, less those that
//! it lists as missing, keeps one row for each key, and runs the query again on this machine. Exact columns must have the same
//! bits, and estimates must keep their bounds.
//!
//! The check shares the SQL dialect with the engine: parsing, types and scalar functions. It must
//! not know how the engine cuts a query, prunes, caches or summarises. Its aggregates are its own,
//! on sorted values and fractions of unlimited size.

mod cell;
mod compare;
mod fetch;
mod leeway;
mod lists;
mod matching;
mod naive;
mod recompute;
mod regression;
mod subqueries;
#[cfg(test)]
mod tests;
mod ties;
mod verdict;
mod winners;

use std::{ops::ControlFlow, process::ExitCode};

use anyhow::{Context, Result, ensure};
use chrono::Utc;
use datafusion::sql::sqlparser::{ast, parser::Parser};
use futures::future::LocalBoxFuture;
use tallyfold_client::{Client, Credentials, Failure, OnUnreachable, QueryRequest};
use tallyfold_model::Catalog;
use tallyfold_sql::{Planner, Statement, WalkMut, walk_expressions_mut};
pub use verdict::Verdict;

use crate::recompute::Uncheckable;

/// Not 2, which is for a mistake on the command line.
const EXIT_IN_PART: u8 = 3;
const MOST_TRIES: usize = 3;

/// What to check.
#[derive(clap::Args)]
#[command(after_help = "Exits with 0 if the answer is right, 1 if it is wrong or cannot be had, \
    and 3 if nothing is wrong but some of it could not be checked.")]
pub struct Args {
    /// The query
    #[arg(value_name = "SQL")]
    pub sql: String,
    /// A gateway
    #[arg(long, env = "TALLYFOLD_URL", default_value = "http://127.0.0.1:7001")]
    pub url: String,
    /// For a secure cluster.
    #[command(flatten)]
    pub credentials: Credentials,
    /// Ask at this snapshot or RFC 3339 time, not at the newest
    #[arg(long, visible_alias = "as-of")]
    pub snapshot: Option<String>,
    /// Accept a partial answer, and check it against the batches that it covers
    #[arg(long)]
    pub partial: bool,
}

/// Prints the verdict, and fails unless the answer holds.
pub fn run(args: Args) -> LocalBoxFuture<'static, Result<ExitCode>> {
    // The box has the future compiled in this crate, and not again in each that awaits it.
    Box::pin(async move {
        let verdict = verify(&args).await?;
        print!("{verdict}");
        ensure!(verdict.holds(), "the answer does not match its rows");
        Ok(if verdict.unchecked.is_empty() { ExitCode::SUCCESS } else { EXIT_IN_PART.into() })
    })
}

/// Asks, recomputes and compares. An answer is not called wrong if its names changed their meaning
/// meanwhile, but is asked for again.
pub async fn verify(args: &Args) -> Result<Verdict> {
    let (client, planner) = (args.credentials.client(&args.url), Planner::default());
    let meaning = |(catalog, versions): &(Catalog, fetch::Versions)| {
        let plan = planner.whole_plan(&args.sql, catalog, 0).ok()?;
        let tables = recompute::tables(&plan).ok()?;
        let versions = Vec::from_iter(tables.iter().map(|name| versions.get(name).cloned()));
        Some((plan.display_indent_schema().to_string(), versions))
    };
    let mut before = fetch::catalog(&client, &planner).await?;
    for _ in 0..MOST_TRIES {
        let outcome = verify_by(&before.0, args, &client, &planner).await.or_else(unchecked);
        if outcome.as_ref().is_ok_and(Verdict::holds) {
            return outcome;
        }
        match fetch::catalog(&client, &planner).await {
            Ok(after) if meaning(&after) != meaning(&before) => before = after,
            _ => return outcome,
        }
    }
    anyhow::bail!("the query's tables or views keep changing, so no answer could be checked")
}

/// The verdict on an answer that could not be recomputed. Any other error stays one.
fn unchecked(error: anyhow::Error) -> Result<Verdict> {
    if !error.is::<Uncheckable>() {
        return Err(error);
    }
    Ok(Verdict {
        basis: "no rows".into(),
        unchecked: vec![format!("{error:#}")],
        ..Verdict::default()
    })
}

async fn verify_by(
    catalog: &Catalog,
    args: &Args,
    client: &Client,
    planner: &Planner,
) -> Result<Verdict> {
    // Planned before it is sent, so that a check can never drop a table.
    let query_of = |sql: &str| match planner.plan(sql, catalog, 0)? {
        Statement::Query(query) => Ok(query),
        _ => anyhow::bail!("only a SELECT can be verified"),
    };
    query_of(&args.sql)?;
    let sql = with_the_clock_stopped(&args.sql)?;
    let query = query_of(&sql)?;
    let plan = planner.whole_plan(&sql, catalog, 0)?;
    // The clock cannot be stopped within a view, nor within a function such as `age`.
    let reads_clock = plan != planner.whole_plan(&sql, catalog, Utc::now().timestamp_micros())?;
    let now_micros = async || if reads_clock { fetch::now_micros(client).await } else { Ok(0) };
    let on_unreachable = args.partial.then_some(OnUnreachable::Partial);
    let request = QueryRequest { on_unreachable, ..QueryRequest::new(&sql) };
    let request = request.looking_back(args.snapshot.as_deref());
    let before_micros = now_micros().await?;
    let answer = client.ask(&request).await.context("the cluster gave no answer")?;
    let after_micros = now_micros().await?;
    ensure!(
        args.partial || answer.complete && answer.missing.is_empty(),
        "the answer is partial, though a whole one was asked for"
    );
    ensure!(
        request.as_of.is_none_or(|asked| asked == answer.snapshot),
        "the answer is of snapshot {}, and not of the one that was asked for",
        answer.snapshot
    );
    let catalog = &mut catalog.clone();
    let rows = fetch::rows(client, catalog, &recompute::tables(&plan)?, &answer).await;
    let rows = rows.map_err(|error| match error.downcast_ref() {
        // The answer's rows have expired or been erased since it was given.
        Some(Failure::Refused(refusal)) if refusal.status == 410 => error.context(Uncheckable),
        _ => error,
    })?;
    let judge_at = async |now_micros| {
        let plan = planner.whole_plan(&sql, catalog, now_micros)?;
        compare::judge(&answer, &plan, &rows, &query).await
    };
    let verdict = judge_at(before_micros).await?;
    if !verdict.holds() && reads_clock {
        let later = judge_at(after_micros).await?;
        if later.holds() {
            return Ok(later);
        } else if later.mismatches != verdict.mismatches {
            let why = "the answer depends on the very moment at which a view or a function read the clock; write `now()` into the query itself";
            return Ok(Verdict {
                basis: later.basis,
                unchecked: vec![why.into()],
                ..Verdict::default()
            });
        }
    }
    // Without a condition on a time, even an answer that fits the retained rows may lack a view's history.
    if verdict.holds() && recompute::tests_a_time(&plan)? {
        return Ok(verdict);
    }
    let Some(view) = fetch::lasting_view(client, planner, catalog, &sql).await? else {
        return Ok(verdict);
    };
    let which = if verdict.holds() { "the same" } else { "another" };
    let why = format!(
        "the view {view} also counts rows that have expired, and the retained ones alone give {which} answer; ask about times that its table still has"
    );
    Ok(Verdict { basis: verdict.basis, unchecked: vec![why], ..Verdict::default() })
}

/// The query with `now()` written out, so that both machines answer the same query.
fn with_the_clock_stopped(sql: &str) -> Result<String> {
    let now = Utc::now();
    let mut statement =
        Parser::new(&tallyfold_sql::Grammar).try_with_sql(sql)?.parse_statement()?;
    let _ = statement.walk_mut(&mut ClockHeadings);
    let mut reads_clock = false;
    let _ = walk_expressions_mut(&mut statement, |expr| {
        if let Some((_, data_type)) = clock(expr) {
            let value = ast::Value::SingleQuotedString(now.format("%F %T%.6f").to_string()).into();
            *expr = ast::Expr::TypedString(ast::TypedString {
                data_type,
                value,
                uses_odbc_syntax: false,
            });
            reads_clock = true;
        }
        ControlFlow::<()>::Continue(())
    });
    Ok(if reads_clock { tallyfold_sql::sql_of(&statement) } else { sql.to_owned() })
}

/// The name and the type of a function that reads the clock, if this is a call of one.
fn clock(expr: &ast::Expr) -> Option<(String, ast::DataType)> {
    let ast::Expr::Function(call) = expr else { return None };
    let name = call.name.to_string().to_lowercase();
    let name = name.trim_start_matches("pg_catalog.");
    let data_type = match name {
        "current_date" => ast::DataType::Date,
        "localtimestamp" => ast::DataType::Timestamp(None, ast::TimezoneInfo::None),
        "now" | "current_timestamp" | "statement_timestamp" | "transaction_timestamp" => {
            ast::DataType::Timestamp(None, ast::TimezoneInfo::Tz)
        }
        _ => return None,
    };
    Some((name.into(), data_type))
}

/// Spells out the headings that columns have from the clock's functions, since the query may use them.
struct ClockHeadings;

impl ast::VisitorMut for ClockHeadings {
    type Break = ();

    fn pre_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<()> {
        for item in &mut select.projection {
            let ast::SelectItem::UnnamedExpr(whole) = item else { continue };
            let mut core = &*whole;
            while let ast::Expr::Nested(expr) | ast::Expr::Cast { expr, .. } = core {
                core = expr;
            }
            if let Some((name, _)) = clock(core) {
                let alias = ast::Ident::with_quote('"', name);
                *item = ast::SelectItem::ExprWithAlias { expr: whole.clone(), alias };
            }
        }
        ControlFlow::Continue(())
    }
}
