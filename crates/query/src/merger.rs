//! One slice of a shuffle, from what the workers have spilled to finished rows.

use std::sync::Arc;

use arrow::{array::RecordBatch, compute::concat_batches};
use bytes::Bytes;
use futures::{StreamExt, stream};
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::{Coverage, PartitionId, Result, Span};
use tokio::time::{sleep, timeout};

use crate::{
    error::OrModelError,
    fold::batch_of,
    hedge::Hedger,
    messages::{MergeSlice, Merged, Probe, Pull, Pulled},
    plan::Plan,
    tree::Tree,
    tuning::shuffle::{BRIEF_BYTES, PULL_AGAIN_AFTER, PULLS_AT_ONCE, SLICES_PER_RUN},
};

impl Tree {
    /// Runs one step of a shuffle, on about so many bytes.
    pub async fn shuffle_step<T: Send + 'static>(
        &self,
        bytes: usize,
        step: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        match bytes < BRIEF_BYTES {
            true => self.host.compute(step).await,
            false => self.host.background(step).await,
        }
    }

    /// Only the source has it spilled, so there is nobody to hedge with. But to have it spilled
    /// again costs nothing if it was only slow.
    fn puller(&self, request: &MergeSlice) -> Hedger {
        if request.is_patient { self.hedger.clone() } else { self.hedger.impatient() }
    }

    /// The partitions whose sources have just been silent for as long as the request would wait.
    pub fn silent_sources(&self, request: &MergeSlice) -> Vec<PartitionId> {
        let hedger = self.puller(request);
        let silent = request.sources.iter().filter(|&&(.., holder)| hedger.has_given_up_on(holder));
        silent.map(|&(partition, ..)| partition).collect()
    }

    /// Pulls a slice from every source, and finishes its groups. Their rows are given to `pack`.
    pub async fn merge_slice<Rows: Send + 'static>(
        &self,
        plan: Arc<Plan>,
        request: &MergeSlice,
        pack: fn(RecordBatch) -> Result<Rows>,
    ) -> Result<Merged<Rows>> {
        let MergeSlice { ticket, sources, slice, .. } = request;
        let _permit = self.memory.merging.enter().await;
        // The sources were named before the wait for a permit. If each slice in the queue waited out
        // the same silence, a few at a time, one frozen worker would hold them all up for seconds.
        let mut lost = self.silent_sources(request);
        if !lost.is_empty() {
            return Ok(Merged::Lost(lost));
        }
        let hedger = &self.puller(request);
        let pull = |at: usize| async move {
            let (partition, _, holder) = sources[at];
            let (from, pull) =
                ([holder], Pull { ticket: *ticket, partition, slice: slice.clone() });
            until_answered(|| hedger.call(&from, &pull, Probe(None))).await
        };
        let pulls = stream::iter(0..sources.len()).map(pull).buffered(PULLS_AT_ONCE);
        let mut pulled = Vec::new();
        for (outcome, (partition, ..)) in pulls.collect::<Vec<_>>().await.into_iter().zip(sources) {
            match outcome {
                Ok((_, reply)) => pulled.push(reply),
                Err(error) if error.code.is_retryable() => lost.push(*partition),
                Err(error) => return Err(error),
            }
        }
        if !lost.is_empty() {
            return Ok(Merged::Lost(lost));
        }

        let whole = sources.iter().map(|&(partition, end, _)| (partition, Span::through(end)));
        let expected = Coverage::try_from(whole.collect::<Vec<_>>())?;
        let (mut partial, memory) = (self.empty_partial(&plan)?, self.memory.clone());
        let bytes: usize = pulled.iter().map(Pulled::size_bytes).sum();
        let limit_bytes = self.config.groups_budget_bytes;
        let most_bytes = SLICES_PER_RUN * self.config.slice_bytes;
        let finish = move || {
            let pulled_bytes = pulled.iter().map(|it| it.size_bytes() as u32).collect();
            let all = pulled.iter().map(|it| (&it.coverage, &it.states[..]));
            let merged = partial.absorb_range(all, most_bytes)?;
            memory.check_slice(partial.heap_bytes())?;
            for Pulled { coverage, states, .. } in &pulled[merged..] {
                partial = partial.absorb(coverage, states)?;
                memory.check_slice(partial.heap_bytes())?;
            }
            let rows = partial.take_changes(&expected)?.rows;
            drop(partial);
            let rows = match &rows[..] {
                // No partition has finished a group, and open ones are finished in order.
                [open] if plan.has_group_by() && plan.fragment.pushdown.is_open() => {
                    plan.present_sorted(open.clone())?
                }
                _ => plan.present(&rows)?,
            };
            let regrouped = pulled.iter().filter_map(|it| it.regrouped.as_ref());
            let regrouped =
                regrouped.map(|it| read_rows(&plan, Reader::with_limit(it, limit_bytes)));
            let mut all = regrouped.chain([Ok(rows)]).collect::<Result<Vec<_>>>()?;
            let rows = match all.len() {
                1 => all.remove(0),
                _ => concat_batches(&plan.output, &all).or_model()?,
            };
            Ok(Merged::Rows { rows: pack(rows)?, pulled_bytes })
        };
        // The permits bound how many merge at once. In the background's queue they would have half the
        // cores, and share those with the slices that this node serves.
        match bytes < BRIEF_BYTES {
            true => self.host.compute(finish).await,
            false => self.host.chore(finish).await,
        }
    }
}

/// Repeats a call, ever more seldom, beside the first, which may only be waiting for its permit. Else a
/// lost message would keep one of the few permits to merge for good, if the gateway's cancel is lost too.
async fn until_answered<Call: Future>(call: impl Fn() -> Call) -> Call::Output {
    let again = async {
        let mut patience = PULL_AGAIN_AFTER;
        sleep(patience).await;
        loop {
            patience *= 2;
            if let Ok(outcome) = timeout(patience, call()).await {
                return outcome;
            }
        }
    };
    tokio::select! {
        biased;
        outcome = call() => outcome,
        outcome = again => outcome,
    }
}

/// The rows of a [`Merged`], as they travel.
pub fn write_rows(rows: RecordBatch) -> Result<Bytes> {
    let mut out = Writer::new();
    out.varint(rows.num_rows() as u64);
    rows.columns().iter().try_for_each(|column| out.column(column))?;
    Ok(out.into_bytes().into())
}

/// The inverse of [`write_rows`].
pub fn read_rows(plan: &Plan, mut input: Reader) -> Result<RecordBatch> {
    let rows = input.count()?;
    let columns = plan.output.fields().iter().map(|field| input.column(field.data_type(), rows));
    let columns = columns.collect::<Result<_>>()?;
    input.finish()?;
    batch_of(&plan.output, columns, rows)
}
