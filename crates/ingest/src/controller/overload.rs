//! Notices the partitions that keep getting far more than their share of the new rows.
//!
//! The ledger moves producers away from those within a few rounds. One that stays overloaded has rows that
//! cannot follow, such as corrections, or the keys of a table without a time in its key.

use std::{collections::BTreeMap, time::Duration};

use tallyfold_host::{Host, Watchdog};
use tallyfold_model::{Layout, PartitionId, Space};
use tokio::time::Instant;

/// Rows are counted over so long.
const WINDOW: Duration = Duration::from_secs(45);
/// The problem is named if it lasts for so long after its first window.
const PATIENCE: Duration = Duration::from_secs(100);
const OVERLOADED_SHARES: f64 = 1.5;
/// Fewer rows are no load, however unevenly they are spread.
const FEWEST_ROWS_PER_SECOND: f64 = 1000.0;

type Rows = BTreeMap<PartitionId, u64>;

pub struct Overloads {
    watchdog: Watchdog,
    /// When the window began, and each partition's rows then.
    window: Option<(Instant, Rows)>,
}

impl Overloads {
    pub fn new(host: &Host) -> Self {
        Self { watchdog: host.watchdog("new rows are not spread evenly", None), window: None }
    }

    pub fn forget(&mut self) {
        self.window = None;
        self.watchdog.note(None);
    }

    /// Notes how many rows each partition has now.
    pub fn note(&mut self, layout: &Layout, rows: &Rows) {
        let (began, before) = self.window.get_or_insert_with(|| (Instant::now(), rows.clone()));
        if began.elapsed() < WINDOW {
            return;
        }
        let of = |rows: &Rows, id| rows.get(&id).copied().unwrap_or(0);
        let seconds = began.elapsed().as_secs_f64();
        match worst(layout, |id| of(rows, id).saturating_sub(of(before, id)) as f64 / seconds) {
            Some((id, shares)) => {
                let cause =
                    format!("partition {id} is overloaded, with {shares:.1} times its share");
                self.watchdog.note_setback(&cause, PATIENCE);
            }
            None => self.watchdog.note(None),
        }
        self.window = Some((Instant::now(), rows.clone()));
    }
}

/// The most overloaded partition if there is any, and how many times its share it gets.
fn worst(layout: &Layout, rate: impl Fn(PartitionId) -> f64) -> Option<(PartitionId, f64)> {
    let mut overloaded = Vec::new();
    for region in layout.regions_with_workers() {
        let all = || layout.partitions_in(region);
        let total: f64 = all().map(|(id, _)| rate(id)).sum();
        let mean = total / all().map(|(_, it)| it.space.share()).sum::<f64>();
        // Even a full partition gets the corrections of its rows.
        let share = |space: Space| mean * space.min(Space::Short).share();
        let busy = all().filter(|&(id, _)| rate(id) >= FEWEST_ROWS_PER_SECOND);
        overloaded.extend(busy.map(|(id, it)| (id, rate(id) / share(it.space))));
    }
    overloaded.retain(|&(_, shares)| shares > OVERLOADED_SHARES);
    overloaded.into_iter().max_by(|(_, a), (_, b)| a.total_cmp(b))
}
