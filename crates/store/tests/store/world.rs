//! A store, and all that surrounds one: a ledger, a gateway, and a peer that has every batch.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use arrow::{
    array::{AsArray, Int64Array, RecordBatch, StringArray, TimestampMicrosecondArray},
    datatypes::Int64Type,
};
use bytes::Bytes;
use futures::future::join_all;
use tallyfold_codec::{Writer, digest};
use tallyfold_host::{Disk, Host, Machine, MemoryMachine};
use tallyfold_model::*;
use tallyfold_store::{Scan, ShardReader, Status, Store, StoreConfig, Wanted};

pub const SHARD: Shard = Shard { table: TableId(3), partition: PartitionId(7) };
pub const ROWS: u64 = 5;

pub fn tiny() -> StoreConfig {
    StoreConfig {
        segment_batches: 4,
        merge_fan_in: 4,
        block_rows: ROWS as usize,
        log_slack_bytes: 200,
        shipping_chunk_bytes: 200,
        keeps_parity: false,
        ..StoreConfig::default()
    }
}

/// The sizes of a store, and what it is given.
#[derive(Clone, Copy)]
pub struct Setup {
    block_rows: u64,
    tile_rows: u64,
    copy: fn(u64) -> Copy,
    keeps_parity: bool,
}

/// Each batch lies in its segment as the copy that it was.
pub const APART: Setup =
    Setup { block_rows: ROWS, tile_rows: ROWS, copy: Copy::new, keeps_parity: false };
/// Blocks of up to eight batches that share their series, with a tile for each.
pub const PAGED: Setup =
    Setup { block_rows: 8 * ROWS, tile_rows: ROWS, copy: Copy::repeating, ..APART };
/// As that, with many batches to a tile.
pub const CROWDED: Setup = Setup { block_rows: 200 * ROWS, tile_rows: 12 * ROWS, ..PAGED };

/// As that, with one text so long that a tile is read in several slices.
pub const WORDY: Setup = Setup { block_rows: 1 << 20, copy: Copy::wordy, ..CROWDED };

/// Tiles so large that they store totals, of ids so uneven that the totals take some space.
pub const TOTALLED: Setup = Setup { tile_rows: 200 * ROWS, copy: Copy::uneven, ..CROWDED };

pub fn table() -> TableSpec {
    let column =
        |name: &str, column_type| Column { name: name.into(), column_type, nullable: true };
    TableSpec {
        name: "readings".into(),
        columns: vec![
            column("id", ColumnType::BigInt),
            column("district", ColumnType::Text),
            column("ts", ColumnType::Timestamp),
        ],
        time_column: Some(2),
        cluster_by: Some(1),
        retention: None,
        placement: Placement::Packed,
        primary_key: None,
        expiry: Default::default(),
        declared: Default::default(),
    }
}

/// Opens a store as a worker has it, whose ledger tells it the table.
pub async fn open_store(host: Host, config: StoreConfig, table: TableSpec) -> Store {
    let store = Store::open(host, config).await.unwrap();
    declare(&store, table);
    store
}

pub fn declare(store: &Store, table: TableSpec) {
    let table = Arc::new(Table::new(SHARD.table, Snapshot::EMPTY, table));
    store.verify_by(Box::new(move |_| Some(table.clone())));
}

/// One attempt at a batch. No two rows anywhere have the same id.
#[derive(Clone)]
pub struct Copy {
    pub entry: Entry,
    pub bytes: Bytes,
}

impl Copy {
    /// Its time is its serial, and its district that modulo three.
    pub fn new(serial: u64) -> Self {
        Self::with(serial, StringArray::new_repeated(format!("d{}", serial % 3), ROWS as usize))
    }

    /// Each row has a district of its own, the same as in its producer's other batches.
    fn repeating(serial: u64) -> Self {
        let districts = (0..ROWS).map(|row| format!("d{}{row}", serial % 2));
        Self::with(serial, StringArray::from_iter_values(districts))
    }

    /// As that, but its ids are not those of [`ids`].
    fn uneven(serial: u64) -> Self {
        let districts = (0..ROWS).map(|row| format!("d{}{row}", serial % 2));
        let ids = ids([serial]).into_iter().map(|id| id.pow(7) % 1009);
        Self::of(serial, ids.collect(), StringArray::from_iter_values(districts))
    }

    fn wordy(serial: u64) -> Self {
        let length = |row| if serial + row == 0 { 4 << 20 } else { 1 };
        Self::with(
            serial,
            StringArray::from_iter_values((0..ROWS).map(|row| "d".repeat(length(row)))),
        )
    }

