//! Codes a copy as the next delta of this node's [stream](crate::dictionaries) to its shard's replicas.
//!
//! The next delta is coded as soon as the last one is, without a wait for the replicas, so a backfill
//! gains as much as live batches do. A new stream begins for the sake of a replica that has
//! [dropped out](delivery). That costs all replicas their predictions, so it is done ever more seldom for
//! one that keeps dropping out.

mod delivery;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use arrow::array::RecordBatch;
use bytes::Bytes;
use parking_lot::Mutex;
use tallyfold_codec::{DeltaStream, Labels, NumberedRows, PagedDictionary, Writer};
use tallyfold_host::Host;
use tallyfold_model::{
    Attempt, Catalog, Column, ColumnType, Error, NodeId, Result, Shard, Table, TableId,
};
use tokio::time::Instant;

use super::{
    study::{Searches, Study},
    write::Parcel,
};
use crate::{
    Dictionaries,
    copies::{self, DeltaExtras, DeltaMessage, DigestPrefix, NewPage},
    dictionaries::{
        Context, DictionaryGeneration, Expiry, ProducerHash, Room, ShardDictionary, StreamId,
    },
};

/// Beyond this a batch has enough in itself to be coded well, and is not worth unpacking again.
const LARGEST_COPY_BYTES: usize = 1 << 20;
/// The pause before a new stream doubles between these, while streams are short.
const LEAST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
/// A stream that has lasted this long is forgiven the troubles before it.
const CALM: Duration = Duration::from_secs(600);
/// A dictionary is begun anew at this age, and sheds the series that have stopped. That costs each
/// of the others a few bytes. One that has had to turn series away is begun anew sooner.
const LONGEST_LIFE: Duration = Duration::from_secs(30 * 24 * 3600);
const LONGEST_CROWDED_LIFE: Duration = Duration::from_secs(2 * 24 * 3600);
/// While memory is short, a batch may bring new series in one of so many rows.
const ROWS_PER_NEWCOMER: usize = 8;
/// Producers share this many bits. Of two that clash, the second spells its series one batch later.
const INTRODUCED_BITS: usize = 1 << 24;

/// How a copy is likely to travel.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LikelyForm {
    Whole,
    Delta,
}

impl LikelyForm {
    /// The copy of some rows. To model its numbers would take most of the time, and gain a delta nothing.
    pub fn encode(self, rows: &RecordBatch) -> Result<Bytes> {
        let may_be_delta =
            self == Self::Delta && NumberedRows::fit(rows.num_rows(), rows.num_columns());
        let quick =
            may_be_delta.then(|| copies::encode_with(Writer::unmodelled(), rows)).transpose()?;
        quick.filter(|it| it.len() <= LARGEST_COPY_BYTES).map_or_else(|| copies::encode(rows), Ok)
    }
}

/// Cheap to clone.
#[derive(Clone)]
pub struct DeltaEncoder(Arc<Shared>);

struct Shared {
    host: Host,
    dictionaries: Dictionaries,
    studies: Mutex<BTreeMap<TableId, Arc<Mutex<Option<Study>>>>>,
    searches: Searches,
    /// The tables whose last copy became a delta that kept none of its coding.
    recoded: Mutex<BTreeSet<TableId>>,
    streams: Mutex<BTreeMap<Shard, Arc<Outgoing>>>,
    /// A bit for each producer that has had an [introduction](Encoding::introduction).
    introduced: Mutex<Vec<u8>>,
}

/// How the replicas fare with one of this node's streams.
struct Outgoing {
    id: StreamId,
    begun: Instant,
    /// How long it must last before another begins for a replica's sake.
    pause: Duration,
    /// Whether one of its deltas was never sent, so that no replica can go on.
    is_broken: AtomicBool,
    /// The replicas that have answered any of its deltas, or failed to.
    opened: Mutex<BTreeSet<NodeId>>,
    /// The replicas that have dropped out, each with whether it cannot even take a delta alone.
    dropped_out: Mutex<BTreeMap<NodeId, bool>>,
    /// When a replica last said that it has no memory for more series.
    crowded: Mutex<Option<Instant>>,
    /// The pages that are on their way to a replica which has asked for them.
    underway: Mutex<BTreeSet<(NodeId, u64)>>,
}

/// A copy as a delta. Cheap to clone.
#[derive(Clone)]
pub struct Delta(Arc<Coded>);

struct Coded {
    encoding: Encoding,
    /// Its dictionary, by its generation and its labels.
    dictionary: (DictionaryGeneration, u64),
    message: DeltaMessage,
    stream: Arc<Outgoing>,
    is_offered: AtomicBool,
}

