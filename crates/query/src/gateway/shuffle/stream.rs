//! A shuffle's slices, merged a few ahead of the client and handed to it in order.
//!
//! A merger spares the gateway the partials, but sends it the rows, and a hop carries bytes again.
//! So slices go to mergers only while those are seen to give out less than half of what they take
//! in. Otherwise the gateway merges them itself, and still receives at most twice the answer.

use std::{collections::VecDeque, panic::AssertUnwindSafe, sync::Arc};

use arrow::array::RecordBatch;
use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tallyfold_codec::Reader;
use tallyfold_host::Work;
use tallyfold_model::{Code, Error, NodeId, Result};
use tokio::{
    sync::oneshot,
    time::{Instant, sleep, timeout_at},
};

use super::Shuffle;
use crate::{
    Edge,
    merger::{read_rows, write_rows},
    messages::{MergeSlice, Merged, Piece, Probe},
    slice::Slice,
    stream::Rows,
    tree::Tree,
    tuning::gateway::RETRY,
    tuning::shuffle::{AHEAD_FOR_EACH_READ, AHEAD_HERE, AHEAD_SPREAD, ROWS_PER_BATCH},
};

struct Outflow {
    shuffle: Arc<Shuffle>,
    deadline: Instant,
    waiting: std::iter::Enumerate<std::vec::IntoIter<Slice>>,
    under_way: VecDeque<oneshot::Receiver<Result<Finished>>>,
    slices_read: usize,
    /// Of those slices.
    pulled_bytes: usize,
    rows: usize,
    /// Of those that came encoded. They show what a row costs on the wire.
    encoded_bytes: usize,
    encoded_rows: usize,
}

struct Finished {
    rows: SliceRows,
    pulled_bytes: usize,
}

enum SliceRows {
    Encoded(Bytes),
    /// The gateway chose to merge the slice itself, so its rows never travel.
    Plain(RecordBatch),
}

pub(super) fn rows(shuffle: Shuffle, slices: Vec<Slice>, deadline: Instant) -> Rows {
    let outflow = Outflow {
        shuffle: Arc::new(shuffle),
        deadline,
        waiting: slices.into_iter().enumerate(),
        under_way: VecDeque::new(),
        slices_read: 0,
        pulled_bytes: 0,
        rows: 0,
        encoded_bytes: 0,
        encoded_rows: 0,
    };
    let in_batches = |rows: RecordBatch| {
        let starts = (0..rows.num_rows()).step_by(ROWS_PER_BATCH);
        stream::iter(
            starts.map(move |at| Ok(rows.slice(at, ROWS_PER_BATCH.min(rows.num_rows() - at)))),
        )
    };
    stream::try_unfold(outflow, Outflow::next).map_ok(in_batches).try_flatten().boxed()
}

impl Outflow {
    async fn next(mut self) -> Result<Option<(RecordBatch, Self)>> {
        let tree = self.shuffle.gateway.tree.clone();
        let row_bytes =
            self.rows as f64 * self.encoded_bytes as f64 / self.encoded_rows.max(1) as f64;
        let (ahead, is_spread) = match self.encoded_bytes {
            0 => (1, true),
            _ if self.pulled_bytes as f64 > 2.0 * row_bytes => (AHEAD_SPREAD, true),
            _ => (AHEAD_HERE.min(tree.memory.merging.width()), false),
        };
        let ahead = ahead.min(1 + AHEAD_FOR_EACH_READ * self.slices_read);
        while self.under_way.len() < ahead
            && let Some((nth, slice)) = self.waiting.next()
        {
            self.start(slice, is_spread.then_some(nth));
        }
        let Some(first) = self.under_way.pop_front() else { return Ok(None) };
        let stopping = |_| Error::unavailable("this node is stopping");
        let Finished { rows, pulled_bytes } = first.await.map_err(stopping)??;
        self.slices_read += 1;
        self.pulled_bytes += pulled_bytes;
        let rows = match rows {
            SliceRows::Plain(rows) => rows,
            SliceRows::Encoded(bytes) => {
                self.encoded_bytes += bytes.len();
                let plan = self.shuffle.plan.clone();
                let limit_bytes = tree.config.groups_budget_bytes;
                let read = move || read_rows(&plan, Reader::with_limit(&bytes, limit_bytes));
                let rows = tree.host.compute(read).await?;
                self.encoded_rows += rows.num_rows();
                rows
            }
        };
        self.rows += rows.num_rows();
        Ok(Some((rows, self)))
    }

