use arrow::array::{ArrayRef, Int64Array, RecordBatch, TimestampMicrosecondArray};
use tallyfold_codec::{Writer, digest};
use tallyfold_host::{Host, MemoryMachine};
use tallyfold_model::{
    Attempt, BatchId, Column, ColumnType, Entry, PartitionId, Placement, Removals,
    RetentionWatermark, Span, TableId, TableSpec, TimeSpan, WriterId, ZoneMap,
};
use tallyfold_store::{RemovalNews, Store, StoreConfig};

use super::*;
use crate::{
    QueryConfig,
    fingerprint::Fingerprinting,
    recent::Recent,
    worker::{scan::Scanner, strays::StraySet},
};

const SHARD: Shard = Shard { table: TableId(1), partition: PartitionId(0) };
const DAY: i64 = TimeSpan::MICROS_PER_DAY;
/// The meter and the time of each row. The second batch outlasts a watermark that its first row is
/// below.
const BATCHES: [&[(i64, i64)]; 2] = [&[(10, 9 * DAY)], &[(20, 0), (30, 9 * DAY)]];

fn table() -> Table {
    let column =
        |name: &str, column_type| Column { name: name.into(), column_type, nullable: true };
    let spec = TableSpec {
        name: "t".into(),
        columns: vec![column("meter", ColumnType::BigInt), column("ts", ColumnType::Timestamp)],
        time_column: Some(1),
        cluster_by: None,
        retention: Some(Duration::from_secs(7 * 24 * 3600)),
        placement: Placement::Packed,
        primary_key: None,
        expiry: Default::default(),
        declared: Default::default(),
    };
    Table::new(SHARD.table, Snapshot::EMPTY, spec)
}

/// One worker's dictionaries of the shard, and the store under them.
struct Replica(Dictionaries);

impl Replica {
    async fn new(seed: u64) -> Self {
        let (host, config) = (Host::new(MemoryMachine::new(seed)), QueryConfig::default());
        let context = Context {
            store: Store::open(host.clone(), StoreConfig::default()).await.unwrap(),
            scanner: Scanner::new(host.clone(), config.scans),
            host,
            planner: Arc::default(),
            config: config.summaries,
            rollups_budget_bytes: 0,
            pages: Recent::new(1 << 20),
            dictionaries_budget_bytes: config.dictionaries_budget_bytes,
            dictionaries_bytes: 0.into(),
        };
        context.store.verify_by(Box::new(|_| Some(table().into())));
        Self(Dictionaries::new(Arc::new(context), SHARD))
    }

    fn store(&self) -> &Store {
        &self.0.context.store
    }

    /// Takes in one of the batches, each of which has a snapshot of its own.
    async fn receive(&self, nth: usize) {
        let (meters, times): (Vec<_>, Vec<_>) = BATCHES[nth].iter().copied().unzip();
        let columns: Vec<ArrayRef> = vec![
            Arc::new(Int64Array::from(meters)),
            Arc::new(TimestampMicrosecondArray::from(times)),
        ];
        let (spec, serial) = (table().spec, nth as u64);
        let rows = RecordBatch::try_new(spec.arrow_schema(), columns).unwrap();
        let entry = Entry {
            batch: BatchId { producer: "p".into(), seq: serial },
            snapshot: Snapshot(serial + 1),
            attempt: Attempt { writer: WriterId(1), serial },
            digest: digest(&rows),
            rows: rows.num_rows() as u32,
            zone_map: ZoneMap::of(&spec, &rows),
            part: None,
        };
        let mut copy = Writer::new();
        copy.rows(&rows).unwrap();
        let store = self.store();
        store.put(SHARD, entry.attempt, entry.digest, copy.into_bytes().into()).await.unwrap();
        let span = Span { after: Snapshot(serial), through: entry.snapshot };
        store.follow(SHARD, span, &[entry]).unwrap();
    }

    async fn dictionary(&self) -> Result<Arc<KeyDictionary>> {
        let reader = self.store().local_reader(SHARD)?;
        Ok(self.0.dictionary(&table(), 0, &reader, reader.changed()).await?.unwrap())
    }
}

/// A replica is given another's dictionary ahead of the last batch, and must forget values meanwhile.
async fn numbers_outlast(forgetting: impl Fn(&Store)) {
    let meters: ArrayRef = Arc::new(Int64Array::from(vec![10, 20, 30]));
    let (full, filling) = (Replica::new(0).await, Replica::new(1).await);
    full.receive(0).await;
    full.receive(1).await;
    let numbers = full.dictionary().await.unwrap().numbers(&meters).unwrap();

    let state = std::mem::take(&mut *full.0.find(0, Form::Numbers).unwrap().state.write());
    let state = State { counted_bytes: 0, ..state };
    let keys = ColumnKeys::new(filling.0.context.clone(), SHARD, 0, state);
    filling.0.columns.lock().insert((0, Form::Numbers), Some(Arc::new(keys)));
    filling.receive(0).await;
    forgetting(filling.store());
    assert!(filling.dictionary().await.err().is_none_or(|error| error.code.is_retryable()));

    filling.receive(1).await;
    assert_eq!(&filling.dictionary().await.unwrap().numbers(&meters).unwrap(), &numbers);
}

#[tokio::test(start_paused = true)]
async fn a_dictionary_that_is_ahead_of_its_rows_keeps_its_numbers_through_an_erasure() {
    numbers_outlast(|store| {
        let at = Snapshot(1);
        let removals = Removals { version: at, erasing: at, erased: at, ..Removals::default() };
        let (schema, compile) = (table().spec.arrow_schema(), Arc::new(|_: &_| Ok(Vec::new())));
        store.remove_rows(SHARD, RemovalNews { removals: Arc::new(removals), schema, compile });
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_dictionary_that_is_ahead_of_its_rows_keeps_its_numbers_through_an_expiry() {
    numbers_outlast(|store| store.expire(SHARD, RetentionWatermark(2 * DAY))).await;
}

#[test]
fn versions_of_a_list_of_strays_have_their_own_numbers_in_any_order() {
    let dictionary = KeyDictionary::new(Lineage(1), &arrow::datatypes::DataType::Int64);
    let dictionary = Arc::new(dictionary.unwrap());
    // A meter is its own number and fingerprint, and the first stray is listed twice.
    let list = Vec::from_iter((0..40).chain([0]).chain(40..60).map(|nth| nth * 397 % 1000));
    let longest = StraySet::new(table().into(), Fingerprinting::Wide).with_list(list.clone());
    let longest = Arc::new(longest);
    for (length, meters) in [(20, 500), (61, 500), (5, 510), (45, 700), (0, 800), (61, 1000)] {
        dictionary.add(&(Arc::new(Int64Array::from_iter_values(0..meters)) as ArrayRef)).unwrap();
        for since in [0, length / 2] {
            let held = list[since..length].iter().filter(|&&it| it < meters as u64);
            let expected = roaring::RoaringBitmap::from_iter(held.map(|&it| it as u32));
            let numbers = longest.earlier(length).numbers_since(since as u32, &dictionary);
            assert_eq!(*numbers.unwrap(), expected, "{since}..{length} of {meters} meters");
        }
    }
}
