//! Brings groups from one snapshot to a later one, when rows have not only come but also gone.
//!
//! The store gives a *signed delta*: the rows that have begun to count, and those that have ceased to,
//! whether by a `DELETE`, a retraction or a newer version of their key. The first are merged in and
//! the second subtracted. What subtraction cannot tell is then looked up in the rows that remain:
//!
//! - whether a meter that has lost rows in a group has others there, by a scan for that meter;
//! - the groups that have lost an extreme or spent their error, by a scan for those groups.
//!
//! A correction needs neither, unless it moves a row to another group or was an extreme.

use std::sync::Arc;

use arrow::array::ArrayRef;
use datafusion::logical_expr::{Expr, ident};
use tallyfold_codec::{Condition, Tile};
use tallyfold_host::Host;
use tallyfold_model::{Code, Error, Result, Snapshot, Span, TimeSpan};
use tallyfold_sql::Planner;
use tallyfold_store::{Morsels, ShardReader, Sign};

use super::{
    AggregationBypass,
    folder::{Folder, scan_of},
    scan::{Appetite, Fold, Scanner},
};
use crate::{
    effect::Effect,
    fold::{Cells, Doubts, StateColumn, condition},
    group_filter::{test_for_values, tests_for_groups},
    memory::Grant,
    plan::Plan,
    region::Region,
    tuning::worker::BRIEF_DELTA_BYTES,
};

/// What the removals between a snapshot and a reader's mean for a plan's rows in a region.
pub fn effect_since(reader: &ShardReader, since: Snapshot, plan: &Plan, region: &Region) -> Effect {
    let between = |one, other| {
        let changes = reader.removals_between(one, other).into_iter();
        Effect::of(changes.map(|change| change.in_table(&plan.table.spec)), region)
    };
    // A delta leads only forwards, and only from a snapshot whose rows have not been erased.
    let readable = since.max(reader.erasing()).min(reader.through());
    let mut effect = between(since, readable).without_subtraction();
    effect.include(between(readable, reader.through()));
    effect
}

/// What some groups lack of a reader's snapshot. No removal since may have made them [stale](Effect::stale).
pub struct Lack {
    /// They have the batches before this span, and lack those in it.
    pub span: Span,
    /// What the scanner is told of that span.
    pub scheduled_as: Span,
    /// Unless nothing has been removed, the snapshot at which their rows counted.
    pub since: Option<Snapshot>,
    /// Only the rows of these times matter.
    pub times: Option<TimeSpan>,
    /// Only the older rows that pass this are as they were then. The others are up to date.
    pub outdated: Option<Condition>,
    /// The groups of at most so many rows keep those too.
    pub most_kept_rows: u32,
}

impl Lack {
    /// What the groups of one snapshot lack of another, with removals between them.
    pub fn of(span: Span) -> Self {
        Self {
            span,
            scheduled_as: span,
            since: Some(span.after),
            times: None,
            outdated: None,
            most_kept_rows: 0,
        }
    }
}

/// The groups of the rows that have begun to count, and of those that have ceased to.
pub struct Delta {
    pub added: Cells,
    /// Without the values of sets, and the extremes, that the added rows make up for.
    pub removed: Cells,
}

/// The memory that one of a [`Reviser`]'s scans may fill.
#[derive(Clone)]
pub enum Limit {
    Bytes(usize),
    Pool(Arc<Grant>),
}

/// Reads one shard at one snapshot, for one plan.
pub struct Reviser<'a> {
    pub host: &'a Host,
    pub scanner: &'a Scanner,
    pub planner: &'a Planner,
    pub plan: &'a Plan,
    pub reader: &'a ShardReader,
    pub folder: Folder,
    pub limit: Limit,
    pub rows_scanned: u64,
}

