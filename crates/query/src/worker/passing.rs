//! Which groups travel as their rows, because their states would be larger.
//!
//! The least, the greatest and the median of one value are that value three times over. Where rows
//! stop being the smaller depends on the statistics, the types and the data, so no ratio of groups
//! to rows can say. Instead some groups are encoded both ways, and the bytes are counted.
//!
//! States grow more slowly than rows do. So the search starts at the largest groups and halves its
//! way down, and once rows have won they are taken to win for all smaller groups too.

use serde::Deserialize;
use tallyfold_model::Result;

use super::export::Export;
use crate::{fold::Cells, tuning::worker::TRIAL_ROWS};

/// How workers choose between states and rows. The fixed rules are there to be measured against.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Passing {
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

impl Export {
    /// While folding: stops keeping the rows of groups that are already better sent as states.
    pub fn review(&self, cells: &mut Cells) -> Result<()> {
        if cells.tail().is_some_and(|it| it.is_due()) { self.trim_tail(cells) } else { Ok(()) }
    }

    /// The same, whether or not that is due.
    pub fn trim_tail(&self, cells: &mut Cells) -> Result<()> {
        if self.folder.passing != Passing::Measured {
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
        match self.folder.passing {
            Passing::Measured => {}
            Passing::Ratio
                if groups.len() * 5 <= sized().map(|it| it.1 as usize).sum::<usize>() * 4 =>
            {
                return Ok(0);
            }
            _ => return Ok(most_rows),
        }
        while let Some(top) = sized().map(|(_, rows)| rows).filter(|&it| it <= most_rows).max() {
            let largest = sized().filter(|&(_, rows)| top / 2 < rows && rows <= top);
            let mut trial: Vec<usize> =
                largest.take(TRIAL_ROWS.div_ceil(top) as usize).map(|(group, _)| group).collect();
            cells.keys().sort(&mut trial);
            let [as_states, as_rows] = [0, top].map(|most| self.trial_bytes(cells, &trial, most));
            // Rows cost more work at both ends, so they must be clearly smaller.
            if as_rows? * 33 < as_states? * 32 {
                break;
            }
            most_rows = top / 2;
        }
        Ok(most_rows)
    }
}
