//! Brings one fragment's partial up to a snapshot, asking only for what it lacks.
//!
//! The first time and the hundredth are the same steps; the first merely lacks everything.
//!
//! 1. Pass over partitions whose new batches lie outside the query.
//! 2. Ask the others for their new batches, and those with new strays for what that changes.
//! 3. If any held values that a directory had not seen, take a directory refresh, and go back to 2.
//!    If any failed on a value, take a directory refresh of all, and go back to 2 once.
//! 4. If removed rows could not be subtracted from some groups, gather just those again.
//!    If the samples of strays that some have sent are too sparse, ask those for all their strays.
//!
//! It begins again from nothing only if the removed rows cannot be read, as after a `TRUNCATE`.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use arrow::array::ArrayRef;
use bytes::Bytes;
use tallyfold_codec::Writer;
use tallyfold_model::{
    Code, Coverage, Error, PartitionId, Result, Shard, Snapshot, Span, TimeSpan, Version,
};
use tokio_util::sync::CancellationToken;

use super::{
    Shared, Stats,
    directory::{Directory, Holders},
    execute::{Attempt, Stop},
    pins::Pins,
    scope::{Held, Scope, Widening},
    survivors::Survivors,
};
use crate::{
    group_filter::tests_for_groups,
    messages::{Piece, Privacy, RowWatermark, Task, Wording},
    partial::{Changes, Partial},
    plan::Plan,
    region::Region,
    rounds::{Focus, write_keys},
    tree::{Gathered, cut_off},
    tuning::cache::{MOST_BATCHES_LOOKED_AT, MOST_VOID_GROUPS},
};

const HAS_FAILED: &str = "a gathering that failed is not used again";

/// The terms on which the workers are asked.
pub struct Fanout<'a> {
    pub gateway: &'a Shared,
    pub snapshot: Snapshot,
    /// The partitions that are not asked.
    pub left_out: &'a BTreeSet<PartitionId>,
    pub survivors: &'a Survivors,
    pub pins: &'a Pins,
    pub may_cache: bool,
    pub stats: &'a Stats,
    /// Once this is cancelled, the partitions that have yet to answer count as out of reach.
    pub cutoff: CancellationToken,
}

/// A partial, with a record of what each partition has put into it.
pub struct Gathering {
    plan: Arc<Plan>,
    /// The number of the cache's entry, if it belongs to one.
    number: Option<u32>,
    /// What it asks for, if it is one of several rounds.
    focus: Option<Focus>,
    /// Those that all rounds of a query ask. Any other gathering finds its own.
    holders: Option<Arc<Holders>>,
    /// What the workers were told. The partial means nothing under any other terms.
    privacy: Privacy,
    /// Only ever absent while it is away being worked on.
    partial: Option<Partial>,
    held: BTreeMap<PartitionId, Held>,
    /// What each partition sent besides its groups, during the last [`Self::cover`].
    notes: BTreeMap<PartitionId, Vec<Bytes>>,
    /// The batches that the ledger had at the snapshot of the last [`Self::cover`] that succeeded.
    expected: Coverage,
    /// Whether all that was taken from the partial before is void.
    is_anew: bool,
    /// Whether the partitions that have sent a sample of their strays must send the rest.
    needs_all_strays: bool,
    /// The newest snapshot that it has been taken towards.
    pub furthest: Snapshot,
    /// The earliest time in any of its extensions so far. Its directories must reach back to that.
    extended_to: Option<i64>,
}

impl Gathering {
    pub fn new(gateway: &Shared, plan: Arc<Plan>) -> Result<Self> {
        Ok(Self {
            partial: Some(gateway.tree.empty_partial(&plan)?),
            plan,
            number: None,
            focus: None,
            holders: None,
            privacy: Privacy::Alone,
            held: BTreeMap::new(),
            notes: BTreeMap::new(),
            expected: Coverage::default(),
            is_anew: true,
            needs_all_strays: false,
            furthest: Snapshot::EMPTY,
            extended_to: None,
        })
    }

    pub fn cached(gateway: &Shared, plan: Arc<Plan>, number: u32) -> Result<Self> {
        Ok(Self { number: Some(number), ..Self::new(gateway, plan)? })
    }

    pub fn focused(
        gateway: &Shared,
        plan: Arc<Plan>,
        focus: Focus,
        holders: Arc<Holders>,
    ) -> Result<Self> {
        Ok(Self { focus: Some(focus), holders: Some(holders), ..Self::new(gateway, plan)? })
    }

    pub fn heap_bytes(&self) -> usize {
        self.partial.as_ref().map_or(0, Partial::heap_bytes)
    }