    fn with(serial: u64, districts: StringArray) -> Self {
        Self::of(serial, ids([serial]), districts)
    }

    fn of(serial: u64, ids: Vec<i64>, districts: StringArray) -> Self {
        let count = ROWS as usize;
        let rows = RecordBatch::try_new(
            table().arrow_schema(),
            vec![
                Arc::new(Int64Array::from(ids)),
                Arc::new(districts),
                Arc::new(TimestampMicrosecondArray::from(vec![serial as i64; count])),
            ],
        );
        let (rows, mut writer) = (rows.unwrap(), Writer::new());
        writer.rows(&rows).unwrap();
        let entry = Entry {
            batch: BatchId { producer: format!("c{}", serial % 2), seq: serial },
            snapshot: Snapshot::EMPTY,
            attempt: Attempt { writer: WriterId(1), serial },
            digest: digest(&rows),
            rows: ROWS as u32,
            zone_map: ZoneMap::of(&table(), &rows),
            part: None,
        };
        Self { entry, bytes: writer.into_bytes().into() }
    }

    pub async fn put(&self, store: &Store) -> Result<()> {
        store.put(SHARD, self.entry.attempt, self.entry.digest, self.bytes.clone()).await
    }
}

pub fn ids(serials: impl IntoIterator<Item = u64>) -> Vec<i64> {
    serials.into_iter().flat_map(|s| s * ROWS..(s + 1) * ROWS).map(|id| id as i64).collect()
}

pub fn everything(span: Span) -> Scan {
    Scan { span, times: None, keys: KeySet::Any, columns: vec![0] }
}

pub fn scanned(reader: &ShardReader, scan: Scan) -> Result<Vec<i64>> {
    let mut ids = Vec::new();
    for rows in reader.scan(scan, &table().arrow_schema()) {
        ids.extend(rows?.column(0).as_primitive::<Int64Type>().values());
    }
    ids.sort_unstable();
    Ok(ids)
}

/// Long enough for all maintenance that can be done.
pub async fn rest() {
    tokio::time::sleep(Duration::from_secs(5)).await;
}

pub struct World {
    pub setup: Setup,
    pub machine: MemoryMachine,
    host: Host,
    pub store: Store,
    pub committed: Vec<Copy>,
    /// Acknowledged, and neither committed nor fenced.
    pub pending: Vec<Copy>,
    /// The serials that the store has acknowledged.
    pub acknowledged: BTreeSet<u64>,
    pub newest: Snapshot,
    pub watermark: RetentionWatermark,
    /// The snapshots of the committed batches that have expired.
    expired: Vec<Snapshot>,
    serials: u64,
}

impl World {
    pub async fn new(seed: u64) -> Self {
        Self::of(APART.with_parity(), seed).await
    }

    pub async fn of(setup: Setup, seed: u64) -> Self {
        let machine = MemoryMachine::new(seed);
        let host = Host::new(machine.clone());
        let store = setup.open(&host).await;
        let (committed, pending, acknowledged) = Default::default();
        Self {
            setup,
            machine,
            host,
            store,
            committed,
            pending,
            acknowledged,
            newest: Snapshot(0),
            watermark: RetentionWatermark::NONE,
            expired: Vec::new(),
            serials: 0,
        }
    }

    pub async fn begin_incarnation(&mut self, machine: MemoryMachine) {
        self.host.stop();
        self.host = Host::new(machine.clone());
        self.machine = machine;
        self.store = self.setup.open(&self.host).await;
    }

    pub fn draw(&self, below: u64) -> u64 {
        self.machine.random() % below
    }

    pub fn status(&self) -> Status {
        self.store.status(SHARD).unwrap()
    }

    pub fn files(&self, suffix: &str) -> Vec<String> {
        let paths = self.machine.image().files.into_keys();
        paths.filter(|path| path.ends_with(suffix) && !path.contains("/format.log")).collect()
    }

    /// Damages a copy wherever it lies in the files of one kind.
    pub fn spoil(&self, copy: &Copy, suffix: &str) {
        for path in self.files(suffix) {
            let bytes = self.machine.read(&path).unwrap();
            if let Some(at) = bytes.windows(copy.bytes.len()).position(|bytes| bytes == copy.bytes)
            {
                let file = self.machine.open(&path).unwrap();
                file.write_at(at as u64, &[0xff]).and_then(|()| file.sync()).unwrap();
            }
        }
    }

