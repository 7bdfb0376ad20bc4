//! A worker's side of a shuffle: fold a piece once, keep its groups on disk, and serve slices.
//!
//! What is spilled is only a shortcut. Any replica can spill the same piece again, and will then
//! serve the same slices, so a request that is repeated or sent elsewhere does no harm. It is kept
//! under a lease, in case its gateway dies without a word.

mod runs;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::{Mutex, RwLock};
use tallyfold_host::Host;
use tallyfold_model::{Code, Coverage, Error, PartitionId, Result};
use tokio::time::{Instant, timeout};

use self::runs::Runs;
use super::{Worker, export::Export, folder::Folder};
use crate::{
    fold::Cells,
    memory::{Allowance, Grant},
    messages::{Keep, LEASE, Pull, Pulled, SpillGroups, SpillMetadata, Ticket},
    slice::{Sample, Slice},
    spill,
    tuning::shuffle::KEYS_PER_SAMPLE,
};

/// Larger runs are fewer, and each slice must look into all of them.
const SLICES_PER_RUN: usize = 3;
/// So a fork's runs are at least this part of the usual size.
const SHORTEST_RUN_ONE_IN: usize = 4;
/// To find out that fewer runs have no keys in common would cost too large a part of reading them all.
const FEWEST_CONDENSED: usize = 4;
/// A slice that takes this long lies on a disk that has hung, and is better folded elsewhere.
const LONGEST_PULL: Duration = Duration::from_secs(20);

/// What a fold does about its growing groups.
pub enum GroupMemory {
    /// It fails once the node's pool is empty.
    InMemory(Grant),
    /// It moves them to the disk each time they reach this size.
    OnDisk { runs: Arc<RwLock<Runs>>, run_bytes: usize, host: Host },
}

impl GroupMemory {
    pub fn fit(&self, cells: &mut Cells, folder: &Folder) -> Result<()> {
        match self {
            Self::InMemory(grant) => grant.resize(cells.heap_bytes()),
            Self::OnDisk { run_bytes, .. } if cells.heap_bytes() < *run_bytes => Ok(()),
            Self::OnDisk { .. } => self.spill(cells, folder),
        }
    }

    /// Moves the groups to the disk now, if that is where they go.
    pub fn spill(&self, cells: &mut Cells, folder: &Folder) -> Result<()> {
        let Self::OnDisk { runs, host, .. } = self else { return Ok(()) };
        Runs::add(runs, &std::mem::replace(cells, folder.empty()?), host.random())
    }

    /// The same runs for a fork with so much memory, unless its own would be too short.
    pub fn for_fork(&self, full_bytes: usize) -> Option<Self> {
        let Self::OnDisk { runs, run_bytes, host } = self else { return None };
        let own = Self::OnDisk {
            runs: runs.clone(),
            run_bytes: full_bytes.min(*run_bytes),
            host: host.clone(),
        };
        (full_bytes >= run_bytes / SHORTEST_RUN_ONE_IN).then_some(own)
    }

    /// Whether any groups have gone to the disk.
    pub fn has_spilled(&self) -> bool {
        matches!(self, Self::OnDisk { runs, .. } if !runs.read().samples.is_empty())
    }
}

struct SpilledGroups {
    coverage: Coverage,
    runs: Arc<RwLock<Runs>>,
    export: Arc<Export>,
}

