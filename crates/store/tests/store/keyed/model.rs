//! A keyed table's ledger, and a naive model of which of its rows count.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use arrow::{
    array::{
        ArrayRef, AsArray, BooleanArray, Date32Array, Int64Array, RecordBatch, StringArray,
        TimestampMicrosecondArray,
    },
    datatypes::Int64Type,
};
use bytes::Bytes;
use tallyfold_codec::{Condition, Expression, Writer, digest};
use tallyfold_model::*;
use tallyfold_store::RemovalNews;

use crate::world::SHARD;

pub const METER: usize = 0;
pub const NAME: usize = 1;
pub const TIME: usize = 2;
pub const VERSION: usize = 3;
pub const DISTRICT: usize = 4;
pub const VALUE: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Row {
    /// No other row has it, unless it is the same in all else and in the same batch.
    pub value: i64,
    pub meter: i64,
    pub time: i64,
    pub version: Option<i64>,
    pub district: i64,
}

pub struct Saved {
    pub entry: Entry,
    pub rows: Vec<Row>,
    pub sent: RecordBatch,
    pub copy: Bytes,
    pub retracted: Option<Snapshot>,
}

pub struct Model {
    pub table: Table,
    pub newest: Snapshot,
    /// In the ledger's order, without those that were given up.
    pub batches: Vec<Saved>,
    pub removals: Removals,
    /// What follows the name of each meter that is saved.
    pub name_suffix: String,
    /// Each deletion that was ever made, with the meter that it took unless it took all.
    deletions: Vec<(Arc<Deletion>, Option<i64>)>,
    serials: u64,
}

impl Model {
    pub fn new(key: &[usize], version_column: Option<usize>) -> Self {
        use ColumnType::{BigInt, Text, Timestamp};
        let types = [BigInt, Text, Timestamp, BigInt, BigInt, BigInt].into_iter().enumerate();
        let column =
            |(at, column_type)| Column { name: format!("c{at}"), column_type, nullable: true };
        let spec = TableSpec {
            name: "readings".into(),
            columns: types.map(column).collect(),
            time_column: Some(TIME),
            cluster_by: Some(DISTRICT),
            retention: None,
            placement: Placement::Packed,
            expiry: Default::default(),
            primary_key: Some(PrimaryKey {
                name: "key".into(),
                columns: key.to_vec(),
                version_column,
            }),
            declared: Default::default(),
        };
        let table = Table::new(SHARD.table, Snapshot::EMPTY, spec);
        let (newest, batches, removals, deletions, serials) = Default::default();
        Self { table, newest, batches, removals, name_suffix: String::new(), deletions, serials }
    }

    /// Makes the time column one of dates. The rows' times must then be midnights.
    pub fn key_by_date(&mut self) {
        self.table.spec.columns[TIME].column_type = ColumnType::Date;
    }

    pub fn add_column(&mut self) {
        self.table.history.alterations.push(Arc::new(Alteration {
            snapshot: self.newest,
            watermark: self.table.watermark,
            former_width: self.table.spec.columns.len(),
            former_names: Vec::new(),
            former_retention: None,
        }));
        let (name, column_type) =
            (format!("c{}", self.table.spec.columns.len()), ColumnType::BigInt);
        self.table.spec.columns.push(Column { name, column_type, nullable: true });
    }

    /// Commits a batch in the newest snapshot.
    pub fn save(&mut self, producer: u64, rows: Vec<Row>) -> &Saved {
        let spec = &self.table.spec;
        let numbers = |of: fn(&Row) -> Option<i64>| {
            Arc::new(Int64Array::from_iter(rows.iter().map(of))) as ArrayRef
        };
        let mut columns = vec![
            numbers(|row| Some(row.meter)),
            Arc::new(StringArray::from_iter_values(
                rows.iter().map(|row| format!("m{}{}", row.meter, self.name_suffix)),
            )),
            Arc::new(TimestampMicrosecondArray::from_iter_values(rows.iter().map(|row| row.time))),
            numbers(|row| row.version),
            numbers(|row| Some(row.district)),
        ];
        if spec.columns[TIME].column_type == ColumnType::Date {
            let days = rows.iter().map(|row| (row.time / TimeSpan::MICROS_PER_DAY) as i32);
            columns[TIME] = Arc::new(Date32Array::from_iter_values(days));
        }
        columns.resize(spec.columns.len(), numbers(|row| Some(row.value)));
        let sent = RecordBatch::try_new(spec.arrow_schema(), columns).unwrap();
        let mut copy = Writer::new();
        copy.rows(&sent).unwrap();
        self.serials += 1;
        let entry = Entry {
            batch: BatchId { producer: format!("c{producer}"), seq: self.serials },
            snapshot: self.newest,
            attempt: Attempt { writer: WriterId(1), serial: self.serials },
            digest: digest(&sent),
            rows: rows.len() as u32,
            zone_map: ZoneMap::of(spec, &sent),
            part: None,
        };
        self.batches.push(Saved {
            entry,
            rows,
            sent,
            copy: copy.into_bytes().into(),
            retracted: None,
        });
        &self.batches[self.batches.len() - 1]
    }

