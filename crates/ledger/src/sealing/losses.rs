//! Finds the batches of which no holder has a copy, so that an operator can give them up.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tallyfold_model::{
    Amount, Attempt, Entry, Error, KeySet, LostBatches, NodeId, Result, RetentionWatermark, Shard,
    Snapshot, Span, Table, Tombstone, WriterId, ZoneMap,
};
use tallyfold_net::{Method, Purpose, Request};

use super::{
    manifest,
    messages::{ReadManifest, TIMEOUT},
    remnant::Remnant,
};
use crate::{
    Epoch,
    node::Node,
    storage::{Detail, EpochTimeline, Mark, Outline, View},
};

/// A loss is one command, and a part of the catalog, so about so many are given up at a time.
const MOST_SINGLES: usize = 50_000;
/// A listing is held in memory.
const MOST_LISTED: usize = 100_000;

/// Asks a worker what it has of a shard in a span, and if the flag is set, for its entries too.
#[derive(Serialize, Deserialize)]
pub struct TakeInventory(pub Shard, pub Span, pub bool);

impl Request for TakeInventory {
    type Reply = Inventory;
    const METHOD: Method = Method { id: 44, purpose: Purpose::Maintenance, cancellable: true };
}

/// What a worker has of a shard in some span.
#[derive(Default, Serialize, Deserialize)]
pub struct Inventory {
    /// It has every batch through this snapshot.
    pub followed: Snapshot,
    /// It has every manifest through this snapshot.
    pub manifested: Snapshot,
    /// If it has not followed the whole span, the attempts of which it has a good copy. Some may lie outside.
    pub attempts: BTreeSet<Attempt>,
    /// If they were asked for, the batches that it knows of, held or not.
    pub entries: Vec<Entry>,
    /// How many of the shard's files it keeps although it cannot use them.
    pub files_quarantined: u64,
    /// What it has apart from all that, in stores that it quarantined when a loss was accepted, or
    /// from when it held the partition.
    pub quarantined: Quarantined,
}

/// What some stores that were quarantined have of a shard in a span. The ledger may have forgotten
/// any of it.
#[derive(Default, Serialize, Deserialize)]
pub struct Quarantined {
    /// The attempts of which there is a copy. Some may lie outside the span.
    pub attempts: BTreeSet<Attempt>,
    /// If they were asked for, the batches that the stores know of.
    pub entries: Vec<Entry>,
}

/// What the holders of a shard have said of one span.
pub(super) struct Inventories {
    pub heard: Vec<Inventory>,
    /// Those that have answered.
    pub holders: Vec<NodeId>,
    /// An error if some holder has not answered.
    pub silence: Result<()>,
}

impl Inventories {
    pub async fn of<Taking: Future<Output = Result<Inventory>>>(
        holders: &[NodeId],
        take: impl Fn(NodeId) -> Taking,
    ) -> Self {
        let mut all = Self { heard: Vec::new(), holders: Vec::new(), silence: Ok(()) };
        for (holder, reply) in
            holders.iter().zip(join_all(holders.iter().map(|&it| take(it))).await)
        {
            match reply {
                Ok(inventory) => {
                    all.heard.push(inventory);
                    all.holders.push(*holder);
                }
                Err(error) => all.silence = Err(may_have_copies(*holder, &error)),
            }
        }
        all
    }