    /// Sends so many new copies at once. They are pending whether or not this store took them.
    pub async fn send(&mut self, count: u64) -> Vec<Result<()>> {
        let copies: Vec<_> = (self.serials..self.serials + count).map(self.setup.copy).collect();
        self.serials += count;
        let outcomes = join_all(copies.iter().map(|copy| copy.put(&self.store))).await;
        let saved = copies.iter().zip(&outcomes).filter(|(_, outcome)| outcome.is_ok());
        self.acknowledged.extend(saved.map(|(copy, _)| copy.entry.attempt.serial));
        self.pending.extend(copies);
        outcomes
    }

    /// Commits so many batches, each in its own snapshot, of which the store gets no copy and no news.
    pub fn miss(&mut self, count: u64) {
        for serial in self.serials..self.serials + count {
            self.pending.push((self.setup.copy)(serial));
            self.commit();
        }
        self.serials += count;
    }

    /// Commits all that is pending in one snapshot, without telling the store.
    pub fn commit(&mut self) {
        self.newest.0 += 2;
        self.pending.iter_mut().for_each(|copy| copy.entry.snapshot = self.newest);
        self.committed.append(&mut self.pending);
    }

    /// Fences every attempt so far, and tells the store that but nothing else.
    pub fn fence(&mut self) {
        self.pending.clear();
        self.newest.0 += 1;
        self.store.collect(self.newest, |_| true);
    }

    /// Raises the watermark, without telling the store.
    pub fn expire(&mut self, watermark: i64) {
        self.watermark = self.watermark.max(RetentionWatermark(watermark));
        let is_live = |copy: &Copy| !self.watermark.is_above(copy.entry.zone_map.times);
        let expired = self.committed.extract_if(.., |copy| !is_live(copy));
        self.expired.extend(expired.map(|copy| copy.entry.snapshot));
        self.pending.retain(is_live);
    }

    pub fn feed(&self) {
        self.store.expire(SHARD, self.watermark);
        let span = Span { after: self.store.cursor(SHARD), through: self.newest };
        let entries = self.committed.iter().map(|copy| copy.entry.clone());
        let entries: Vec<_> = entries.filter(|entry| span.contains(entry.snapshot)).collect();
        self.store.follow(SHARD, span, &entries).unwrap();
    }

    /// Saves so many batches, each in its own snapshot.
    pub async fn save(&mut self, count: u64) {
        for _ in 0..count {
            self.send(1).await;
            self.commit();
            self.feed();
        }
    }

    /// Does one of the things that happen to a busy store.
    pub async fn step(&mut self) {
        match self.draw(12) {
            0..4 => drop(self.send(1 + self.draw(3)).await),
            4..7 => self.commit(),
            7 => self.fence(),
            8 => {
                self.feed();
                self.fence();
                self.feed();
                self.store.collect(self.newest, |_| true);
            }
            9 => self.repair().await,
            10 => {
                let late = self.committed.get(self.draw(20) as usize).cloned();
                join_all(late.iter().map(|copy| copy.put(&self.store))).await;
            }
            _ => {
                self.feed();
                tokio::time::sleep(Duration::from_millis(990 + self.draw(20))).await;
            }
        }
    }

    pub async fn repair(&mut self) {
        self.feed();
        for wanted in self.store.lacking(SHARD, None, usize::MAX) {
            if (self.setup.copy)(wanted.attempt.serial).put(&self.store).await.is_ok() {
                self.acknowledged.insert(wanted.attempt.serial);
            }
        }
    }

    pub async fn scrub(&self) {
        while !self.store.scrub().await.round_ended {}
    }

    /// The acknowledged copies, committed or pending, that a peer could not fetch from the store.
    pub async fn lost(&self) -> Vec<u64> {
        let copies = self.committed.iter().chain(&self.pending);
        let copies = copies.filter(|copy| self.acknowledged.contains(&copy.entry.attempt.serial));
        let wanted = copies.clone().map(|copy| Wanted::from(&copy.entry)).collect();
        let found = self.store.read(SHARD, wanted, usize::MAX).await;
        assert_eq!(found.len(), copies.clone().count());
        let lost = copies.zip(found).filter(|(copy, found)| {
            assert!(found.as_ref().is_none_or(|found| found.bytes == copy.bytes), "wrong bytes");
            found.is_none()
        });
        lost.map(|(copy, _)| copy.entry.attempt.serial).collect()
    }

    pub fn expected(&self, span: Span) -> Vec<i64> {
        let entries = self.committed.iter().map(|copy| &copy.entry);
        ids(entries.filter(|entry| span.contains(entry.snapshot)).map(|e| e.attempt.serial))
    }

