//! What a worker has been told of the other partitions, and which of its groups they may hold too.

use std::sync::Arc;

use tallyfold_model::Result;

use super::strays::StraySet;
use crate::fold::Keys;

/// Positions among the group's keys, each with the values that others hold too.
type StrayKeys = Vec<(usize, Arc<StraySet>)>;

#[derive(Default)]
pub struct Known {
    pub is_alone: bool,
    /// Whether it is alone and on the gateway's own node, so that nothing travels.
    pub is_at_gateway: bool,
    pub keys: StrayKeys,
    /// The same as the caller's earlier partials were made with, unless that is no different.
    pub earlier_keys: Option<StrayKeys>,
    /// Positions among the states, each with its strays and the version that the caller has used.
    pub counts: Vec<(usize, Arc<StraySet>, u32)>,
    /// Those of them for which a sample of the strays may do.
    pub sampled: Vec<usize>,
}

impl Known {
    /// Whether anything will be sent that replaces, and so must be worked out from all the rows.
    pub fn needs_whole(&self) -> bool {
        self.is_alone || !self.keys.is_empty() || !self.counts.is_empty()
    }

    /// For each key, whether no other partition can hold its group.
    pub fn are_private(&self, keys: &Keys) -> Result<Vec<bool>> {
        self.are_private_under(&self.keys, keys)
    }

    /// The groups that the caller has been sent finished, and whose keys have since become strays.
    pub fn opened(&self, keys: &Keys) -> Result<Vec<usize>> {
        let Some(earlier) = &self.earlier_keys else { return Ok(Vec::new()) };
        let (before, now) = (self.are_private_under(earlier, keys)?, self.are_private(keys)?);
        Ok((0..keys.len()).filter(|&group| before[group] && !now[group]).collect())
    }

    fn are_private_under(&self, stray_keys: &StrayKeys, keys: &Keys) -> Result<Vec<bool>> {
        let mut are_private = vec![self.is_alone; keys.len()];
        for (column, strays) in stray_keys {
            let are_own = keys.test_column(*column, |values| {
                let are_listed = match strays.is_empty() {
                    true => vec![false; values.len()],
                    false => strays.has_each(values)?,
                };
                // A NULL may stand for a key that a grouping set leaves out, whose group is everywhere.
                let nulls = values.nulls();
                let is_valid = |at| nulls.is_none_or(|nulls| nulls.is_valid(at));
                Ok((0..)
                    .zip(are_listed)
                    .map(|(at, is_listed)| !is_listed && is_valid(at))
                    .collect())
            })?;
            are_private
                .iter_mut()
                .zip(are_own)
                .for_each(|(is_private, is_own)| *is_private |= is_own);
        }
        Ok(are_private)
    }
}
