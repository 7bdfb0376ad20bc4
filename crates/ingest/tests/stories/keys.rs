//! Every version of a key lies in one partition, and a batch in parts is still one batch.

mod alarms;
mod beats;
mod first_claims;
mod growth;
mod homes;
mod look_ups;
mod marks;
mod own_keys;
mod readmission;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use arrow::{
    array::{AsArray, Int64Array, RecordBatch, TimestampMicrosecondArray},
    datatypes::{Int64Type, TimestampMicrosecondType},
    ipc::writer::StreamWriter,
};
use futures::future::join_all;
use tallyfold_host::{Machine, MemoryMachine};
use tallyfold_ingest::{Format, KeyedBatch, Permit, Receipt};
use tallyfold_ledger::{AlterTable, Clause, ErasureStep, Staged, Step, Transaction};
use tallyfold_model::*;
use tallyfold_net::Purpose;

use crate::cluster::*;

const SECOND: i64 = 1_000_000;
/// Each is a meter, and a time in seconds since the story began.
type Rows = Vec<(i64, i64)>;

/// Nine workers in three partitions, and the table `t` with the key `(meter, ts)`.
struct Story {
    cluster: Cluster,
    start: i64,
}

fn id(producer: &str, seq: u64) -> BatchId {
    BatchId { producer: producer.into(), seq }
}

fn readings(meters: impl IntoIterator<Item = i64>, time: i64) -> Rows {
    meters.into_iter().map(|meter| (meter, time)).collect()
}

fn stream_of(rows: &RecordBatch) -> bytes::Bytes {
    let mut body = StreamWriter::try_new(Vec::new(), rows.schema_ref()).unwrap();
    body.write(rows).unwrap();
    body.into_inner().unwrap().into()
}

pub fn spec(key: &[usize]) -> TableSpec {
    let mut spec = table_of("meter");
    let column_type = ColumnType::Timestamp;
    spec.columns.push(Column { name: "ts".into(), column_type, nullable: false });
    let key = PrimaryKey { name: "t_pkey".into(), columns: key.into(), version_column: None };
    TableSpec { time_column: Some(1), placement: Placement::Packed, primary_key: Some(key), ..spec }
}

impl Story {
    async fn new() -> Self {
        Self::of(Cluster::of(9).await, spec(&[0, 1])).await
    }

    async fn of(cluster: Cluster, spec: TableSpec) -> Self {
        replace_table(cluster.ledger(0), spec).await;
        Self { start: cluster.machine(0).wall_clock_micros(), cluster }
    }

    /// The producers `a`, `b` and `c` have ten meters each, in three partitions.
    async fn settled(self) -> Self {
        for (producer, meters) in [("a", 0..10), ("b", 10..20), ("c", 20..30)] {
            self.save(0, id(producer, 0), &readings(meters, 0)).await.unwrap();
        }
        assert_eq!(BTreeSet::from_iter([0, 10, 20].map(|meter| self.owner(meter, 0))).len(), 3);
        self
    }

    /// A settled one, in which removed rows are erased within seconds.
    async fn erasing() -> Self {
        let mut cluster = Cluster::of(9).await;
        cluster.config.erase_within = Duration::from_secs(3);
        for gateway in 0..3 {
            let machine = cluster.kill(gateway);
            cluster.start(gateway, machine).await;
            cluster.heal().await;
        }
        Self::of(cluster, spec(&[0, 1])).await.settled().await
    }

    /// Retracts a batch, and waits until it is erased.
    async fn erase(&self, batch: &BatchId) {
        self.cluster.intake(0).retract("t", batch).await.unwrap();
        self.await_erasures().await;
    }

    async fn await_erasures(&self) {
        for waited_s in 0.. {
            let erasures = self.cluster.controller(0).erasures().await;
            if erasures.iter().all(|erasure| erasure.done) {
                break;
            }
            // These workers keep no summaries, and nobody else says so.
            for store in (3..12).map(|worker| self.cluster.store(worker)) {
                let readers =
                    store.shards().into_iter().filter_map(|it| store.local_reader(it).ok());
                readers.for_each(|reader| reader.note_summaries_erased());
            }
            assert!(waited_s < 60, "{erasures:?}, {:?}", self.cluster.ledger(0).key_searches());
            seconds(1).await;
        }
    }

    fn table(&self) -> Arc<Table> {
        self.cluster.ledger(0).catalog().table("t").unwrap().clone()
    }

    fn arrow(&self, rows: &Rows) -> RecordBatch {
        let meters = Int64Array::from_iter_values(rows.iter().map(|row| row.0));
        let times = rows.iter().map(|row| self.start + row.1 * SECOND);
        let times = TimestampMicrosecondArray::from_iter_values(times);
        RecordBatch::try_new(spec(&[0]).arrow_schema(), vec![Arc::new(meters), Arc::new(times)])
            .unwrap()
    }

    async fn save(&self, node: u32, batch: BatchId, rows: &Rows) -> Result<Receipt> {
        self.save_with(node, batch, None, rows).await
    }

    async fn save_with(
        &self,
        node: u32,
        batch: BatchId,
        clause: Option<Clause>,
        rows: &Rows,
    ) -> Result<Receipt> {
        let (intake, body) = (self.cluster.intake(node), stream_of(&self.arrow(rows)));
        intake.save_with("t", batch, clause.as_ref(), Format::Arrow, body).await
    }

    async fn fetch(&self, batch: &BatchId, part: Option<PartitionId>) -> Result<Rows> {
        let permit = &mut Permit::default();
        let rows =
            self.cluster.fetcher(1).fetch_part("t", batch, part, None, permit).await?.joined()?;
        let meters = rows.column(0).as_primitive::<Int64Type>().values().iter();
        let times = rows.column(1).as_primitive::<TimestampMicrosecondType>().values();
        Ok(meters.zip(times).map(|(&meter, time)| (meter, (time - self.start) / SECOND)).collect())
    }

