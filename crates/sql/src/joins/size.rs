//! What the inputs of a join take, and where the join had best run. All of this is a pure function
//! of the statistics that the gateway gives.

use std::fmt;

use datafusion::{
    error::Result,
    logical_expr::{FetchType, LogicalPlan},
};
use serde::{Deserialize, Serialize};

use super::gathered_rows;
use crate::{Fragment, error::unsupported, names::scanned_size, table_of};

/// How many groups an aggregate has is not known, so each is taken to have this many rows.
const ROWS_PER_GROUP: u64 = 64;
/// A table with a time column keeps gaining rows, so it would travel again for most queries.
const VERSIONS_OF_A_GROWING_TABLE: u64 = 8;
/// A table is taken to describe another's keys if it has so many times fewer rows, or if only the other
/// has a time column.
const ROWS_PER_DESCRIBED_KEY: u64 = 4;
/// About the most that a key takes in a list of those that a worker wants.
const LISTED_KEY_BYTES: u64 = 3;
/// With its texts and its index, a side may well take so many times its estimate.
const MOST_UNDERESTIMATE: u64 = 3;

/// Each pass of a join reads the keys of both tables again.
const MOST_PASSES: u64 = 32;

/// One scan of a table in a query that has joins.
#[derive(Clone, Debug)]
pub struct JoinInput {
    /// Counts its rows, or some more where its filter cannot be applied by itself.
    pub count: Fragment,
    /// About what the columns that the query reads take in one row.
    pub row_bytes: u64,
}

/// About how large a [`JoinInput`] is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InputSize {
    /// The rows that pass its filter.
    pub rows: u64,
    /// What they take.
    pub bytes: u64,
    /// All the rows of its table.
    pub table_rows: u64,
    /// How many partitions have some of its rows.
    pub partitions: u64,
    /// Whether an erasure has taken rows from its table since the snapshot that is read.
    pub has_gaps: bool,
}

/// Where a join runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JoinSite {
    /// The small side is broadcast to the workers that hold the large one.
    Workers,
    /// Both sides come to the gateway, the large one aggregated if it can be.
    Gateway,
    /// As if no site were given, but a table with a time column may be the one that describes keys.
    AtTheLarger,
    /// As if no site were given, but no partition is hoped to want only a little of a large side.
    InPasses,
}

/// Which joins on the workers pair a row with each of its matches. The others give up at a second match, but
/// can use the totals of tiles and rollups.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Pairing {
    /// None. Nor does a join on the workers then follow a window, or run one on its side.
    #[default]
    Never,
    /// Those that follow a window, which has no use for totals.
    AfterWindows,
    /// Also those that would bring much to the gateway: joins by a range, and joins to a large side.
    WhereCheaper,
    /// All of them.
    Always,
}

/// How much a join may move.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JoinLimits {
    /// An input of this size is small, whatever it is joined to.
    pub small_bytes: u64,
    /// The memory for all the small sides on one node. An input of this size is still small beside
    /// a table whose keys it describes.
    pub budget_bytes: u64,
    /// Of a small side with so many rows, each partition is sent only its own keys.
    pub own_keys_from_rows: u64,
}

/// All that decides how a query's joins are run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JoinStatistics {
    /// One for each [`JoinInput`].
    pub inputs: Vec<InputSize>,
    /// The gateway's limits.
    pub limits: JoinLimits,
    /// Where every join runs that can, whatever that moves.
    pub site: Option<JoinSite>,
    /// Which joins make pairs.
    pub pairing: Pairing,
}

/// About how large the result of a plan is.
#[derive(Clone, Debug, Default)]
pub(super) struct Estimate {
    size: InputSize,
    /// What its largest input is called.
    name: String,
    is_growing: bool,
}

impl Estimate {
    #[recursive::recursive]
    pub(super) fn of(plan: &LogicalPlan, limits: &JoinLimits) -> Self {
        if let LogicalPlan::TableScan(scan) = plan
            && let Some(table) = table_of(scan)
        {
            let name = format!("\"{}\"", table.spec.name);
            return Self {
                size: scanned_size(scan),
                name,
                is_growing: table.spec.time_column.is_some(),
            };
        }
        let inputs = match plan {
            LogicalPlan::Subquery(lateral) => vec![&*lateral.subquery],
            _ => plan.inputs(),
        };
        let inputs = Vec::from_iter(inputs.into_iter().map(|input| Self::of(input, limits)));
        let Some(mut largest) = inputs.iter().max_by_key(|it| it.size.bytes).cloned() else {
            return Self { name: "a list of values".into(), ..Self::default() };
        };
        let rows = largest.size.rows;
        let kept = match plan {
            LogicalPlan::Union(_) => {
                largest.size.rows = inputs.iter().map(|it| it.size.rows).sum();
                largest.size.bytes = inputs.iter().map(|it| it.size.bytes).sum();
                return largest;
            }
            LogicalPlan::Aggregate(aggregate) if aggregate.group_expr.is_empty() => 1,
            LogicalPlan::Aggregate(_) | LogicalPlan::Distinct(_) => rows.div_ceil(ROWS_PER_GROUP),
            LogicalPlan::Window(_) => rows,
            LogicalPlan::Limit(limit) if gathered_rows(plan).is_none() => {
                match limit.get_fetch_type() {
                    Ok(FetchType::Literal(Some(fetch))) => rows.min(fetch as u64),
                    _ => rows,
                }
            }
            _ => return largest,
        };
        // A guess never refuses a join. If it was too low, the budget ends the query.
        largest.size.bytes = (largest.size.bytes / rows.max(1) * kept).min(limits.small_bytes);
        largest.size.rows = kept;
        largest.name = format!("a result of {}", largest.name.trim_start_matches("a result of "));
        largest
    }

