//! A worker's side of a shuffle: fold a piece once, keep its groups on disk, and serve slices.
//!
//! What is spilled is only a shortcut. Any replica can spill the same piece again, and will then
//! serve the same slices, so a request that is repeated or sent elsewhere does no harm. It is kept
//! under a lease, in case its gateway dies without a word.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tallyfold_host::{Host, spill};
use tallyfold_model::{Code, Coverage, Error, PartitionId, Result};
use tokio::time::{Instant, timeout};

use super::{Worker, aggregation::Runs, export::Export};
use crate::{
    memory::Allowance,
    merger::write_rows,
    messages::{Keep, LEASE, Pull, Pulled, SpillGroups, SpillMetadata, Ticket},
    partial::finished,
    plan::Plan,
    slice::Slice,
};

/// A slice that takes this long lies on a disk that has hung, and is better folded elsewhere.
const LONGEST_PULL: Duration = Duration::from_secs(20);

struct SpilledGroups {
    coverage: Coverage,
    runs: Arc<Runs>,
    export: Arc<Export>,
    plan: Arc<Plan>,
}

impl SpilledGroups {
    /// It blocks.
    fn pull(&self, slice: &Slice) -> Result<Pulled> {
        let (mut cells, mut regrouped) = (self.runs.read(slice)?, None);
        if let Some(regrouping) = &self.plan.regrouping
            && let (private, open) = self.export.private_and_open(&cells)?
            && !private.is_empty()
        {
            let folder = &self.export.folder;
            let rows = regrouping.apply(&finished::rows(&folder.plan, &cells, &private)?)?;
            regrouped = Some(write_rows(rows)?);
            let all = std::mem::replace(&mut cells, folder.empty()?);
            cells.merge_some(&all, &open)?;
        }
        Ok(Pulled { coverage: self.coverage.clone(), states: self.export.all(&cells)?, regrouped })
    }
}

/// What is spilled, and the time at which its lease was last renewed.
type Leased = (Arc<SpilledGroups>, Instant);

/// All that one worker has spilled.
#[derive(Default)]
pub struct SpillStore(Mutex<BTreeMap<(Ticket, PartitionId), Leased>>);

impl SpillStore {
    /// A crash may have come between the making of a file and the removal of its name.
    pub async fn sweep(host: &Host) {
        let disk = host.clone();
        let sweep = move || {
            let names = disk.list(spill::FOLDER)?;
            names.iter().try_for_each(|name| disk.remove(&format!("{}/{name}", spill::FOLDER)))
        };
        if let Err(error) = host.io(sweep).await {
            tracing::warn!(%error, "cannot clear the folder for spills");
        }
    }

    pub fn forget_idle(&self) {
        self.0.lock().retain(|_, (_, renewed)| renewed.elapsed() < LEASE);
    }

    pub fn keep(&self, Keep { ticket, is_wanted }: Keep) {
        self.0.lock().retain(|(held, _), (_, renewed)| {
            *renewed = if *held == ticket { Instant::now() } else { *renewed };
            is_wanted || *held != ticket
        });
    }

    fn get(&self, ticket: Ticket, partition: PartitionId) -> Option<Arc<SpilledGroups>> {
        self.0.lock().get(&(ticket, partition)).map(|(spilled, _)| spilled.clone())
    }
}

impl Worker {
    pub(super) async fn spill_groups(
        self: Arc<Self>,
        SpillGroups(ticket, task, piece): SpillGroups,
    ) -> Result<SpillMetadata> {
        let (config, partition) = (&self.tree.config, piece.partition);
        if let Some(spilled) = self.lot.get(ticket, partition) {
            self.lot.keep(Keep { ticket, is_wanted: true });
            return Ok(SpillMetadata { samples: spilled.runs.samples(), rows_scanned: 0 });
        }
        let _running = self.admit()?;
        if self.lot.0.lock().len() >= config.most_running {
            let message = format!("{} keeps too many large results", self.net.me());
            return Err(Error::new(Code::Overloaded, message));
        }
        let coverage = piece.coverage();
        let mut folding = self.folding(&task, piece).await?;
        let groups = folding.plan.groups().cloned();
        let groups = groups.ok_or_else(|| Error::corrupt("only groups can be spilled"))?;
        let export = folding.export(&task, &groups, Allowance::BOUNDLESS, false).await?;
        if folding.is_unregistered {
            return Err(Error::corrupt("a shuffle began before its directory refresh had ended"));
        }
        let runs = folding.spilled(&export).await?;
        let spilled =
            Arc::new(SpilledGroups { coverage, runs, export, plan: folding.plan.clone() });
        self.lot.0.lock().insert((ticket, partition), (spilled.clone(), Instant::now()));
        Ok(SpillMetadata { samples: spilled.runs.samples(), rows_scanned: folding.rows_scanned })
    }

    pub(super) async fn pull(self: Arc<Self>, pull: Pull) -> Result<Pulled> {
        let Pull { ticket, partition, slice } = pull;
        let lost = || Error::unavailable(format!("{} has lost what it spilled", self.net.me()));
        let spilled = self.lot.get(ticket, partition).ok_or_else(lost)?;
        let _permit = self.tree.memory.serving.enter().await;
        let bytes = spilled.runs.bytes().min(self.tree.config.slice_bytes);
        let serve = self.tree.shuffle_step(bytes, move || spilled.pull(&slice));
        let pulled = timeout(LONGEST_PULL, serve).await.unwrap_or_else(|_| Err(lost()));
        self.scanner.note_progress();
        pulled.inspect_err(|_| drop(self.lot.0.lock().remove(&(ticket, partition))))
    }
}
