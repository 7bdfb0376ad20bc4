//! Looks through a shard for the series keys that no row has any more, whose claims can be released.

use std::{sync::Arc, time::Duration};

use rustc_hash::FxHashSet;
use tallyfold_codec::{Expression, Tile};
use tallyfold_model::{Error, KeyFingerprint, KeySet, Result, Table, encoding::encode};
use tallyfold_store::Scan;
use tokio::time::timeout;
use xxhash_rust::xxh3::xxh3_128;

use super::Replica;
use crate::{
    controller::release::ListAbsent,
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
    }

    async fn absent_keys(self: Arc<Self>, list: ListAbsent) -> Result<Vec<KeyFingerprint>> {
        let ListAbsent { shard, span, batches, mut keys } = list;
        self.follower.expect(span.through);
        let reader = timeout(CATCH_UP, self.store.reader(shard, span.through, batches)).await;
        let reader = reader.map_err(|_| Error::unavailable("it is behind the ledger"))??;
        let table = self.follower.catalog().tables.get(&shard.table).cloned();
        let table = table.ok_or_else(|| Error::unavailable("it has not heard of the table"))?;
        let columns = table.spec.series_key().unwrap_or_default();
        let scan = Scan { span, times: None, keys: KeySet::Any, columns };
        let tiles =
            reader.with_unerased_rows().scan_where(scan, &table.spec.arrow_schema(), Vec::new());

        let mut search = (tiles, FxHashSet::from_iter(keys.iter().copied()));
        let mut has_more = true;
        while has_more && !search.1.is_empty() {
            let table = table.clone();
            let step = move || -> Result<_> {
                let (tiles, absent) = &mut search;
                let Some(tile) = tiles.next_tile()? else { return Ok((search, false)) };
                strike_off(&table, tile, absent).map(|()| (search, true))
            };
            let step = self.host.chore(move || Error::instead_of_panic(step));
            let step = timeout(LONGEST_STANDSTILL, step).await;
            (search, has_more) = step.map_err(|_| Error::unavailable("it makes no progress"))??;
        }
        keys.retain(|key| search.1.contains(key));
        Ok(keys)
    }
}

/// Takes the keys of a tile's rows out of a set. It reads each series once, if the key is part of that.
fn strike_off(table: &Table, mut tile: Tile, absent: &mut FxHashSet<KeyFingerprint>) -> Result<()> {
    let key = table.spec.series_key().unwrap_or_default().into_iter().map(Expression::column);
    let key = Vec::from_iter(key);
    while !tile.is_finished() {
        let slice = tile.next_slice(SLICE_ROWS)?;
        let series = slice.entries();
        let is_by_series = key.iter().all(|column| series.can_evaluate(column));
        let values = key.iter().map(|column| match is_by_series {
            true => series.evaluate(column)?.into_array(),
            false => slice.values(column),
        });
        let count = if is_by_series { series.counts().len() } else { slice.rows() };
        if slice.rows() > 0 {
            let present = table.fingerprints(&values.collect::<Result<Vec<_>>>()?, count)?;
            present.iter().for_each(|key| _ = absent.remove(key));
        }
    }
    Ok(())
}
