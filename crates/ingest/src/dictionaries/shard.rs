//! One generation of one shard's dictionary, with its streams.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use arrow::datatypes::{Field, Schema};
use parking_lot::Mutex;
use tallyfold_codec::{DeltaStream, Labels, PagedDictionary};
use tallyfold_model::{ColumnType, NodeId, Result, Shard, TableSpec};
use tokio::time::Instant;

use super::{
    DictionaryGeneration, Expiry, ProducerHash, StreamId,
    file::Record,
    streams::{Stream, Streams},
    turns::{Turn, Turns},
};

/// What has not been used for this long is dropped, so a producer that sends once a week is remembered.
const UNUSED: Duration = Duration::from_secs(8 * 24 * 3600);
/// While memory is short, this long is enough for a stream, and for labels that are not in use.
const UNUSED_IN_A_CROWD: Duration = Duration::from_secs(60);

pub struct ShardDictionary {
    pub generation: DictionaryGeneration,
    /// Senders may differ for a while on which columns are labels. It is held while a batch is coded.
    contexts: Mutex<BTreeMap<Labels, Context>>,
    pub turns: Turns,
    /// Those that have brought pages, and those of them that are not yet stored.
    producers: Mutex<(BTreeSet<ProducerHash>, Vec<ProducerHash>)>,
    /// The earliest of its pages'.
    expiry: Mutex<Expiry>,
    /// Whether any of its labels are proven, whether it has pages to store, and whether any may be stored.
    is_proven: AtomicBool,
    has_news: AtomicBool,
    may_be_stored: AtomicBool,
    bytes: AtomicUsize,
    /// Those of all the node's dictionaries.
    all_bytes: Arc<AtomicUsize>,
}

/// The series under one choice of labels, and the streams that use them.
pub struct Context {
    pub dictionary: PagedDictionary,
    pub streams: Streams,
    pub begun: Instant,
    /// How often a delta has given other rows than it should.
    pub mismatches: u32,
    columns: Vec<ColumnType>,
    used: Instant,
    /// Whether some batch has mostly had series that were known. Until then the labels may be a wrong
    /// guess, and nothing is stored.
    is_proven: bool,
    stored_pages: usize,
}

impl Context {
    fn new(labels: Labels, columns: Vec<ColumnType>, now: Instant) -> Result<Self> {
        let fields = columns.iter().map(|column| Field::new("", column.arrow(), true));
        Ok(Self {
            dictionary: PagedDictionary::new(labels, &Schema::new(Vec::from_iter(fields)))?,
            streams: Streams::default(),
            begun: now,
            mismatches: 0,
            columns,
            used: now,
            is_proven: false,
            stored_pages: 0,
        })
    }

    /// Begins a stream, in place of any that its sender has had.
    pub fn open(&mut self, id: StreamId, sender: Option<NodeId>, limit_bytes: usize, now: Instant) {
        self.streams.remove_if(|stream| stream.sender == sender);
        let state = DeltaStream::within(limit_bytes);
        self.streams.insert(id, Stream { state, seq: 0, sender, is_shared: true, used: now });
    }

    /// Puts back a stream that has had one more delta, of so many rows and with so many new series.
    pub fn advance(
        &mut self,
        id: StreamId,
        stream: Stream,
        (rows, new): (usize, usize),
        now: Instant,
    ) {
        self.streams.insert(id, Stream { seq: stream.seq + 1, used: now, ..stream });
        self.is_proven |= rows > 0 && 2 * new <= rows;
        self.used = now;
    }

    fn heap_bytes(&self) -> usize {
        self.dictionary.heap_bytes() + self.streams.heap_bytes()
    }

    fn has_news(&self) -> bool {
        self.is_proven && self.stored_pages < self.dictionary.names().len()
    }
}

impl ShardDictionary {
    pub(super) fn new(generation: DictionaryGeneration, all_bytes: Arc<AtomicUsize>) -> Self {
        Self {
            generation,
            contexts: Mutex::default(),
            turns: Turns::default(),
            producers: Mutex::default(),
            expiry: Expiry::NEVER.into(),
            is_proven: false.into(),
            has_news: false.into(),
            may_be_stored: false.into(),
            bytes: 0.into(),
            all_bytes,
        }
    }

    /// Works on the context of some labels, which is made if there is none. It blocks.
    pub fn with_context<T>(
        &self,
        table: &TableSpec,
        labels: Labels,
        now: Instant,
        work: impl FnOnce(&mut Context) -> Result<T>,
    ) -> Result<T> {
        let columns = || table.columns.iter().map(|column| column.column_type).collect();
        self.change(|contexts| work(context_in(contexts, labels, columns, now)?))
    }

    /// Says that a stream is not to be waited for, and drops it. It blocks.
    pub fn end(&self, id: StreamId) {
        self.change(|contexts| {
            contexts.values_mut().for_each(|context| drop(context.streams.remove(id)));
            self.turns.set(id, Turn::Ended);
        });
    }

