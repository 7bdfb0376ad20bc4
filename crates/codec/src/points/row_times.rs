//! The times of a topic's rows as a guide keeps them: each as its distance from the start of its tick.

use crate::{block::Offsets, lazy::Ints, survey::common_step};

pub struct RowTimes {
    least: Ints,
    /// As multiples of the `unit`, which is often a millisecond.
    offsets: Ints,
    unit: i64,
    outlier_rows: Vec<u32>,
    outliers: Ints,
}

impl RowTimes {
    pub fn of(Offsets { least, mut offsets, outliers: (outlier_rows, outliers) }: Offsets) -> Self {
        let unit = i64::try_from(common_step(&offsets, 0)).unwrap_or(1).max(1);
        offsets.iter_mut().for_each(|offset| *offset /= unit);
        let [least, offsets, outliers] = [least, offsets, outliers].map(|it| Ints::compact(&it));
        Self { least, offsets, unit, outlier_rows, outliers }
    }

    pub fn heap_bytes(&self) -> usize {
        let packed = [&self.least, &self.offsets, &self.outliers].map(Ints::compact_bytes);
        packed.iter().sum::<usize>() + size_of_val(&self.outlier_rows[..])
    }

    pub fn get(&self, row: u32, tick: u32) -> i64 {
        let offset = self.offsets.get(row as usize) * self.unit;
        // An outlier is stored with no offset.
        match (offset == 0).then(|| self.outlier_rows.binary_search(&row)) {
            Some(Ok(nth)) => self.outliers.get(nth),
            _ => self.least.get(tick as usize).wrapping_add(offset),
        }
    }
}