    /// Leaves out the copies of those batches from before the last erasure whose entries their workers lack.
    /// Such a worker has missed that erasure, so its copy can never be taken back.
    fn disregard_unerased<'a>(
        &mut self,
        batches: impl Iterator<Item = &'a Entry>,
        erased: Snapshot,
    ) {
        let old =
            BTreeSet::from_iter(batches.filter(|it| it.snapshot < erased).map(|it| it.attempt));
        for Inventory { attempts, quarantined, .. } in &mut self.heard {
            let unerased = &old - &quarantined.entries.iter().map(|it| it.attempt).collect();
            attempts.retain(|attempt| !unerased.contains(attempt));
            quarantined.attempts.retain(|attempt| !unerased.contains(attempt));
        }
    }

    /// Adds the copies of which released holders have no entry, since they stopped before it came.
    pub fn include_released(&mut self, workers: &Self) {
        for (&worker, inventory) in workers.holders.iter().zip(&workers.heard) {
            let mut attempts = inventory.attempts.clone();
            inventory.entries.iter().for_each(|entry| _ = attempts.remove(&entry.attempt));
            if !attempts.is_empty() && !self.holders.contains(&worker) {
                self.holders.push(worker);
                self.heard.push(Inventory { attempts, ..Inventory::default() });
            }
        }
    }

    /// Adds the batches that workers have quarantined or kept since their release, as far as an epoch's
    /// fingerprints show that the ledger has not forgotten them. Fails if a worker has not answered.
    pub fn include_quarantined(&mut self, workers: &Self, timeline: &EpochTimeline) -> Result<()> {
        workers.silence.clone()?;
        let Some(any) = self.heard.first_mut() else { return Ok(()) };
        for entry in workers.heard.iter().flat_map(|it| &it.quarantined.entries) {
            if timeline.has(entry) && workers.have_quarantined(entry) {
                any.attempts.insert(entry.attempt);
                any.entries.push(entry.clone());
            }
        }
        Ok(())
    }

    pub fn followed(&self) -> Snapshot {
        self.heard.iter().map(|it| it.followed).max().unwrap_or_default()
    }

    pub fn manifested(&self) -> Snapshot {
        self.heard.iter().map(|it| it.manifested).max().unwrap_or_default()
    }

    pub fn hold(&self, entry: &Entry) -> bool {
        let holds =
            |it: &Inventory| entry.snapshot <= it.followed || it.attempts.contains(&entry.attempt);
        self.heard.iter().any(holds)
    }

    fn have_quarantined(&self, entry: &Entry) -> bool {
        self.heard.iter().any(|it| it.quarantined.attempts.contains(&entry.attempt))
    }

    /// Each batch that their stores which were quarantined know of, in order.
    pub fn quarantined_entries(&self) -> Vec<Entry> {
        let all = self.heard.iter().flat_map(|it| &it.quarantined.entries);
        let by_position = all.map(|it| ((it.snapshot, it.attempt), it.clone()));
        BTreeMap::from_iter(by_position).into_values().collect()
    }

    /// Fails if any has quarantined a copy of a batch that it lists, or has not answered.
    fn check_none_quarantined(&self, span: Span) -> Result<()> {
        for (worker, Inventory { quarantined, .. }) in self.holders.iter().zip(&self.heard) {
            if quarantined.entries.iter().any(|entry| quarantined.attempts.contains(&entry.attempt))
            {
                return Err(Error::unavailable(format!(
                    "{worker} has batches of snapshots {span} under `set-aside` or from when it \
                     held the partition, whose manifest is lacking; they are not lost while that \
                     folder is there"
                )));
            }
        }
        self.silence.clone()
    }

    /// Each batch that any of them knows of and that passes a test, in order.
    pub fn entries(&self, passes: impl Fn(&Entry) -> bool) -> Vec<Entry> {
        let all = self.heard.iter().flat_map(|it| &it.entries).filter(|entry| passes(entry));
        let by_position = all.map(|it| ((it.snapshot, it.attempt), it.clone()));
        BTreeMap::from_iter(by_position).into_values().collect()
    }
}