/// The work of coding one copy.
#[derive(Clone)]
struct Encoding {
    encoder: DeltaEncoder,
    table: Arc<Table>,
    shard: Shard,
    is_replica: bool,
    producer: ProducerHash,
    expiry: Expiry,
    check: DigestPrefix,
    copy: Bytes,
    rows: usize,
    /// The name of the stream, should one begin.
    fresh_id: StreamId,
    now: Instant,
}

impl DeltaEncoder {
    pub fn new(host: Host, dictionaries: Dictionaries) -> Self {
        Self(Arc::new(Shared {
            searches: Searches::within(host.memory().child(0, dictionaries.budget_bytes())),
            host,
            dictionaries,
            studies: Mutex::default(),
            recoded: Mutex::default(),
            streams: Mutex::default(),
            introduced: Mutex::default(),
        }))
    }

    pub fn forget_dropped_tables(&self, catalog: &Catalog) {
        let mut studies = self.0.studies.lock();
        if studies.extract_if(.., |table, _| !catalog.tables.contains_key(table)).count() > 0 {
            self.0.recoded.lock().retain(|table| catalog.tables.contains_key(table));
            self.0.streams.lock().retain(|shard, _| catalog.tables.contains_key(&shard.table));
            self.0.dictionaries.forget_dropped_tables(catalog);
        }
    }

    /// How a table's next copy is likely to travel.
    pub fn likely_form(&self, table: TableId) -> LikelyForm {
        if self.0.recoded.lock().contains(&table) { LikelyForm::Delta } else { LikelyForm::Whole }
    }

    /// The copy as a delta, if it has series. It is coded from the copy and not from the client's
    /// rows, so a replica that finds the right digest in it has verified the whole copy too.
    pub async fn encode(
        &self,
        table: &Arc<Table>,
        shard: Shard,
        attempt: Attempt,
        parcel: &Parcel,
        is_replica: bool,
    ) -> Option<Delta> {
        // A batch that is too old to count would only have the dictionary emptied.
        let expiry = Expiry::of(parcel.zone_map.times);
        if parcel.copy.len() > LARGEST_COPY_BYTES || expiry.is_passed_by(table.limit) {
            return None;
        }
        if is_replica {
            self.0.dictionaries.hold(shard);
        }
        let encoding = Encoding {
            encoder: self.clone(),
            table: table.clone(),
            shard,
            is_replica,
            producer: ProducerHash::of(&parcel.batch.producer),
            expiry,
            check: DigestPrefix::of(parcel.digest),
            copy: parcel.copy.clone(),
            rows: parcel.rows as usize,
            fresh_id: StreamId(self.0.host.random() as u32),
            now: Instant::now(),
        };
        let work_bytes = encoding.rows.saturating_mul(table.spec.columns.len() * size_of::<i64>());
        let encode = move || Error::instead_of_panic(|| encoding.run(attempt));
        let delta = self.0.host.bulk_of(work_bytes, encode).await.ok().flatten();
        let is_recoded =
            |delta: &Delta| has_only_numbers_beside(Labels(delta.0.dictionary.1), table);
        match delta.as_ref().is_some_and(is_recoded) {
            true => self.0.recoded.lock().insert(table.id),
            false => self.0.recoded.lock().remove(&table.id),
        };
        delta
    }
}

/// A delta has any other measure as its copy does.
fn has_only_numbers_beside(labels: Labels, table: &Table) -> bool {
    let is_number = |it: &Column| !matches!(it.column_type, ColumnType::Text | ColumnType::Boolean);
    table.spec.columns.iter().enumerate().all(|(at, column)| labels.has(at) || is_number(column))
}

impl Encoding {
    fn run(&self, attempt: Attempt) -> Result<Option<Delta>> {
        let Shared { dictionaries, studies, searches, .. } = &*self.encoder.0;
        let spec = &self.table.spec;
        let study = studies.lock().entry(self.table.id).or_default().clone();
        let begin = || Study::new(spec, dictionaries.labels_in_use(self.table.id));
        let labels = study.lock().get_or_insert_with(begin).labels(
            (searches, self.now),
            &self.table,
            &self.copy,
            self.rows,
        );
        let Some(labels) = labels else { return Ok(None) };

        dictionaries.expire(self.shard, self.table.limit);
        let dictionary = dictionaries.of(self.shard);
        let (mut new_series, mut age) = (0, Duration::ZERO);
        let delta = dictionary.with_context(spec, labels, self.now, |context| {
            let known = context.dictionary.series();
            let delta = self.code(&dictionary, labels, context);
            (new_series, age) = (context.dictionary.series() - known, self.now - context.begun);
            if new_series > 0 {
                dictionary.note_expiry(self.expiry);
            }
            delta
        })?;
        if new_series > 0 {
            dictionary.note_producer(self.producer);
            dictionaries.note_page(self.shard, attempt);
        }
        let is_turned_away = delta.is_none() && dictionaries.room_for(self.shard) != Room::Ample;
        let new_series = if is_turned_away { self.rows } else { new_series };
        study.lock().iter_mut().for_each(|study| study.note_new_series(new_series));
        if age > if is_turned_away { LONGEST_CROWDED_LIFE } else { LONGEST_LIFE } {
            dictionaries.join(self.shard, dictionary.generation.next());
        }
        dictionaries.tidy(self.shard, self.now);
        Ok(delta)
    }