impl Reviser<'_> {
    pub async fn delta(&mut self, lack: Lack) -> Result<Delta> {
        let Lack { span, scheduled_as, since, times, outdated, most_kept_rows } = lack;
        let (plan, reader, schema) = (self.plan, self.reader, self.plan.table.spec.arrow_schema());
        let times = plan.region.times.into_iter().chain(times).reduce(TimeSpan::intersection);
        let empty = || {
            let folder =
                Folder { aggregation_bypass: AggregationBypass::Always, ..self.folder.clone() };
            let mut cells = folder.empty()?;
            cells.limit_tail(most_kept_rows).map(|()| cells)
        };
        let (mut added, mut removed) = (empty()?, empty()?);
        if !span.is_empty() {
            let (scan, conditions) = scan_of(plan, span, times);
            let rows = reader.scan_where(scan, &schema, conditions);
            added = self.fold(added, scheduled_as, rows).await?;
        }
        let Some(since) = since.map(|since| since.max(reader.erasing())) else {
            return Ok(Delta { added, removed });
        };
        let older_rows = |sign| {
            let (scan, mut conditions) = scan_of(plan, Span::through(span.after), times);
            conditions.splice(..0, outdated.clone());
            reader.scan_delta(since, sign, scan, &schema, conditions)
        };
        if plan.table.spec.primary_key.is_some() {
            added = self.fold(added, self.promptly(), older_rows(Sign::Began)).await?;
        }
        removed = self.fold(removed, self.promptly(), older_rows(Sign::Ceased)).await?;
        if removed.keys().len() == 0 {
            return Ok(Delta { added, removed });
        }
        let is_brief = added.heap_bytes() + removed.heap_bytes() <= BRIEF_DELTA_BYTES;
        let discard = move || removed.discard_known(&added).map(|()| Delta { added, removed });
        self.host.compute_unless(is_brief, discard).await
    }

    /// Applies a delta to the groups that it is for, which then have the batches through a snapshot.
    /// The added rows come back without the values that the groups had already.
    pub async fn apply(
        &mut self,
        mut cells: Cells,
        mut delta: Delta,
        through: Snapshot,
    ) -> Result<(Cells, Delta, Doubts)> {
        let groups = self.folder.plan.clone();
        let subtract = move || -> Result<_> {
            delta.added.discard_known(&cells)?;
            cells.merge(&delta.added)?;
            let doubts = cells.subtract(&delta.removed, &groups.grouping)?;
            Ok((cells, delta, doubts))
        };
        let (mut cells, delta, mut doubts) = self.host.compute(subtract).await?;
        for (state, groups, numbers) in &doubts.members {
            let dictionary = self.folder.dictionaries[*state].as_ref();
            let values = dictionary.expect("members have a dictionary").values(numbers)?;
            let tests = self.test_for_members(*state, &values)?;
            let found = self.fold_groups(&cells, groups, tests, through).await?;
            restore_members(&mut cells, &found, *state)?;
        }
        if !doubts.unknown.is_empty() {
            let found = self.fold_groups(&cells, &doubts.unknown, None, through).await?;
            let replace =
                move || replace(&mut cells, &found, &mut doubts).map(|()| (cells, doubts));
            (cells, doubts) = self.host.compute(replace).await?;
        }
        if !doubts.gone.is_empty() {
            let (mut rest, others) = (self.empty()?, cells.others(&doubts.gone));
            let copy = move || rest.merge_some(&cells, &others).map(|_| rest);
            cells = self.host.compute(copy).await?;
        }
        Ok((cells, delta, doubts))
    }

    fn test_for_members(&self, state: usize, values: &ArrayRef) -> Result<Option<Expr>> {
        let spec = &self.plan.table.spec;
        let column = self.folder.plan.grouping.needs[state].counted_column(spec);
        let column = column.expect("only a column's values are numbered");
        test_for_values(&ident(&spec.columns[column].name), values)
    }

    /// The fold of the rows of some groups that pass a test, and perhaps of some rows of others.
    async fn fold_groups(
        &mut self,
        cells: &Cells,
        groups: &[usize],
        test: Option<Expr>,
        through: Snapshot,
    ) -> Result<Cells> {
        let (plan, schema) = (self.plan, self.plan.table.spec.arrow_schema());
        let mut tests = Vec::from_iter(test);
        tests.extend(tests_for_groups(plan, &cells.keys().columns(groups)?)?);
        let region = Region::of(&[&plan.fragment.filter[..], &tests].concat(), &plan.table.spec);
        let (mut scan, mut conditions) = scan_of(plan, Span::through(through), region.times);
        scan.keys = region.keys;
        for test in &tests {
            conditions.push(condition(self.planner, &schema, test)?);
        }
        let rows = self.reader.scan_where(scan, &schema, conditions);
        self.fold(self.empty()?, self.promptly(), rows).await
    }

    /// A scan from a shard's beginning may be moved to the background, but refreshes wait for these.
    fn promptly(&self) -> Span {
        Span { after: self.reader.through(), through: self.reader.through() }
    }

    fn empty(&self) -> Result<Cells> {
        Folder { aggregation_bypass: AggregationBypass::Never, ..self.folder.clone() }.empty()
    }

    async fn fold(&mut self, cells: Cells, scheduled_as: Span, rows: Morsels) -> Result<Cells> {
        if rows.waiting() == 0 {
            return Ok(cells);
        }
        let folder = Folder::new(&self.folder.plan, self.folder.dictionaries.clone());
        let fold = LimitedFold { folder, cells, limit: Some(self.limit.clone()) };
        let (cells, rows) = self.scanner.fold(scheduled_as, fold, rows, |it| Ok(it.cells)).await?;
        self.rows_scanned += rows;
        Ok(cells)
    }
}