/// The batches of one shard that no holder has.
#[derive(Clone, Debug, Default)]
pub struct Lost {
    /// What giving them up would record.
    pub loss: LostBatches,
    /// Those of them that still counted and whose identities are known, up to a hundred thousand.
    pub entries: Vec<Entry>,
    /// The epochs or parts of epochs whose manifests are lost too, so that only their sizes are known.
    pub unlisted: Vec<Epoch>,
    /// How many files the holders have quarantined, which may yet give some of the batches.
    pub files_quarantined: u64,
    /// Whether the search has ended early, since so many batches are lost among others that are not.
    pub may_be_more: bool,
    /// The table's last `TRUNCATE`.
    truncated: Snapshot,
}

/// What has come of listing a stretch of a shard.
pub(super) enum Listing {
    /// Its entries, unless every holder has said that it lacks the manifest.
    Whole(Option<Vec<Entry>>),
    /// Some of it has been sealed meanwhile, so it must be looked at again.
    Overtaken,
}

impl Node {
    /// See [`crate::Ledger::find_lost`].
    pub async fn find_lost<Taking: Future<Output = Result<Inventory>>>(
        &self,
        table: &Table,
        shard: Shard,
        take_inventory: impl Fn(NodeId, Span, bool) -> Taking,
    ) -> Result<Lost> {
        let mut lost = Lost::default();
        lost.loss.partition = shard.partition;
        let first = self.view()?;
        let end =
            first.head.state.shards.of(shard).map_or(Snapshot::EMPTY, |status| status.changed);
        lost.loss.snapshot = first.head.snapshot();
        lost.truncated = first.head.state.removals.last_truncation(table.id);
        let erased = first.head.state.removals.of(table.id).map(|it| it.erased).unwrap_or_default();

        let mut rest = Span::through(end);
        while !rest.is_empty() {
            if lost.loss.singles.len() >= MOST_SINGLES {
                lost.may_be_more = true;
                break;
            }
            let (view, span, epoch) = self.read_view(end, |view| view.next_stretch(shard, rest))?;
            let holders = self.cluster.holders(&view.head.state.membership.layout, shard);
            let heard = Inventories::of(&holders, |it| take_inventory(it, span, false)).await;
            if span.through <= heard.followed() {
                rest.after = heard.followed();
                continue;
            }
            let files_quarantined = heard.heard.iter().map(|it| it.files_quarantined).sum();
            lost.files_quarantined = lost.files_quarantined.max(files_quarantined);
            // Any worker may have been released from the partition, or have quarantined it.
            let workers = Vec::from_iter(view.head.state.membership.layout.workers());
            let keepers =
                self.cluster.manifest_keepers(&view.head.state.membership.layout, table, shard);
            let listing = self.entries_anywhere(&view, shard, span, epoch, &keepers).await?;
            let Listing::Whole(entries) = listing else { continue };
            rest.after = span.through;
            let Some(mut entries) = entries else {
                let epoch = epoch.expect("only an epoch has a manifest to lose");
                let mut heard =
                    Inventories::of(&holders, |it| take_inventory(it, span, true)).await;
                heard.silence.clone()?;
                let mut quarantined =
                    Inventories::of(&workers, |it| take_inventory(it, span, true)).await;
                quarantined
                    .disregard_unerased(heard.heard.iter().flat_map(|it| &it.entries), erased);
                match view.timeline(shard, &epoch)? {
                    Some(timeline) => heard.include_quarantined(&quarantined, &timeline)?,
                    None => quarantined.check_none_quarantined(span)?,
                }
                heard.include_released(&quarantined);
                let unlisted = self.recover_unlisted(&view, shard, &epoch, &mut heard).await?;
                lost.add_nameless(table, epoch, unlisted);
                match view.detail(shard, &epoch)? {
                    Detail::Marks(marks) => lost.add_unlisted(table, epoch, &marks, &heard),
                    Detail::Outline(outline) => {
                        lost.add_outlined(table, epoch, &outline, &heard)?
                    }
                }
                continue;
            };
            entries.retain(|entry| table.counts(shard.partition, entry));
            let all = entries.len();
            let asked = if entries.iter().all(|it| heard.hold(it)) { &[][..] } else { &workers };
            let mut quarantined =
                Inventories::of(asked, |it| take_inventory(it, span, span.after < erased)).await;
            quarantined.disregard_unerased(entries.iter(), erased);
            let survives = |entry: &Entry| heard.hold(entry) || quarantined.have_quarantined(entry);

            entries.retain(|entry| !survives(entry));
            if !entries.is_empty() {
                heard.silence?;
                quarantined.silence?;
            }
            let whole = epoch.map(|epoch| epoch.span).filter(|_| all > 0 && entries.len() == all);
            lost.loss.spans.extend(whole);
            if whole.is_none() && entries.len() > MOST_SINGLES {
                entries.truncate(MOST_SINGLES);
                rest.after = span.after;
            }
            for entry in entries {
                lost.add(table, &entry, whole.is_none());
                lost.name(entry);
            }
        }
        if lost.loss.ttl_buckets.is_empty() {
            return Ok(lost);
        }
        self.add_tombstones(table, &mut lost)?;
        // By the second they would be too many for the catalog.
        let status = first.head.state.shards.of(shard).cloned().unwrap_or_default();
        for ttl_buckets in [&mut lost.loss.ttl_buckets, &mut lost.loss.removed] {
            for (outlasts, amount) in std::mem::take(ttl_buckets) {
                *ttl_buckets.entry(status.ttl_bucket_around(outlasts)).or_default() += amount;
            }
        }
        // A batch may have moved to a new holder, and left an old one, behind the inventories' backs.
        let partition = |view: &View| {
            view.head.state.membership.layout.partitions.get(&shard.partition).cloned()
        };
        if partition(&first) != partition(&*self.view()?) {
            return Err(Error::unavailable(format!(
                "partition {} is on the move",
                shard.partition
            )));
        }
        if let Some(status) = first.head.state.shards.of(shard) {
            let LostBatches { spans, singles, zone_map, .. } = &mut lost.loss;
            let singles = singles.keys().map(|&(at, _)| Span::only(at));
            zone_map.keys = KeySet::default();
            for span in spans.iter().copied().chain(singles) {
                zone_map.keys.include(&status.key_spans.during(span));
            }
        }
        Ok(lost)
    }