    pub fn partitions(&self) -> impl Iterator<Item = PartitionId> {
        self.held.keys().copied()
    }

    /// The others have no row that passes the filter. Under a pushdown, these may be too few.
    pub fn partitions_with_rows(&self) -> BTreeSet<PartitionId> {
        self.held
            .iter()
            .filter(|(_, held)| held.has_rows)
            .map(|(partition, _)| *partition)
            .collect()
    }

    /// Asks for all that the partial lacks, and for what each of the `extensions` would add to it.
    /// After `Unreachable` or `Overloaded` it may be called again. After any other failure, or if
    /// it is cancelled, the gathering must be thrown away.
    pub async fn cover(
        &mut self,
        fanout: &Fanout<'_>,
        extensions: &[Vec<TimeSpan>],
    ) -> Attempt<()> {
        let Fanout { gateway, snapshot, left_out, .. } = *fanout;
        assert!(self.furthest <= snapshot, "a partial cannot give batches back");
        self.furthest = snapshot;
        self.extended_to =
            extensions.iter().flatten().map(|it| it.first).chain(self.extended_to).min();
        self.notes.clear();
        let mut registers_all = false;
        loop {
            let widening = Widening {
                holders: self.holders.as_deref(),
                held: self.partitions().collect(),
                extensions,
                extended_to: self.extended_to,
            };
            let scope =
                Scope::widened(gateway, &self.plan, snapshot, left_out, fanout.pins, widening)?;
            let unreached = match self.round(fanout, &scope, extensions, registers_all).await {
                // A worker or a directory refresh has found some directory not worth its keep.
                Err(error) if error.code == Code::Conflict && !scope.directories.is_empty() => {
                    continue;
                }
                // Under a directory that is out of date, a worker may have finished a part of a group.
                Err(Error { code: Code::BadValue | Code::Overflow, .. })
                    if !scope.directories.is_empty() && !registers_all =>
                {
                    registers_all = true;
                    continue;
                }
                unreached => unreached?,
            };
            if !unreached.is_empty() {
                return Err(Stop::Unreachable(unreached));
            }
            if self.held.len() < scope.asked.len()
                || self.held.values().any(|it| it.is_unregistered)
            {
                continue;
            }
            self.needs_all_strays = self.held.values().any(|it| it.has_sampled)
                && self.partial().has_too_sparse_a_sample();
            if !self.needs_all_strays && self.partial().void_keys()?.is_none() {
                let whole = scope.asked.iter().map(|it| (it.partition, Span::through(it.changed)));
                self.expected =
                    Coverage::try_from(whole.collect::<Vec<_>>()).map_err(Error::from)?;
                return Ok(());
            }
        }
    }

    /// The groups that have changed since the last call.
    pub fn take_changes(&mut self) -> Result<Changes> {
        let changes = self.partial.as_mut().expect(HAS_FAILED).take_changes(&self.expected)?;
        Ok(Changes { are_all: std::mem::take(&mut self.is_anew) || changes.are_all, ..changes })
    }

    /// What the nth extension of the last [`Self::cover`] would change, after [`Self::take_changes`].
    pub fn extended(&self, nth: usize) -> Result<Changes> {
        self.partial().extended(&self.notes(nth)?, &self.expected)
    }

    /// The nth note of each partition that was asked in the last [`Self::cover`].
    pub fn notes(&self, nth: usize) -> Result<Vec<Bytes>> {
        let notes = self.notes.values().map(|notes| notes.get(nth).cloned());
        notes.collect::<Option<_>>().ok_or_else(|| Error::corrupt("a partition's note is missing"))
    }

    pub fn partial(&self) -> &Partial {
        self.partial.as_ref().expect(HAS_FAILED)
    }

    fn begin_again(&mut self, gateway: &Shared) -> Result<()> {
        self.partial = Some(gateway.tree.empty_partial(&self.plan)?);
        (self.is_anew, self.needs_all_strays) = (true, false);
        self.held.clear();
        self.notes.clear();
        Ok(())
    }

