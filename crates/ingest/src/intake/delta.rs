//! Codes a copy as a delta against what the same replicas have been sent before.
//!
//! For each producer and shard, the sender and each replica keep the same [`DeltaContext`], named by
//! the attempt that made it. A producer's deltas thus form a chain. The next link is coded as soon as
//! the last one is, without a wait for the replicas, so a backfill gains as much as live batches do.
//!
//! Chains are in memory only, and nobody checks who still has one: a replica that lacks a link says
//! so, and then the next batch begins a new chain. Each sender has its own chains, so senders need not
//! agree on anything. One that is itself a replica begins a chain from the producer's
//! [base](crate::bases), and any other from nothing.

use std::{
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
use tallyfold_model::{Attempt, Catalog, Error, Shard, Table};
use tokio::time::timeout;

use super::{study::Studies, write::Parcel};
use crate::{
    DeltaBases,
    bases::{Base, ProducerHash},
    cache::Cache,
    copies::{self, DigestPrefix, Form, Reference},
};

/// Beyond this a batch has enough in itself to be coded well, and is not worth unpacking again.
const LARGEST_COPY_BYTES: usize = 1 << 20;
/// Producers share this many locks, so that few of them ever wait for another's batch.
const LOCKS: usize = 1024;
/// How long a batch waits for its producer's earlier ones to be coded, before it begins a new chain.
const LONGEST_LOCK_WAIT: Duration = Duration::from_millis(50);
/// A base is renewed after so many deltas. It is about as large as one copy, so that adds a
/// sixty-fourth to what the replicas write.
const DELTAS_PER_BASE: u32 = 64;

pub struct DeltaEncoder {
    host: Host,
    chains: Mutex<Cache<(Shard, String), Chain>>,
    /// One of these is held while a producer's chain is out of the cache.
    locks: Vec<tokio::sync::Mutex<()>>,
    studies: Studies,
    /// Only a worker has them.
    bases: Option<DeltaBases>,
}

/// The replicas that a delta is sent to.
#[derive(Clone, Copy)]
pub struct Audience {
    pub includes_us: bool,
    pub all_answer: bool,
}

/// A copy as a delta.
#[derive(Clone)]
pub struct Delta {
    pub form: Form,
    is_chain_broken: Arc<AtomicBool>,
    coder: Coder,
    shard: Shard,
    producer: ProducerHash,
    /// The producer's base as it was before this delta, and where that is kept.
    base: Option<(Base, DeltaBases)>,
}

/// The end of a producer's chain of deltas.
struct Chain {
    reference: Reference,
    context: Arc<DeltaContext>,
    deltas_since_base: u32,
    /// See [`DeltaBases::generation`].
    generation: u64,
    is_broken: Arc<AtomicBool>,
}

/// A copy, ready to be coded against any context.
#[derive(Clone)]
struct Coder {
    host: Host,
    table: Arc<Table>,
    labels: Labels,
    copy: Bytes,
    rows: usize,
}

impl DeltaEncoder {
    pub fn new(host: Host, budget_bytes: usize, bases: Option<DeltaBases>) -> Self {
        Self {
            studies: Studies::new(host.clone()),
            host,
            chains: Cache::new(budget_bytes).into(),
            locks: std::iter::repeat_with(Default::default).take(LOCKS).collect(),
            bases,
        }
    }

    pub fn forget_dropped_tables(&self, catalog: &Catalog) {
        self.studies.forget_dropped_tables(catalog);
    }

    /// The copy as a delta, if that is worth sending. It is coded from the copy and not from the
    /// client's rows, so a replica that finds the right digest in it has verified the whole copy
    /// too.
    pub async fn encode(
        &self,
        table: &Arc<Table>,
        shard: Shard,
        attempt: Attempt,
        parcel: &Parcel,
        audience: Audience,
    ) -> Option<Delta> {
        let Parcel { batch, copy, rows, .. } = parcel;
        if copy.len() > LARGEST_COPY_BYTES {
            return None;
        }
        let producer = ProducerHash::of(&batch.producer);
        let bases = self.bases.as_ref().filter(|_| audience.includes_us);
        let find_base = || bases?.get(shard, producer);
        let used_before = find_base().map(|base| base.context.labels());
        let labels = self.studies.labels(table, &batch.producer, copy, used_before)?;
        let coder = Coder {
            host: self.host.clone(),
            table: table.clone(),
            labels,
            copy: copy.clone(),
            rows: *rows as usize,
        };

        let _locked = timeout(LONGEST_LOCK_WAIT, self.locks[producer.index(LOCKS)].lock()).await;
        let generation = bases.map_or(0, DeltaBases::generation);
        let base = find_base().filter(|base| base.context.labels() == labels);
        let key = (shard, batch.producer.clone());
        let chain = self.chains.lock().take(&key);
        let chain = chain.filter(|it| !it.is_broken.load(Relaxed) && it.context.labels() == labels);
        let chain = chain.filter(|it| it.generation == generation);
        let chain = chain.unwrap_or_else(|| Chain::begin(producer, base.as_ref(), generation));
        let (coded, context) = coder.encode(chain.context.clone()).await?;

        // A replica that misses a renewal would come back with a base that nobody else has.
        let renews = bases.is_some() && audience.all_answer && chain.wants_renewal(base.as_ref());
        let renews_base = renews.then_some(producer);
        if let Some(bases) = bases {
            bases.note_delta(generation, shard, attempt, chain.reference, renews_base, &context);
        }
        let bytes = context.bytes();
        let longer = Chain {
            reference: Reference::Previous(attempt),
            context,
            deltas_since_base: if renews { 0 } else { chain.deltas_since_base.saturating_add(1) },
            generation,
            is_broken: chain.is_broken.clone(),
        };
        self.chains.lock().put(key, longer, bytes);
        Some(Delta {
            form: Form::Delta {
                against: chain.reference,
                renews_base,
                check: DigestPrefix::of(parcel.digest),
                coded,
            },
            is_chain_broken: chain.is_broken,
            coder,
            shard,
            producer,
            base: base.zip(bases.cloned()),
        })
    }
}

impl Chain {
    fn begin(producer: ProducerHash, base: Option<&Base>, generation: u64) -> Self {
        let (reference, context) = match base {
            Some(base) => (Reference::Base(producer, base.attempt), base.context.clone()),
            None => (Reference::Empty(producer), Arc::default()),
        };
        Self { reference, context, deltas_since_base: 0, generation, is_broken: Arc::default() }
    }

    /// Whether the next link should become the base. A producer's very first batch never does, so
    /// one that sends only once costs the disks nothing.
    fn wants_renewal(&self, base: Option<&Base>) -> bool {
        let is_first = matches!(self.reference, Reference::Empty(_));
        let is_stored = base.is_some_and(|base| base.is_stored);
        !is_first && (!is_stored || self.deltas_since_base >= DELTAS_PER_BASE)
    }
}

impl Delta {
    /// Says that a replica has not taken this delta, and so can take no later one of its chain.
    pub fn break_chain(&self) {
        self.is_chain_broken.store(true, Relaxed);
    }

    /// Says that a replica lacks the context that one form of this copy was coded against.
    pub fn was_undecodable(&self, form: &Form) {
        self.break_chain();
        if let Form::Delta { against: Reference::Base(..), .. } = form
            && let Some((_, bases)) = &self.base
        {
            bases.discard(self.shard, self.producer);
        }
    }

    /// The same copy against the producer's base, for a replica that has lost the chain.
    pub async fn against_base(&self) -> Option<Form> {
        let Form::Delta { against: Reference::Previous(_), check, .. } = self.form else {
            return None;
        };
        let (base, _) = self.base.as_ref()?;
        let (coded, _) = self.coder.encode(base.context.clone()).await?;
        let against = Reference::Base(self.producer, base.attempt);
        Some(Form::Delta { against, renews_base: None, check, coded })
    }
}

impl Coder {
    /// The delta and the context that it leaves, unless the whole copy is clearly shorter.
    async fn encode(&self, context: Arc<DeltaContext>) -> Option<(Bytes, Arc<DeltaContext>)> {
        let work_bytes = copies::delta_work_bytes(&self.table.spec, self.rows, &context);
        let Self { table, labels, copy, .. } = self.clone();
        let code = move || context.encode(labels, &unpack(&table, &copy)?).ok();
        let code = move || Error::instead_of_panic(|| Ok(code())).ok()?;
        let (coded, next) = self.host.bulk_of(work_bytes, code).await?;
        // A first batch has nothing to lean on, and may cost a little for the sake of the next.
        let is_short = coded.len() <= self.copy.len() + self.copy.len() / 8;
        is_short.then(|| (coded.into(), Arc::new(next)))
    }
}

/// The rows of a copy, unless they are too many to be coded as a delta.
pub fn unpack(table: &Table, copy: &[u8]) -> Option<RecordBatch> {
    #[cfg(test)]
    copies::plant_bug(table);
    let reader = Reader::with_limit(copy, DeltaContext::LARGEST_BYTES);
    copies::read(&table.spec, reader).ok().filter(DeltaContext::takes)
}

#[cfg(test)]
mod tests {
    use arrow::array::Int64Array;
    use tallyfold_host::MemoryMachine;
    use tallyfold_model::{Code, Column, ColumnType, Placement, Snapshot, TableId, TableSpec};

    use super::*;

    fn table(name: &str) -> Table {
        let column = Column { name: "v".into(), column_type: ColumnType::BigInt, nullable: false };
        let spec = TableSpec {
            name: name.into(),
            columns: vec![column],
            time_column: None,
            cluster_by: None,
            retention: None,
            placement: Placement::Packed,
            primary_key: None,
        };
        Table::new(TableId(0), Snapshot::EMPTY, spec)
    }

    #[tokio::test(start_paused = true)]
    async fn a_panic_in_coding_or_decoding_a_delta_costs_only_that_delta() {
        let schema = table("t").spec.arrow_schema();
        let values = Int64Array::from_iter_values((0..500).map(|it| it * it * it % 100_003));
        let rows = RecordBatch::try_new(schema.clone(), vec![Arc::new(values)]).unwrap();
        let coder = |name| Coder {
            host: Host::new(MemoryMachine::new(0)),
            table: table(name).into(),
            labels: Labels::guess(&schema),
            copy: copies::encode(&rows).unwrap(),
            rows: rows.num_rows(),
        };
        assert!(coder("cursed").encode(Arc::default()).await.is_none());
        let (coded, _) = coder("t").encode(Arc::default()).await.unwrap();

        let check = DigestPrefix::of(tallyfold_codec::digest(&rows));
        let expand = |name| copies::expand(&table(name), &DeltaContext::default(), &coded, check);
        assert_eq!(expand("cursed").err().map(|error| error.code), Some(Code::Internal));
        assert!(expand("t").is_ok());
    }
}