    fn owner(&self, meter: i64, time: i64) -> PartitionId {
        let table = self.table();
        let keys = RowKeys::of(&table, &self.arrow(&vec![(meter, time)])).unwrap();
        self.cluster.ledger(0).owners_of_rows(table.id, &keys).unwrap()[0].unwrap()
    }

    async fn parts(&self, batch: &BatchId) -> Vec<(PartitionId, Entry)> {
        self.cluster.ledger(0).newest().await.unwrap();
        self.cluster.ledger(0).find_parts(self.table().id, batch).await.unwrap()
    }

    /// Checks that each stored row is where the directory says, and gives how many there are.
    async fn rows_at_their_owners(&self) -> usize {
        let ledger = self.cluster.ledger(0);
        let (through, mut count) = (ledger.newest().await.unwrap(), 0);
        for &partition in ledger.layout().partitions.keys() {
            let (shard, mut rest) =
                (Shard { table: self.table().id, partition }, Span::through(through));
            let mut batches = BTreeSet::new();
            while let page @ [.., last] = &ledger.entries(shard, rest, 64).await.unwrap()[..] {
                batches.extend(page.iter().map(|entry| entry.batch.clone()));
                rest.after = last.snapshot;
            }
            for batch in batches {
                for (meter, time) in self.fetch(&batch, Some(partition)).await.unwrap() {
                    assert_eq!(self.owner(meter, time), partition, "meter {meter} at {time}");
                    count += 1;
                }
            }
        }
        count
    }

    fn wipe(&mut self, partition: PartitionId) -> Vec<u32> {
        let workers = self.cluster.replicas(partition.0);
        workers.iter().for_each(|&worker| drop(self.cluster.kill(worker)));
        workers
    }

    /// The producer `b` sends its own meters and some others, at each of some times.
    async fn visit(&self, node: u32, visitors: &[i64], times: Range<i64>) {
        for time in times {
            let rows = readings((10..20).chain(visitors.iter().copied()), time);
            self.save(node, id("b", time as u64), &rows).await.unwrap();
            seconds(1).await;
        }
    }
}

/// Meters of all three partitions in turn, one of them twice.
fn mixed(time: i64) -> Rows {
    readings([21, 3, 12, 4, 22, 3, 13], time)
}

#[tokio::test(start_paused = true)]
async fn producers_that_race_for_new_keys_agree_on_their_owners() {
    let story = Story::new().await;
    let race = |node: u32| {
        let rows = readings((0..40).map(|nth| (nth * 7 + i64::from(node) * 5) % 60), 0);
        let story = &story;
        async move { story.save(node, id(&format!("p{node}"), 0), &rows).await.unwrap() }
    };
    let receipts = join_all((0..12).map(race)).await;
    assert!(receipts.iter().all(|receipt| receipt.rows == 40 && !receipt.duplicate));
    assert_eq!(story.rows_at_their_owners().await, 12 * 40);
}

#[tokio::test(start_paused = true)]
async fn a_batch_in_parts_is_one_batch_before_and_after_it_is_sealed() {
    let story = Story::of(Cluster::with_epochs_of(4, 9).await, spec(&[0, 1])).await.settled().await;
    let (batch, rows) = (id("editor", 1), mixed(0));
    let saved = story.save(5, batch.clone(), &rows).await.unwrap();
    for round in 0..2 {
        let parts = story.parts(&batch).await;
        assert_eq!(Vec::from_iter(parts.iter().map(|(_, it)| it.snapshot)), [saved.snapshot; 3]);
        assert!(parts.array_windows().all(|[a, b]| a.1.attempt.serial + 1 == b.1.attempt.serial));
        assert_eq!(story.fetch(&batch, None).await.unwrap(), rows);
        for node in [1, 5, 7] {
            let replay = story.save(node, batch.clone(), &rows).await;
            assert_eq!(replay, Ok(Receipt { duplicate: true, ..saved }), "round {round}");
            let a_part = story.fetch(&batch, Some(parts[0].0)).await.unwrap();
            assert_eq!(
                story.save(node, batch.clone(), &a_part).await.unwrap_err().code,
                Code::Conflict
            );
        }
        for seq in 0..12 {
            story.save(0, id("filler", 12 * round + seq), &mixed(-1)).await.unwrap();
        }
        seconds(10).await;
        let sealed = |&(partition, _): &_| {
            story.cluster.ledger(0).sealed(Shard { table: story.table().id, partition })
        };
        assert!(parts.iter().map(sealed).all(|sealed| saved.snapshot <= sealed));
    }

    let replaces = Some(Clause::Replaces(batch.clone()));
    let replaced = story.save_with(4, id("editor", 2), replaces.clone(), &mixed(-2)).await.unwrap();
    let again = story.save_with(2, id("editor", 2), replaces, &mixed(-2)).await;
    assert_eq!(again, Ok(Receipt { duplicate: true, ..replaced }));
    let retracted = story.cluster.intake(6).retract("t", &id("editor", 2)).await.unwrap();
    story.cluster.ledger(0).reached(retracted).await;
    let removals = story.cluster.ledger(0).removals(story.table().id);
    let removed =
        |at| (0..3).map(|id| removals.amount(PartitionId(id), at).unwrap()).sum::<Amount>();
    assert_eq!(removed(replaced.snapshot), Amount { batches: 3, rows: 7 });
    assert_eq!(removed(retracted), Amount { batches: 6, rows: 14 });
}

