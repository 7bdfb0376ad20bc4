//! A store that holds a keyed shard, and the checks of what it reads against the model.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use arrow::{
    array::{ArrayRef, AsArray, Int64Array},
    datatypes::Int64Type,
};
use parking_lot::Mutex;
use tallyfold_codec::{Entries, Total};
use tallyfold_host::{Host, MemoryMachine};
use tallyfold_model::*;
use tallyfold_store::{Morsels, Scan, ShardReader, Sign, Store, StoreConfig};

use super::model::*;
use crate::world::{SHARD, rest};

pub struct Replica {
    pub machine: MemoryMachine,
    pub host: Host,
    pub store: Store,
    pub config: StoreConfig,
    table: Arc<Mutex<Option<Arc<Table>>>>,
}

impl Replica {
    pub async fn start(machine: MemoryMachine, config: StoreConfig) -> Self {
        let host = Host::new(machine.clone());
        let store = Store::open(host.clone(), config.clone()).await.unwrap();
        let table = Arc::<Mutex<Option<Arc<Table>>>>::default();
        let known = table.clone();
        store.verify_by(Box::new(move |_| known.lock().clone()));
        Self { machine, host, store, config, table }
    }

    pub async fn restart(&mut self, machine: MemoryMachine) {
        self.host.stop();
        *self = Self::start(machine, self.config.clone()).await;
    }

    pub async fn put(&self, batch: &Saved) {
        self.store
            .put(SHARD, batch.entry.attempt, batch.entry.digest, batch.copy.clone())
            .await
            .unwrap();
    }

    pub fn feed(&self, model: &Model) {
        self.follow(model);
        self.store.collect(model.newest, |_| true);
    }

    /// The same, but it keeps the copies that have yet to be committed.
    pub fn follow(&self, model: &Model) {
        let (store, newest) = (&self.store, model.newest);
        *self.table.lock() = Some(Arc::new(model.table.clone()));
        store.end_earlier_incarnations(newest);
        store.expire(SHARD, model.table.watermark);
        store.give_up(SHARD, &model.table.losses);
        store.remove_rows(SHARD, model.news());
        store.follow_tombstones(SHARD, Span::through(newest), model.tombstones());
        let entries = Vec::from_iter(model.live(newest).map(|batch| batch.entry.clone()));
        store
            .follow(SHARD, Span { after: store.cursor(SHARD), through: newest }, &entries)
            .unwrap();
    }

    /// Fetches what it lacks from a peer, which may have trimmed it.
    pub async fn repair(&self, peer: &Self) {
        let erasure = self.store.erasure(SHARD);
        for wanted in self.store.lacking(SHARD, None, usize::MAX) {
            let copy = peer.store.read(SHARD, vec![wanted], usize::MAX).await.pop().flatten();
            if let Some(copy) =
                copy.filter(|_| peer.store.suits(SHARD, erasure.for_batch(wanted.snapshot)))
            {
                self.store
                    .put_copy(SHARD, wanted.attempt, erasure.digest_of(&wanted), copy)
                    .await
                    .unwrap();
            }
        }
    }

    /// Takes a peer's list of superseded rows in place of its own, whether or not that is further.
    pub async fn take_marks(&self, peer: &Self) -> Result<()> {
        let mut incoming = self.store.receive_marks(SHARD).await?;
        incoming.consider(peer.store.offer_marks(SHARD).await?).await?;
        for hash in incoming.missing_pages().await? {
            if let Some(page) = peer.store.read_marks(SHARD, hash).await? {
                incoming.put(hash, page).await?;
            }
        }
        incoming.install()
    }

    pub fn erased(&self) -> Snapshot {
        self.store.local_reader(SHARD).unwrap().note_summaries_erased();
        self.store.erased(SHARD)
    }

    pub async fn reader(&self, model: &Model, at: Snapshot) -> Result<ShardReader> {
        let reader = self.store.reader(SHARD, at, model.live(at).count() as u64);
        let reader = tokio::time::timeout(Duration::from_secs(3), reader).await;
        reader.unwrap_or_else(|_| Err(Error::unavailable("it does not catch up")))
    }

    /// Compares all that can be read between two snapshots. It may fail, but may not be wrong.
    pub async fn check(&self, model: &Model, Span { after: since, through }: Span) -> Result<()> {
        let reader = self.reader(model, through).await?;
        let (then, now) = (model.winners(since), model.winners(through));
        let schema = model.table.spec.arrow_schema();
        let all = |span| Scan { span, times: None, keys: KeySet::Any, columns: vec![VALUE] };
        let read = |scan| values(reader.scan_where(scan, &schema, Vec::new()));
        let only = |rows: &BTreeMap<Row, Snapshot>, is_wanted: &dyn Fn(&Row, Snapshot) -> bool| {
            Vec::from_iter(rows.iter().filter(|it| is_wanted(it.0, *it.1)).map(|it| it.0.value))
        };
        assert_eq!(read(all(Span::through(through)))?, only(&now, &|_, _| true), "at {through}");
        assert_eq!(
            read(all(Span { after: since, through }))?,
            only(&now, &|_, saved| since < saved)
        );

        let counting = only(&now, &|_, _| true);
        for by_ticks in [false, true] {
            let rows = reader.scan_where(all(Span::through(through)), &schema, Vec::new());
            assert_eq!(totals(rows, by_ticks)?, totals_of(&counting), "at {through}");
        }

        // Pruning may leave more than the wanted rows, but never fewer, nor one that does not count.
        let district = Scan {
            keys: KeySet::Only([ClusterKey::Number(1)].into()),
            ..all(Span::through(through))
        };
        let found = read(district)?;
        let is_found = |value: &i64| found.binary_search(value).is_ok();
        assert!(only(&now, &|row, _| row.district == 1).iter().all(is_found));
        assert_eq!(found, only(&now, &|row, _| is_found(&row.value)));

        let began = only(&now, &|row, _| !then.contains_key(row));
        let ceased = only(&then, &|row, _| !now.contains_key(row));
        for (sign, expected) in [(Sign::Began, began), (Sign::Ceased, ceased)] {
            let delta =
                reader.scan_delta(since, sign, all(Span::through(through)), &schema, Vec::new());
            assert_eq!(values(delta)?, expected, "{sign:?} from {since} to {through}");
        }
        check_reports(model, &reader, since);

        for batch in model.live(through).filter(|it| it.entry.snapshot.0 % 3 == through.0 % 3) {
            let superseded = reader.superseded(&batch.entry, &batch.sent)?;
            let rows = batch
                .rows
                .iter()
                .zip(&superseded)
                .filter(|it| !model.is_removed(batch, it.0, through));
            let mut left = Vec::from_iter(rows.filter(|it| !it.1).map(|it| it.0.value));
            left.sort_unstable();
            let own = BTreeSet::from_iter(&batch.rows);
            assert_eq!(left, only(&now, &|row, _| own.contains(row)));
        }
        Ok(())
    }

