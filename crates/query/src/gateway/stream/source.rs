//! One partition's rows, pulled a page at a time from whichever replica can serve them.
//!
//! A replica sorts the rows of a range of snapshots and keeps a cursor on them. If it fails, the same
//! range is opened on another, at the number of rows that have arrived. Rows that need an order or a
//! window are one range. Others are cut into ranges that are quick to sort and fit in memory.

use std::{collections::VecDeque, sync::Arc};

use arrow::array::RecordBatch;
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use parking_lot::Mutex;
use tallyfold_codec::Reader;
use tallyfold_model::{Code, Error, NodeId, PartitionId, Result, Shard, Snapshot, Span};
use tallyfold_sql::batch_bytes;
use tokio::time::{Instant, sleep, timeout};

use super::prefetch::prefetched;
use crate::{
    gateway::{
        OnUnreachable, Shared, Stats, directory::Directory, overtaken::without_conflict,
        shuffle::Lease,
    },
    memory::Grant,
    messages::{Consumer, NextRows, OpenRows, Piece, Probe, RowPage, Share, Task},
    plan::Plan,
    sort::{Page, RowFormat},
    stream::{Pages, StreamPlan},
    tuning::{
        gateway::RETRY,
        sort::{LARGE_ROW_BYTES, NARROW_ROW_BYTES},
        stream::{
            FIRST_RANGE_ROW_BYTES, LARGEST_STORED_BYTES, LONGEST_FETCH, LOOK_AHEAD_FROM_BYTES,
            MOST_RANGE_GROWTH,
        },
    },
};

/// What all sources of a fragment share.
pub struct Terms {
    pub gateway: Arc<Shared>,
    pub plan: Arc<Plan>,
    pub stream: Arc<StreamPlan>,
    pub task: Task,
    pub snapshot: Snapshot,
    /// The batches through this snapshot are left out.
    pub saved_after: Snapshot,
    /// How many rows its reader wants at most.
    pub most_rows: usize,
    pub page_bytes: usize,
    /// For those pages.
    pub _grant: Grant,
    pub _directories: Vec<Arc<Directory>>,
    pub on_unreachable: OnUnreachable,
    pub deadline: Instant,
    pub stats: Stats,
}

pub struct Source {
    terms: Arc<Terms>,
    piece: Piece,
    share: Share,
    range: SnapshotRange,
    /// That of its terms, as [renewed](Shared::renew_terms) since.
    task: Task,
    /// The last of the partition's ranges that has arrived whole.
    last_received: Arc<Mutex<Option<SnapshotRange>>>,
    cursor: Option<RemoteCursor>,
    first_page: Option<Received>,
    /// If so, the next page may have a large row.
    was_last_empty: bool,
}

/// A page from a worker.
pub enum Received {
    Rows(RecordBatch),
    /// Its large row may be on disk, until its reader has space for it.
    SetAside(Page),
}

impl Received {
    fn is_empty(&self) -> bool {
        matches!(self, Self::Rows(rows) if rows.num_rows() == 0)
    }

    pub fn size_bytes(&self) -> usize {
        match self {
            Self::Rows(rows) => batch_bytes(rows),
            Self::SetAside(page) => page.size_bytes(),
        }
    }
}

pub type Arrivals = BoxStream<'static, Result<Received>>;

#[derive(Clone, Copy)]
struct SnapshotRange {
    span: Span,
    /// About how many of the table's rows it was cut to hold.
    table_rows: u64,
    received_rows: u64,
    received_bytes: usize,
    /// Whether its last page has arrived.
    is_received: bool,
}

struct RemoteCursor {
    holder: NodeId,
    lease: Lease,
}

impl Source {
    pub fn new(terms: &Arc<Terms>, piece: &Piece, share: Share) -> Result<Self> {
        let table_rows = terms.gateway.tree.config.slice_bytes / FIRST_RANGE_ROW_BYTES;
        let table_rows = table_rows.min(terms.most_rows);
        let after = terms.saved_after.min(piece.span.through);
        Ok(Self {
            terms: terms.clone(),
            piece: piece.clone(),
            share,
            range: SnapshotRange::after(after, table_rows as u64, terms, piece)?,
            task: terms.task.clone(),
            last_received: Arc::default(),
            cursor: None,
            first_page: None,
            was_last_empty: false,
        })
    }

    pub fn partition(&self) -> PartitionId {
        self.piece.partition
    }

    pub fn share(&self) -> Share {
        self.share
    }

    /// Makes one attempt, unless it has that page already.
    pub async fn fetch_first_page(&mut self) -> Result<()> {
        if self.first_page.is_none() {
            self.first_page = self.fetch().await?;
        }
        Ok(())
    }