    fn code(
        &self,
        dictionary: &ShardDictionary,
        labels: Labels,
        context: &mut Context,
    ) -> Result<Option<Delta>> {
        #[cfg(test)]
        crate::copies::plant_bug(&self.table);
        let Shared { dictionaries, streams, .. } = &*self.encoder.0;
        let last = streams.lock().get(&self.shard).cloned();
        let is_crowded =
            last.as_ref().and_then(|it| *it.crowded.lock()).is_some_and(|it| self.now < it + CALM);
        let room = dictionaries.room_for(self.shard);
        let most_new = match room {
            Room::Ample if !is_crowded => usize::MAX,
            Room::Ample | Room::Crowded => self.rows / ROWS_PER_NEWCOMER,
            Room::Full => 0,
        };
        let known = context.dictionary.series();
        let rows = NumberedRows::of(
            &self.copy,
            &self.table.spec.arrow_schema(),
            &mut context.dictionary,
            most_new,
        );
        let Ok(Some(mut rows)) = rows else {
            let may_introduce = room != Room::Ample && !is_crowded && !self.is_replica;
            return if may_introduce { self.introduction(dictionary, labels) } else { Ok(None) };
        };

        let outgoing = match last {
            Some(last) if context.streams.contains_key(&last.id) && !self.must_end(&last) => last,
            _ if room == Room::Full => return Ok(None),
            last => self.begin(last.as_deref(), context),
        };
        if room == Room::Full
            && !context.streams[&outgoing.id]
                .state
                .unmentioned(&rows, &context.dictionary)
                .is_empty()
        {
            return Ok(None);
        }
        // Should anything fail from here on, the stream is gone, and the next copy begins another.
        let mut stream = context.streams.remove(outgoing.id).expect("it has just been found");
        let may_inherit = outgoing.pause.is_zero() || self.now > outgoing.begun + CALM;
        let wanted = stream.state.unmentioned(&rows, &context.dictionary);
        let is_sought = may_inherit && !wanted.is_empty();
        let donors = is_sought.then(|| context.streams.iter()).into_iter().flatten();
        let donors = donors.filter(|(_, it)| it.is_shared);
        let donors = donors.map(|(&id, it)| (it.state.legacy(&wanted), it.seq, id));
        let donor = donors.filter(|it| it.0 > 0).max().map(|(_, seq, id)| (id, seq));
        let extras = DeltaExtras {
            opening: (stream.seq == 0).then_some((dictionary.generation, labels.0)),
            is_alone: false,
            donor,
            page: self.new_page(&mut rows),
        };
        let donor = donor.map(|(id, _)| &context.streams[&id].state);
        let message = DeltaMessage {
            stream: outgoing.id,
            seq: stream.seq,
            extras: (extras != DeltaExtras::default()).then(|| extras.into()),
            check: self.check,
            coded: stream.state.encode(rows, &context.dictionary, donor)?.into(),
        };
        context.advance(
            outgoing.id,
            stream,
            (self.rows, context.dictionary.series() - known),
            self.now,
        );
        Ok(Some(Delta(Arc::new(Coded {
            encoding: self.clone(),
            dictionary: (dictionary.generation, labels.0),
            message,
            stream: outgoing,
            is_offered: false.into(),
        }))))
    }

    /// A producer's first batch that this node has no room for, as a delta alone with its page. The
    /// replicas have room, and one of them will mostly take the producer's next batch.
    fn introduction(&self, dictionary: &ShardDictionary, labels: Labels) -> Result<Option<Delta>> {
        let mut introduced = self.encoder.0.introduced.lock();
        introduced.resize(INTRODUCED_BITS / 8, 0);
        let bit = self.producer.index(INTRODUCED_BITS);
        let was_introduced = introduced[bit / 8] >> (bit % 8) & 1 == 1;
        introduced[bit / 8] |= 1 << (bit % 8);
        drop(introduced);
        if was_introduced {
            return Ok(None);
        }
        let schema = self.table.spec.arrow_schema();
        let mut own = PagedDictionary::new(labels, &schema)?;
        let Some(mut rows) = NumberedRows::of(&self.copy, &schema, &mut own, usize::MAX)? else {
            return Ok(None);
        };
        let page = self.new_page(&mut rows);
        let coded = DeltaStream::within(usize::MAX).encode(rows, &own, None)?;
        let dictionary = (dictionary.generation, labels.0);
        Ok(Some(Delta(Arc::new(Coded {
            encoding: self.clone(),
            dictionary,
            message: self.alone(dictionary, page, coded),
            stream: self.outgoing(Duration::ZERO, None),
            is_offered: false.into(),
        }))))
    }