    /// The meters of which it claims to have a row. Each must have one that is neither erased nor expired.
    pub async fn proven_meters(&self, model: &Model) -> BTreeSet<i64> {
        const METERS: i64 = 100;
        let all: ArrayRef = Arc::new(Int64Array::from_iter_values(0..METERS));
        let proven = self.store.has_series(SHARD, &[all], METERS as usize).await;
        let proven = BTreeSet::from_iter(proven.set_indices().map(|meter| meter as i64));
        let kept = model.meters_left_at(model.removals.erasing);
        assert!(proven.is_subset(&kept), "{proven:?} are not all among {kept:?}");
        proven
    }

    /// With a peer that has every batch, it must come to answer by itself.
    pub async fn check_recovers(&self, model: &Model, peer: &Self) {
        let span = Span { after: model.removals.erasing, through: model.newest };
        for tries_left in (0..4).rev() {
            self.feed(model);
            self.repair(peer).await;
            rest().await;
            match self.check(model, span).await {
                Ok(()) => return,
                Err(error) => assert!(tries_left > 0, "{error}"),
            }
        }
    }
}

/// Each row of the earlier batches that has begun or ceased to count must lie in a reported zone map.
pub fn check_reports(model: &Model, reader: &ShardReader, since: Snapshot) {
    let (then, now) = (model.winners(since), model.winners(reader.through()));
    let changes = reader.removals_between(since, reader.through());
    let changed = then
        .iter()
        .chain(&now)
        .filter(|it| *it.1 <= since && then.contains_key(it.0) != now.contains_key(it.0));
    for (row, _) in changed {
        let has_row = |change: &ShardChange| {
            let (ShardChange::Retraction(zone_map) | ShardChange::Deletion(zone_map)) = change
            else {
                return *change == ShardChange::AnyRemoval;
            };
            zone_map.times.is_some_and(|times| (times.first..=times.last).contains(&row.time))
                && zone_map
                    .keys
                    .overlaps(&KeySet::Only([ClusterKey::Number(row.district.into())].into()))
        };
        assert!(changes.iter().any(has_row), "{row:?} is not in {changes:?}");
        assert!(since < reader.last_removal() && reader.may_have_delta(since));
    }
}

pub fn values(morsels: Morsels) -> Result<Vec<i64>> {
    let mut values = Vec::new();
    while let Some(mut tile) = morsels.next_tile()? {
        while !tile.is_finished() {
            let column = tile.next_slice(usize::MAX)?.column(VALUE, None)?;
            values.extend(column.as_primitive::<Int64Type>().values());
        }
    }
    values.sort_unstable();
    Ok(values)
}

/// The count, the sum, the least and the greatest of some values.
pub type AllTotals = (u32, i64, Option<i64>, Option<i64>);

pub fn totals_of(values: &[i64]) -> AllTotals {
    let all = || values.iter().copied();
    (values.len() as u32, all().sum(), all().min(), all().max())
}

/// The same of a scan, from stored or patched totals wherever there are any.
pub fn totals(morsels: Morsels, by_ticks: bool) -> Result<AllTotals> {
    let (mut rows, mut sum, mut bounds) = (0, 0, Vec::new());
    let mut add_stored = |entries: &Entries| {
        let [sums, ends] = [Total::Sum, Total::Bounds].map(|it| entries.stored_totals(VALUE, it));
        let Some((sums, ends)) = sums.zip(ends) else { return false };
        rows += entries.counts().iter().sum::<u32>();
        sum += sums.sums.iter().sum::<i64>();
        bounds.extend([&ends.least[..], &ends.greatest].concat());
        true
    };
    let mut others = Vec::new();
    while let Some(mut tile) = morsels.next_tile()? {
        if by_ticks && tile.whole_ticks()?.is_some_and(|ticks| add_stored(&ticks)) {
            continue;
        }
        while !tile.is_finished() {
            let slice = tile.next_slice(usize::MAX)?;
            if !add_stored(slice.entries()) {
                others.extend(slice.column(VALUE, None)?.as_primitive::<Int64Type>().values());
            }
        }
    }
    let (more_rows, more, ..) = totals_of(&others);
    let (.., least, greatest) = totals_of(&[bounds, others].concat());
    Ok((rows + more_rows, sum + more, least, greatest))
}
