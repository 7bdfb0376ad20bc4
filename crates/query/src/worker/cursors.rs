//! A worker's side of a stream: sort a shard's rows once, and hand them out a page at a time.
//!
//! A cursor is only a shortcut. Any replica can open the same one at any offset, since all sort alike.
//! It is kept under a lease, in case its gateway dies without a word.
//!
//! An empty page goes before one with a large row, so that a gateway can fetch those one at a time.

use std::{collections::BTreeMap, sync::Arc};

use arrow::{array::RecordBatch, compute::concat_batches};
use parking_lot::Mutex;
use tallyfold_codec::Writer;
use tallyfold_model::{Code, Error, Result, Shard, Span};
use tallyfold_sql::{Shape, batch_bytes};
use tallyfold_store::ShardReader;
use tokio::time::Instant;

use super::{
    Worker,
    folder::rows_for,
    sides::{ShardScan, sides_for},
    sort_fold::SortFold,
    stored_sides::WantedKeys,
};
use crate::{
    Memory,
    error::OrModelError,
    fold::expression,
    messages::{
        Consumer, Keep, LEASE, NextRows, OpenRows, Privacy, RowPage, Share, Ticket, Wording,
    },
    plan::Plan,
    sort::{Page, Ranker, RowFormat, SortedRows, Sorter},
    stream::StreamPlan,
    tuning::stream::{MOST_PAGES_READ, PAGE_BYTES},
};

/// All of one worker's open cursors, each with the time at which its lease was last renewed.
#[derive(Default)]
pub struct Cursors(Mutex<BTreeMap<Ticket, (Cursor, Instant)>>);

struct Cursor {
    rows: SortedRows,
    format: Arc<RowFormat>,
    ranker: Option<Ranker>,
    /// How many rows it has handed out or skipped.
    position: u64,
    page_bytes: usize,
    /// A page with a large row, which waits for an empty one to go before it.
    large: Option<Page>,
    was_last_empty: bool,
    /// Whether its pages stay on this node.
    is_at_gateway: bool,
    /// What limits the size of its rows, unless they are as they were stored.
    limit: Option<Arc<Memory>>,
}

impl Cursors {
    pub fn forget_idle(&self) {
        self.0.lock().retain(|_, (_, renewed)| renewed.elapsed() < LEASE);
    }

    pub fn keep(&self, Keep { ticket, is_wanted }: Keep) {
        let mut cursors = self.0.lock();
        if !is_wanted {
            cursors.remove(&ticket);
        } else if let Some((_, renewed)) = cursors.get_mut(&ticket) {
            *renewed = Instant::now();
        }
    }
}

impl Worker {
    pub(super) async fn open_rows(self: Arc<Self>, request: OpenRows) -> Result<RowPage> {
        let _running = self.admit()?;
        if self.cursors.0.lock().len() >= self.tree.config.most_running {
            let message = format!("{} keeps too many large results", self.net.me());
            return Err(Error::new(Code::Overloaded, message));
        }
        // The reader comes first, since the catalog is new enough only once the shard has caught up.
        let OpenRows { task, piece, .. } = &request;
        let mut reader = self.reader_of(task, piece).await?;
        match task.fragment {
            Wording::Outlasting(_, watermark) => [_, reader] = reader.split_at(watermark),
            Wording::WithSuperseded(_) => reader = reader.with_superseded_rows(),
            _ => {}
        }
        let plan = self.plan(task).await?;
        let stream = plan.stream().ok_or_else(|| Error::corrupt("only rows can be streamed"))?;
        let shard = Shard { table: task.table, partition: piece.partition };
        let (origin, through) = (task.origin, piece.span.through);
        let scan =
            ShardScan { worker: &self, origin, plan: &plan, shard, reader: &reader, through };
        let sides = sides_for(&scan).await?;
        let (mut rows, rows_scanned) = self.sort_input(&plan, stream, reader, &request).await?;
        let mut format = stream.input();
        if stream.has_windows() && request.share == Share::Private {
            let scanner = self.scanner.clone();
            rows = stream
                .windows
                .run(&self.tree, rows, Arc::new(move || scanner.note_progress()))
                .await?;
            format = stream.output();
        }
        drop(sides);
        let cursor = Cursor {
            rows,
            format: format.clone(),
            ranker: Ranker::new(format),
            position: 0,
            page_bytes: (request.page_bytes as usize).clamp(1, PAGE_BYTES),
            large: None,
            was_last_empty: false,
            is_at_gateway: request.consumer == Consumer::Gateway
                && task.origin.gateway == self.net.me(),
            limit: (!stream.is_as_stored).then(|| self.tree.memory.clone()),
        };
        let page = self.read_page(request.ticket, cursor, request.offset).await?;
        Ok(RowPage { rows_scanned, ..page })
    }

