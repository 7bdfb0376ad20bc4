//! A gateway's share of a stretch: it puts the pieces in order, deals out runs of batches, and commits those.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::future::{join, try_join_all};
use parking_lot::Mutex;
use tallyfold_ingest::{Intake, Restored, RestoredRun, ask_holder};
use tallyfold_ledger::Ledger;
use tallyfold_model::{Code, Error, Layout, NodeId, PartitionId, Result, TableId};
use tallyfold_net::Net;
use tokio::time::{Instant, sleep};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Check, Slice, Source, Stretch, StretchReply,
    reader::{Head, ReadSlice},
    worker::{StageBatches, StagedBatch, WantedSlice},
    workers,
};
use crate::{Position, merge::identity};

/// A request begins no run after so long, which bounds what a gateway's failure costs.
const REQUEST_TIME: Duration = Duration::from_secs(20);
/// A run has at most so many batches, and a worker gets no further one that takes it past so many bytes of rows.
const RUN_BATCHES: usize = 4096;
const WORKER_BYTES: usize = 16 << 20;
/// What a batch costs a worker besides its rows, as if it were bytes of those.
const BATCH_BYTES: usize = 32 << 10;
/// How many workers are asked for a slice, and how often in a row a run is tried.
const MOST_READERS: usize = 4;
const MOST_TRIES: u32 = 6;
const PAUSE: Duration = Duration::from_millis(100);

/// Serves the restore of keyed tables, on a gateway. Cheap to clone.
#[derive(Clone)]
pub struct Restores {
    net: Net,
    ledger: Ledger,
    intake: Intake,
    homes: Arc<Mutex<Homes>>,
}

/// Where the rows of each producer have gone, in the table that was restored last.
#[derive(Default)]
struct Homes {
    table: Option<TableId>,
    /// By the hash of its name. It has none if the table had its batches already.
    partitions: BTreeMap<u64, Option<PartitionId>>,
    /// How much each worker has been dealt.
    dealt_bytes: BTreeMap<NodeId, usize>,
}

/// A piece, with its slice and its place in that.
struct Piece {
    head: Head,
    slice: usize,
    place: usize,
}

/// The pieces of one batch.
type Batch<'a> = &'a [Piece];

/// A run whose batches have been copied.
type Staged = (RestoredRun, Vec<StagedBatch>);

/// One request under way.
struct Job<'a> {
    restores: &'a Restores,
    stretch: &'a Stretch,
    /// For each slice, the worker that has read it.
    readers: Vec<NodeId>,
    /// The workers that have failed to copy their batches. One may be cut off from all but this gateway.
    failed: Mutex<BTreeSet<NodeId>>,
}

impl Restores {
    /// A service that goes by this replica of the ledger.
    pub fn new(net: Net, ledger: Ledger, intake: Intake) -> Self {
        Self { net, ledger, intake, homes: Arc::default() }
    }

    /// See [`Check`].
    pub async fn check(&self, Check { source, slices }: &Check) -> Result<()> {
        try_join_all(Vec::from_iter(slices.iter().map(|it| self.read(source, it, true))))
            .await
            .map(drop)
    }

    /// See [`Stretch`].
    pub async fn restore(&self, stretch: &Stretch) -> Result<StretchReply> {
        let reads =
            Vec::from_iter(stretch.slices.iter().map(|it| self.read(&stretch.source, it, false)));
        let (readers, heads): (Vec<_>, Vec<_>) = try_join_all(reads).await?.into_iter().unzip();
        let mut pieces = Vec::new();
        for (slice, heads) in heads.into_iter().enumerate() {
            pieces.extend((0..).zip(heads).map(|(place, head)| Piece { head, slice, place }));
        }
        let end = Position::end_of(stretch.through);
        pieces.retain(|it| stretch.after < it.head.position && it.head.position <= end);
        pieces.sort_by_key(|it| it.head.position);
        let batches =
            Vec::from_iter(pieces.chunk_by(|Piece { head: a, .. }, Piece { head: b, .. }| {
                identity(a.position, &a.batch) == identity(b.position, &b.batch)
            }));
        let mut reply = StretchReply::default();
        let done = Job { restores: self, stretch, readers, failed: Mutex::default() }
            .run(&batches, &mut reply)
            .await?;
        let last = batches[..done].last().and_then(|batch| batch.last());
        let reached = last.filter(|_| done < batches.len()).map_or(end, |it| it.head.position);
        Ok(StretchReply { reached, ..reply })
    }