/// Gives each group the members that some of its remaining rows were found to have.
fn restore_members(cells: &mut Cells, found: &Cells, state: usize) -> Result<()> {
    let pairs = cells.pairs_with(&found.keys().all()?)?;
    let (StateColumn::Members(ours), StateColumn::Members(theirs)) =
        (&mut cells.states_mut()[state], &found.states()[state])
    else {
        unreachable!("a state with a dictionary is kept as members")
    };
    pairs.into_iter().for_each(|(group, from)| ours.include(group, theirs.of(from)));
    Ok(())
}

/// Gives the unknown groups the states that were found for them. The others of them are gone.
fn replace(cells: &mut Cells, found: &Cells, doubts: &mut Doubts) -> Result<()> {
    cells.clear(&doubts.unknown);
    let places = found.keys().search(&cells.keys().columns(&doubts.unknown)?)?;
    let lacking = doubts.unknown.iter().zip(&places).filter(|(_, place)| place.is_none());
    doubts.gone.extend(lacking.map(|(&group, _)| group));
    cells.merge_some(found, &Vec::from_iter(places.into_iter().flatten())).map(drop)
}

struct LimitedFold {
    folder: Folder,
    cells: Cells,
    /// A fork has none, since the scanner limits those.
    limit: Option<Limit>,
}

impl LimitedFold {
    fn check_limit(&self) -> Result<()> {
        match &self.limit {
            Some(Limit::Bytes(limit)) if self.cells.heap_bytes() > *limit => Err(too_large()),
            Some(Limit::Pool(grant)) => grant.resize(self.cells.heap_bytes()),
            _ => Ok(()),
        }
    }
}

pub fn too_large() -> Error {
    Error::new(Code::TooLarge, "a bucket or a batch does not fit the budget for rollups")
}

impl Fold for LimitedFold {
    fn add(&mut self, tile: &mut Tile, most_rows: usize) -> Result<Appetite> {
        if self.folder.plan.selection.makes_pairs() {
            self.folder.plan.selection.clone().for_each_pair(tile, most_rows, |pairs| {
                self.folder.add_pairs(&mut self.cells, pairs).and_then(|()| self.check_limit())
            })?;
        } else {
            self.folder.add(&mut self.cells, tile, most_rows)?;
        }
        self.check_limit().map(|()| Appetite::More)
    }

    fn fork(&self, _: usize) -> Result<Option<Self>> {
        Ok(Some(Self { folder: self.folder.clone(), cells: self.folder.empty()?, limit: None }))
    }

    fn absorb(&mut self, fork: Self) -> Result<()> {
        self.cells.absorb(fork.cells)?;
        self.check_limit()
    }

    fn heap_bytes(&self) -> usize {
        self.cells.heap_bytes()
    }
}
