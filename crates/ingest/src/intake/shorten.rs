//! Codes a copy against what this gateway has sent the same replicas before.
//!
//! For each producer and shard, the gateway and each replica keep the same [`Precedent`], named by
//! the attempt that made it. It is in memory only, and nobody checks who still has it: a replica that
//! does not asks for the whole copy, and then the next batch begins anew. Each gateway has its own
//! precedents, so gateways need not agree on anything.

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
use tallyfold_codec::{Labels, Precedent, Reader};
use tallyfold_host::Host;
use tallyfold_model::{Attempt, Catalog, Shard, Table, TableId};
use tokio::time::Instant;

use super::write::Parcel;
use crate::{copies::Form, shelf::Shelf};

/// A table's labels are tried out at first, and again at pauses that double up to the longest.
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(120);
/// How long a trial waits for the next batch of the producer that it has picked.
const SAMPLE_WAIT: Duration = Duration::from_secs(900);
/// Beyond this a batch has enough in itself to be coded well, and is not worth unpacking again.
const LARGEST_COPY_BYTES: usize = 1 << 20;

type Key = (Shard, String);

pub struct Shortener {
    host: Host,
    precedents: Mutex<Shelf<Key, Lesson>>,
    studies: Arc<Mutex<BTreeMap<TableId, Study>>>,
}

/// A copy in its short form.
pub struct Short {
    pub form: Form,
    key: Key,
    lesson: Lesson,
}

/// What the replicas should have learnt from an attempt.
struct Lesson {
    attempt: Attempt,
    precedent: Precedent,
    is_missed: Arc<AtomicBool>,
}

impl Short {
    /// To be called if a replica asks for the whole copy, however late.
    pub fn on_miss(&self) -> impl Fn() + use<> {
        let is_missed = self.lesson.is_missed.clone();
        move || is_missed.store(true, Relaxed)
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
    /// One odd producer must not cost all the others their precedents, so only the first guess gives
    /// way to a single trial.
    fn conclude(&mut self, found: Option<Labels>) {
        if self.found.replace(found).is_none_or(|before| before == found) {
            self.labels = found;
        }
    }
}

impl Shortener {
    pub fn new(host: Host, budget_bytes: usize) -> Self {
        Self { host, precedents: Shelf::new(budget_bytes).into(), studies: Arc::default() }
    }

    /// The short form of a copy, if it has one that is worth sending. The precedent is taken away
    /// until it is [`sent`](Self::sent), lest the next batch reach a replica first.
    pub async fn shorten(
        &self,
        catalog: &Catalog,
        table: &Arc<Table>,
        shard: Shard,
        attempt: Attempt,
        parcel: &Parcel,
    ) -> Option<Short> {
        let Parcel { batch, copy, .. } = parcel;
        if copy.len() > LARGEST_COPY_BYTES {
            return None;
        }
        self.studies.lock().retain(|table, _| catalog.tables.contains_key(table));
        let labels = self.study(table, &batch.producer, copy)?;
        let key = (shard, batch.producer.clone());
        let last = self.precedents.lock().take(&key).filter(|it| !it.is_missed.load(Relaxed));
        let (after, precedent) = last.map(|it| (it.attempt, it.precedent)).unzip();
        let (table, whole) = (table.clone(), copy.clone());
        let code =
            move || precedent.unwrap_or_default().encode(labels, &unpack(&table, &whole)?).ok();
        let (coded, precedent) = self.host.bulk(code).await?;
        // A first batch has nothing to lean on, and may cost a little for the sake of the next.
        (coded.len() <= copy.len() + copy.len() / 8).then(|| Short {
            form: Form::Short { after, coded: coded.into() },
            key,
            lesson: Lesson { attempt, precedent, is_missed: Arc::default() },
        })
    }

    /// Notes that a quorum has taken a short copy.
    pub fn sent(&self, Short { key, lesson, .. }: Short) {
        let bytes = lesson.precedent.bytes();
        self.precedents.lock().put(key, lesson, bytes);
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

/// The rows of a copy, unless they are too many to be coded against a precedent.
fn unpack(table: &Table, copy: &[u8]) -> Option<RecordBatch> {
    let mut reader = Reader::with_limit(copy, Precedent::LARGEST_BYTES);
    reader.rows(&table.spec.arrow_schema(), None).ok().filter(Precedent::takes)
}