    fn new_page(&self, rows: &mut NumberedRows) -> Option<NewPage> {
        let series = rows.new_page.take()?.into();
        Some(NewPage { producer: self.producer, expiry: self.expiry, series })
    }

    /// The message for the only delta of a stream.
    fn alone(
        &self,
        dictionary: (DictionaryGeneration, u64),
        page: Option<NewPage>,
        coded: Vec<u8>,
    ) -> DeltaMessage {
        let extras = DeltaExtras { opening: Some(dictionary), is_alone: true, donor: None, page };
        DeltaMessage {
            stream: self.fresh_id,
            seq: 0,
            extras: Some(extras.into()),
            check: self.check,
            coded: coded.into(),
        }
    }

    fn outgoing(&self, pause: Duration, crowded: Option<Instant>) -> Arc<Outgoing> {
        Arc::new(Outgoing {
            id: self.fresh_id,
            begun: self.now,
            pause,
            is_broken: false.into(),
            opened: Mutex::default(),
            dropped_out: Mutex::default(),
            crowded: crowded.into(),
            underway: Mutex::default(),
        })
    }

    fn must_end(&self, stream: &Outgoing) -> bool {
        let is_awaited = !stream.dropped_out.lock().is_empty();
        stream.is_broken.load(Relaxed) || is_awaited && self.now >= stream.begun + stream.pause
    }

    fn begin(&self, last: Option<&Outgoing>, context: &mut Context) -> Arc<Outgoing> {
        let Shared { dictionaries, streams, .. } = &*self.encoder.0;
        let failed = last
            .filter(|it| context.streams.contains_key(&it.id) && !it.dropped_out.lock().is_empty());
        if failed.is_some() {
            // A replica that has dropped out of this stream may have lost the others too.
            context.streams.doubt_all();
        }
        let pause = failed.map_or(Duration::ZERO, |it| match self.now < it.begun + CALM {
            true => (2 * it.pause).clamp(LEAST_PAUSE, LONGEST_PAUSE),
            false => LEAST_PAUSE,
        });
        context.open(self.fresh_id, None, dictionaries.budget_bytes(), self.now);
        let stream = self.outgoing(pause, last.and_then(|it| *it.crowded.lock()));
        streams.lock().insert(self.shard, stream.clone());
        stream
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::Int64Array;
    use tallyfold_host::MemoryMachine;
    use tallyfold_model::{BatchId, PartitionId, WriterId};

    use super::*;
    use crate::{Config, copies::table_of_integers};

    #[tokio::test(start_paused = true)]
    async fn a_panic_in_coding_a_delta_costs_only_that_delta() {
        let dictionaries = Dictionaries::in_memory(&Config::default());
        let encoder = DeltaEncoder::new(Host::new(MemoryMachine::new(0)), dictionaries);
        for (name, is_coded) in [("cursed", false), ("t", true)] {
            let table = table_of_integers(name);
            let values = Arc::new(Int64Array::from_iter_values(0..500));
            let rows = RecordBatch::try_new(table.spec.arrow_schema(), vec![values]).unwrap();
            let parcel =
                Parcel::of(&table, BatchId { producer: "p".into(), seq: 0 }, rows).unwrap();
            let shard = Shard { table: table.id, partition: PartitionId(0) };
            let attempt = Attempt { writer: WriterId(1), serial: 0 };
            let delta = encoder.encode(&table, shard, attempt, &parcel, false).await;
            assert_eq!(delta.is_some(), is_coded);
            assert_eq!(encoder.likely_form(table.id) == LikelyForm::Delta, is_coded);
        }
    }

    #[test]
    fn only_a_copy_that_can_be_a_delta_goes_unmodelled() {
        let table = table_of_integers("t");
        for (count, is_modelled) in [(20_000, false), (70_000, true)] {
            let noise = |nth: u64| xxhash_rust::xxh3::xxh3_64(&nth.to_le_bytes());
            let values = (0..count).map(|nth| (noise(nth) % 4).pow(20) as i64);
            let values = Arc::new(Int64Array::from_iter_values(values));
            let rows = RecordBatch::try_new(table.spec.arrow_schema(), vec![values]).unwrap();
            let [whole, quick] =
                [LikelyForm::Whole, LikelyForm::Delta].map(|it| it.encode(&rows).unwrap());
            assert_eq!(whole == quick, is_modelled);
            assert_eq!(
                copies::read(&table.spec, tallyfold_codec::Reader::new(&quick)).unwrap(),
                rows
            );
        }
    }
}
