//! Lets cells of an hour of UTC serve the days and months of a time zone.
//!
//! They can if the zone's clock is a whole number of buckets from UTC, and is not changed within one. That
//! holds in Zurich since 1894, and in Kolkata only for quarter hours. So it is checked for the very buckets
//! that are read, and if one fails, the query scans its rows after all.

use std::{slice, sync::Arc};

use arrow::{
    array::{ArrayRef, AsArray, TimestampMicrosecondArray},
    datatypes::{Field, Schema, TimestampMicrosecondType},
};
use datafusion::{
    common::tree_node::{Transformed, TransformedResult, TreeNode},
    logical_expr::{Expr, ident},
};
use tallyfold_model::{Code, ColumnType, Error, Result};
use tallyfold_sql::Planner;

use crate::{fold::Selection, grain::Grain};

const WIDEST: Grain = Grain::seconds(3600);
/// The first of January and of July, 2026. A zone that fails for these is not tried.
const USUAL_TIMES: [i64; 2] = [1_767_225_600_000_000, 1_782_864_000_000_000];

/// A zone's clock, beside some buckets of a column of time.
pub struct LocalClock {
    grain: Grain,
    to_local: Selection,
}

impl LocalClock {
    /// The `column AT TIME ZONE …` in `expr`, if that depends only on its bucket on the local clock.
    pub fn settling(expr: &Expr, column: &str, grain: Grain) -> Option<Expr> {
        let Expr::ScalarFunction(outer) = expr else { return None };
        let is_local = |it: &&Expr| match it {
            Expr::ScalarFunction(call)
                if let ("timezone", [zone, time]) = (call.name(), &call.args[..]) =>
            {
                zone.as_literal().is_some() && *time == ident(column)
            }
            _ => false,
        };
        let local = outer.args.iter().find(is_local).filter(|_| grain.width <= WIDEST.width)?;
        let in_utc = expr.clone().map_children(|it| match it == *local {
            true => Ok(Transformed::yes(ident(column))),
            false => Ok(Transformed::no(it)),
        });
        let coarser = Grain::of(&in_utc.data().ok()?, column)?;
        grain.divides(coarser).then(|| local.clone())
    }

    /// `None` unless the clock that [`Self::settling`] gave keeps step with these buckets nowadays.
    pub fn new(planner: &Planner, local: &Expr, column: &str, grain: Grain) -> Option<Self> {
        let schema = Schema::new(vec![Field::new(column, ColumnType::Timestamp.arrow(), true)]);
        let to_local = Selection::compile(planner, &schema, &[], slice::from_ref(local)).ok()?;
        let clock = Self { grain, to_local };
        let usual = USUAL_TIMES.into_iter().filter_map(|time| grain.round_down(time));
        clock.check_starts(usual.collect()).ok().map(|()| clock)
    }

    /// Fails unless each bucket with one of these starts is a bucket on the local clock too.
    pub fn check(&self, starts: &ArrayRef) -> Result<()> {
        let mut starts =
            Vec::from_iter(starts.as_primitive::<TimestampMicrosecondType>().iter().flatten());
        starts.dedup();
        self.check_starts(starts)
    }

    fn check_starts(&self, starts: Vec<i64>) -> Result<()> {
        let span = self.grain.width - 1;
        let ends = starts.iter().flat_map(|&start| [start, start.saturating_add(span)]);
        let ends = Arc::new(TimestampMicrosecondArray::from_iter_values(ends));
        let local = self.to_local.apply(&self.to_local.input(vec![ends], 2 * starts.len())?)?;
        let local = local.columns[0].as_primitive::<TimestampMicrosecondType>().values();
        let is_bucket = |&[first, last]: &[i64; 2]| {
            self.grain.round_down(first) == Some(first) && last.checked_sub(first) == Some(span)
        };
        let misfit =
            || Error::new(Code::Unsupported, "a bucket of time is none on the local clock");
        local.as_chunks().0.iter().all(is_bucket).then_some(()).ok_or_else(misfit)
    }
}