    /// Notes which of the lost batches had been retracted.
    fn add_tombstones(&self, table: &Table, lost: &mut Lost) -> Result<()> {
        let Lost { loss, truncated, entries, .. } = lost;
        let shard = Shard { table: table.id, partition: loss.partition };
        let is_other = |it: &Tombstone| !loss.has(it.saved_at, it.attempt);
        let tombstones: Vec<_> = self.read_view(loss.snapshot, |view| {
            let all = view.tombstones(shard, Span::through(view.head.snapshot()));
            all.filter(|it| !it.as_ref().is_ok_and(is_other)).collect()
        })?;
        let retracted = BTreeSet::from_iter(tombstones.iter().map(|it| it.attempt));
        entries.retain(|entry| !retracted.contains(&entry.attempt));
        for tombstone in tombstones.into_iter().filter(|it| *truncated < it.snapshot) {
            // The loss has the batch in the TTL bucket of the time when it was saved.
            let batch = Mark::of(table, &Tombstone { snapshot: tombstone.saved_at, ..tombstone });
            *loss.removed.entry(batch.outlasts).or_default() += Amount::of_batch(batch.rows);
        }
        Ok(())
    }

    /// The entries of an epoch or of the open span.
    pub(super) async fn entries_anywhere(
        &self,
        view: &View,
        shard: Shard,
        span: Span,
        epoch: Option<Epoch>,
        holders: &[NodeId],
    ) -> Result<Listing> {
        let Some(epoch) =
            epoch.filter(|it| it.span.through <= view.head.state.seals.of(shard).sealed)
        else {
            let read = |view: &Arc<View>| match span.after < view.head.state.seals.of(shard).sealed
            {
                true => Ok(Listing::Overtaken),
                false => Ok(Listing::Whole(Some(view.entries(shard, span, usize::MAX, |_| 1)?))),
            };
            return self.read_view(span.through, read);
        };
        let mut verdict = Ok(Listing::Whole(None));
        for &holder in holders {
            let read = self.cluster.call(holder, ReadManifest(shard, (&epoch).into()), TIMEOUT);
            match read.await {
                Ok(Some(bytes)) => {
                    return manifest::verify(&epoch, &bytes).map(Some).map(Listing::Whole);
                }
                Ok(None) => {}
                Err(error) => verdict = Err(may_have_copies(holder, &error)),
            }
        }
        verdict
    }
}