    /// Changes the contexts, and then brings all that follows from them up to date.
    fn change<T>(&self, work: impl FnOnce(&mut BTreeMap<Labels, Context>) -> T) -> T {
        let mut contexts = self.contexts.lock();
        let outcome = work(&mut contexts);
        let bytes = contexts.values().map(Context::heap_bytes).sum::<usize>();
        self.all_bytes.fetch_add(bytes.wrapping_sub(self.bytes.swap(bytes, Relaxed)), Relaxed);
        self.is_proven.store(contexts.values().any(|it| it.is_proven), Relaxed);
        self.has_news.store(contexts.values().any(Context::has_news), Relaxed);
        for (&labels, context) in contexts.iter_mut() {
            for (id, seq) in context.streams.take_changes() {
                self.turns.set(id, seq.map_or(Turn::Ended, |seq| Turn::Next { labels, seq }));
            }
        }
        outcome
    }

    pub fn expiry(&self) -> Expiry {
        *self.expiry.lock()
    }

    /// Whoever adds a page to a context calls this before it lets go of that context.
    pub fn note_expiry(&self, of_page: Expiry) {
        let mut expiry = self.expiry.lock();
        *expiry = of_page.min(*expiry);
    }

    pub fn note_producer(&self, producer: ProducerHash) {
        let (all, unstored) = &mut *self.producers.lock();
        unstored.extend(all.insert(producer).then_some(producer));
    }

    pub(super) fn has_producer(&self, producer: ProducerHash) -> bool {
        self.producers.lock().0.contains(&producer)
    }

    /// The labels that were used last of those that are proven, and when.
    pub(super) fn last_proven(&self) -> Option<(Instant, Labels)> {
        let contexts = self.contexts.lock();
        contexts.iter().filter(|it| it.1.is_proven).map(|(&labels, it)| (it.used, labels)).max()
    }

    /// Drops what has long been unused, and says whether any of that may be stored.
    pub(super) fn drop_unused(&self, now: Instant, is_crowded: bool) -> bool {
        let patience = if is_crowded { UNUSED_IN_A_CROWD } else { UNUSED };
        let in_use = self.last_proven().map(|(_, labels)| labels);
        self.change(|contexts| {
            for context in contexts.values_mut() {
                context.streams.remove_if(|stream| now >= stream.used + patience);
            }
        });
        self.change(|contexts| {
            let is_unused = |labels: &Labels, context: &mut Context| {
                now >= context.used + if Some(*labels) == in_use { UNUSED } else { patience }
            };
            let stored =
                contexts.extract_if(.., is_unused).filter(|it| it.1.stored_pages > 0).count();
            if contexts.is_empty() {
                *self.producers.lock() = Default::default();
            }
            stored > 0
        })
    }

    pub(super) fn take_news(&self) -> bool {
        self.has_news.swap(false, Relaxed)
    }

    pub(super) fn may_be_stored(&self) -> bool {
        self.may_be_stored.load(Relaxed)
    }

    /// Says whether it has anything to store, and if so takes it to be stored from now on.
    pub(super) fn offer_to_store(&self) -> bool {
        let is_proven = self.is_proven.load(Relaxed);
        self.may_be_stored.fetch_or(is_proven, Relaxed);
        is_proven
    }

    /// Its pages that are not yet stored, or all if the file is written `anew`.
    pub(super) fn records(&self, shard: Shard, is_anew: bool) -> Result<Vec<Record>> {
        let mut producers = {
            let (all, unstored) = &mut *self.producers.lock();
            let unstored = std::mem::take(unstored);
            if is_anew { all.iter().copied().collect() } else { unstored }
        };
        let mut records = Vec::new();
        for (labels, context) in self.contexts.lock().iter_mut().filter(|it| it.1.is_proven) {
            let names = context.dictionary.names();
            let first = std::mem::replace(&mut context.stored_pages, names.len());
            let pages = names[if is_anew { 0 } else { first }..].iter();
            let pages = pages.filter_map(|&name| context.dictionary.page(name).transpose());
            let pages: Vec<_> = pages.map(|page| page.map(Into::into)).collect::<Result<_>>()?;
            if !pages.is_empty() {
                let (generation, labels, columns) =
                    (self.generation, labels.0, context.columns.clone());
                let (producers, expiry) = (std::mem::take(&mut producers), self.expiry());
                records.push(Record {
                    shard,
                    generation,
                    expiry,
                    labels,
                    columns,
                    producers,
                    pages,
                });
            }
        }
        Ok(records)
    }

    /// The inverse of [`Self::records`].
    pub(super) fn load(&self, record: Record, now: Instant) -> Result<()> {
        self.may_be_stored.store(true, Relaxed);
        self.note_expiry(record.expiry);
        self.producers.lock().0.extend(record.producers);
        self.change(|contexts| {
            let context = context_in(contexts, Labels(record.labels), || record.columns, now)?;
            record.pages.iter().try_for_each(|page| context.dictionary.add_page(page))?;
            (context.is_proven, context.stored_pages) = (true, context.dictionary.names().len());
            Ok(())
        })
    }
}

impl Drop for ShardDictionary {
    fn drop(&mut self) {
        self.all_bytes.fetch_sub(*self.bytes.get_mut(), Relaxed);
    }
}

fn context_in(
    contexts: &mut BTreeMap<Labels, Context>,
    labels: Labels,
    columns: impl FnOnce() -> Vec<ColumnType>,
    now: Instant,
) -> Result<&mut Context> {
    Ok(match contexts.entry(labels) {
        Entry::Occupied(known) => known.into_mut(),
        Entry::Vacant(gap) => gap.insert(Context::new(labels, columns(), now)?),
    })
}