    /// Its rows in their order. So many of its ranges may be under way at once.
    pub fn into_arrivals(self, ranges_at_once: usize) -> Arrivals {
        let later = self.like();
        let start = (VecDeque::from([self.into_stream(|rows| rows)]), later);
        let ranges = stream::try_unfold(start, move |(mut under_way, mut later)| async move {
            let last = *later.last_received.lock();
            let is_long = last.is_some_and(|it| it.had_many_narrow_rows());
            while let Some(last) = last
                && under_way.len() < if is_long { ranges_at_once } else { 1 }
                && later.range.span.through < later.piece.span.through
            {
                later.range = later.next_range(&last).await?;
                under_way.push_back(later.like().into_stream(|rows| rows));
            }
            Ok::<_, Error>(under_way.pop_front().map(|range| (range, (under_way, later))))
        });
        ranges.try_flatten().boxed()
    }

    /// A source of the same range, which has no cursor yet.
    fn like(&self) -> Self {
        Self {
            terms: self.terms.clone(),
            piece: self.piece.clone(),
            task: self.task.clone(),
            last_received: self.last_received.clone(),
            cursor: None,
            first_page: None,
            was_last_empty: false,
            ..*self
        }
    }

    pub fn into_pages(self) -> Pages {
        let host = self.terms.gateway.tree.host.clone();
        let format = self.format().clone();
        let encode = move |received| {
            let host = host.clone();
            let format = format.clone();
            async move {
                match received {
                    Received::Rows(rows) => host.compute(move || format.encode(&rows)).await,
                    Received::SetAside(page) => Ok(page),
                }
            }
        };
        self.into_stream(|rows| rows.and_then(encode).boxed())
    }