    /// Whatever the store claims to hold, a scan gives exactly that or an error.
    pub async fn check_claims(&self) -> Result<()> {
        let Ok(reader) = self.store.local_reader(SHARD) else { return Ok(()) };
        let Status { cursor, batches: reported, .. } = self.status();
        let batches = self.store.count(SHARD, cursor).await?;
        // The status reads no list, so it may also count the expired batches of a segment.
        assert!((batches..=batches + self.expired.len() as u64).contains(&reported));
        assert_eq!(batches * ROWS, self.expected(Span::through(cursor)).len() as u64);
        let through = reader.through();
        let commits = self.committed.iter().map(|copy| copy.entry.snapshot);
        let last_commit = commits.filter(|&at| at <= through).max().unwrap_or_default();
        let changed = reader.changed();
        assert!((last_commit..=through).contains(&changed));
        let may_end_within_a_segment = changed == through && through < cursor;
        assert!(
            changed == last_commit || may_end_within_a_segment || self.expired.contains(&changed)
        );
        let part = Span { after: Snapshot(self.draw(through.0 + 1)), through };
        for span in [part, Span::through(through)] {
            assert_eq!(scanned(&reader, everything(span))?, self.expected(span));
        }
        Ok(())
    }

    /// With a sound disk and a peer, the store must become whole, tidy and durable by itself.
    pub async fn check_recovers(&mut self) {
        self.scrub().await;
        self.fence();
        self.repair().await;
        self.store.collect(self.newest, |_| true);
        rest().await;
        let status = self.status();
        assert_eq!((status.followed, status.lacking, status.uncommitted), (self.newest, 0, 0));
        self.store.reader(SHARD, self.newest, self.committed.len() as u64).await.unwrap();
        self.check_claims().await.unwrap();
        assert_eq!(self.files(".draft"), [""; 0]);
        let size = |path: &String| self.machine.open(path).unwrap().size().unwrap();
        let parity = self.files(".parity");
        assert!(parity.len() <= self.files(".segment").len());
        let stored_bytes = self.machine.used_bytes() - parity.iter().map(size).sum::<u64>();
        assert!(stored_bytes < 1500 + 250 * self.committed.len() as u64);

        self.begin_incarnation(self.machine.power_loss()).await;
        self.feed();
        self.scrub().await;
        assert_eq!(self.store.followed(SHARD), self.newest);
        self.check_claims().await.unwrap();
    }
}

pub fn runtime() -> tokio::runtime::Runtime {
    tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap()
}

/// Runs a story without parity, where every flaw costs batches, and for a quarter of the seeds with it.
pub fn for_seeds(seeds: u64, story: impl AsyncFn(World)) {
    APART.for_seeds(seeds, &story);
    APART.with_parity().for_seeds(seeds.div_ceil(4), &story);
}

/// As [`for_seeds`], and with a quarter of the seeds for each kind of block.
pub fn for_seeds_and_setups(seeds: u64, story: impl AsyncFn(World)) {
    for_seeds(seeds, &story);
    for setup in [PAGED, CROWDED] {
        setup.for_seeds(seeds / 4, &story);
        setup.with_parity().for_seeds(seeds.div_ceil(16), &story);
    }
}

impl Setup {
    /// As a node has it.
    pub fn with_parity(self) -> Self {
        Self { keeps_parity: true, ..self }
    }

    async fn open(self, host: &Host) -> Store {
        open_store(host.clone(), self.config(), table()).await
    }

    pub fn config(self) -> StoreConfig {
        let Self { block_rows, tile_rows, keeps_parity, .. } = self;
        let (block_rows, tile_rows) = (block_rows as usize, tile_rows as usize);
        StoreConfig { block_rows, tile_rows, keeps_parity, ..tiny() }
    }

    /// Runs a story for each seed, and names the seed that fails.
    pub fn for_seeds(self, seeds: u64, story: impl AsyncFn(World)) {
        struct Running(u64, u64, bool);
        impl Drop for Running {
            fn drop(&mut self) {
                if std::thread::panicking() {
                    eprintln!(
                        "the seed was {}, with blocks of {} rows and parity {}",
                        self.0, self.1, self.2
                    );
                }
            }
        }
        for seed in 0..seeds {
            let _running = Running(seed, self.block_rows, self.keeps_parity);
            runtime().block_on(async { story(World::of(self, seed).await).await });
        }
    }
}
