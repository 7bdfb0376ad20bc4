//! Fetches a worker's share of a large side from the workers that store it, and picks out such a share.
//!
//! A share is read through an ordinary cursor. So if its replica fails, another goes on at the same offset.

use std::{collections::BTreeMap, sync::Arc};

use arrow::array::{BooleanArray, BooleanBufferBuilder};
use bytes::Bytes;
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use parking_lot::Mutex;
use roaring::RoaringBitmap;
use tallyfold_codec::{Condition, Expression, Tile};
use tallyfold_model::{NodeId, Result, Shard};
use tallyfold_sql::SideVersion;
use tokio::time::timeout;

use super::Worker;
use crate::{
    fingerprint,
    messages::{
        Consumer, Edge, FetchedSide, ListSideChanges, LocateSide, NextRows, OpenRows, Origin,
        Piece, Probe, RowPage, Share, SideChanges, StoredSide,
    },
    tuning::{
        joins::{PAGE_TIMEOUT, PARTITIONS_AT_ONCE},
        stream::{LONGEST_FETCH, PAGE_BYTES},
        worker::RECALL_TIMEOUT,
    },
};

/// The fetch of one share.
pub struct Fetch<'a> {
    worker: &'a Worker,
    gateway: NodeId,
    version: SideVersion,
    side: StoredSide,
    edges: Mutex<Vec<Edge>>,
}

impl<'a> Fetch<'a> {
    pub async fn begin(worker: &'a Worker, origin: Origin, version: SideVersion) -> Result<Self> {
        let gateway = origin.gateway;
        let mut side = worker.net.call(gateway, &LocateSide(origin, version), PAGE_TIMEOUT).await?;
        // All workers begin at once, and must not all call the same partitions first.
        let start = worker.tree.host.random() as usize % side.pieces.len().max(1);
        side.pieces.rotate_left(start);
        Ok(Self { worker, gateway, version, side, edges: Mutex::default() })
    }

    pub fn side(&self) -> &StoredSide {
        &self.side
    }

    /// What leads to this side from an earlier one of its family, unless some partition cannot tell.
    pub async fn changes_since(&self, earlier: &[Piece]) -> Result<Option<Vec<SideChanges>>> {
        let mut ends =
            BTreeMap::from_iter(earlier.iter().map(|it| (it.partition, it.span.through)));
        let mut pieces = self.side.pieces.clone();
        for Piece { partition, span, .. } in &mut pieces {
            span.after = ends.remove(partition).unwrap_or_default();
        }
        if !ends.is_empty() || pieces.iter().any(|it| it.span.through < it.span.after) {
            return Ok(None);
        }
        let layout = &self.worker.follower.layout();
        let calls = pieces.into_iter().filter(|it| !it.span.is_empty()).map(|piece| async move {
            let (task, through) = (self.side.task.clone(), piece.span.through);
            let shard = Shard { table: task.table, partition: piece.partition };
            let request = ListSideChanges(task, piece);
            let (changes, edge) =
                self.worker.tree.ask_holder(layout, shard, through, &request).await?;
            self.edges.lock().push(edge);
            Result::<_>::Ok(changes)
        });
        let replies = stream::iter(Vec::from_iter(calls)).buffer_unordered(PARTITIONS_AT_ONCE);
        Ok(replies.try_collect::<Vec<_>>().await?.into_iter().collect())
    }