    async fn round(
        &mut self,
        fanout: &Fanout<'_>,
        scope: &Scope,
        extensions: &[Vec<TimeSpan>],
        registers_all: bool,
    ) -> Result<Vec<(PartitionId, Error)>> {
        let Fanout { gateway, stats, ref cutoff, .. } = *fanout;
        let tree = &gateway.tree;
        let is_due = |directory: &Directory, partition| {
            registers_all
                || directory.lacks(partition)
                || self.held.get(&partition).is_some_and(|it| it.is_unregistered)
        };
        let directory_refresh =
            cutoff.run_until_cancelled(scope.refresh_directory(gateway, is_due, stats));
        let all = || Ok(scope.asked.iter().map(|shard| (shard.partition, cut_off())).collect());
        let unreached = directory_refresh.await.unwrap_or_else(all)?;
        if !unreached.is_empty() {
            return Ok(unreached);
        }
        self.held.values_mut().for_each(|held| held.is_unregistered = false);
        // Only now is a new directory known to be of use. Otherwise the partial goes on under the old one.
        let is_asked =
            |held: &PartitionId| scope.asked.binary_search_by_key(held, |it| it.partition).is_ok();
        if self.privacy != scope.privacy() || !self.held.keys().all(is_asked) {
            self.begin_again(gateway)?;
            self.privacy = scope.privacy();
        }

        let pieces = scope.pieces(&self.held);
        let lacking = match self.is_spoiled_by_new_strays(scope, &pieces) {
            true => None,
            false => self.pass_over_idle(gateway, pieces, !extensions.is_empty())?,
        };
        let mut pieces = match lacking {
            Some(pieces) => pieces,
            None => self.begin_again(gateway).map(|()| scope.pieces(&self.held))?,
        };
        gateway.check_readable(
            &self.plan,
            fanout.snapshot,
            fanout.survivors.cleared(&self.plan.table),
            fanout.pins,
        )?;
        if fanout.may_cache {
            gateway.check_unerased(&self.plan.table, fanout.snapshot)?;
        }
        if pieces.is_empty() {
            let Some(void) = self.partial().void_keys()? else { return Ok(Vec::new()) };
            return self.gather_again(fanout, scope, void).await;
        }
        // A worker does not remember its sample, so a delta must bring all its strays.
        for piece in pieces.iter_mut().filter(|it| self.has_sampled(it.partition)) {
            let listings = scope.directories.iter().zip(&mut piece.listings);
            let counted = listings.filter(|(it, _)| !self.plan.groups_by(it.subject.column));
            counted.for_each(|(_, listing)| listing.strays_before = 0);
        }
        if gateway.net.versions().has(Version::V13) {
            scope.add_new_strays(&mut pieces);
        }
        let fragment = match (&self.focus, self.number) {
            (Some(focus), _) => Wording::Focused(self.plan.encoded.clone(), focus.clone()),
            (None, Some(number)) if !self.held.is_empty() => Wording::Numbered(number),
            (None, _) => Wording::Spelled(self.plan.encoded.clone()),
        };
        let Gathered { partial: news, notes, unreached, unregistered, empty, .. } =
            self.ask(fanout, scope, (fragment, extensions), &pieces).await?;
        if news.voids_all() {
            return self.begin_again(gateway).map(|()| unreached);
        }
        let partial = self.partial.take().expect(HAS_FAILED);
        let (is_brief, samplers) = (news.is_brief(), news.samplers());
        let partial = tree.host.compute_unless(is_brief, move || partial.merge(news)).await?;
        partial.charge(&tree.memory.grant())?;
        self.partial = Some(partial);
        let mut notes = BTreeMap::from_iter(notes);
        for piece in
            pieces.iter().filter(|piece| unreached.iter().all(|(lost, _)| *lost != piece.partition))
        {
            let held = self.hold(piece);
            held.is_unregistered = unregistered.contains(&piece.partition);
            held.has_sampled = samplers.contains(&piece.partition);
            held.has_rows |= !empty.contains(&piece.partition);
            held.folds = held.folds.wrapping_add(1);
            self.notes.insert(piece.partition, notes.remove(&piece.partition).unwrap_or_default());
        }
        Ok(unreached)
    }

    /// Replaces the void groups, by asking for all their rows. The partial must lack no batch.
    async fn gather_again(
        &mut self,
        fanout: &Fanout<'_>,
        scope: &Scope,
        void: Vec<ArrayRef>,
    ) -> Result<Vec<(PartitionId, Error)>> {
        let tree = &fanout.gateway.tree;
        let mut pieces = scope.pieces(&self.held);
        if pieces.iter().flat_map(|it| &it.listings).any(|it| it.strays != it.strays_before) {
            return Ok(Vec::new());
        } else if void[0].len() > MOST_VOID_GROUPS {
            return self.begin_again(fanout.gateway).map(|()| Vec::new());
        }
        pieces.iter_mut().for_each(|piece| piece.span.after = Snapshot::EMPTY);
        let region = Region::of(&tests_for_groups(&self.plan, &void)?, &self.plan.table.spec);
        let mut shards = scope.asked.iter();
        let is_apart = |_: &mut Piece| shards.next().is_some_and(|it| !region.meets(&it.zone_map));
        let passed_over = Vec::from_iter(pieces.extract_if(.., is_apart));
        let mut keys = Writer::new();
        write_keys(&void, &mut keys)?;
        let focus = Focus::Only(keys.into_bytes().into());
        let fragment = Wording::Focused(self.plan.encoded.clone(), focus);
        let Gathered { partial: mut fresh, unreached, .. } =
            self.ask(fanout, scope, (fragment, &[]), &pieces).await?;
        if unreached.is_empty() {
            passed_over.iter().try_for_each(|piece| fresh.pass_over(&piece.coverage()))?;
            let partial = self.partial.take().expect(HAS_FAILED);
            self.partial = Some(tree.host.compute(move || partial.replace_void(fresh)).await?);
        }
        Ok(unreached)
    }

