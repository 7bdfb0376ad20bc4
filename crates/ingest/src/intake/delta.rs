//! Codes a copy as a delta against what this gateway has sent the same replicas before.
//!
//! For each producer and shard, the gateway and each replica keep the same [`DeltaContext`], named by
//! the attempt that made it. A producer's deltas thus form a chain. The next link is coded as soon as
//! the last one is, without a wait for the replicas, so a backfill gains as much as live batches do.
//!
//! Contexts are in memory only, and nobody checks who still has one: a replica that lacks it asks for
//! the whole copy, and then the next batch begins a new chain. Each gateway has its own contexts, so
//! gateways need not agree on anything.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use arrow::array::RecordBatch;
use bytes::Bytes;
use parking_lot::Mutex;
use tallyfold_codec::{DeltaContext, Labels, Reader};
use tallyfold_host::Host;
use tallyfold_model::{Attempt, Catalog, Shard, Table, TableId};
use tokio::time::{Instant, timeout};
use xxhash_rust::xxh3::xxh3_64;

use super::write::Parcel;
use crate::{
    copies::{self, Form},
    shelf::Shelf,
};

/// A table's labels are tried out at first, and again at pauses that double up to the longest.
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(120);
/// How long a trial waits for the next batch of the producer that it has picked.
const SAMPLE_WAIT: Duration = Duration::from_secs(900);
/// Beyond this a batch has enough in itself to be coded well, and is not worth unpacking again.
const LARGEST_COPY_BYTES: usize = 1 << 20;
/// Producers share this many locks, so that few of them ever wait for another's batch.
const LOCKS: usize = 1024;
/// How long a batch waits for its producer's earlier ones to be coded, before it begins a new chain.
const LONGEST_LOCK_WAIT: Duration = Duration::from_millis(50);

pub struct DeltaEncoder {
    host: Host,
    chains: Mutex<Shelf<(Shard, String), Chain>>,
    /// One of these is held while a producer's chain is off the shelf.
    locks: Vec<tokio::sync::Mutex<()>>,
    studies: Arc<Mutex<BTreeMap<TableId, Study>>>,
}

/// A copy as a delta.
#[derive(Clone)]
pub struct Delta {
    pub form: Form,
    is_chain_broken: Arc<AtomicBool>,
}

/// The end of a producer's chain of deltas.
#[derive(Default)]
struct Chain {
    /// The last attempt, which names the context that it leaves with the replicas.
    last: Option<Attempt>,
    context: DeltaContext,
    is_broken: Arc<AtomicBool>,
}

impl Delta {
    /// Says that a replica has not taken this delta, and so can take no later one of its chain.
    pub fn break_chain(&self) {
        self.is_chain_broken.store(true, Relaxed);
    }
}

/// What is known of a table's columns.
struct Study {
    /// None if its batches do not resemble each other.
    labels: Option<Labels>,
    /// What the last trial found.
    found: Option<Option<Labels>>,
    /// A producer and its last copy, for the next trial.
    sample: Option<(String, Bytes)>,
    /// When to pick a new sample.
    due: Instant,
    pause: Duration,
}

impl Study {
    /// One odd producer must not cost all the others their contexts, so only the first guess gives
    /// way to a single trial.
    fn conclude(&mut self, found: Option<Labels>) {
        if self.found.replace(found).is_none_or(|before| before == found) {
            self.labels = found;
        }
    }
}

impl DeltaEncoder {
    pub fn new(host: Host, budget_bytes: usize) -> Self {
        Self {
            host,
            chains: Shelf::new(budget_bytes).into(),
            locks: std::iter::repeat_with(Default::default).take(LOCKS).collect(),
            studies: Arc::default(),
        }
    }

    /// The copy as a delta, if that is worth sending. It is coded from the copy and not from the
    /// client's rows, so a replica that finds the right digest in it has proven the whole copy too.
    pub async fn encode(
        &self,
        catalog: &Catalog,
        table: &Arc<Table>,
        shard: Shard,
        attempt: Attempt,
        parcel: &Parcel,
    ) -> Option<Delta> {
        let Parcel { batch, copy, .. } = parcel;
        if copy.len() > LARGEST_COPY_BYTES {
            return None;
        }
        self.studies.lock().retain(|table, _| catalog.tables.contains_key(table));
        let labels = self.study(table, &batch.producer, copy)?;

        let lock = &self.locks[xxh3_64(batch.producer.as_bytes()) as usize % LOCKS];
        let _locked = timeout(LONGEST_LOCK_WAIT, lock.lock()).await;
        let key = (shard, batch.producer.clone());
        let chain = self.chains.lock().take(&key).filter(|chain| !chain.is_broken.load(Relaxed));
        let Chain { last, context, is_broken } = chain.unwrap_or_default();
        let work_bytes = copies::delta_work_bytes(&table.spec, parcel.rows as usize, &context);
        let table = table.clone();
        let whole = copy.clone();
        let code = move || context.encode(labels, &unpack(&table, &whole)?).ok();
        let (coded, context) = self.host.bulk_of(work_bytes, code).await?;
        // A first batch has nothing to lean on, and may cost a little for the sake of the next.
        if coded.len() > copy.len() + copy.len() / 8 {
            return None;
        }

        let bytes = context.bytes();
        let chain = Chain { last: Some(attempt), context, is_broken: is_broken.clone() };
        self.chains.lock().put(key, chain, bytes);
        let form = Form::Delta { after: last, coded: coded.into() };
        Some(Delta { form, is_chain_broken: is_broken })
    }

    /// The table's labels as they are known now. Two batches of one producer start a trial, which
    /// runs in the background.
    fn study(&self, table: &Arc<Table>, producer: &str, copy: &Bytes) -> Option<Labels> {
        let (mut studies, now) = (self.studies.lock(), Instant::now());
        let study = studies.entry(table.id).or_insert_with(|| {
            let labels = Some(Labels::guess(&table.spec.arrow_schema()));
            Study { labels, found: None, sample: None, due: now, pause: FIRST_PAUSE }
        });
        if let Some((_, earlier)) = study.sample.take_if(|(sampled, _)| sampled == producer) {
            (study.due, study.pause) = (now + study.pause, LONGEST_PAUSE.min(2 * study.pause));
            let (id, table, later, in_use) = (table.id, table.clone(), copy.clone(), study.labels);
            let trial = move || {
                Labels::find(in_use, &unpack(&table, &earlier)?, &unpack(&table, &later)?).ok()
            };
            let (host, studies) = (self.host.clone(), self.studies.clone());
            self.host.spawn(async move {
                if let Some(found) = host.bulk(trial).await {
                    studies.lock().entry(id).and_modify(|study| study.conclude(found));
                }
            });
        } else if now >= study.due {
            (study.sample, study.due) = (Some((producer.into(), copy.clone())), now + SAMPLE_WAIT);
        }
        study.labels
    }
}

/// The rows of a copy, unless they are too many to be coded as a delta.
fn unpack(table: &Table, copy: &[u8]) -> Option<RecordBatch> {
    let mut reader = Reader::with_limit(copy, DeltaContext::LARGEST_BYTES);
    reader.rows(&table.spec.arrow_schema(), None).ok().filter(DeltaContext::takes)
}