    /// The encoded rows whose first column has one of some fingerprints, or else all rows.
    pub fn pages(&self, keys: Option<Bytes>) -> BoxStream<'_, Result<Bytes>> {
        let of_piece = move |at: usize| {
            let piece = &self.side.pieces[at];
            let request = OpenRows {
                ticket: self.worker.tree.host.random().to_le_bytes(),
                task: self.side.task.clone(),
                piece: piece.clone(),
                span: piece.span,
                share: Share::Private,
                offset: 0,
                page_bytes: PAGE_BYTES as u32,
                consumer: Consumer::Join(keys.clone()),
            };
            stream::try_unfold(Some((request, None)), move |cursor| self.read_on(cursor)).boxed()
        };
        let pieces = stream::iter(0..self.side.pieces.len())
            .map(of_piece)
            .map(Ok::<_, tallyfold_model::Error>);
        pieces.try_flatten_unordered(PARTITIONS_AT_ONCE).boxed()
    }

    async fn read_on(&self, cursor: Option<Cursor>) -> Result<Option<(Bytes, Option<Cursor>)>> {
        let Some((mut request, holder)) = cursor else { return Ok(None) };
        let (RowPage { rows, is_last, .. }, edge) = match self.next_page(&request, holder).await? {
            Some(page) => page,
            None => {
                let OpenRows { task, piece, .. } = &request;
                let shard = Shard { table: task.table, partition: piece.partition };
                let layout = self.worker.follower.layout();
                self.worker.tree.ask_holder(&layout, shard, piece.span.through, &request).await?
            }
        };
        self.edges.lock().push(edge);
        request.offset += tallyfold_codec::Reader::new(&rows).row_count()? as u64;
        Ok(Some((rows, (!is_last).then_some((request, Some(edge.child))))))
    }

    /// `None` if there is no cursor yet, or its holder does not serve it any more.
    async fn next_page(
        &self,
        opened: &OpenRows,
        holder: Option<NodeId>,
    ) -> Result<Option<(RowPage, Edge)>> {
        let Some(holder) = holder else { return Ok(None) };
        let request = NextRows { ticket: opened.ticket, offset: opened.offset };
        match timeout(LONGEST_FETCH, self.worker.tree.call(&[holder], &request, Probe(None))).await
        {
            Ok(Ok((page, edge))) => Ok(page.zip(Some(edge))),
            Ok(Err(error)) if !error.code.is_retryable() => Err(error),
            _ => Ok(None),
        }
    }

    /// Tells the gateway what has moved. If it does not hear, only a statistic is too low.
    pub async fn report(&self) {
        let fetched = FetchedSide(self.version, std::mem::take(&mut self.edges.lock()));
        self.worker.net.call(self.gateway, &fetched, RECALL_TIMEOUT).await.ok();
    }
}

/// The request that would open a cursor where it stands, and the node that has it open.
type Cursor = (OpenRows, Option<NodeId>);

/// The keys whose rows another worker wants.
#[derive(Clone)]
pub struct WantedKeys {
    fingerprints: Arc<RoaringBitmap>,
    /// The key's column, if it is one of whole numbers.
    integers: Option<usize>,
    condition: Condition,
}

impl WantedKeys {
    pub fn new(key: Expression, is_integer: bool, encoded: &[u8]) -> Result<Self> {
        let fingerprints = Arc::new(RoaringBitmap::from_iter(fingerprint::decode(encoded)?));
        let (wanted, integers) = (fingerprints.clone(), key.as_column().filter(|_| is_integer));
        // Most rows are not wanted, and one bit tells that sooner than a search of the set does.
        let bits = (32 * wanted.len() as usize).next_power_of_two();
        let mut may_be_wanted = BooleanBufferBuilder::new(bits);
        may_be_wanted.append_n(bits, false);
        wanted.iter().for_each(|it| may_be_wanted.set_bit(it as usize & (bits - 1), true));
        let may_be_wanted = may_be_wanted.finish();
        let is_wanted =
            move |it: u32| may_be_wanted.value(it as usize & (bits - 1)) && wanted.contains(it);
        let test = Expression::new(key.columns().to_vec(), move |columns, rows| {
            let keys = key.apply(columns, rows)?;
            let are_wanted = fingerprint::of_column(&keys).map(&is_wanted);
            Ok(Arc::new(BooleanArray::from(Vec::from_iter(are_wanted))))
        });
        Ok(Self { fingerprints, integers, condition: Condition::new(test) })
    }

    /// Leaves a tile only the wanted rows. Small ids are their own fingerprints, so its zone map may
    /// show that it has none.
    pub fn narrow(&self, tile: &mut Tile) {
        let ids = self.integers.and_then(|column| tile.range_of(column)).and_then(|range| {
            Some(u32::try_from(*range.start()).ok()?..=u32::try_from(*range.end()).ok()?)
        });
        match ids.is_some_and(|ids| self.fingerprints.range_cardinality(ids) == 0) {
            true => tile.finish(),
            false => tile.require(self.condition.clone()),
        }
    }
}