#[tokio::test(start_paused = true)]
async fn a_batch_whose_keys_are_at_home_costs_what_it_does_without_a_key() {
    let mut costs = Vec::new();
    for primary_key in [None, spec(&[0, 1]).primary_key] {
        let story = Story::of(Cluster::of(9).await, TableSpec { primary_key, ..spec(&[]) }).await;
        let mut before = 0;
        for time in 0..40 {
            if time == 10 {
                before = story.cluster.sent_bytes(Purpose::Ledger);
            }
            story.save(3, id("a", time as u64), &readings(0..2000, time)).await.unwrap();
        }
        costs.push(story.cluster.sent_bytes(Purpose::Ledger) - before);
    }
    assert!(costs[1] < costs[0] * 11 / 10, "{costs:?}");
}

#[tokio::test(start_paused = true)]
async fn nothing_is_saved_while_an_owner_is_away_and_only_its_part_after_it_is_given_up() {
    let mut story = Story::new().await.settled().await;
    let (batch, rows) = (id("editor", 1), mixed(0));
    let saved = story.save(0, batch.clone(), &rows).await.unwrap();
    let lost = story.owner(3, 0);
    let workers = story.wipe(lost);
    for _ in 0..2 {
        let refusal = story.save(1, id("editor", 2), &mixed(1)).await.unwrap_err();
        assert_eq!(refusal.code, Code::Unavailable, "{refusal}");
    }
    assert!(story.parts(&id("editor", 2)).await.is_empty());
    story.save(1, id("a", 1), &readings(100..110, 1)).await.expect("new keys go elsewhere");

    for worker in workers {
        story.cluster.start(worker, MemoryMachine::new(u64::from(worker) + 20)).await;
    }
    seconds(10).await;
    story.cluster.controller(0).give_up("t", 2).await.unwrap();
    assert_eq!(story.fetch(&batch, None).await.unwrap(), readings([21, 12, 22, 13], 0));
    let retries = join_all([0, 1, 8].map(|node| story.save(node, batch.clone(), &rows))).await;
    assert_eq!(retries.into_iter().filter(|it| !it.as_ref().unwrap().duplicate).count(), 1);
    let parts = story.parts(&batch).await;
    let later = parts.iter().filter(|(_, entry)| saved.snapshot < entry.snapshot);
    assert_eq!(Vec::from_iter(later.map(|(partition, it)| (*partition, it.rows))), [(lost, 3)]);
    assert_eq!(story.fetch(&batch, None).await.unwrap(), rows);
    assert!(story.save(2, batch, &rows).await.unwrap().duplicate);
}