    fn into_stream<T: Send + 'static>(
        self,
        convert: impl FnOnce(Arrivals) -> BoxStream<'static, Result<T>>,
    ) -> BoxStream<'static, Result<T>> {
        let terms = self.terms.clone();
        let rows = stream::try_unfold(self, async |mut source| {
            Ok(source.next().await?.map(|rows| (rows, source)))
        });
        let rows = rows.try_filter(|rows| std::future::ready(!rows.is_empty()));
        prefetched(&terms.gateway.tree.host, terms.deadline, convert(rows.boxed()))
    }

    fn format(&self) -> &Arc<RowFormat> {
        match self.share {
            Share::Private => self.terms.stream.output(),
            Share::Strays => self.terms.stream.input(),
        }
    }

    fn shard(&self) -> Shard {
        Shard { table: self.terms.task.table, partition: self.piece.partition }
    }

    async fn next(&mut self) -> Result<Option<Received>> {
        if let Some(rows) = self.first_page.take() {
            return Ok(Some(rows));
        }
        loop {
            match self.fetch().await {
                Err(error) => self.wait_to_retry(error).await?,
                outcome => return outcome,
            }
        }
    }

    /// Rows have gone out by now, so it is too late to do without the partition or to begin again.
    async fn wait_to_retry(&mut self, error: Error) -> Result<()> {
        let Terms { gateway, plan, snapshot, on_unreachable, .. } = &*self.terms;
        if !error.code.is_retryable() {
            return Err(without_conflict(error));
        }
        if *on_unreachable != OnUnreachable::Wait && plan.table.spec.retention.is_some() {
            // It gets no further try, and its workers may only have heard of an expiry sooner.
            timeout(LONGEST_FETCH, gateway.ledger.newest()).await.ok();
        }
        let pieces = std::slice::from_mut(&mut self.piece);
        if gateway.renew_terms(plan, *snapshot, &mut self.task, pieces)? {
            return Ok(());
        } else if *on_unreachable != OnUnreachable::Wait && error.code != Code::Overloaded {
            let partition = self.partition();
            return Err(Error::unavailable(format!(
                "partition {partition} is out of reach ({error})"
            )));
        }
        sleep(RETRY).await;
        Ok(())
    }

    /// One attempt at the next page, which may be empty. After a failure it may be called again.
    async fn fetch(&mut self) -> Result<Option<Received>> {
        if self.range.is_received {
            return Ok(None);
        }
        let SnapshotRange { span, received_rows, .. } = self.range;
        let gateway = self.terms.gateway.clone();
        let tree = &gateway.tree;
        let mut permit = None;
        if self.was_last_empty && self.cursor.is_some() {
            permit = Some(tree.memory.receiving.enter().await);
        }
        let RowPage { rows, is_last, .. } = match self.read_cursor(received_rows).await? {
            Some(page) => page,
            None => {
                drop(permit.take());
                self.open_cursor(span, received_rows).await?
            }
        };
        let schema = self.format().schema.clone();
        let stored_bytes = if self.terms.stream.is_as_stored { LARGEST_STORED_BYTES } else { 0 };
        let limit_bytes = tree.config.groups_budget_bytes.max(stored_bytes);
        let decode = move || Reader::with_limit(&rows, limit_bytes).rows(&schema, None);
        let rows = tree.host.compute(decode).await?;
        let count = rows.num_rows();
        let bytes = batch_bytes(&rows);
        let received = match bytes > LARGE_ROW_BYTES {
            true => Received::SetAside(self.set_aside(rows).await?),
            false => Received::Rows(rows),
        };
        drop(permit);

        self.was_last_empty = count == 0;
        self.range.received_rows += count as u64;
        self.range.received_bytes += bytes;
        self.range.is_received = is_last;
        if is_last {
            *self.last_received.lock() = Some(self.range);
            // The worker has dropped the cursor, and need not be told to.
            self.cursor.take().inspect(|cursor| cursor.lease.holders.lock().clear());
        }
        Ok(Some(received))
    }

    async fn set_aside(&self, rows: RecordBatch) -> Result<Page> {
        let tree = &self.terms.gateway.tree;
        if !self.terms.stream.is_as_stored {
            tree.memory.check_computed(batch_bytes(&rows))?;
        }
        let format = self.format().clone();
        let page = tree.host.compute(move || format.encode(&rows)).await?;
        let host = tree.host.clone();
        let grant = tree.memory.grant();
        tree.host.compute(move || page.set_aside(&host, grant)).await
    }

    /// `None` if there is no cursor, or its holder does not serve it any more.
    async fn read_cursor(&mut self, offset: u64) -> Result<Option<RowPage>> {
        let Some(RemoteCursor { holder, lease }) = &self.cursor else { return Ok(None) };
        let holder = [*holder];
        let request = NextRows { ticket: lease.ticket, offset };
        let call = self.terms.gateway.tree.call(&holder, &request, Probe(None));
        let page = match timeout(LONGEST_FETCH, call).await {
            Ok(Ok((page, edge))) => {
                self.terms.stats.costs().edges.push(edge);
                page
            }
            Ok(Err(error)) if !error.code.is_retryable() => return Err(error),
            _ => None,
        };
        self.cursor.take_if(|_| page.is_none());
        Ok(page)
    }

    async fn open_cursor(&mut self, span: Span, offset: u64) -> Result<RowPage> {
        let Terms { gateway, page_bytes, deadline, stats, .. } = &*self.terms;
        let lease = Lease::take(&gateway.tree, *deadline);
        let request = OpenRows {
            ticket: lease.ticket,
            task: self.task.clone(),
            piece: self.piece.clone(),
            span,
            share: self.share,
            offset,
            page_bytes: *page_bytes as u32,
            consumer: Consumer::Gateway,
        };
        let layout = gateway.ledger.layout();
        let through = self.piece.span.through;
        let (page, edge) =
            gateway.tree.ask_holder(&layout, self.shard(), through, &request).await?;
        stats.costs().note_round(vec![edge], page.rows_scanned, 0);
        lease.holders.lock().insert(self.piece.partition, edge.child);
        self.cursor = Some(RemoteCursor { holder: edge.child, lease });
        Ok(page)
    }

    /// The range after its own, which is cut to give about a slice of rows if it is like `last`.
    async fn next_range(&mut self, last: &SnapshotRange) -> Result<SnapshotRange> {
        let wanted_bytes = self.terms.gateway.tree.config.slice_bytes as f64;
        let growth = (wanted_bytes / last.received_bytes as f64).min(MOST_RANGE_GROWTH);
        let table_rows = (last.table_rows as f64 * growth) as u64;
        loop {
            match SnapshotRange::after(
                self.range.span.through,
                table_rows,
                &self.terms,
                &self.piece,
            ) {
                Err(error) => self.wait_to_retry(error).await?,
                next => return next,
            }
        }
    }
}

impl SnapshotRange {
    fn had_many_narrow_rows(&self) -> bool {
        (LOOK_AHEAD_FROM_BYTES..NARROW_ROW_BYTES * self.received_rows as usize)
            .contains(&self.received_bytes)
    }

    fn after(after: Snapshot, table_rows: u64, terms: &Terms, piece: &Piece) -> Result<Self> {
        let Terms { gateway, stream, task, .. } = terms;
        let table_rows = table_rows.max(1);
        let mut span = Span { after, through: piece.span.through };
        if !stream.is_ordered && !stream.has_windows() {
            let shard = Shard { table: task.table, partition: piece.partition };
            span.through = gateway.ledger.end_of_first_rows(shard, span, table_rows)?;
        }
        Ok(Self { span, table_rows, received_rows: 0, received_bytes: 0, is_received: false })
    }
}
