//! Fetches a node's share of a large side from the workers that store it.
//!
//! A share is read through an ordinary cursor. So if its replica fails, another goes on at the same offset.

use std::{collections::BTreeMap, sync::Arc};

use arrow::{
    array::RecordBatch,
    datatypes::{Field, Schema, SchemaRef},
};
use bytes::Bytes;
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use parking_lot::Mutex;
use roaring::RoaringBitmap;
use tallyfold_codec::Reader;
use tallyfold_model::{Code, Error, Layout, NodeId, Result, Shard};
use tallyfold_net::Net;
use tallyfold_sql::{Planner, RowStream, SideBuilder, SideUse, SideVersion, SmallSide};
use tokio::time::timeout;

use crate::{
    error::OrModelError,
    fingerprint,
    messages::{
        Consumer, Edge, FetchedSide, ListSideChanges, LocateSide, NextRows, OpenRows, Origin,
        Piece, Probe, RowPage, Share, SideChanges, StoredSide,
    },
    sort::Sorter,
    stream::Rows,
    tree::Tree,
    tuning::{
        joins::{PAGE_TIMEOUT, PARTITIONS_AT_ONCE},
        stream::{LONGEST_FETCH, PAGE_BYTES},
        worker::RECALL_TIMEOUT,
    },
    windows::Windows,
};

/// A worker, or a gateway that joins the rows of strays.
pub trait Fetcher: Sync {
    fn net(&self) -> &Net;
    fn tree(&self) -> &Tree;
    fn planner(&self) -> &Planner;
    fn layout(&self) -> Arc<Layout>;
}

/// The fetch of one share.
pub struct Fetch<'a> {
    node: &'a dyn Fetcher,
    gateway: NodeId,
    version: SideVersion,
    side: StoredSide,
    edges: Mutex<Vec<Edge>>,
}

impl<'a> Fetch<'a> {
    pub async fn begin(
        node: &'a dyn Fetcher,
        origin: Origin,
        version: SideVersion,
    ) -> Result<Self> {
        let gateway = origin.gateway;
        let mut side = node.net().call(gateway, &LocateSide(origin, version), PAGE_TIMEOUT).await?;
        // All workers begin at once, and must not all call the same partitions first.
        let start = node.tree().host.random() as usize % side.pieces.len().max(1);
        side.pieces.rotate_left(start);
        Ok(Self { node, gateway, version, side, edges: Mutex::default() })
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
        // A changed row changes what windows give for its neighbours.
        let is_older = pieces.iter().any(|it| it.span.through < it.span.after);
        if !ends.is_empty() || is_older || self.side.windows.is_some() {
            return Ok(None);
        }
        let layout = &self.node.layout();
        let calls = pieces.into_iter().filter(|it| !it.span.is_empty()).map(|piece| async move {
            let (task, through) = (self.side.task.clone(), piece.span.through);
            let shard = Shard { table: task.table, partition: piece.partition };
            let request = ListSideChanges(task, piece);
            let (changes, edge) =
                self.node.tree().ask_holder(layout, shard, through, &request).await?;
            self.edges.lock().push(edge);
            Result::<_>::Ok(changes)
        });
        let replies = stream::iter(Vec::from_iter(calls)).buffer_unordered(PARTITIONS_AT_ONCE);
        Ok(replies.try_collect::<Vec<_>>().await?.into_iter().collect())
    }

    /// The side's rows whose first key has one of some fingerprints, or else all.
    pub async fn share(&self, used: &SideUse, keys: Option<Bytes>) -> Result<SideBuilder> {
        let (tree, schema) = (self.node.tree(), schema_of(used));
        let mut side = SideBuilder::new(&used.types, used.keys, Some(used.version))?;
        let mut pages = self.pages(keys);
        if let Some(windows) = &self.side.windows {
            let mut batches =
                self.through_windows(pages, RowStream::decode_windows(windows)?).await?;
            while let Some(rows) = batches.try_next().await? {
                side = extended(tree, side, move |side| side.push(rows.columns())).await?;
            }
        } else {
            while let Some(rows) = pages.try_next().await? {
                side = with_page(tree, side, &schema, rows).await?;
            }
        }
        self.report().await;
        Ok(side)
    }

