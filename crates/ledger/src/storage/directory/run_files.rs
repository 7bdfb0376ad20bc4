//! The folder of the directories' [runs](super::run), and how large those are.
//!
//! Every run can be made again from the index, so none is copied, scrubbed or sent to another replica.

use std::{collections::BTreeSet, sync::Arc};

use tallyfold_host::Host;
use tallyfold_model::{Code, Result, Snapshot, Span, TableId};

use super::{
    page::Page,
    run::{FILTER_BITS_A_KEY, Run, RunWriter, merged},
};

/// A run is merged with all later ones once those have so many times its keys. So a key is written again
/// only when its run has grown fourfold.
const MERGE_AT_TIMES: u64 = 3;
/// Sorting more than so many keys would hold up the log.
const MOST_BUFFERED_KEYS: u64 = 1 << 17;
/// Each key that may be buffered stands for so much of the budget. It takes about a quarter of that.
const BUDGET_A_BUFFERED_KEY: u64 = 256;
/// The filters of all smaller runs together take at most about three times the largest one's memory.
const LARGEST_FILTER_ONE_IN: u64 = 4;

type Merge = (Vec<Arc<Run>>, Arc<Run>);

/// Where a new run is kept.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Place {
    /// In memory, if it is no larger than a buffer.
    BySize,
    File,
}

pub struct RunFiles {
    host: Host,
    folder: String,
    pub budget_bytes: u64,
}

impl RunFiles {
    /// The budget is for the buffers and filters of all tables, and one alone may take all of it.
    pub fn new(host: Host, folder: String, budget_bytes: u64) -> Self {
        Self { host, folder, budget_bytes }
    }

    /// How many keys a buffer takes. A run of no more stays in memory.
    pub fn buffered_keys(&self) -> u64 {
        (self.budget_bytes / BUDGET_A_BUFFERED_KEY).clamp(1, MOST_BUFFERED_KEYS)
    }

    /// The sound runs on disk that follow each other from the log's start, at most through a snapshot.
    pub fn load(&self, table: TableId, through: Snapshot) -> Result<Vec<Arc<Run>>> {
        let opened = self.paths_of(table)?.filter_map(|path| Run::open(&self.host, path).ok());
        let mut all = Vec::from_iter(opened.filter(|run| run.span().through <= through));
        all.sort_by_key(|run| (run.span().after, std::cmp::Reverse(run.span().through)));
        let mut chain = Vec::new();
        for run in all {
            if run.span().after == end_of(&chain) {
                chain.push(Arc::new(run));
            }
        }
        Ok(chain)
    }

    /// Writes chunks of changes that come in order, and have about so many keys. See [`Run::unfolded`].
    pub fn write(
        &self,
        table: TableId,
        span: Span,
        (keys, unfolded): (u64, u64),
        place: Place,
        mut chunks: impl Iterator<Item = Result<Page>>,
    ) -> Result<Arc<Run>> {
        let mut file = None;
        if place == Place::File || keys > self.buffered_keys() {
            let path = format!("{}/{}-{:016x}", self.folder, table.0, self.host.random());
            file = Some((self.host.create(&path)?, path));
        }
        let has_filter = keys * FILTER_BITS_A_KEY / 8 <= self.budget_bytes / LARGEST_FILTER_ONE_IN;
        let mut writer = RunWriter::new(span, (keys, unfolded), has_filter, file);
        chunks.try_for_each(|changes| writer.add(changes?))?;
        writer.finish().map(Arc::new)
    }

    /// One run in place of some that follow each other. See [`Run::unfolded`].
    pub fn merge(
        &self,
        table: TableId,
        runs: &[Arc<Run>],
        unfolded: u64,
        place: Place,
    ) -> Result<Arc<Run>> {
        let after = runs.first().map_or(Snapshot::EMPTY, |run| run.span().after);
        let (span, keys) = (Span { after, through: end_of(runs) }, keys_in(runs));
        self.write(table, span, (keys, unfolded), place, merged(runs, 0).map(|chunk| Ok(chunk?.0)))
    }

    /// Those of some runs that are due to be merged, and the run for their place. While the disk takes no
    /// file they stay as they are.
    pub fn merge_due(&self, table: TableId, runs: &[Arc<Run>]) -> Result<Option<Merge>> {
        let Some(due) = due_to_merge(runs) else { return Ok(None) };
        // What has had to leave the memory does not come back.
        let place = if due[0].path().is_some() { Place::File } else { Place::BySize };
        match self.merge(table, due, unfolded_in(due), place) {
            Err(error) if error.code != Code::Corrupt => Ok(None),
            merged => Ok(Some((due.to_vec(), merged?))),
        }
    }

    /// Removes the file of a run that another has replaced, if it has one.
    pub fn remove(&self, run: &Run) -> Result<()> {
        run.path().map_or(Ok(()), |path| Ok(self.host.remove(path)?))
    }

    pub fn remove_all(&self, table: TableId) -> Result<()> {
        self.remove_for_good(&Vec::from_iter(self.paths_of(table)?))
    }

    pub fn remove_all_but(&self, used: &BTreeSet<&str>) -> Result<()> {
        self.remove_for_good(&Vec::from_iter(self.paths("")?.filter(|it| !used.contains(&**it))))
    }

    fn remove_for_good(&self, paths: &[String]) -> Result<()> {
        paths.iter().try_for_each(|path| self.host.remove(path))?;
        if !paths.is_empty() {
            self.host.sync_folder(&self.folder)?;
        }
        Ok(())
    }

    fn paths_of(&self, table: TableId) -> Result<impl Iterator<Item = String>> {
        self.paths(&format!("{}-", table.0))
    }

    fn paths(&self, prefix: &str) -> Result<std::vec::IntoIter<String>> {
        let names = self.host.list(&self.folder)?.into_iter().filter(|it| it.starts_with(prefix));
        Ok(Vec::from_iter(names.map(|name| format!("{}/{name}", self.folder))).into_iter())
    }
}

/// The snapshot through which some runs reach.
pub fn end_of(runs: &[Arc<Run>]) -> Snapshot {
    runs.last().map_or(Snapshot::EMPTY, |run| run.span().through)
}

/// A key that is in several counts for each.
pub fn keys_in(runs: &[Arc<Run>]) -> u64 {
    runs.iter().map(|run| run.keys()).sum()
}

/// See [`Run::unfolded`].
pub fn unfolded_in(runs: &[Arc<Run>]) -> u64 {
    runs.iter().map(|run| run.unfolded()).sum()
}

/// The last of some runs, as far as they are due to be merged.
pub fn due_to_merge(runs: &[Arc<Run>]) -> Option<&[Arc<Run>]> {
    let is_due = |all: &&[Arc<Run>]| keys_in(&all[1..]) >= MERGE_AT_TIMES * all[0].keys().max(1);
    (0..runs.len()).map(|first| &runs[first..]).find(is_due)
}
