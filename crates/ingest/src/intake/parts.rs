//! Cutting a batch of a keyed table into the parts that its keys' owners get.
//!
//! Each part is copied and stored like a batch, under the same identity, and one command commits them
//! all. A batch whose rows all have one owner is not cut. Rows that have expired already are in no part.

use std::{borrow::Cow, sync::Arc};

use arrow::{array::UInt32Array, compute::take_record_batch};
use tallyfold_codec::Reader;
use tallyfold_ledger::{Route, too_old};
use tallyfold_model::{Digest, Error, Part, PartitionId, Placement, Result, Snapshot, Table};

use super::{
    Shared,
    pieces::Piece,
    place::spread,
    routing::{BatchKeys, Share},
    write::{Copier, Copies, Parcel},
    writer::OpenAttempt,
};
use crate::{copies, positions};

/// A packed table without time in its key lies in so many partitions, since each batch has a part for
/// every one of them.
const MOST_PACKED_PARTITIONS: usize = 16;

/// The rows that a batch has lost.
pub struct Rest {
    pub rows: Vec<u32>,
    /// See [`tallyfold_ledger::Parts::beside`].
    pub beside: Snapshot,
}

/// A [`Part`] whose positions are spelt out.
pub struct Within {
    pub batch_digest: Digest,
    pub batch_rows: u32,
    pub positions: Vec<u32>,
}

impl Parcel {
    /// How some of its rows belong to the batch that was sent, unless they are all of that.
    fn part(&self, rows: &[u32]) -> Option<Part> {
        let Some(Within { batch_digest, batch_rows, positions }) = self.within.as_deref() else {
            let Self { digest: batch_digest, rows: batch_rows, .. } = *self;
            let part = || Part { batch_digest, batch_rows, positions: positions::encode(rows) };
            return (rows.len() < batch_rows as usize).then(part);
        };
        let positions = Vec::from_iter(rows.iter().map(|&row| positions[row as usize]));
        let positions = positions::encode(&positions);
        Some(Part { batch_digest: *batch_digest, batch_rows: *batch_rows, positions })
    }
}

impl<'a> Copier<'a> {
    /// The parts of the batch, by the owners as they are known now.
    pub(super) async fn parts(&mut self, keys: &Arc<BatchKeys>) -> Result<Vec<Piece<'a>>> {
        self.shares = self.route(keys).await?;
        let Self { intake, table, parcel, .. } = *self;
        let parcels = match &self.shares[..] {
            [only] if only.rows.len() == parcel.rows as usize => vec![Cow::Borrowed(parcel)],
            shares => {
                let (table, whole, shares) = (table.clone(), parcel.clone(), shares.to_vec());
                let bytes = whole.rows as usize * table.spec.columns.len() * size_of::<i64>();
                let parcels = intake.host.bulk_of(bytes, move || cut(&table, &whole, &shares));
                parcels.await?.into_iter().map(Cow::Owned).collect()
            }
        };
        let piece = |(share, own): (&Share, Cow<'a, Parcel>)| {
            let route = Route { part: parcel.part(&share.rows).map(Arc::new), ..share.route(&own) };
            Piece { partition: share.partition, parcel: own, route: Some(route) }
        };
        Ok(self.shares.iter().zip(parcels).map(piece).collect())
    }

    /// Learns of the cessions through a snapshot. If no row has another owner for that, it brings the
    /// commits up to date and says so, since their copies will do.
    pub(super) async fn reroute(&mut self, copies: &mut Copies, through: Snapshot) -> Result<bool> {
        let Some(keys) = &self.parcel.keys else { return Ok(false) };
        self.intake.hear_of_cessions(self.table.id, through).await?;
        let shares = self.route(keys).await?;
        let rows = |share: &Share| (share.partition, share.rows.clone());
        if !shares.iter().map(rows).eq(self.shares.iter().map(rows)) {
            return Ok(false);
        }
        let commits = std::iter::once(&mut copies.parts.first).chain(&mut copies.parts.others);
        for (route, share) in commits.filter_map(|it| it.route.as_mut()).zip(&shares) {
            route.last_cession = share.last_cession;
            // The clock has moved on, so a time that was reserved then need not have been now.
            route.newest_unreserved = route.newest_unreserved.map(|_| share.newest_unreserved);
        }
        self.shares = shares;
        Ok(true)
    }

    async fn route(&self, keys: &Arc<BatchKeys>) -> Result<Vec<Share>> {
        let (Self { intake, table, parcel, .. }, limit) = (self, self.latest.limit);
        if limit.is_above(parcel.zone_map.times) {
            return Err(too_old(table));
        }
        let mut rows =
            self.rest.as_ref().map_or_else(|| (0..parcel.rows).collect(), |it| it.rows.clone());
        if parcel.begins_below(limit) {
            rows.retain(|&row| limit.0 <= keys.times[row as usize]);
        }
        if rows.is_empty() {
            return Ok(vec![Share::empty(self.place()?)]);
        }
        intake.route(table, keys, rows, || self.homes_of_new_keys()).await
    }

    fn homes_of_new_keys(&self) -> Vec<PartitionId> {
        if self.table.spec.key_time_column().is_some() {
            return Vec::from_iter(self.place());
        }
        let layout = self.intake.ledger.layout();
        let mut homes = spread(&layout, self.table.id, |it| !self.intake.seems_reachable(it));
        if self.table.spec.placement == Placement::Packed {
            homes.truncate(MOST_PACKED_PARTITIONS);
        }
        homes
    }
}

impl Share {
    fn route(&self, parcel: &Parcel) -> Route {
        let is_last = parcel.zone_map.times.is_none_or(|it| it.last == self.newest_unreserved);
        let newest_unreserved = (!is_last).then_some(self.newest_unreserved);
        Route { last_cession: self.last_cession, newest_unreserved, part: None }
    }
}

fn cut(table: &Table, whole: &Parcel, shares: &[Share]) -> Result<Vec<Parcel>> {
    let rows = copies::read(&table.spec, Reader::new(&whole.copy))?;
    let part = |share: &Share| {
        let own = take_record_batch(&rows, &UInt32Array::from(share.rows.clone()));
        Parcel::unkeyed(
            whole.form,
            table,
            whole.batch.clone(),
            own.map_err(|_| Error::met_a_bug())?,
        )
    };
    let mut parts = shares.iter().map(part).collect::<Result<Vec<_>>>()?;
    // A restored batch keeps its identity for as long as its erased rows would have lasted.
    let last = |parcel: &Parcel| parcel.zone_map.times.map(|times| times.last);
    let newest = parts.iter_mut().max_by_key(|part| last(part));
    if let Some(newest) = newest.filter(|_| whole.within.is_some()) {
        newest.outlast(last(whole));
    }
    Ok(parts)
}

impl Shared {
    /// Names for the parts of a batch that must count after those for which this was called before.
    pub(super) async fn reserve_attempts(&self, table: &Table) -> Result<Vec<OpenAttempt>> {
        let most_parts = self.ledger.layout().partitions.len();
        if !table.is_keyed() || most_parts == 0 {
            return Ok(Vec::new());
        }
        let attempts = self.ledger.begin_attempts(most_parts).await?;
        attempts.iter().for_each(OpenAttempt::spare);
        Ok(attempts)
    }
}