pub(super) fn may_have_copies(holder: NodeId, error: &Error) -> Error {
    Error::unavailable(format!(
        "{holder} may have what the others lack, and does not answer ({error}); if its disk is gone, \
         start it on an empty one"
    ))
}

impl View {
    /// The first epoch that overlaps a span, or else the span's open part.
    pub(super) fn next_stretch(
        self: &Arc<Self>,
        shard: Shard,
        span: Span,
    ) -> Result<(Arc<Self>, Span, Option<Epoch>)> {
        let epoch = self.with_manifests(shard, self.epochs(shard, span)).next().transpose()?;
        let open = Span { after: span.after.max(self.head.state.seals.of(shard).closed), ..span };
        Ok((self.clone(), epoch.map_or(open, |epoch| epoch.span), epoch))
    }
}

impl Lost {
    /// A single batch is one that no span of the loss takes.
    fn add(&mut self, table: &Table, entry: &Entry, is_single: bool) {
        let mark = Mark::of(table, entry);
        self.count(mark);
        self.loss.zone_map.include(&entry.zone_map);
        if is_single {
            self.loss.singles.insert((entry.snapshot, entry.attempt), (mark.rows, mark.outlasts));
        }
    }

    fn name(&mut self, entry: Entry) {
        if self.truncated <= entry.snapshot && self.entries.len() < MOST_LISTED {
            self.entries.push(entry);
        }
    }

    /// Adds what is lost of an epoch that has no manifest.
    /// Nobody may know the batches' attempts, so snapshots of which nothing is held are lost as spans.
    fn add_unlisted(&mut self, table: &Table, epoch: Epoch, marks: &[Mark], heard: &Inventories) {
        let known = heard.entries(|entry| table.counts(self.loss.partition, entry));
        let held = known.iter().filter(|entry| heard.hold(entry));
        let held = BTreeSet::from_iter(held.map(|entry| entry.snapshot));
        for entry in known {
            if held.contains(&entry.snapshot) && !heard.hold(&entry) {
                self.add(table, &entry, true);
                self.name(entry);
            }
        }
        let followed = heard.followed();
        let is_kept = |mark: &Mark| mark.snapshot <= followed || held.contains(&mark.snapshot);
        let mut after = epoch.span.after;
        for run in marks.chunk_by(|one, next| is_kept(one) == is_kept(next)) {
            let span = Span { after, through: run[run.len() - 1].snapshot };
            after = span.through;
            if !is_kept(&run[0]) {
                self.add_span(table, Epoch { span, ..epoch }, run);
            }
        }
    }

    /// Adds batches of which nothing is known but their marks, and that share their snapshots with
    /// [recovered](super::recovered) ones. Each goes by an attempt that no writer can have.
    fn add_nameless(&mut self, table: &Table, epoch: Epoch, marks: Vec<(u64, Mark)>) {
        for (serial, mark) in marks {
            let span = Span::only(mark.snapshot);
            if table.watermark_of(mark.snapshot) <= mark.outlasts
                && !table.losses_in(self.loss.partition).any(|earlier| earlier.touches(span))
            {
                let position = (mark.snapshot, Attempt { writer: WriterId(0), serial });
                self.loss.singles.insert(position, (mark.rows, mark.outlasts));
                self.loss.zone_map.include(&ZoneMap { times: epoch.times, ..ZoneMap::default() });
                self.unlisted.push(Epoch { span, batches: 1, ..epoch });
                self.count(mark);
            }
        }
    }

