//! Times the resolver of one keyed shard of the full scale: 100 collectors of 2,000 meters, and an editor.
//!
//! `cargo run --release -p tallyfold-store --example corrections [-- MINUTES OF STORED ROWS]`
//!
//! The shard has six hours of half-hourly history, and then so many minutes of readings with 2% corrections.
//! Caches are emptied before each timed batch, as they are on a machine that runs hundreds of nodes.

#[path = "../tests/store/readings.rs"]
mod readings;

use std::{
    error::Error,
    hint::black_box,
    ops::Range,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use arrow::array::*;
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tallyfold_codec::{Writer, digest};
use tallyfold_host::{Host, LocalMachine};
use tallyfold_model::*;
use tallyfold_store::{Store, StoreConfig};

type Outcome<T = ()> = Result<T, Box<dyn Error>>;

const SHARD: Shard = Shard { table: TableId(1), partition: PartitionId(0) };
const COLLECTORS: usize = 100;
const METERS_EACH: usize = 2000;
const HISTORY_ROUNDS: usize = 12;
const ROUNDS_AN_HOUR: usize = 180;
const TARIFFS: [&str; 5] = ["standard", "night", "solar", "business", "social"];
const EVICTING_BYTES: usize = 64 << 20;

fn table() -> TableSpec {
    let key = PrimaryKey { name: "key".into(), columns: vec![0, 4], version_column: None };
    TableSpec { primary_key: Some(key), ..readings::table() }
}

/// When a meter is read in a round, in microseconds.
fn time_of(meter: usize, round: usize) -> i64 {
    let seconds = match round.checked_sub(HISTORY_ROUNDS) {
        None => round * 1800,
        Some(live) => HISTORY_ROUNDS * 1800 + live * 20 + meter / METERS_EACH / 5,
    };
    seconds as i64 * 1_000_000
}

struct Rig {
    host: Host,
    store: Store,
    chance: SmallRng,
    /// How many batches and rounds there have been.
    batches: u64,
    rounds: usize,
    evicting: Vec<u8>,
}

impl Rig {
    async fn open(folder: &Path, (batches, rounds): (u64, usize)) -> Outcome<Self> {
        let host = Host::new(LocalMachine::new(folder, 1, 2 << 20)?);
        let config = StoreConfig { masks_budget_bytes: 256 << 20, ..StoreConfig::default() };
        let (store, table) = (Store::open(host.clone(), config).await?, table());
        let table = Arc::new(Table::new(SHARD.table, Snapshot::EMPTY, table));
        store.verify_by(Box::new(move |_| Some(table.clone())));
        let (chance, evicting) = (SmallRng::seed_from_u64(batches), vec![1; EVICTING_BYTES]);
        Ok(Self { host, store, chance, batches, rounds, evicting })
    }

    /// Half of them are of the last hour, and the others of any time.
    fn corrections(&mut self, meters: Range<usize>, count: usize) -> Vec<(usize, usize)> {
        let recent = self.rounds.saturating_sub(ROUNDS_AN_HOUR).max(HISTORY_ROUNDS - 2);
        let pick = |nth: usize| {
            let rounds = if nth.is_multiple_of(2) { recent..self.rounds } else { 0..self.rounds };
            (self.chance.random_range(meters.clone()), self.chance.random_range(rounds))
        };
        (0..count).map(pick).collect()
    }

    /// A collector's readings of some rounds, of which 2% are missing.
    fn readings(&mut self, collector: usize, rounds: Range<usize>) -> Vec<(usize, usize)> {
        let meters = collector * METERS_EACH..(collector + 1) * METERS_EACH;
        let all = rounds.flat_map(|round| meters.clone().map(move |meter| (meter, round)));
        all.filter(|_| self.chance.random_range(0..50) > 0).collect()
    }

    /// Commits readings of some meters in some rounds, and gives how long they took to be resolved.
    async fn save(
        &mut self,
        producer: usize,
        rows: &[(usize, usize)],
        is_timed: bool,
    ) -> Outcome<Duration> {
        let meters = || rows.iter().map(|row| row.0);
        let kwh = meters().map(|meter| self.chance.random_range(0..200 + meter as i128 % 900));
        let kwh = Decimal128Array::from_iter_values(kwh).with_precision_and_scale(12, 3)?;
        let columns: Vec<ArrayRef> = vec![
            Arc::new(Int64Array::from_iter_values(
                meters().map(|it| (it as i64).pow(2) * 7 % 39_999_983),
            )),
            Arc::new(StringArray::new_repeated("d00", rows.len())),
            Arc::new(Int32Array::from_iter_values(meters().map(|it| it as i32 / 800))),
            Arc::new(StringArray::from_iter_values(meters().map(|it| TARIFFS[it * it % 1009 % 5]))),
            Arc::new(TimestampMicrosecondArray::from_iter_values(
                rows.iter().map(|it| time_of(it.0, it.1)),
            )),
            Arc::new(kwh),
        ];
        let (rows, mut copy) =
            (RecordBatch::try_new(table().arrow_schema(), columns)?, Writer::for_scans());
        copy.rows(&rows)?;
        self.batches += 1;
        let entry = Entry {
            batch: BatchId { producer: format!("c{producer}"), seq: self.batches },
            snapshot: Snapshot(self.batches),
            attempt: Attempt { writer: WriterId(1), serial: self.batches },
            digest: digest(&rows),
            rows: rows.num_rows() as u32,
            zone_map: ZoneMap::of(&table(), &rows),
            part: None,
        };
        let copy = tallyfold_store::BatchCopy::whole(copy.into_bytes().into());
        let hash = tallyfold_store::CopyHash::of(&copy.bytes);
        self.store.put_verified(SHARD, entry.attempt, entry.digest, copy, Some(hash)).await?;
        if is_timed {
            black_box(self.evicting.iter().step_by(64).map(|&it| u64::from(it)).sum::<u64>());
        }
        let (began, snapshot) = (Instant::now(), entry.snapshot);
        self.store.follow(SHARD, Span::only(snapshot), &[entry])?;
        self.store.reader(SHARD, snapshot, self.batches).await?;
        Ok(began.elapsed())
    }

    /// A batch of each collector with so many corrections, and the editor's. Gives the microseconds of each kind.
    async fn round(
        &mut self,
        (each, edited): (usize, usize),
        is_timed: bool,
    ) -> Outcome<(f64, f64)> {
        let mut spent = Duration::ZERO;
        for collector in 0..COLLECTORS {
            let mut rows = self.readings(collector, self.rounds..self.rounds + 1);
            rows.extend(
                self.corrections(collector * METERS_EACH..(collector + 1) * METERS_EACH, each),
            );
            spent += self.save(collector, &rows, is_timed).await?;
        }
        self.rounds += 1;
        let rows = self.corrections(0..COLLECTORS * METERS_EACH, edited.max(1));
        let editing = self.save(COLLECTORS, &rows, is_timed).await?;
        Ok((spent.as_secs_f64() * 1e6 / COLLECTORS as f64, editing.as_secs_f64() * 1e6))
    }

    async fn measure(&mut self, name: &str) -> Outcome {
        println!("{name}");
        let (plain, _) = self.round((0, 0), true).await?;
        println!("  a batch without corrections: {plain:.0} µs");
        for (each, edited) in [(30, 1000), (30, 1000), (30, 1000), (600, 200_000)] {
            let (batch, editing) = self.round((each, edited), true).await?;
            let (of_each, of_edited) = ((batch - plain) / each as f64, editing / edited as f64);
            println!(
                "  µs a correction: {of_each:.1} with {each} in a collector's batch, {of_edited:.1} with {edited} in the editor's"
            );
        }
        Ok(())
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Outcome {
    let minutes: usize = std::env::args().nth(1).map_or(Ok(2), |it| it.parse())?;
    let folder = tempfile::tempdir()?;
    let mut rig = Rig::open(folder.path(), (0, HISTORY_ROUNDS)).await?;
    for collector in 0..COLLECTORS {
        let rows = rig.readings(collector, 0..HISTORY_ROUNDS);
        rig.save(collector, &rows, false).await?;
    }
    tokio::time::sleep(Duration::from_secs(4)).await;
    for _ in 0..3 * minutes {
        rig.round((30, 1000), false).await?;
    }
    rig.measure("as it runs").await?;

    tokio::time::sleep(Duration::from_secs(4)).await;
    rig.host.stop();
    let mut rig = Rig::open(folder.path(), (rig.batches, rig.rounds)).await?;
    rig.round((0, 0), false).await?;
    rig.measure("after a restart").await
}
