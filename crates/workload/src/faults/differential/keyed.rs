//! Tables with a primary key: rows that compete for their keys, and expire one by one.

use rand::{RngExt, seq::IndexedRandom};

use super::{Chance, batches, floor, now, pick, tables::Incarnation};
use crate::faults::{
    check::Batch,
    data::{Column, MINUTE, Row, SECOND},
    primary_key::PrimaryKey,
};

/// No watermark lags further behind its retention than this, even under the faults.
const LONGEST_EXPIRY: i64 = 2 * MINUTE;

impl PrimaryKey {
    /// Retention needs the time in the key.
    pub fn draw(expires: bool, chance: &mut Chance) -> Self {
        let version = pick(chance, &[None, None, Some(Column::Mark), Some(Column::Kwh)]);
        Self { has_time: expires || chance.random_ratio(3, 4), version }
    }
}

impl Incarnation {
    /// Gives each row a whole key, and some rows the keys of any producer's earlier ones.
    pub fn make_compete(&self, rows: &mut [Row], chance: &mut Chance) {
        let (meter, ts) = (Column::Meter as usize, Column::Ts as usize);
        let Some(key) = self.key else { return };
        let saved = self.saved.lock();
        let recent = &saved[saved.len().saturating_sub(pick(chance, &[3, 30, 1000]))..];
        let rival = recent.choose(chance).filter(|_| chance.random_ratio(2, 3));
        let (one_in, young) = (pick(chance, &[1, 3, 50]), floor(now(), SECOND));
        for row in rows {
            row[meter].get_or_insert(batches::meter(0, 0));
            if key.has_time {
                row[ts].get_or_insert(young);
            }
            // Rows expire one by one, and the judge tries each second as the watermark.
            if self.retention.is_some() {
                let time = row[ts].filter(|_| chance.random_ratio(1, 3)).unwrap_or(young);
                row[ts] = Some(floor(time, SECOND));
            }
            let earlier = rival.filter(|_| chance.random_ratio(1, one_in));
            if let Some(earlier) = earlier.and_then(|batch| batch.rows.choose(chance)) {
                row[meter] = earlier[meter];
                row[ts] = if key.has_time { earlier[ts] } else { row[ts] };
            }
        }
    }

    /// What may be left of some batches for an answer that was asked for at a time, the least first.
    pub fn unexpired(&self, batches: &[Batch], asked: i64) -> impl Iterator<Item = Vec<Batch>> {
        let watermarks = match self.retention.filter(|_| self.key.is_some()) {
            Some(retention) => {
                let seconds = (asked - retention - LONGEST_EXPIRY) / SECOND
                    ..=(now() - retention) / SECOND + 1;
                Vec::from_iter(seconds.rev().map(|second| Some(second * SECOND)))
            }
            None => vec![None],
        };
        let mut last_count = None;
        watermarks.into_iter().filter_map(move |watermark| {
            let is_kept = |row: &&Row| row[Column::Ts as usize] >= watermark;
            let kept = |it: &Batch| Batch {
                rows: it.rows.iter().filter(is_kept).copied().collect(),
                ..*it
            };
            let count = batches.iter().flat_map(|it| it.rows.iter()).filter(is_kept).count();
            (last_count.replace(count) != Some(count)).then(|| batches.iter().map(kept).collect())
        })
    }
}
