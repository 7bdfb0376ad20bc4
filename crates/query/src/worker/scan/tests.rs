use std::time::Duration;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use futures::future::join;
use tallyfold_codec::{BlockReader, Writer};
use tallyfold_host::MemoryMachine;
use tallyfold_model::{Code, Error};
use tokio::time::{Instant, timeout};

use super::*;

const WHOLE: Span = Span { after: Snapshot::EMPTY, through: Snapshot(1) };
const BATCH_ROWS: u64 = 10_000;
/// A step is one batch.
const CONFIG: ScanConfig = ScanConfig {
    step_work: BATCH_ROWS,
    long_step_work: BATCH_ROWS,
    long_work: 4 * BATCH_ROWS,
    forks_budget_bytes: 4 << 20,
    tiles_budget_bytes: 4 << 20,
};
const STEP: Duration = Duration::from_millis(100);

/// Keeps every number, and claims to take so many bytes for each.
#[derive(Default)]
struct Numbers {
    seen: Vec<u64>,
    each_bytes: usize,
    absorbed_bytes: Vec<usize>,
}

impl Fold for Numbers {
    fn add(&mut self, tile: &mut Tile, most_rows: usize) -> Result<Appetite> {
        let slice = tile.next_slice(most_rows)?;
        self.seen.extend(slice.integers(0)?.unwrap().0.iter().map(|&number| number as u64));
        Ok(Appetite::More)
    }

    fn fork(&self, _: usize) -> Result<Option<Self>> {
        Ok(Some(Self { each_bytes: self.each_bytes, ..Self::default() }))
    }

    fn absorb(&mut self, fork: Self) -> Result<()> {
        self.absorbed_bytes.push(fork.heap_bytes());
        self.seen.extend(fork.seen);
        Ok(())
    }

    fn heap_bytes(&self) -> usize {
        self.seen.len() * self.each_bytes
    }
}

fn scanner(seed: u64, config: ScanConfig) -> Scanner {
    let machine = MemoryMachine::new(seed);
    machine.slow_cores(STEP);
    Scanner::new(Host::new(machine), config)
}

/// The numbers from 0 on, in so many batches.
fn morsels(batches: u64) -> impl Iterator<Item = Result<Tile>> {
    (0..batches as i64).map(|nth| {
        let size = BATCH_ROWS as i64;
        let numbers = Int64Array::from_iter_values(nth * size..(nth + 1) * size);
        let rows = RecordBatch::try_from_iter([("n", Arc::new(numbers) as ArrayRef)]).unwrap();
        let mut copy = Writer::new();
        copy.rows(&rows)?;
        let block =
            BlockReader::of_copy(copy.into_bytes().into(), rows.num_rows(), &rows.schema(), &[])?;
        Ok(Tile::all_of(&block, None, &[])?.remove(0))
    })
}

/// Checks that each row is folded once. Gives the sizes of the forks, and how many steps it lasted.
async fn scan(scanner: &Scanner, span: Span, batches: u64, each_bytes: usize) -> (Vec<usize>, u64) {
    let (fold, began) = (Numbers { each_bytes, ..Numbers::default() }, Instant::now());
    let (mut fold, rows) = scanner.fold(span, fold, morsels(batches).collect(), Ok).await.unwrap();
    fold.seen.sort();
    assert!(rows == batches * BATCH_ROWS && fold.seen.into_iter().eq(0..rows));
    (fold.absorbed_bytes, began.elapsed().div_duration_f64(STEP) as u64)
}

#[tokio::test(start_paused = true)]
async fn a_long_scan_takes_all_cores_and_two_take_half_each() {
    let scanner = &scanner(0, CONFIG);
    let long = || scan(scanner, WHOLE, 120, 0);
    let ((_, first), (_, second)) = join(long(), long()).await;
    assert!([first, second].iter().all(|steps| (60..70).contains(steps)), "{first}, {second}");
    let (forks, steps) = long().await;
    assert!(forks.len() >= 3 && (30..42).contains(&steps), "{forks:?}, {steps}");
}

#[tokio::test(start_paused = true)]
async fn short_scans_and_waves_keep_to_one_core() {
    let (scanner, wave) = (&scanner(0, CONFIG), Span { after: Snapshot(1), through: Snapshot(2) });
    for (span, batches) in [(WHOLE, 3), (wave, 30)] {
        assert_eq!(scan(scanner, span, batches, 0).await.0, [0; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_fork_leaves_the_rest_and_is_replaced_only_if_it_has_paid() {
    const FULL_BYTES: usize = 25_000;
    for seed in 0..8 {
        let config = ScanConfig { forks_budget_bytes: 4 * FULL_BYTES, ..CONFIG };
        let (forks, _) = scan(&scanner(seed, config), WHOLE, 40 + seed, 2).await;
        assert!(forks.len() > 6 && forks.iter().all(|&it| it < 2 * FULL_BYTES), "{forks:?}");

        let (forks, steps) = scan(&scanner(seed, config), WHOLE, 40, 20).await;
        assert!((1..=3).contains(&forks.len()) && steps > 30, "{forks:?}, {steps}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_error_in_any_morsel_fails_the_scan() {
    for at in 0..=10 {
        let mut morsels = Vec::from_iter(morsels(30));
        morsels.insert(at, Err(Error::corrupt("damaged")));
        let (scanner, morsels) = (scanner(0, CONFIG), morsels.into_iter().collect());
        let failed = scanner.fold(WHOLE, Numbers::default(), morsels, |_| Ok(())).await;
        assert_eq!(failed.unwrap_err().code, Code::Corrupt);
    }
}

#[tokio::test(start_paused = true)]
async fn a_cancelled_scan_stops_and_gives_up_its_share() {
    let scanner = scanner(0, CONFIG);
    assert!(timeout(20 * STEP, scan(&scanner, WHOLE, 120, 0)).await.is_err());
    let steps = scanner.progress();
    tokio::time::sleep(20 * STEP).await;
    assert!(steps > 40 && scanner.progress() == steps, "{steps}");
    assert_eq!(scanner.long_scans.load(Ordering::Relaxed), 0);
}