    /// Gives nothing if the cursor is gone, or stands elsewhere since a reply was lost.
    pub(super) async fn next_rows(self: Arc<Self>, request: NextRows) -> Result<Option<RowPage>> {
        let NextRows { ticket, offset } = request;
        let cursor = self.cursors.0.lock().remove(&ticket);
        match cursor.filter(|(cursor, _)| cursor.position == offset) {
            Some((cursor, _)) => self.read_page(ticket, cursor, offset).await.map(Some),
            None => Ok(None),
        }
    }

    /// The rows of the request's share, and how many were read to find them.
    async fn sort_input(
        &self,
        plan: &Arc<Plan>,
        stream: &Arc<StreamPlan>,
        reader: ShardReader,
        OpenRows { task, piece, span, share, consumer, .. }: &OpenRows,
    ) -> Result<(SortedRows, u64)> {
        if piece.listings.iter().any(|listing| listing.registered < piece.span.through) {
            return Err(Error::corrupt("a stream began before its directory refresh had ended"));
        }
        let strays = match &task.privacy {
            Privacy::Proven(proofs) if stream.has_windows() => {
                let listed = proofs.iter().zip(self.strays.of(task, piece).await?);
                let placed = listed.map(|(proof, strays)| {
                    let known = stream.partition_columns.iter().find(|it| it.0 == proof.column);
                    known.map(|&(_, at)| (at, strays))
                });
                let placed = placed.collect::<Option<_>>();
                Some(placed.ok_or_else(|| Error::corrupt("a proof is of no partition key"))?)
            }
            _ => None,
        };
        let _admitted = self.admit_scan(false)?;
        let input = stream.input().clone();
        let wanted = match (consumer, &plan.fragment.shape) {
            (Consumer::Join(Some(keys)), Shape::Stream(rows))
                if let [key, ..] = &rows.columns[..] =>
            {
                let key = expression(&self.planner, &plan.table.spec.arrow_schema(), key)?;
                let (is_integer, keys) =
                    (input.schema.field(0).data_type().is_integer(), keys.clone());
                Some(self.tree.host.compute(move || WantedKeys::new(key, is_integer, &keys)).await?)
            }
            _ => None,
        };
        let (stream, sorter) = (stream.clone(), Sorter::new(&self.tree, input)?);
        let wants_latest = stream.best.as_ref().is_some_and(|(_, best)| plan.is_by_latest(best));
        let fold = SortFold {
            best_so_far: stream.best_so_far()?,
            spare_bytes: self.tree.config.slice_bytes,
            stream,
            sorter,
            is_fork: false,
            share: *share,
            strays,
            wanted,
        };
        let morsels = rows_for(plan, &reader, *span, None).backwards_if(wants_latest);
        let scheduled_as = Span::through(span.through);
        let (sorter, rows_scanned) =
            self.scanner.fold(scheduled_as, fold, morsels, |fold| Ok(fold.sorter)).await?;
        Ok((sorter.finish(|| self.scanner.note_progress()).await?, rows_scanned))
    }

    /// The rows from an offset on. The cursor is kept if more follow.
    async fn read_page(&self, ticket: Ticket, mut cursor: Cursor, offset: u64) -> Result<RowPage> {
        loop {
            let page;
            (page, cursor) = self.tree.host.compute(move || (cursor.read(offset), cursor)).await;
            self.scanner.note_progress();
            let page = page?;
            if cursor.position >= offset {
                if !page.is_last {
                    self.cursors.0.lock().insert(ticket, (cursor, Instant::now()));
                }
                return Ok(page);
            } else if page.is_last {
                return Err(Error::corrupt("a replica has fewer rows than another has sent"));
            }
        }
    }
}