    /// The heads of a slice, and the worker that has read it.
    async fn read(
        &self,
        source: &Source,
        slice: &Slice,
        only_checks: bool,
    ) -> Result<(NodeId, Vec<Head>)> {
        let mut workers = workers(&self.ledger.layout());
        let first = slice.reader % workers.len().max(1);
        workers.rotate_left(first);
        workers.sort_by_cached_key(|&worker| self.net.is_suspect(worker));
        let request = ReadSlice { source: source.clone(), slice: slice.clone(), only_checks };
        let mut failure = Error::unavailable("the cluster has no workers");
        for worker in workers.into_iter().take(MOST_READERS) {
            match ask_holder(&self.net, worker, &request, source.location.part_timeout()).await {
                Ok(heads) => return Ok((worker, heads)),
                Err(error) if error.code.is_retryable() && error.code != Code::Corrupt => {
                    failure = error.at(worker)
                }
                // The file is damaged or out of this worker's reach, and no repetition will change that.
                Err(error) => failure = Error::new(Code::BadRequest, error.message).at(worker),
            }
        }
        Err(failure)
    }
}

impl Job<'_> {
    /// Restores some of the batches, and says how many.
    async fn run(&self, batches: &[Batch<'_>], reply: &mut StretchReply) -> Result<usize> {
        let (deadline, mut done) = (Instant::now() + REQUEST_TIME, 0);
        let (mut ahead, mut failures) = (None, 0);
        while done < batches.len() && (done == 0 || ahead.is_some() || Instant::now() < deadline) {
            let staged = match ahead.take() {
                Some(staged) => staged,
                None => self.stage(&batches[done..], true).await,
            };
            let committed = match staged {
                Ok(staged) => {
                    let (count, later) = (staged.1.len(), &batches[done + staged.1.len()..]);
                    let goes_on = !later.is_empty() && failures == 0 && Instant::now() < deadline;
                    let next =
                        async { if goes_on { Some(self.stage(later, false).await) } else { None } };
                    let (committed, next) = join(self.commit(staged, reply), next).await;
                    ahead = next.filter(|_| committed == Ok(count));
                    committed
                }
                Err(error) => Err(error),
            };
            match committed {
                Ok(count) => (done, failures) = (done + count, 0),
                Err(it) if it.code != Code::SerializationFailure && !it.code.is_retryable() => {
                    return Err(it);
                }
                Err(_) if failures == MOST_TRIES && done > 0 => break,
                Err(it) if failures == MOST_TRIES => return Err(Error::unavailable(it.message)),
                Err(_) => {
                    sleep(PAUSE * failures).await;
                    failures += 1;
                }
            }
        }
        Ok(done)
    }

    /// Has the first of some batches copied, and as many more as make a run.
    async fn stage(&self, batches: &[Batch<'_>], is_next: bool) -> Result<Staged> {
        let Restores { net, ledger, intake, homes } = self.restores;
        if is_next {
            ledger.newest_at_once().await?;
        }
        let mut dealt = self.deal(ledger.catalog().table(&self.stretch.into)?.id, batches)?;
        let identities = Vec::from_iter(batches[..dealt.len()].iter().map(|it| &it[0].head.batch));
        let mut run = intake.begin_restored_run(&self.stretch.into, &identities, is_next).await?;
        dealt.truncate(run.tickets.len());

        let mut tasks = BTreeMap::<NodeId, (Vec<_>, BTreeMap<usize, Vec<_>>)>::new();
        for ((batch, &worker), ticket) in
            batches.iter().zip(&dealt).zip(std::mem::take(&mut run.tickets))
        {
            let (tickets, slices) = tasks.entry(worker).or_default();
            batch
                .iter()
                .for_each(|it| slices.entry(it.slice).or_default().push((it.place, tickets.len())));
            tickets.push(ticket);
        }
        let Stretch { source, wants_all_records, .. } = self.stretch;
        let wanted = |(slice, pieces): (usize, _)| WantedSlice {
            slice: self.stretch.slices[slice].clone(),
            reader: self.readers[slice],
            pieces,
        };
        let calls = tasks.into_iter().map(|(worker, (tickets, slices))| {
            let task = StageBatches {
                source: source.clone(),
                table: run.table.id,
                since: is_next.then(|| ledger.applied()),
                tickets,
                slices: slices.into_iter().map(wanted).collect(),
                wants_all_records: *wants_all_records,
            };
            async move {
                let staged = ask_holder(net, worker, &task, source.location.part_timeout()).await;
                if staged.as_ref().is_err_and(|error| error.code != Code::SerializationFailure) {
                    self.failed.lock().insert(worker);
                }
                staged.map(|it| (worker, it.into_iter())).map_err(|error| error.at(worker))
            }
        });
        let mut replies = BTreeMap::from_iter(try_join_all(Vec::from_iter(calls)).await?);
        let staged = dealt.iter().map(|worker| replies.get_mut(worker)?.next());
        let staged = staged.collect::<Option<Vec<_>>>().ok_or_else(Error::met_a_bug)?;
        let partitions = &mut homes.lock().partitions;
        for (batch, staged) in batches.iter().zip(&staged) {
            let home = partitions.entry(producer_of(batch)).or_default();
            *home = staged.standing.main_partition().or(*home);
        }
        Ok((run, staged))
    }

    /// The worker for each batch of the next run.
    fn deal(&self, table: TableId, batches: &[Batch<'_>]) -> Result<Vec<NodeId>> {
        let Restores { net, ledger, homes, .. } = self.restores;
        let (layout, mut homes) = (ledger.layout(), homes.lock());
        if homes.table != Some(table) {
            *homes = Homes { table: Some(table), ..Homes::default() };
        }
        let Homes { partitions, dealt_bytes, .. } = &mut *homes;
        let (mut dealt, mut in_run, mut newcomers) = (Vec::new(), BTreeMap::new(), BTreeSet::new());
        let failed = self.failed.lock().clone();
        let is_doubted = |worker| net.is_suspect(worker) || failed.contains(&worker);
        let mut takers = BTreeMap::new();
        for batch in batches.iter().take(RUN_BATCHES) {
            let home = partitions.get(&producer_of(batch));
            // Its next batch would claim the same keys again, unless it waits for the first.
            if home.is_none() && !newcomers.insert(producer_of(batch)) {
                break;
            }
            let home = home.and_then(|it| layout.partitions.get(it.as_ref()?));
            let replicas =
                home.into_iter().flat_map(|it| &it.replicas).filter(|&&it| !is_doubted(it));
            let load = |worker: &&NodeId| dealt_bytes.get(worker).copied();
            let region = self.region_of(batch).or(layout.region(net.me()));
            let anywhere = takers
                .entry(region)
                .or_insert_with(|| takers_of_new_producers(&layout, region, is_doubted));
            let worker = replicas.min_by_key(load).or_else(|| anywhere.iter().min_by_key(load));
            let worker = *worker.ok_or_else(|| Error::unavailable("the cluster has no workers"))?;
            let bytes = BATCH_BYTES + batch.iter().map(|it| it.head.rows_bytes).sum::<usize>();
            let own: &mut usize = in_run.entry(worker).or_default();
            if *own > 0 && WORKER_BYTES < *own + bytes {
                break;
            }
            *own += bytes;
            *dealt_bytes.entry(worker).or_default() += bytes;
            dealt.push(worker);
        }
        Ok(dealt)
    }

    /// The region that is to have a batch, by where most of it lay.
    fn region_of(&self, batch: Batch<'_>) -> Option<&str> {
        let largest = batch.iter().max_by_key(|piece| piece.head.rows_bytes)?;
        let partition = self.stretch.slices[largest.slice].file.name.partition;
        self.stretch.regions.get(&partition).map(String::as_str)
    }

    /// Commits a run as far as it can, and says how many batches that has settled.
    async fn commit(&self, (run, staged): Staged, reply: &mut StretchReply) -> Result<usize> {
        let split = |it: StagedBatch| (it.standing, (it.rows as u64, it.last_time, it.record));
        let (standings, notes): (Vec<_>, Vec<_>) = staged.into_iter().map(split).unzip();
        let restored = run.commit(&self.restores.ledger, &standings).await?;
        for (restored, (rows, last_time, record)) in restored.iter().zip(notes) {
            reply.rows += rows;
            reply.records.extend(record.map(|it| it.0));
            match *restored {
                Restored::Saved(expired) => reply.expired_rows += u64::from(expired),
                Restored::Expired => {
                    reply.expired_rows += rows;
                    reply.expired_through = reply.expired_through.max(last_time);
                }
            }
        }
        Ok(restored.len())
    }
}

fn producer_of(batch: Batch<'_>) -> u64 {
    xxh3_64(batch[0].head.batch.writer().as_bytes())
}

/// A producer gets its home in the region of the node that takes its first batch.
fn takers_of_new_producers(
    layout: &Layout,
    region: Option<&str>,
    is_doubted: impl Fn(NodeId) -> bool,
) -> Vec<NodeId> {
    let mut workers = workers(layout);
    let handicap = |&it: &NodeId| (is_doubted(it), layout.region(it) != region);
    let least = workers.iter().map(handicap).min();
    workers.retain(|it| Some(handicap(it)) <= least);
    workers
}