impl SpilledGroups {
    fn samples(&self) -> Vec<Sample> {
        self.runs.read().samples.clone()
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
        let (host, config, partition) = (&self.tree.host, &self.tree.config, piece.partition);
        if let Some(spilled) = self.lot.get(ticket, partition) {
            self.lot.keep(Keep { ticket, is_wanted: true });
            return Ok(SpillMetadata { samples: spilled.samples(), rows_scanned: 0 });
        }
        let _running = self.admit()?;
        if self.lot.0.lock().len() >= config.most_running {
            let message = format!("{} keeps too many large results", self.net.me());
            return Err(Error::new(Code::Overloaded, message));
        }
        let _permit = self.tree.memory.spilling.enter().await;
        let runs = self.no_runs(KEYS_PER_SAMPLE).await?;
        let (coverage, run_bytes) = (piece.coverage(), config.slice_bytes * SLICES_PER_RUN);
        let group_memory =
            GroupMemory::OnDisk { runs: runs.clone(), run_bytes, host: host.clone() };
        let mut folding = self.folding(&task, piece, group_memory).await?;
        let groups = folding.plan.groups().cloned();
        let groups = groups.ok_or_else(|| Error::corrupt("only groups can be spilled"))?;
        let export = folding.export(&task, &groups, Allowance::BOUNDLESS).await?;
        if folding.is_unregistered {
            return Err(Error::corrupt("a shuffle began before its directory refresh had ended"));
        }
        let (last, salt) = (folding.whole(&export).await?, host.random());
        let (bytes, spilled) = (last.heap_bytes(), runs.clone());
        self.tree.shuffle_step(bytes, move || Runs::add(&spilled, &last, salt)).await?;
        let runs = self.condensed(&runs, &export).await?.unwrap_or(runs);
        let spilled = Arc::new(SpilledGroups { coverage, runs, export });
        self.lot.0.lock().insert((ticket, partition), (spilled.clone(), Instant::now()));
        Ok(SpillMetadata { samples: spilled.samples(), rows_scanned: folding.rows_scanned })
    }

    async fn no_runs(&self, sampled_keys: usize) -> Result<Arc<RwLock<Runs>>> {
        let disk = self.tree.host.clone();
        Ok(Arc::new(RwLock::new(
            self.tree.host.io(move || Runs::create(&disk, sampled_keys)).await?,
        )))
    }

    /// The same groups with each key once, unless that is seen not to halve them. Keys that recur in
    /// every run would make the slices many times too many, and each slice reads from every run.
    async fn condensed(
        &self,
        runs: &Arc<RwLock<Runs>>,
        export: &Arc<Export>,
    ) -> Result<Option<Arc<RwLock<Runs>>>> {
        let (count, all_bytes) = (runs.read().samples.len(), runs.read().bytes());
        if count < FEWEST_CONDENSED {
            return Ok(None);
        }
        let slices = Slice::tile(&runs.read().samples, count * SLICES_PER_RUN);
        // Each new run is at most half a slice, and needs that much less of a sample.
        let condensed = self.no_runs(KEYS_PER_SAMPLE / (2 * SLICES_PER_RUN)).await?;
        let share_bytes = all_bytes / slices.len();
        for (done, slice) in (1..).zip(slices) {
            let (from, into, export) = (runs.clone(), condensed.clone(), export.clone());
            let (memory, salt) = (self.tree.memory.clone(), self.tree.host.random());
            let step = move || {
                let mut cells = from.read().read(&export.folder, &slice, &memory)?;
                export.trim_tail(&mut cells)?;
                Runs::add(&into, &cells, salt)
            };
            match self.tree.shuffle_step(share_bytes, step).await {
                Err(error) if error.code == Code::TooLarge => return Ok(None),
                written => written?,
            }
            self.scanner.note_progress();
            if 2 * condensed.read().bytes() > done * share_bytes {
                return Ok(None);
            }
        }
        Ok(Some(condensed))
    }

    pub(super) async fn pull(self: Arc<Self>, pull: Pull) -> Result<Pulled> {
        let (Pull { ticket, partition, slice }, memory) = (pull, self.tree.memory.clone());
        let lost = || Error::unavailable(format!("{} has lost what it spilled", self.net.me()));
        let spilled = self.lot.get(ticket, partition).ok_or_else(lost)?;
        let _permit = self.tree.memory.serving.enter().await;
        let bytes = spilled.runs.read().bytes().min(self.tree.config.slice_bytes);
        let serve = self.tree.shuffle_step(bytes, move || {
            let cells = spilled.runs.read().read(&spilled.export.folder, &slice, &memory)?;
            Ok(Pulled { coverage: spilled.coverage.clone(), states: spilled.export.all(&cells)? })
        });
        let pulled = timeout(LONGEST_PULL, serve).await.unwrap_or_else(|_| Err(lost()));
        self.scanner.note_progress();
        pulled.inspect_err(|_| drop(self.lot.0.lock().remove(&(ticket, partition))))
    }
}