    /// The rows of one key may come from several partitions, so windows run only where they have been fetched.
    async fn through_windows(
        &self,
        mut pages: BoxStream<'_, Result<Bytes>>,
        stream: RowStream,
    ) -> Result<Rows> {
        let tree = self.node.tree();
        let windows = Windows::compile(self.node.planner(), &Schema::empty(), &stream)?;
        let mut places = Vec::from_iter(0..stream.columns.len());
        places.swap(0, stream.partition_columns[0]);
        let sent = Arc::new(windows.input().schema.project(&places).or_model()?);
        let mut sorter = Sorter::new(tree, windows.input().clone())?;
        while let Some(page) = pages.try_next().await? {
            let (sent, places) = (sent.clone(), places.clone());
            let sort = move || -> Result<_> {
                decoded(&page, &sent)
                    .try_for_each(|rows| sorter.add(&rows?.project(&places).or_model()?))?;
                Ok(sorter)
            };
            sorter = tree.host.compute(sort).await?;
        }
        let sorted = windows.run(tree, sorter.finish(|| ()).await?, Arc::new(|| ())).await?;
        Ok(sorted.into_rows(&tree.host, windows.output().clone()))
    }

    /// The encoded rows whose first column has one of some fingerprints, or else all rows.
    fn pages(&self, keys: Option<Bytes>) -> BoxStream<'_, Result<Bytes>> {
        let of_piece = move |at: usize| {
            let piece = &self.side.pieces[at];
            let request = OpenRows {
                ticket: self.node.tree().host.random().to_le_bytes(),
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
        let pieces = stream::iter(0..self.side.pieces.len()).map(of_piece).map(Ok::<_, Error>);
        pieces.try_flatten_unordered(PARTITIONS_AT_ONCE).boxed()
    }

    async fn read_on(&self, cursor: Option<Cursor>) -> Result<Option<(Bytes, Option<Cursor>)>> {
        let Some((mut request, holder)) = cursor else { return Ok(None) };
        let (RowPage { rows, is_last, .. }, edge) = match self.next_page(&request, holder).await? {
            Some(page) => page,
            None => {
                let OpenRows { task, piece, .. } = &request;
                let shard = Shard { table: task.table, partition: piece.partition };
                let layout = self.node.layout();
                self.node.tree().ask_holder(&layout, shard, piece.span.through, &request).await?
            }
        };
        self.edges.lock().push(edge);
        request.offset += Reader::new(&rows).row_count()? as u64;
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
        match timeout(LONGEST_FETCH, self.node.tree().call(&[holder], &request, Probe(None))).await
        {
            Ok(Ok((page, edge))) => Ok(page.zip(Some(edge))),
            Ok(Err(error)) if !error.code.is_retryable() => Err(error),
            _ => Ok(None),
        }
    }

    /// Tells the gateway what has moved. If it does not hear, only a statistic is too low.
    pub async fn report(&self) {
        let fetched = FetchedSide(self.version, std::mem::take(&mut self.edges.lock()));
        self.node.net().call(self.gateway, &fetched, RECALL_TIMEOUT).await.ok();
    }
}

/// The request that would open a cursor where it stands, and the node that has it open.
type Cursor = (OpenRows, Option<NodeId>);

pub fn schema_of(used: &SideUse) -> SchemaRef {
    let fields = used.types.iter().map(|data_type| Field::new("", data_type.clone(), true));
    Arc::new(Schema::new(Vec::from_iter(fields)))
}

pub fn decoded(rows: &[u8], schema: &SchemaRef) -> impl Iterator<Item = Result<RecordBatch>> {
    let mut input = Reader::new(rows);
    std::iter::from_fn(move || (input.remaining() > 0).then(|| input.rows(schema, None)))
}

/// The side with some more batches of rows.
pub async fn with_page(
    tree: &Tree,
    side: SideBuilder,
    schema: &SchemaRef,
    page: Bytes,
) -> Result<SideBuilder> {
    let schema = schema.clone();
    extended(tree, side, move |side| {
        decoded(&page, &schema).try_for_each(|rows| side.push(rows?.columns()))
    })
    .await
}

async fn extended(
    tree: &Tree,
    mut side: SideBuilder,
    extend: impl FnOnce(&mut SideBuilder) -> Result<()> + Send + 'static,
) -> Result<SideBuilder> {
    let side = tree.host.compute(move || extend(&mut side).map(|()| side)).await?;
    if side.heap_bytes() as u64 > tree.config.joins.budget_bytes {
        let message =
            "the rows of a join's side that one partition needs do not fit a worker's memory";
        return Err(Error::new(Code::TooLarge, message));
    }
    Ok(side)
}

/// A side that has the rows for the keys with these fingerprints.
pub fn covering(side: SmallSide, covered: RoaringBitmap) -> SmallSide {
    side.covering(move |keys| {
        let mut known =
            (0..).zip(fingerprint::of_column(keys)).filter(|(row, _)| keys.is_valid(*row));
        known.all(|(_, fingerprint)| covered.contains(fingerprint))
    })
}