#[tokio::test(start_paused = true)]
async fn a_resent_part_is_refused_if_it_lacks_the_value_of_a_later_column() {
    // The column is filled, is made `NOT NULL` later, or only gets a default later.
    for (default, is_tightened) in [(Some("10"), true), (None, true), (Some("10"), false)] {
        let default = default.map(|it| ColumnDefault::Constant(it.into()));
        let mut story = Story::new().await.settled().await;
        let (batch, rows) = (id("editor", 1), mixed(0));
        story.save(0, batch.clone(), &rows).await.unwrap();
        let (table, lost) = (story.table(), story.owner(3, 0));
        let mut spec = table.spec.clone();
        spec.columns.push(Column { name: "v".into(), nullable: true, ..spec.columns[0].clone() });
        spec.change_rules(2, |it| {
            (it.default, it.is_required) = (default.clone(), default.is_none())
        });
        let declared = Arc::make_mut(&mut spec.declared);
        (declared.tightenings, declared.former_defaults) =
            (is_tightened.into(), vec![Default::default()]);
        let alter = AlterTable {
            id: table.id,
            alterations: 0,
            spec,
            views: Vec::new(),
            only_renames: false,
        };
        story.cluster.ledger(0).transact(Step::AlterTable(alter).into()).await.unwrap();
        for worker in story.wipe(lost) {
            story.cluster.start(worker, MemoryMachine::new(u64::from(worker) + 20)).await;
        }
        seconds(10).await;
        story.cluster.controller(0).give_up("t", 2).await.unwrap();
        for is_duplicate in [false, true] {
            let outcome = story.save(0, batch.clone(), &rows).await;
            let due = (!is_tightened).then_some(is_duplicate).ok_or(Code::Conflict);
            assert_eq!(outcome.map(|it| it.duplicate).map_err(|it| it.code), due);
        }
        if !is_tightened {
            let (fetcher, permit) = (story.cluster.fetcher(1), &mut Permit::default());
            let part = fetcher.fetch_part("t", &batch, Some(lost), None, permit).await.unwrap();
            assert_eq!(part.joined().unwrap().column(2).null_count(), 3);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_retry_does_not_bring_back_the_lost_part_of_a_retracted_batch() {
    let mut story = Story::new().await.settled().await;
    let (batch, rows) = (id("editor", 1), mixed(0));
    story.save(0, batch.clone(), &rows).await.unwrap();
    for worker in story.wipe(story.owner(3, 0)) {
        story.cluster.start(worker, MemoryMachine::new(u64::from(worker) + 20)).await;
    }
    seconds(10).await;
    story.cluster.controller(0).give_up("t", 2).await.unwrap();
    story.cluster.intake(0).retract("t", &batch).await.unwrap();
    assert!(story.save(1, batch.clone(), &rows).await.unwrap().duplicate);
    assert_eq!(story.parts(&batch).await.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn nor_does_it_once_the_retracted_parts_have_expired() {
    let spec = TableSpec { retention: Some(Duration::from_secs(60)), ..spec(&[0, 1]) };
    let mut story = Story::of(Cluster::of(9).await, spec).await.settled().await;
    let (batch, rows) = (id("editor", 1), vec![(12, -30), (3, 60)]);
    story.save(0, batch.clone(), &rows).await.unwrap();
    for worker in story.wipe(story.owner(3, 60)) {
        story.cluster.start(worker, MemoryMachine::new(u64::from(worker) + 20)).await;
    }
    seconds(10).await;
    story.cluster.controller(0).give_up("t", 2).await.unwrap();
    story.cluster.intake(0).retract("t", &batch).await.unwrap();
    seconds(45).await;
    assert!(story.parts(&batch).await.is_empty());
    assert_eq!(story.save(1, batch.clone(), &rows).await.unwrap_err().code, Code::Conflict);
    assert!(story.parts(&batch).await.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_batch_in_parts_is_one_batch_after_its_manifests_were_made_again() {
    for (lost_partitions, is_outlined) in [(1, false), (3, false), (3, true)] {
        let cluster = match is_outlined {
            true => Cluster::outlining(9).await,
            false => Cluster::with_epochs_of(4, 9).await,
        };
        let mut story = Story::of(cluster, spec(&[0, 1])).await.settled().await;
        let (batch, rows) = (id("editor", 1), readings([21, 3, 12], 0));
        let saved = story.save(5, batch.clone(), &rows).await.unwrap();
        for seq in 0..12 {
            story.save(0, id("filler", seq), &mixed(-1)).await.unwrap();
        }
        seconds(10).await;
        let workers =
            Vec::from_iter((0..lost_partitions).flat_map(|it| story.cluster.replicas(it)));
        let disks = Vec::from_iter(workers.iter().map(|&it| story.cluster.kill(it).image()));
        for (worker, mut disk) in workers.into_iter().zip(disks) {
            disk.files.retain(|path, _| !path.starts_with("manifests/"));
            story
                .cluster
                .start(worker, MemoryMachine::new(u64::from(worker) + 20).restart_from(disk))
                .await;
        }
        story.cluster.heal().await;
        for node in [1, 5] {
            let replay = story.save(node, batch.clone(), &rows).await;
            assert_eq!(replay, Ok(Receipt { duplicate: true, ..saved }));
            for &row in &rows {
                let refusal = story.save(node, batch.clone(), &vec![row]).await.unwrap_err();
                assert_eq!(refusal.code, Code::Conflict);
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_meter_that_has_moved_is_handed_over_and_its_past_stays() {
    let story = Story::new().await.settled().await;
    let (old, new) = (story.owner(3, 0), story.owner(10, 0));
    // This worker remembers the old owner, and one meter's clock is years ahead.
    story.save(4, id("a", 1), &vec![(3, 1), (5, 1), (6, 100_000_000)]).await.unwrap();
    story.visit(7, &[3, 6], 2..3).await;
    assert_eq!([1, 12, 13].map(|time| story.owner(3, time)), [old, old, new]);
    story.visit(7, &[3, 6], 13..18).await;
    assert_eq!([story.owner(6, 17), story.owner(6, 100_000_000)], [old, old]);

    story.save(4, id("a", 2), &vec![(5, 18)]).await.unwrap();
    story.save(4, id("a", 3), &vec![(3, 1), (3, 17), (3, 19)]).await.unwrap();
    story.save(0, id("a", 4), &vec![(3, 17)]).await.unwrap();
    assert_eq!(story.fetch(&id("a", 3), Some(new)).await.unwrap(), [(3, 17), (3, 19)]);
    assert_eq!(story.rows_at_their_owners().await, 30 + 3 + 6 * 12 + 5);
}

#[tokio::test(start_paused = true)]
async fn one_wrong_clock_pins_no_meter() {
    const YEAR: i64 = 365 * 86_400;
    for (node, wrong) in [(1, -YEAR), (4, -YEAR), (1, YEAR), (4, YEAR)] {
        let story = Story::new().await.settled().await;
        story.cluster.machine(node).jump_clock(wrong * SECOND);
        story.save(node, id("a", 1), &vec![(3, 1), (6, YEAR / 2)]).await.unwrap();
        story.visit(7, &[3], 2..18).await;
        assert_eq!(story.owner(3, 17), story.owner(10, 0), "node {node} is off by {wrong} s");
    }
}

#[tokio::test(start_paused = true)]
async fn a_meter_that_has_moved_within_its_history_takes_no_part_whichever_producer_comes_first() {
    for (order, node) in [(["a", "b"], 0), (["b", "a"], 0), (["a", "b"], 7), (["b", "a"], 7)] {
        let story = Story::new().await.settled().await;
        for producer in order {
            let (own, times) = if producer == "a" { (0..10, 1..4) } else { (10..20, 4..8) };
            let round =
                |time| readings(own.clone().chain(times.contains(&time).then_some(77)), time);
            story.save(node, id(producer, 1), &(1..8).flat_map(round).collect()).await.unwrap();
        }
        story.save(node, id("a", 2), &readings([0, 77], -100)).await.unwrap();
        story.save(node, id("b", 2), &readings([10, 77], 100)).await.unwrap();
        for batch in [id("a", 1), id("a", 2), id("b", 1), id("b", 2)] {
            assert_eq!(story.parts(&batch).await.len(), 1, "{batch} of {order:?}");
        }
        assert_eq!(story.rows_at_their_owners().await, 30 + 147 + 4);
    }
}

#[tokio::test(start_paused = true)]
async fn the_times_that_a_mover_has_left_open_go_to_whoever_brings_one() {
    let mut story = Story::new().await.settled().await;
    // None of these rows is live.
    story.start -= 3600 * SECOND;
    let round = |time| readings((0..10).chain((3..5).contains(&time).then_some(77)), time);
    story.save(7, id("a", 1), &(1..8).flat_map(round).collect()).await.unwrap();
    seconds(3).await;
    let save = |node, producer, time| {
        let story = &story;
        async move { story.save(node, id(producer, time as u64), &readings([77], time)).await.unwrap() }
    };
    join_all([save(7, "b", 2), save(0, "c", 2), save(4, "b", 5), save(1, "c", 6)]).await;
    assert_eq!(story.owner(77, 3), story.owner(0, 0));
    assert!([2, 5].iter().all(|&time| story.owner(77, time) != story.owner(0, 0)));
    assert_eq!(story.rows_at_their_owners().await, 30 + 72 + 4);
}

#[tokio::test(start_paused = true)]
async fn a_new_meter_gets_its_past_once_it_is_live_so_that_a_late_batch_takes_no_claim() {
    let story = Story::new().await.settled().await.calm();
    let worker = story.cluster.replicas(story.owner(0, 0).0)[0];
    let round = |time| readings((0..10).chain((time > 3).then_some(77)), time);
    story.save(0, id("a", 1), &(1..8).flat_map(round).collect()).await.unwrap();
    seconds(3).await;
    story.save(worker, id("a", 2), &readings([0, 77], 20)).await.unwrap();
    seconds(3).await;
    assert_eq!(story.cost(worker, id("a", 3), &readings([0, 77], -100)).await.0, [0, 0, 0, 1]);
}

#[tokio::test(start_paused = true)]
async fn a_meter_whose_old_owner_is_away_is_taken_over_for_the_very_batch() {
    let mut story = Story::new().await.settled().await;
    let (old, home) = (story.owner(3, 0), story.owner(10, 0));
    story.wipe(old);
    let with = |visitor| [readings(10..20, 5), vec![visitor]].concat();
    let correction = story.save(0, id("b", 1), &with((3, 0))).await;
    assert_eq!(correction.unwrap_err().code, Code::Unavailable);
    story.save(0, id("b", 2), &with((3, 5))).await.unwrap();
    assert_eq!([story.owner(3, 0), story.owner(3, 5)], [old, home]);
}

#[tokio::test(start_paused = true)]
async fn no_meter_is_handed_over_to_a_home_that_takes_no_batches() {
    let mut story = Story::new().await.settled().await;
    let (old, home) = (story.owner(3, 0), story.owner(10, 0));
    for &worker in &story.cluster.replicas(home.0)[..2] {
        story.cluster.kill(worker);
    }
    for time in 1..10 {
        story.save(1, id("b", time as u64), &vec![(3, time)]).await.unwrap();
        seconds(2).await;
    }
    assert_eq!(story.owner(3, 9), old);
}

#[tokio::test(start_paused = true)]
async fn no_new_key_is_dealt_to_a_partition_that_has_just_fallen_silent() {
    for key in [&[0, 1][..], &[0]] {
        let story = Story::of(Cluster::of(9).await, spec(key)).await;
        story.save(0, id("a", 0), &readings(0..30, 0)).await.unwrap();
        for &worker in &story.cluster.replicas(story.owner(0, 0).0)[..2] {
            story.cluster.wires.cut(NodeId(0), NodeId(worker));
        }
        story.save(0, id("a", 1), &readings(30..60, 1)).await.unwrap();
    }
}

async fn with_stuck_resolvers() -> Story {
    let mut cluster = Cluster::of(3).await;
    cluster.store_config.masks_budget_bytes = 1024;
    for worker in 3..6 {
        let machine = cluster.kill(worker);
        // Its resolver is stuck once it has more marks than it may keep in memory.
        machine.panic_on("superseded");
        cluster.start(worker, machine).await;
    }
    let story = Story::of(cluster, spec(&[0, 1])).await;
    for seq in 0..2 {
        story.save(0, id("a", seq), &readings(0..1000, 0)).await.unwrap();
    }
    seconds(5).await;
    story
}

#[tokio::test(start_paused = true)]
async fn producers_of_large_batches_take_turns_at_a_lagging_resolver() {
    let story = &with_stuck_resolvers().await;
    story.save(0, id("a", 2), &readings(0..250_000, 0)).await.unwrap();
    let turns = std::cell::RefCell::new(Vec::new());
    // The later producers take longer to come back after a refusal.
    let send = async |producer: u64| {
        for seq in [producer, producer + 3] {
            let rows = readings(0..66_000, 1 + seq as i64);
            while let Err(refusal) = story.save(0, id("b", seq), &rows).await {
                assert_eq!(refusal.code, Code::Overloaded);
                seconds(2 * producer).await;
            }
            turns.borrow_mut().push(seq / 3);
        }
    };
    tokio::time::timeout(Duration::from_secs(120), join_all((0..3).map(send))).await.unwrap();
    assert_eq!(turns.into_inner(), [0, 0, 0, 1, 1, 1]);
}

#[tokio::test(start_paused = true)]
async fn the_late_part_of_a_restored_batch_waits_for_a_lagging_resolver() {
    let story = with_stuck_resolvers().await;
    let part = |meters: std::ops::Range<u32>| {
        let rows = story.arrow(&readings(meters.clone().map(i64::from), 0));
        let rows = RecordBatch::try_from_iter(["0", "1"].into_iter().zip(rows.columns().to_vec()))
            .unwrap();
        let positions = tallyfold_store::runs::encode(&Vec::from_iter(meters));
        let part = Some(Part { batch_digest: Digest::default(), batch_rows: 70_000, positions });
        KeyedBatch {
            batch: id("b", 0),
            original: None,
            part,
            columns: 2,
            body: stream_of(&rows),
            region: None,
        }
    };
    // These use up the room of large batches, and the next turn beyond it.
    for (seq, rows) in [(2, 250_000), (3, 100_000)] {
        story.save(0, id("a", seq), &readings(0..rows, 0)).await.unwrap();
    }
    let (intake, parts) = (story.cluster.intake(0), [part(0..10), part(10..70_000)]);
    intake.restore_in_order(story.cluster.ledger(0), "t", &parts).await.unwrap();
    assert_eq!(story.parts(&id("b", 0)).await.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_lagging_resolver_has_a_flood_refused_and_lets_a_statement_wait() {
    let story = with_stuck_resolvers().await;
    story.save(0, id("a", 2), &readings(0..10, 0)).await.unwrap();

    // A larger batch takes none of the room of these, which they then use up.
    story.save(0, id("a", 3), &readings(0..70_000, 0)).await.unwrap();
    let rows = readings(0..20_000, 0);
    for seq in 0..13 {
        let began = tokio::time::Instant::now();
        story.save(0, id("c", seq), &rows).await.unwrap();
        assert!(began.elapsed() < Duration::from_secs(2));
    }
    let flood = join_all((0..8).map(|seq| story.save(0, id("b", seq), &rows))).await;
    let refusals = Vec::from_iter(flood.into_iter().filter_map(|it| Some(it.err()?.code)));
    assert!((5..8).contains(&refusals.len()), "{refusals:?}");
    assert!(refusals.iter().all(|&code| code == Code::Overloaded), "{refusals:?}");
    for (seq, meters) in (0..).zip([10, 2000, 2000, 2000]) {
        let began = tokio::time::Instant::now();
        story.save(0, id("live", seq), &readings(0..meters, 1 + seq as i64)).await.unwrap();
        assert!(began.elapsed() < Duration::from_secs(1), "live readings wait for the flood");
    }
    let (table, intake) = (story.table(), story.cluster.intake(0));
    let staged = join_all((0..4).map(|_| intake.stage(&table, story.arrow(&rows)))).await;
    assert!(staged.iter().all(Result::is_ok));
}

#[tokio::test(start_paused = true)]
async fn an_append_beside_a_lagging_resolver_is_refused_and_not_kept_waiting() {
    let story = with_stuck_resolvers().await;
    // These use up the room of large batches, and the next turn beyond it.
    for seq in 2..4 {
        story.save(0, id("a", seq), &readings(0..250_000, seq as i64)).await.unwrap();
    }
    let body = stream_of(&story.arrow(&readings(0..70_000, 0)));
    let began = tokio::time::Instant::now();
    let staged = story.cluster.intake(0).stage_stream(&story.table(), &body).await;
    assert_eq!(staged.err().map(|it| it.code), Some(Code::Overloaded));
    assert!(began.elapsed() < Duration::from_secs(15));
}

#[tokio::test(start_paused = true)]
async fn corrections_move_no_meter() {
    let story = Story::new().await.settled().await;
    story.save(0, id("a", 1), &readings(0..10, 500)).await.unwrap();
    story.visit(7, &[3], 2..20).await;
    assert_eq!(story.owner(3, 1000), story.owner(3, 0));
}

#[tokio::test(start_paused = true)]
async fn a_transaction_follows_a_hand_over_and_keeps_the_order_of_its_batches() {
    let story = Story::new().await.settled().await;
    let (table, intake) = (story.table(), story.cluster.intake(0));
    let mut staged = Vec::new();
    for rows in [vec![(3, 50), (21, 50)], vec![(21, 50)]] {
        staged.push(Arc::new(intake.stage(&table, story.arrow(&rows)).await.unwrap()));
    }
    story.visit(7, &[3], 2..8).await;
    let commit = async |staged: &[Arc<tallyfold_ingest::StagedBatch>]| {
        let commits = staged.iter().flat_map(|it| it.commits().cloned()).collect();
        let steps =
            Transaction::from(Step::Insert { id: table.id, name: "t".into(), tightenings: 0 });
        story.cluster.ledger(0).transact_with(steps, Staged { commits, ..Staged::default() }).await
    };
    assert_eq!(commit(&staged).await.unwrap_err().code, Code::SerializationFailure);
    assert!(intake.restage(&mut staged).await.unwrap());
    assert!(staged.iter().flat_map(|it| it.commits()).is_sorted_by_key(|commit| commit.attempt));
    commit(&staged).await.unwrap();
    assert_eq!(story.rows_at_their_owners().await, 30 + 6 * 11 + 3);
}

#[tokio::test(start_paused = true)]
async fn keys_without_a_time_are_spread_by_a_bounded_number_of_claims() {
    let story = Story::of(Cluster::of(9).await, spec(&[0])).await;
    story.save(3, id("a", 0), &readings(0..20_000, 0)).await.unwrap();
    let before = story.cluster.ledger(0).newest().await.unwrap();
    let saved = story.save(4, id("b", 0), &readings(15_000..35_000, 9)).await.unwrap();
    assert!(saved.snapshot.0 - before.0 <= 3, "only a lease, a home or the like come between");
    let sizes = BTreeMap::from_iter(
        story.parts(&id("b", 0)).await.into_iter().map(|(id, it)| (id, it.rows)),
    );
    assert!(sizes.len() == 3 && sizes.values().all(|&rows| rows > 6000), "{sizes:?}");
    assert_eq!(story.rows_at_their_owners().await, 40_000);
}

#[tokio::test(start_paused = true)]
async fn rows_expire_by_their_own_times_and_those_that_have_are_not_saved() {
    let spec = TableSpec { retention: Some(Duration::from_secs(20)), ..spec(&[0, 1]) };
    let story = Story::of(Cluster::of(9).await, spec).await;
    let (batch, rows) = (id("a", 0), vec![(1, -100), (1, 0), (2, -50), (2, 60)]);
    let saved = story.save(3, batch.clone(), &rows).await.unwrap();
    assert_eq!((saved.rows, saved.expired_rows), (4, 2));
    let staged = story.cluster.intake(0).stage(&story.table(), story.arrow(&rows)).await;
    assert_eq!(staged.err().map(|error| error.code), Some(Code::Expired));
    assert_eq!(story.fetch(&batch, None).await.unwrap(), [(1, 0), (2, 60)]);
    assert_eq!(story.save(0, id("a", 1), &vec![(1, -100)]).await.unwrap_err().code, Code::Expired);

    seconds(30).await;
    assert_eq!(story.fetch(&batch, None).await.unwrap(), [(2, 60)]);
    let lost = story.cluster.ledger(0).lost(story.table().id, Span::through(saved.snapshot));
    assert_eq!(lost.unwrap().len(), 1, "that snapshot had a row which has expired");
    let replay = story.save(1, batch, &rows).await;
    assert_eq!(replay, Ok(Receipt { duplicate: true, expired_rows: 3, ..saved }));
}

#[tokio::test(start_paused = true)]
async fn an_erasure_releases_the_claims_of_the_keys_that_it_has_taken() {
    let story = Story::erasing().await;
    story.save(4, id("a", 1), &readings([77, 3], 1)).await.unwrap();
    let table = story.table();
    let keys = RowKeys::of(&table, &story.arrow(&readings([77, 3], 1))).unwrap().fingerprints;
    let traces = || {
        let trace = &postcard::to_stdvec(&(keys[0].0 as u32 & 0xfff_ffff)).unwrap()[..];
        let files = (0..3).flat_map(|gateway| story.cluster.machine(gateway).image().files);
        // A log has the whole fingerprint and a page its low bits, which begin alike but for one bit.
        let has_trace = |bytes: &[u8]| {
            bytes.windows(4).any(|it| it[..3] == trace[..3] && it[3] & 127 == trace[3])
        };
        files.filter(|(path, bytes)| path.starts_with("ledger") && has_trace(bytes)).count()
    };
    assert!(traces() >= 3);

    story.erase(&id("a", 1)).await;
    let owners = story.cluster.ledger(0).owners(table.id, &keys).unwrap();
    assert_eq!(owners, [None, Some(Owners::only(story.owner(0, 0)))]);
    assert_eq!(traces(), 0);

    // The worker still remembers the old owner.
    story.save(0, id("b", 1), &readings([77], 1)).await.unwrap();
    story.save(4, id("a", 2), &readings([77, 3], 1)).await.unwrap();
    assert_eq!(story.owner(77, 1), story.owner(10, 0));
}

#[tokio::test(start_paused = true)]
async fn claims_outlast_a_power_cut_and_reach_a_replica_that_has_lost_its_disk() {
    let mut story = Story::new().await.settled().await;
    story.visit(7, &[3], 2..8).await;
    let owners = |story: &Story| {
        [(3, 0), (3, 17), (12, 7), (25, 0)].map(|(meter, at)| story.owner(meter, at))
    };
    let before = owners(&story);
    for is_wiped in [false, true] {
        let machine = story.cluster.kill(0);
        story.cluster.start(0, if is_wiped { MemoryMachine::new(99) } else { machine }).await;
        story.cluster.heal().await;
        story.cluster.ledger(0).newest().await.unwrap();
        assert_eq!(owners(&story), before);
    }
}

#[tokio::test(start_paused = true)]
async fn a_given_up_batch_is_saved_again_unless_that_would_undo_a_correction() {
    let mut story = Story::new().await.settled().await;
    let lost = [readings(0..5, 1), readings(3..8, 1), readings(0..10, 2), mixed(3)];
    for (seq, rows) in (1..).zip(&lost) {
        story.save(0, id("a", seq), rows).await.unwrap();
    }
    for worker in story.wipe(story.owner(3, 0)) {
        story.cluster.start(worker, MemoryMachine::new(u64::from(worker) + 20)).await;
    }
    seconds(10).await;
    story.save(0, id("editor", 1), &vec![(9, 1), (7, 2), (4, 3)]).await.unwrap();
    story.cluster.controller(0).give_up("t", 5).await.unwrap();
    seconds(3).await;

    // The first two share keys only with each other.
    for is_replay in [false, true] {
        for (seq, rows) in (1..).zip(&lost[..2]) {
            assert_eq!(story.save(8, id("a", seq), rows).await.unwrap().duplicate, is_replay);
        }
    }
    for (seq, rows) in (3..).zip(&lost[2..]) {
        for node in [0, 8] {
            let refusal = story.save(node, id("a", seq), rows).await.unwrap_err();
            assert!(
                refusal.code == Code::Conflict && refusal.message.contains("editor"),
                "{refusal}"
            );
        }
    }

    // A restored table could place the last batch by its other parts, but not the very first.
    let (ledger, table) = (story.cluster.ledger(0), story.table().id);
    ledger.keep_taken(table, ledger.identities_kept_taken(table).await.unwrap()).await.unwrap();
    for (seq, rows, reason) in [(0, &readings(0..10, 0), "stays taken"), (4, &lost[3], "editor")] {
        let refusal = story.save(0, id("a", seq), rows).await.unwrap_err();
        assert!(refusal.message.contains(reason), "{refusal}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_batch_is_no_duplicate_while_a_part_stays_lost_of_which_no_record_is_left() {
    let cluster = Cluster::with_epochs_of(4, 9).await;
    let mut story = Story::of(cluster, spec(&[0, 1])).await.settled().await;
    let (batch, rows) = (id("editor", 1), readings([21, 3, 12], 0));
    story.save(0, batch.clone(), &rows).await.unwrap();
    for seq in 0..12 {
        story.save(0, id("filler", seq), &mixed(-1)).await.unwrap();
    }
    seconds(10).await;
    for worker in story.wipe(story.owner(3, 0)) {
        story.cluster.start(worker, MemoryMachine::new(u64::from(worker) + 20)).await;
    }
    seconds(10).await;
    let (controller, ledger) = (story.cluster.controller(0), story.cluster.ledger(0));
    let (table, lost) = controller.lost("t").await.unwrap();
    controller.give_up("t", lost[0].loss.amount(table.watermark).batches).await.unwrap();
    let kept = ledger.identities_kept_taken(table.id).await.unwrap();
    ledger.keep_taken(table.id, kept).await.unwrap();
    seconds(3).await;
    let refusal = story.save(0, batch, &rows).await.unwrap_err();
    assert!(refusal.message.contains("stays taken"), "{refusal}");
}

#[tokio::test(start_paused = true)]
async fn a_worker_keeps_no_claim_that_the_ledger_has_forgotten() {
    for lasted_ms in (20..400).step_by(20) {
        let mut story = Story::of(Cluster::of(3).await, spec(&[0, 1])).await;
        story.save(3, id("a", 0), &readings([1], 0)).await.unwrap();
        seconds(5).await;
        let disks = [0, 1, 2].map(|voter| story.cluster.machine(voter).image());
        let slow_disks = |story: &Story, seconds| {
            (4..6).for_each(|it| story.cluster.machine(it).slow_disk(Duration::from_secs(seconds)));
        };
        slow_disks(&story, 1);
        let rows = readings([7], 0);
        let saving = story.save(3, id("a", 1), &rows);
        tokio::time::timeout(Duration::from_millis(lasted_ms), saving).await.unwrap_err();
        let machines = [0, 1, 2].map(|voter| story.cluster.kill(voter));
        slow_disks(&story, 0);
        for ((voter, machine), disk) in (0..).zip(machines).zip(disks) {
            story.cluster.start(voter, machine.restart_from(disk)).await;
        }
        seconds(20).await;
        match story.cluster.ledger(0).newest().await {
            Err(stop) => assert!(stop.message.contains("has forgotten"), "{stop}"),
            Ok(_) => {
                story.save(3, id("a", 1), &rows).await.unwrap();
                assert_eq!(story.rows_at_their_owners().await, 2);
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn replicas_that_are_behind_with_corrections_say_so_and_slow_producers_down() {
    let mut cluster = Cluster::of(3).await;
    cluster.store_config.masks_budget_bytes = 1 << 10;
    for worker in 3..6 {
        let machine = cluster.kill(worker);
        cluster.start(worker, machine).await;
    }
    let story = Story::of(cluster, spec(&[0, 1])).await;
    let spills_take = |seconds| {
        let delay =
            move |path: &str| Duration::from_secs(seconds) * path.contains("superseded").into();
        (3..6).for_each(|worker| story.cluster.machine(worker).slow_syncs(delay));
    };
    let time_to_save = async |seq, rows| {
        let began = tokio::time::Instant::now();
        story.save(0, id("a", seq), &rows).await.unwrap();
        began.elapsed().as_millis()
    };
    story.cluster.heal().await;
    spills_take(30);
    for seq in 0..2 {
        time_to_save(seq, readings(0..2, 0)).await;
    }
    seconds(8).await;
    let status = story.cluster.status(0).await;
    assert!(!status.healthy && status.problems[0].contains("corrections"), "{status:?}");
    assert!(time_to_save(2, readings(0..5000, 1)).await >= 1000);
    spills_take(0);
    seconds(200).await;
    story.cluster.heal().await;
    assert!(time_to_save(3, readings(0..5000, 2)).await < 1000);
}

#[tokio::test(start_paused = true)]
async fn a_resent_batch_is_a_duplicate_without_a_search_for_rivals() {
    let mut story = Story::new().await.settled().await;
    let (batch, rows) = (id("a", 0), readings(0..10, 0));
    for worker in story.wipe(story.owner(3, 0)) {
        story.cluster.start(worker, MemoryMachine::new(u64::from(worker) + 20)).await;
    }
    seconds(10).await;
    story.cluster.controller(0).give_up("t", 1).await.unwrap();
    seconds(3).await;
    let replace = || story.save_with(0, batch.clone(), Some(Clause::Replaces(id("b", 0))), &rows);
    let saved = replace().await.unwrap();
    // After an erasure, a replay makes no copy.
    let removals = story.cluster.ledger(0).removals(story.table().id);
    for step in [ErasureStep::Schedule(0), ErasureStep::Begin(saved.snapshot)] {
        removals.erase(step).await.unwrap();
    }
    assert!(replace().await.unwrap().duplicate);
}

#[tokio::test(start_paused = true)]
async fn a_producers_states_are_saved_again_in_their_order_though_their_names_are_lost() {
    let mut story = Story::of(Cluster::with_epochs_of(8, 3).await, spec(&[0, 1])).await;
    let rows = readings([7], 0);
    for seq in 0..20 {
        story.save(0, id("a", seq), &rows).await.unwrap();
    }
    seconds(10).await;
    for worker in story.wipe(story.owner(7, 0)) {
        story.cluster.start(worker, MemoryMachine::new(u64::from(worker) + 20)).await;
    }
    seconds(10).await;
    story.cluster.controller(0).give_up("t", 20).await.unwrap();
    story.cluster.heal().await;
    for seq in 1..20 {
        assert!(!story.save(0, id("a", seq), &rows).await.unwrap().duplicate);
    }
    assert_eq!(story.save(0, id("a", 0), &rows).await.unwrap_err().code, Code::Conflict);
}
