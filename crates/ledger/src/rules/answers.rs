//! The answers to the latest changes, by which a change that reaches the log twice takes effect once.

use std::{collections::VecDeque, sync::Arc};

use serde::{Deserialize, Serialize};
use tallyfold_model::{Error, Result, Snapshot};

use super::command::Done;

/// How many changes may pass between a change's first try and its last.
pub(super) const REMEMBERED_CHANGES: usize = 1024;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Answer {
    nonce: u64,
    at: Snapshot,
    result: Result<Done>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Answers {
    pub latest: Arc<VecDeque<Answer>>,
    /// The newest snapshot with a change that `latest` no longer holds.
    pub forgotten: Snapshot,
}

impl Answers {
    /// What a change is told without being made, if it has been made or may have been.
    pub(super) fn recall(&self, nonce: u64, basis: Snapshot) -> Option<Result<Done>> {
        let known = self.latest.iter().find(|answer| answer.nonce == nonce);
        let unknown =
            || Err(Error::unavailable("the change is too old to tell whether it was made"));
        known.map(|answer| answer.result.clone()).or_else(|| (basis < self.forgotten).then(unknown))
    }

    pub(super) fn remember(&mut self, at: Snapshot, nonce: u64, result: Result<Done>) {
        let latest = Arc::make_mut(&mut self.latest);
        latest.push_back(Answer { nonce, at, result });
        if latest.len() > REMEMBERED_CHANGES {
            self.forgotten = latest.pop_front().map_or(self.forgotten, |oldest| oldest.at);
        }
    }
}