    /// Adds what is lost of an old epoch that has no manifest: all that its outline counts, less the
    /// batches of which a copy is left.
    fn add_outlined(
        &mut self,
        table: &Table,
        epoch: Epoch,
        outline: &Outline,
        heard: &Inventories,
    ) -> Result<()> {
        let Epoch { span, times, .. } = epoch;
        let remnant = Remnant::of(table, self.loss.partition, span, heard);
        if remnant.is_complete(outline) && remnant.listed.iter().all(|it| heard.hold(it)) {
            return Ok(());
        }
        let unlisted = remnant.unlisted(outline).ok_or_else(|| {
            Error::unavailable(format!(
                "no holder has the manifest of snapshots {span}, and their files do not tell how much \
                 is lost; put back a copy of it, or restore the table from a backup"
            ))
        })?;
        let has_survivors = remnant.listed.iter().any(|entry| heard.hold(entry));
        if !has_survivors {
            self.loss.spans.push(span);
        } else if !unlisted.is_empty() {
            self.loss.spans.extend(remnant.gaps);
        }
        for entry in remnant.listed.into_iter().filter(|entry| !heard.hold(entry)) {
            self.add(table, &entry, has_survivors);
            self.name(entry);
        }
        if let batches @ 1.. = unlisted.iter().map(|(_, amount)| amount.batches).sum() {
            self.loss.zone_map.include(&ZoneMap { times, ..ZoneMap::default() });
            self.unlisted.push(Epoch { batches, ..epoch });
        }
        for (outlasts, amount) in unlisted {
            self.count_all(span.through, outlasts, amount);
        }
        Ok(())
    }

    /// Adds all the batches of a part of an epoch that have neither expired nor been given up before.
    fn add_span(&mut self, table: &Table, part: Epoch, marks: &[Mark]) {
        let partition = self.loss.partition;
        let earlier = || table.losses_in(partition);
        let counts = |mark: &Mark| {
            table.watermark_of(mark.snapshot) <= mark.outlasts
                && !earlier().any(|loss| loss.has_all_of(mark.snapshot))
        };
        let mut marks = Vec::from_iter(marks.iter().copied().filter(counts));
        let singles = earlier().flat_map(|loss| &loss.singles);
        for (&(snapshot, _), &(rows, outlasts)) in
            singles.filter(|((at, _), _)| part.span.contains(*at))
        {
            // Format 3 has rounded the watermark of one or the other.
            let alike =
                (0..).zip(&marks).filter(|(_, it)| (it.snapshot, it.rows) == (snapshot, rows));
            let alike = alike.filter(|_| table.watermark_of(snapshot) <= outlasts);
            if let Some((at, _)) = alike.min_by_key(|(_, it)| it.outlasts.0.abs_diff(outlasts.0)) {
                marks.swap_remove(at);
            }
        }
        if !marks.is_empty() {
            self.loss.spans.push(part.span);
            self.loss.zone_map.include(&ZoneMap { times: part.times, ..ZoneMap::default() });
            self.unlisted.push(Epoch { batches: marks.len() as u64, ..part });
            marks.into_iter().for_each(|mark| self.count(mark));
        }
    }

    fn count(&mut self, batch: Mark) {
        self.count_all(batch.snapshot, batch.outlasts, Amount::of_batch(batch.rows));
    }

    fn count_all(&mut self, saved_by: Snapshot, outlasts: RetentionWatermark, amount: Amount) {
        *self.loss.ttl_buckets.entry(outlasts).or_default() += amount;
        if saved_by < self.truncated {
            *self.loss.removed.entry(outlasts).or_default() += amount;
        }
    }
}