    pub fn retract(&mut self, nth: usize) {
        self.batches[nth].retracted.get_or_insert(self.newest);
        self.removals.tombstones_after = Some(Snapshot::EMPTY);
        self.removals.version = self.newest;
    }

    pub fn delete(&mut self, meter: Option<i64>, through: Snapshot) {
        let predicate = |meter: i64| Predicate {
            partitions: None,
            is_expiry: false,
            fragment: meter.to_le_bytes().into(),
            zone_map: ZoneMap::EVERYTHING,
        };
        let deletion =
            Arc::new(Deletion { snapshot: self.newest, through, predicate: meter.map(predicate) });
        self.removals.deletions.push(deletion.clone());
        self.removals.version = self.newest;
        self.deletions.push((deletion, meter));
    }

    pub fn order_erasure(&mut self) {
        let retracted = self.batches.iter().filter_map(|batch| batch.retracted);
        let last = retracted.chain(self.deletions.iter().map(|it| it.0.snapshot)).max();
        self.removals.erasing = self.removals.erasing.max(last.unwrap_or_default());
        self.removals.version = self.newest;
    }

    pub fn forget_erased(&mut self) {
        let erased = self.removals.erasing;
        self.removals.truncated = self.removals.last_truncation(erased);
        self.removals.deletions.retain(|deletion| erased < deletion.snapshot);
        (self.removals.erased, self.removals.version) = (erased, self.newest);
    }

    pub fn give_up(&mut self, nth: usize) {
        let Entry { snapshot, attempt, rows, .. } = self.batches.remove(nth).entry;
        let singles = [((snapshot, attempt), (rows, RetentionWatermark::NONE))].into();
        let lost = LostBatches {
            partition: SHARD.partition,
            snapshot: self.newest,
            singles,
            ..Default::default()
        };
        self.table.losses.push(Loss::Batches(Arc::new(lost)));
    }

    pub fn news(&self) -> RemovalNews {
        let compile = |predicate: &Predicate| {
            let meter = i64::from_le_bytes(predicate.fragment[..].try_into().unwrap());
            let test = Expression::new(vec![METER], move |columns, _| {
                let meters = columns[0].as_primitive::<Int64Type>();
                Ok(Arc::new(BooleanArray::from_unary(meters, |it| it == meter)))
            });
            Ok(vec![Condition::new(test)])
        };
        let (removals, schema) = (Arc::new(self.removals.clone()), self.table.spec.arrow_schema());
        RemovalNews { removals, schema, compile: Arc::new(compile) }
    }

    pub fn tombstones(&self) -> Vec<Tombstone> {
        let tombstone = |it: &Saved| {
            Some(Tombstone { snapshot: it.retracted?, ..Tombstone::of(it.entry.clone(), None) })
        };
        let mut all = Vec::from_iter(self.batches.iter().filter_map(tombstone));
        all.retain(|tombstone| self.removals.erased < tombstone.snapshot);
        all.sort_by_key(|tombstone| tombstone.snapshot);
        all
    }

    /// The batches through a snapshot that have not expired.
    pub fn live(&self, through: Snapshot) -> impl Iterator<Item = &Saved> {
        let live = self
            .batches
            .iter()
            .filter(|it| !self.table.watermark.is_above(it.entry.zone_map.times));
        live.take_while(move |batch| batch.entry.snapshot <= through)
    }

    pub fn is_removed(&self, batch: &Saved, row: &Row, at: Snapshot) -> bool {
        let takes = |(deletion, meter): &(Arc<Deletion>, Option<i64>)| {
            deletion.snapshot <= at
                && batch.entry.snapshot <= deletion.through
                && meter.is_none_or(|it| it == row.meter)
        };
        batch.retracted.is_some_and(|it| it <= at)
            || self.deletions.iter().any(takes)
            || row.time < self.table.watermark.0
    }

    /// The meters of all the rows that are left once the removals through a snapshot are applied.
    pub fn meters_left_at(&self, removed: Snapshot) -> BTreeSet<i64> {
        let rows = self.batches.iter().flat_map(|it| it.rows.iter().map(move |row| (it, row)));
        rows.filter(|(it, row)| !self.is_removed(it, row, removed)).map(|it| it.1.meter).collect()
    }

    /// The rows that count at a snapshot, each with the snapshot of its batch.
    pub fn winners(&self, at: Snapshot) -> BTreeMap<Row, Snapshot> {
        let key = self.table.spec.primary_key.as_ref().unwrap();
        let has_meter = key.columns.iter().any(|&column| column != TIME);
        let mut winners = BTreeMap::<_, (Row, Snapshot)>::new();
        for batch in self.live(at) {
            for row in batch.rows.iter().filter(|row| !self.is_removed(batch, row, at)) {
                let own = (
                    has_meter.then_some(row.meter),
                    key.columns.contains(&TIME).then_some(row.time),
                );
                let version = |row: &Row| key.version_column.and(row.version);
                if winners.get(&own).is_none_or(|(best, _)| version(best) <= version(row)) {
                    winners.insert(own, (*row, batch.entry.snapshot));
                }
            }
        }
        winners.into_values().collect()
    }
}
