//! What a token is not told of the tables that it reads through a security barrier.
//!
//! Counts of rows and of bytes, plans, the extent of what is missing, and earlier snapshots all tell of the rows that
//! the view leaves out. The planner keeps the reader's expressions from those rows.

use tallyfold_model::{Catalog, Code, Error, Reason, Result};
use tallyfold_sql::PlannedQuery;

/// Whether a query reads a table that its token may not name.
pub fn reads_concealed(query: &PlannedQuery, catalog: &Catalog) -> bool {
    let mut tables = query.fragments.iter().map(|it| &it.table).chain(query.later_tables());
    catalog.concealed.is_some() && tables.any(|&table| catalog.conceals(table))
}

/// Fails for such a query, of which its client has asked for something else than its present rows.
pub fn refuse(what: &str, query: &PlannedQuery, catalog: &Catalog) -> Result<()> {
    let message =
        || format!("{what} needs a token for the tables behind the view's security barrier");
    let is_refused = reads_concealed(query, catalog);
    if is_refused { Err(Error::new(Code::Forbidden, message())) } else { Ok(()) }
}

/// An error of such a query's run, without any values, sizes, times or keys that it quotes of a table.
pub fn without_details(error: Error) -> Error {
    let what = match error.code {
        // The view's own conditions meet every row, and an error does not say whose it was.
        Code::BadValue if error.is(Reason::DivisionByZero) => "division by zero",
        Code::BadValue if error.is(Reason::SeveralMatches) => "a subquery has several rows",
        Code::BadValue => "a value is invalid",
        Code::Overflow => "a value is out of range",
        Code::Timeout | Code::Cancelled | Code::Overloaded | Code::Unauthenticated => return error,
        Code::Unavailable => "some of the view's rows are out of reach",
        Code::TooLarge => "the query is too large",
        Code::Unsupported => "the query cannot be run in this form",
        Code::Expired => "rows that the query needs have expired or been erased",
        _ => "the query has failed",
    };
    let message = format!("{what}; the view's security barrier hides the details");
    Error { message, ..error }
}
