//! Which groups travel as their rows, because their states would be larger.
//!
//! The least, the greatest and the median of one value are that value three times over. Where rows
//! stop being the smaller depends on the statistics, the types and the data, so no ratio of groups
//! to rows can say. Instead some groups are encoded both ways, and the bytes are counted.
//!
//! States grow more slowly than rows do. So the search starts at the largest groups and halves its
//! way down, and once rows have won they are taken to win for all smaller groups too.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use serde::Deserialize;
use tallyfold_model::Result;

use super::export::Export;
use crate::{fold::Cells, tuning::worker::TRIAL_ROWS};

/// How workers choose between states and rows. The fixed rules are there to be measured against.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum AggregationBypass {
    /// Whichever is fewer bytes.
    #[default]
    Measured,
    /// States only.
    Never,
    /// Rows only.
    Always,
    /// Rows only if there are over 0.8 groups a row, and otherwise states only.
    Ratio,
}

/// What the trials of one piece have shown. Its forks and its slices then need not try the same again.
pub struct Trials {
    /// Groups of no more rows than this are better sent as rows.
    rows_win_up_to: AtomicU32,
    /// Groups of more rows than this are not.
    rows_lose_above: AtomicU32,
}

impl Trials {
    /// None yet. Larger groups than this will not be tried.
    pub fn up_to(most_rows: u32) -> Self {
        Self { rows_win_up_to: 0.into(), rows_lose_above: most_rows.into() }
    }
}

impl Export {
    /// While folding: stops keeping the rows of groups that are already better sent as states.
    pub fn review(&self, cells: &mut Cells) -> Result<()> {
        if cells.tail().is_some_and(|it| it.is_due()) { self.trim_tail(cells) } else { Ok(()) }
    }

    /// The same, whether or not that is due.
    pub fn trim_tail(&self, cells: &mut Cells) -> Result<()> {
        if self.folder.aggregation_bypass != AggregationBypass::Measured {
            return Ok(());
        }
        let groups: Vec<usize> = (0..cells.keys().len()).collect();
        cells.limit_tail(self.most_rows_to_pass(cells, &groups)?)
    }

    /// Those of these groups that have no more rows than this are better sent as rows.
    pub(super) fn most_rows_to_pass(&self, cells: &Cells, groups: &[usize]) -> Result<u32> {
        let Some(tail) = cells.tail() else { return Ok(0) };
        let sized = || groups.iter().filter_map(|&group| Some((group, tail.rows_in(group)?)));
        let mut most_rows = tail.most_rows();
        match self.folder.aggregation_bypass {
            AggregationBypass::Measured => {}
            AggregationBypass::Ratio
                if groups.len() * 5 <= sized().map(|it| it.1 as usize).sum::<usize>() * 4 =>
            {
                return Ok(0);
            }
            _ => return Ok(most_rows),
        }
        let Trials { rows_win_up_to, rows_lose_above } = &self.trials;
        most_rows = most_rows.min(rows_lose_above.load(Relaxed));
        while let Some(top) = sized().map(|(_, rows)| rows).filter(|&it| it <= most_rows).max() {
            if top <= rows_win_up_to.load(Relaxed) {
                break;
            }
            let wanted = TRIAL_ROWS.div_ceil(top) as usize;
            let largest = sized().filter(|&(_, rows)| top / 2 < rows && rows <= top);
            let mut trial: Vec<usize> = largest.take(wanted).map(|(group, _)| group).collect();
            cells.keys().sort(&mut trial);
            let [as_states, as_rows] = [0, top].map(|most| self.trial_bytes(cells, &trial, most));
            // Rows cost more work at both ends, so they must be clearly smaller.
            let rows_win = as_rows? * 33 < as_states? * 32;
            // A trial of a few odd groups says little about those of another fork or slice.
            let is_telling = trial.len() == wanted;
            if rows_win {
                rows_win_up_to.fetch_max(if is_telling { top } else { 0 }, Relaxed);
                break;
            }
            most_rows = top / 2;
            rows_lose_above.fetch_min(if is_telling { most_rows } else { u32::MAX }, Relaxed);
        }
        Ok(most_rows)
    }
}