    /// In a task of its own, so that a client that is slow to read holds up no turn on any node.
    fn start(&mut self, slice: Slice, merger: Option<usize>) {
        let (mut done, outcome) = oneshot::channel();
        let (shuffle, deadline) = (self.shuffle.clone(), self.deadline);
        self.shuffle.gateway.tree.host.spawn(Work::inherit(async move {
            let work = AssertUnwindSafe(shuffle.finish(slice, merger)).catch_unwind();
            let outcome = tokio::select! {
                biased;
                () = done.closed() => return,
                outcome = timeout_at(deadline, work) => outcome,
            };
            drop(done.send(match outcome {
                Ok(Ok(outcome)) => outcome,
                Ok(Err(_)) => Err(Error::met_a_bug()),
                Err(_) => Err(Error::new(Code::Timeout, "the rows were not all ready in time")),
            }));
        }));
        self.under_way.push_back(outcome);
    }
}

impl Shuffle {
    /// One slice, by the nth merger or else here. A failure costs another try at this slice only.
    async fn finish(&self, slice: Slice, mut nth: Option<usize>) -> Result<Finished> {
        let (tree, ticket) = (&self.gateway.tree, self.lease.ticket);
        let (task, sources) = (self.task.clone(), Vec::new());
        let mut request = MergeSlice { ticket, task, sources, slice, is_patient: false };
        // Any other node can merge the slice, and at worst this one does.
        let impatient = Tree { hedger: tree.hedger.impatient(), ..tree.clone() };
        // Many slices are under way when they are meant for mergers, and only encoded are they small.
        let pack: fn(_) -> _ = match nth {
            Some(_) => |rows| write_rows(rows).map(SliceRows::Encoded),
            None => |rows| Ok(SliceRows::Plain(rows)),
        };
        loop {
            let holders = self.lease.holders.lock().clone();
            let source = |it: &Piece| (it.partition, it.span.through, holders[&it.partition]);
            request.sources = self.pieces.iter().map(source).collect();
            // No merger need find out again what this node knows.
            let merger = nth.filter(|_| tree.silent_sources(&request).is_empty());
            let merger = merger.and_then(|nth| self.merger(nth));
            let merged = match merger {
                None => tree.merge_slice(self.plan.clone(), &request, pack).await?,
                Some(merger) => match impatient.call(&[merger], &request, Probe(None)).await {
                    Ok((merged, edge)) => {
                        self.stats.costs().edges.push(edge);
                        match merged {
                            Merged::Rows { rows, pulled_bytes } => {
                                Merged::Rows { rows: SliceRows::Encoded(rows), pulled_bytes }
                            }
                            Merged::Lost(lost) => Merged::Lost(lost),
                        }
                    }
                    Err(error) if error.code.is_retryable() => {
                        self.mergers.lock().retain(|&other| other != merger);
                        continue;
                    }
                    Err(error) => return Err(error),
                },
            };
            match merged {
                Merged::Rows { rows, pulled_bytes } => {
                    self.note_pulls(merger, &request, &pulled_bytes);
                    let pulled_bytes = pulled_bytes.iter().map(|&bytes| bytes as usize).sum();
                    return Ok(Finished { rows, pulled_bytes });
                }
                Merged::Lost(lost) => {
                    let lost = holders.iter().filter(|(it, _)| lost.contains(it));
                    self.mend(&Vec::from_iter(lost.map(|(&it, &holder)| (it, holder)))).await?;
                }
            }
            // A source that has kept its partition was only slow, and is given more time. If that goes
            // on, the merger may be cut off from a worker that the gateway can reach.
            let is_unchanged = *self.lease.holders.lock() == holders;
            if std::mem::replace(&mut request.is_patient, is_unchanged) {
                nth = None;
                sleep(RETRY).await;
            }
        }
    }

    fn merger(&self, nth: usize) -> Option<NodeId> {
        let mergers = self.mergers.lock();
        nth.checked_rem(mergers.len()).map(|at| mergers[at])
    }

    fn note_pulls(&self, merger: Option<NodeId>, request: &MergeSlice, pulled_bytes: &[u32]) {
        let (level, parent) = merger.map_or((1, self.gateway.origin.gateway), |it| (2, it));
        let edges = request.sources.iter().zip(pulled_bytes).map(|(&(.., child), &bytes)| Edge {
            level,
            parent,
            child,
            bytes: if child == parent { 0 } else { bytes.into() },
        });
        self.stats.costs().edges.extend(edges);
    }
}