    pub(super) fn bytes(&self) -> u64 {
        self.size.bytes
    }

    /// The input for which this is greatest had best stay where it is.
    pub(super) fn cost_of_moving(&self, limits: &JoinLimits) -> (bool, u64) {
        (self.size.bytes > limits.budget_bytes, self.bytes_over_time())
    }

    fn bytes_over_time(&self) -> u64 {
        self.size.bytes.saturating_mul(if self.is_growing {
            VERSIONS_OF_A_GROWING_TABLE
        } else {
            1
        })
    }

    pub(super) fn is_small(&self, limits: &JoinLimits) -> bool {
        self.size.bytes <= limits.small_bytes
    }

    fn describes_keys_of(&self, other: &Self) -> bool {
        self.size.table_rows.saturating_mul(ROWS_PER_DESCRIBED_KEY) <= other.size.table_rows
            || other.is_growing && !self.is_growing
    }

    fn is_small_beside(&self, other: &Self, limits: &JoinLimits) -> bool {
        self.is_small(limits)
            || self.describes_keys_of(other) && self.size.bytes <= limits.budget_bytes
    }

    /// Whether this table, although it is the larger, more likely has one row for each key: 40 million
    /// customers beside one day of a district's readings.
    pub(super) fn is_likely_side_of(&self, rows: &Self, limits: &JoinLimits) -> bool {
        let is_reference = rows.is_growing && !self.is_growing;
        is_reference && !rows.is_small(limits) && self.is_best_fetched_by(rows, limits)
    }

    /// Whether the workers of some rows had best fetch their shares of this table from its own workers.
    /// Each must name its keys to every partition, so that is only done if it is cheap, or the only way.
    fn is_best_fetched_by(&self, rows: &Self, limits: &JoinLimits) -> bool {
        let InputSize { rows: count, bytes, partitions, .. } = self.size;
        let is_cheap = partitions.saturating_mul(LISTED_KEY_BYTES).saturating_mul(count) <= bytes;
        !self.is_small(limits)
            && count >= limits.own_keys_from_rows
            && self.describes_keys_of(rows)
            && (is_cheap || bytes.saturating_mul(MOST_UNDERESTIMATE) > limits.budget_bytes)
    }

    /// In how many passes the workers of some rows can fetch their shares of this table.
    /// The most passes do only if the partitions want different keys.
    fn passes_for(&self, rows: &Self, limits: &JoinLimits) -> Option<u64> {
        let bytes = self.size.bytes.saturating_mul(MOST_UNDERESTIMATE);
        let passes = bytes.div_ceil(limits.budget_bytes.max(1));
        let may_fit = passes <= MOST_PASSES.saturating_mul(rows.size.partitions);
        may_fit.then(|| passes.clamp(1, MOST_PASSES))
    }
}

impl fmt::Display for Estimate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let InputSize { rows, bytes, .. } = self.size;
        let units = [(1 << 30, "GiB"), (1 << 20, "MiB"), (1 << 10, "KiB")];
        let (unit, unit_name) =
            units.into_iter().find(|(it, _)| bytes >= 10 * it).unwrap_or((1, "bytes"));
        write!(f, "{} (about {rows} rows, {} {unit_name})", self.name, bytes / unit)
    }
}

/// Refuses a join of which neither side may move.
pub(super) fn check_movable(one: &Estimate, other: &Estimate, limits: &JoinLimits) -> Result<()> {
    if one.is_small_beside(other, limits) || other.is_small_beside(one, limits) {
        return Ok(());
    }
    Err(unsupported(format!(
        "this join would have to move one of two large tables: {one} or {other}. Filter one of them \
         to {} MiB, select fewer of its columns, or aggregate it by the join key in a subquery",
        limits.small_bytes >> 20
    )))
}

/// In how many passes each partition of some rows fetches its keys of a side, if that suits them.
pub(super) fn passes_of(
    rows: &Estimate,
    side: &Estimate,
    statistics: &JoinStatistics,
) -> Option<u64> {
    let JoinStatistics { limits, site, .. } = statistics;
    match side.is_best_fetched_by(rows, limits) {
        _ if *site == Some(JoinSite::Gateway) => None,
        true if *site == Some(JoinSite::InPasses) => side.passes_for(rows, limits).or(Some(1)),
        true => Some(1),
        false => check_movable(rows, side, limits).err().and(side.passes_for(rows, limits)),
    }
}

/// Whether broadcasting a side moves less than bringing a table's rows to the gateway would.
pub(super) fn is_worth_sending(rows: &Estimate, side: &Estimate, limits: &JoinLimits) -> bool {
    let copies = if side.size.rows >= limits.own_keys_from_rows { 1 } else { rows.size.partitions };
    let is_cheaper = side.bytes_over_time().saturating_mul(copies) <= rows.bytes_over_time();
    side.is_small_beside(rows, limits) && (is_cheaper || !rows.is_small(limits))
}

/// Where a table's rows are joined to a side that could be broadcast to them.
pub(super) fn choose_site(
    rows: &Estimate,
    side: &Estimate,
    statistics: &JoinStatistics,
) -> JoinSite {
    match statistics.site {
        Some(site @ (JoinSite::Workers | JoinSite::Gateway)) => site,
        _ if is_worth_sending(rows, side, &statistics.limits) => JoinSite::Workers,
        _ => JoinSite::Gateway,
    }
}