    async fn ask(
        &self,
        fanout: &Fanout<'_>,
        scope: &Scope,
        (fragment, extensions): (Wording, &[Vec<TimeSpan>]),
        pieces: &[Piece],
    ) -> Result<Gathered> {
        let Fanout { gateway, stats, ref cutoff, may_cache, .. } = *fanout;
        let task = Task {
            origin: gateway.origin,
            serial: stats.query().serial,
            may_cache,
            table: self.plan.table.id,
            watermark: RowWatermark::of(&self.plan.table),
            erased: gateway.check_readable(
                &self.plan,
                fanout.snapshot,
                fanout.survivors.cleared(&self.plan.table),
                fanout.pins,
            )?,
            fragment,
            privacy: self.privacy.clone(),
            extensions: extensions.to_vec(),
        };
        let layout = gateway.ledger.layout();
        let gathered = gateway.tree.gather(&self.plan, &task, &layout, pieces, cutoff).await;
        let mut gathered = gathered.inspect_err(|error| scope.heed(gateway, &self.plan, error))?;
        let Gathered { partial, rows_scanned, edges, .. } = &mut gathered;
        stats.costs().note_round(std::mem::take(edges), *rows_scanned, partial.open_groups());
        Ok(gathered)
    }

    /// A group that was finished in one partition may now have rows in another. Its worker
    /// then sends it again as an open one. Only a cache's sheet lets that replace the finished group, and not
    /// under a pushdown. Nothing can be mended that was sent under a focus.
    fn is_spoiled_by_new_strays(&self, scope: &Scope, pieces: &[Piece]) -> bool {
        if self.number.is_some() && self.plan.fragment.pushdown.is_open() {
            return false;
        }
        let mut listings =
            pieces.iter().flat_map(|piece| scope.directories.iter().zip(&piece.listings));
        listings.any(|(directory, it)| {
            it.strays != it.strays_before
                && (self.focus.is_some() || self.plan.groups_by(directory.subject.column))
        })
    }

    /// Keeps the pieces that a worker must be asked for. `None` if the partial has rows that cannot be
    /// subtracted, so that the gathering must begin again.
    fn pass_over_idle(
        &mut self,
        gateway: &Shared,
        pieces: Vec<Piece>,
        wants_notes: bool,
    ) -> Result<Option<Vec<Piece>>> {
        let mut asked = Vec::new();
        for piece in pieces {
            if piece.span.after == Snapshot::EMPTY {
                asked.push(piece);
                continue;
            }
            let is_asked_anyway = wants_notes && !self.notes.contains_key(&piece.partition)
                || self.needs_all_strays && self.has_sampled(piece.partition)
                || piece.listings.iter().any(|it| it.strays != it.strays_before);
            let most_batches = if is_asked_anyway { 0 } else { MOST_BATCHES_LOOKED_AT };
            let shard = Shard { table: self.plan.table.id, partition: piece.partition };
            let effect = gateway.effect_in(shard, &self.plan.region, piece.span, most_batches)?;
            if !effect.stale.is_empty() || effect.has_erasure && self.plan.has_samples() {
                return Ok(None);
            } else if is_asked_anyway || effect.lacks_rows || effect.has_stale_rows() {
                asked.push(piece);
            } else if let Some(partial) = self.partial.as_mut().filter(|_| !piece.span.is_empty()) {
                partial.pass_over(&piece.coverage())?;
                self.hold(&piece);
            }
        }
        Ok(Some(asked))
    }

    fn has_sampled(&self, partition: PartitionId) -> bool {
        self.held.get(&partition).is_some_and(|held| held.has_sampled)
    }

    fn hold(&mut self, piece: &Piece) -> &mut Held {
        let held = self.held.entry(piece.partition).or_default();
        held.through = piece.span.through;
        held.strays = piece.listings.iter().map(|listing| listing.strays).collect();
        held
    }
}
