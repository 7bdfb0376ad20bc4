//! The time zone in which a view's text is read.
//!
//! A view does not keep its session's zone, so one that would mean something else in UTC is refused. Releases
//! through `02dc40cf` did not refuse a materialized view that is kept as a plain one, and nothing says in which
//! zone such a view was made. The text of a newer one begins with [`IN_UTC`], which goes with it into backups.

use datafusion::error::Result;
use tallyfold_model::{Catalog, time::SessionZone};

use crate::{Clock, error::unsupported, names::Names, syntax, typing};

/// Says of the text which follows that it is known to be meant in UTC.
pub(crate) const IN_UTC: &str = "/* in UTC */ ";

/// Refuses a view that would mean something else once it is stored.
pub(crate) fn check_view_in_zone(
    select: &str,
    catalog: &Catalog,
    clock: Clock,
    is_materialized: bool,
) -> Result<()> {
    if means_the_same(select, catalog, clock, is_materialized)? {
        return Ok(());
    }
    let advice = match is_materialized {
        true => format!("write AT TIME ZONE '{}'", clock.zone.in_expressions()),
        false => "give each constant instant its offset or zone".into(),
    };
    Err(unsupported(format!("a view does not keep the session's time zone; {advice}")))
}

/// Refuses to read a materialized view in UTC if it may have been made in the reader's zone, with another meaning.
pub(crate) fn check_zone_is_known(
    name: &str,
    select: &str,
    catalog: &Catalog,
    clock: Clock,
) -> Result<()> {
    // A text that has no plan in that zone was not made there.
    if select.starts_with(IN_UTC)
        || means_the_same(select, catalog, clock.within_view(false), true).unwrap_or(true)
    {
        return Ok(());
    }
    Err(unsupported(format!(
        "the materialized view \"{name}\" depends on a time zone that an earlier release did not store; \
         make it anew with AT TIME ZONE '{}', or in a session in UTC",
        clock.zone.in_expressions()
    )))
}

/// Whether a text has the same plan by a session's clock as within a view.
pub(crate) fn means_the_same(
    select: &str,
    catalog: &Catalog,
    clock: Clock,
    is_materialized: bool,
) -> Result<bool> {
    // Without a search path, a statement's names mean what a view's do.
    let catalog = &Catalog { search_path: None, ..catalog.clone() };
    let plan = |clock| {
        let plan = Names::new(catalog, None, Some(clock)).plan(syntax::parse_query(select)?)?;
        typing::typed(plan, Some(clock))
    };
    Ok(clock.zone == SessionZone::UTC || plan(clock)? == plan(clock.within_view(is_materialized))?)
}
