//! Looks through a shard for the series keys that no row has any more, whose claims can be released, and for
//! the times at which some keys have none, which can be handed over.

use std::{sync::Arc, time::Duration};

use rustc_hash::{FxHashMap, FxHashSet};
use tallyfold_codec::{Expression, Slice, Tile};
use tallyfold_model::{
    Error, KeyFingerprint, KeySet, Result, RowKeys, Shard, Span, Table, TimeSpan, encoding::encode,
};
use tallyfold_store::Scan;
use tokio::time::timeout;
use xxhash_rust::xxh3::xxh3_128;

use super::Replica;
use crate::{
    controller::release::ListAbsent,
    intake::backlog::ListGaps,
    long_calls::{Jobs, LONGEST_STANDSTILL},
};

/// A worker that is further behind the ledger than this leaves the search to another.
const CATCH_UP: Duration = Duration::from_secs(3);
const SLICE_ROWS: usize = 1 << 16;

impl Replica {
    pub(super) fn serve_absent_keys(self: &Arc<Self>) {
        let jobs = Arc::new(Jobs::new(self.host.clone(), Duration::ZERO));
        let state = (self.clone(), jobs);
        self.net.serve_with(state, |(replica, jobs), _, list: ListAbsent| async move {
            // A call joins no search from before an erasure or an expiry, which may find keys that are gone.
            let (shard, catalog) = (list.shard, replica.follower.catalog());
            let watermark = catalog.tables.get(&shard.table).map(|it| it.watermark);
            let search = (xxh3_128(&encode(&list)?), replica.store.erased(shard), watermark);
            jobs.join(search, replica.absent_keys(list)).await
        });
        let state = (self.clone(), Arc::new(Jobs::new(self.host.clone(), Duration::ZERO)));
        self.net.serve_with(state, |(replica, jobs), _, list: ListGaps| async move {
            jobs.join(xxh3_128(&encode(&list)?), replica.gaps(list)).await
        });
    }

    async fn absent_keys(self: Arc<Self>, list: ListAbsent) -> Result<Vec<KeyFingerprint>> {
        let ListAbsent { shard, span, batches, mut keys } = list;
        let absent = FxHashSet::from_iter(keys.iter().copied());
        let absent = self.search((shard, span, batches), None, absent, strike_off).await?;
        keys.retain(|key| absent.contains(key));
        Ok(keys)
    }

    async fn gaps(self: Arc<Self>, list: ListGaps) -> Result<Vec<TimeSpan>> {
        let ListGaps { shard, span, batches, keys, times } = list;
        let later = TimeSpan { first: times.first, last: i64::MAX };
        let gaps = FxHashMap::from_iter(keys.iter().map(|&key| (key, later)));
        let narrow = move |table: &_, tile, gaps: &mut _| narrow(table, tile, times.last, gaps);
        let gaps = self.search((shard, span, batches), Some(later), gaps, narrow).await?;
        Ok(keys.iter().map(|key| gaps[key]).collect())
    }

    /// Shows `visit` the keys in each tile of some batches for as long as it asks for more. If `times` are given, it
    /// may read those of the rows too, and tiles without any of them are left out.
    async fn search<Found: Send + 'static>(
        &self,
        (shard, span, batches): (Shard, Span, u64),
        times: Option<TimeSpan>,
        found: Found,
        visit: impl Fn(&Table, Tile, &mut Found) -> Result<bool> + Copy + Send + 'static,
    ) -> Result<Found> {
        self.follower.expect(span.through);
        let reader = timeout(CATCH_UP, self.store.reader(shard, span.through, batches)).await;
        let reader = reader.map_err(|_| Error::unavailable("it is behind the ledger"))??;
        let table = self.follower.catalog().tables.get(&shard.table).cloned();
        let table = table.ok_or_else(|| Error::unavailable("it has not heard of the table"))?;
        let mut columns = table.spec.series_key().unwrap_or_default();
        columns.extend(times.and(table.spec.key_time_column()));
        let scan = Scan { span, times, keys: KeySet::Any, columns };
        let tiles =
            reader.with_unerased_rows().scan_where(scan, &table.spec.arrow_schema(), Vec::new());

        let (mut search, mut has_more) = ((tiles, found), true);
        while has_more {
            let table = table.clone();
            let step = move || -> Result<_> {
                let (tiles, found) = &mut search;
                let Some(tile) = tiles.next_tile()? else { return Ok((search, false)) };
                visit(&table, tile, found).map(|has_more| (search, has_more))
            };
            let step = self.host.chore(move || Error::instead_of_panic(step));
            let step = timeout(LONGEST_STANDSTILL, step).await;
            (search, has_more) = step.map_err(|_| Error::unavailable("it makes no progress"))??;
        }
        Ok(search.1)
    }
}

/// Takes the keys of a tile's rows out of a set, and says whether any is left.
fn strike_off(
    table: &Table,
    mut tile: Tile,
    absent: &mut FxHashSet<KeyFingerprint>,
) -> Result<bool> {
    while !tile.is_finished() {
        let present = keys_in(table, &tile.next_slice(SLICE_ROWS)?, false)?;
        present.iter().for_each(|key| _ = absent.remove(key));
    }
    Ok(!absent.is_empty())
}

/// Has each key's gap begin after its rows through the time `last`, and end before its later ones.
fn narrow(
    table: &Table,
    mut tile: Tile,
    last: i64,
    gaps: &mut FxHashMap<KeyFingerprint, TimeSpan>,
) -> Result<bool> {
    let time = Expression::column(table.spec.key_time_column().ok_or_else(Error::met_a_bug)?);
    while !tile.is_finished() {
        let slice = tile.next_slice(SLICE_ROWS)?;
        if !keys_in(table, &slice, false)?.iter().any(|key| gaps.contains_key(key)) {
            continue;
        }
        let times = RowKeys::times_in(&slice.values(&time)?);
        for (key, &time) in keys_in(table, &slice, true)?.iter().zip(&times) {
            match gaps.get_mut(key) {
                Some(gap) if time <= last => gap.first = gap.first.max(time.saturating_add(1)),
                Some(gap) => gap.last = gap.last.min(time - 1),
                None => {}
            }
        }
    }
    Ok(true)
}

/// Unless they are wanted `for_each_row`, it reads each series once, if the key is part of that.
fn keys_in(table: &Table, slice: &Slice, for_each_row: bool) -> Result<Vec<KeyFingerprint>> {
    if slice.rows() == 0 {
        return Ok(Vec::new());
    }
    let key = table.spec.series_key().unwrap_or_default().into_iter().map(Expression::column);
    let (key, series) = (Vec::from_iter(key), slice.entries());
    let is_by_series = !for_each_row && key.iter().all(|column| series.can_evaluate(column));
    let values = key.iter().map(|column| match is_by_series {
        true => series.evaluate(column)?.into_array(),
        false => slice.values(column),
    });
    let count = if is_by_series { series.counts().len() } else { slice.rows() };
    table.fingerprints(&values.collect::<Result<Vec<_>>>()?, count)
}