impl Cursor {
    /// One step of work. The page is short or empty if most rows are not wanted, or lie before the offset.
    fn read(&mut self, offset: u64) -> Result<RowPage> {
        let mut batches = Vec::new();
        let mut bytes = 0;
        for _ in 0..MOST_PAGES_READ {
            let Some((mut rows, has_large_row)) = self.next_rows()? else { break };
            if let Some(ranker) = &mut self.ranker {
                (rows, _) = ranker.keep_first(&self.format.spelled_out(&rows)?)?;
            }
            let skipped = rows.num_rows().min(offset.saturating_sub(self.position) as usize);
            self.position += rows.num_rows() as u64;
            bytes += batch_bytes(batches.push_mut(rows.slice(skipped, rows.num_rows() - skipped)));
            // Rows take less as columns, and one full page should be enough. A large row is in hand
            // even if it is skipped.
            if 4 * bytes >= self.page_bytes || has_large_row || self.is_finished() {
                break;
            }
        }
        let rows = match batches.len() {
            1 => batches.remove(0),
            _ => {
                let spelled = batches.into_iter().map(|rows| self.format.spelled_out(&rows));
                concat_batches(&self.format.schema, &spelled.collect::<Result<Vec<_>>>()?)
                    .or_model()?
            }
        };
        self.was_last_empty = rows.num_rows() == 0;
        let mut out = if self.is_at_gateway { Writer::unsent() } else { Writer::new() };
        out.coded_rows(&rows)?;
        Ok(RowPage { rows: out.into_bytes().into(), is_last: self.is_finished(), rows_scanned: 0 })
    }

    /// Some coded rows, and whether one is large. It is `None` if an empty page must go before them.
    fn next_rows(&mut self) -> Result<Option<(RecordBatch, bool)>> {
        if let Some(rows) = self.rows.next_columns(self.page_bytes)? {
            return Ok(Some((rows, false)));
        }
        let page = self.large.take().map_or_else(|| self.rows.next_page(self.page_bytes), Ok)?;
        self.limit.iter().try_for_each(|memory| memory.check_rows(page.size_bytes()))?;
        if page.has_large_row() && !self.was_last_empty {
            self.large = Some(page);
            return Ok(None);
        }
        Ok(Some((self.format.decode(&page)?, page.has_large_row())))
    }

    fn is_finished(&self) -> bool {
        self.rows.is_finished() && self.large.is_none()
            || self.ranker.as_ref().is_some_and(Ranker::is_finished)
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::StringArray;
    use tallyfold_codec::Reader;
    use tallyfold_host::{Host, MemoryMachine};

    use super::*;
    use crate::{QueryConfig, tuning::sort::LARGE_ROW_BYTES};

    #[tokio::test]
    async fn a_replica_that_takes_over_skips_one_large_row_at_a_time() {
        let text = |at| format!("{}{at}", "x".repeat(LARGE_ROW_BYTES));
        let texts = Arc::new(StringArray::from_iter_values((0..4).map(text)));
        let all = RecordBatch::try_from_iter([("s", texts as _)]).unwrap();
        let format = Arc::new(RowFormat::new(all.schema(), &[], None).unwrap());
        let host = Host::new(MemoryMachine::new(0));
        let memory = Memory::new(&QueryConfig::default());
        let mut sorter = Sorter::with_run_bytes(&host, &memory, format.clone(), 1).unwrap();
        sorter.add(&all).unwrap();
        let mut cursor = Cursor {
            rows: sorter.finish(|| ()).await.unwrap(),
            format,
            ranker: None,
            position: 0,
            page_bytes: PAGE_BYTES,
            large: None,
            was_last_empty: false,
            is_at_gateway: false,
            limit: None,
        };
        let mut sent = Vec::new();
        while !cursor.is_finished() {
            let before = cursor.position;
            let page = cursor.read(2).unwrap();
            assert!(cursor.position <= before + 1, "it had several in hand");
            sent.push(Reader::new(&page.rows).rows(&all.schema(), None).unwrap());
        }
        assert!(concat_batches(&all.schema(), &sent).unwrap() == all.slice(2, 2));
    }
}
