//! What a shard knows of other holders' word on its trimmed batches, for which no digest speaks.
//!
//! Two facts outlast a restart, each as an empty file in the shard's folder:
//!
//! - `hearsay`: it has taken a trimmed batch that only one holder vouched for. Its own trimmed copies
//!   then have no vote, or that holder's word would count twice.
//! - `disputed`: holders differ about a batch, and none is outvoted. The shard answers nobody meanwhile,
//!   but still gives its copies to its peers.

use std::collections::BTreeSet;

use tallyfold_model::{Result, Shard};

use crate::{Store, Wanted, batch::Position, folder::Folder};

const HEARSAY: &str = "hearsay";
const DISPUTED: &str = "disputed";

#[derive(Default)]
pub struct Witnesses {
    pub is_hearsay: bool,
    /// Whether an earlier life had a dispute, and no audit has shown yet which batches that may be about.
    pub has_old_dispute: bool,
    pub disputed: BTreeSet<Position>,
    pub first_audit: FirstAudit,
    /// Whether the log's copies have had an [audit](crate::Audit) since the last one came that may be
    /// trimmed or in dispute.
    pub is_log_audited: bool,
    /// How often rows have been found wrong or in dispute, and how many of those times the ledger knows.
    pub refutations: u64,
    pub corrections: u64,
}

/// The comparison that comes before a life's first answer and first compaction.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum FirstAudit {
    #[default]
    Needless,
    Due,
    Running,
}

impl Witnesses {
    /// What the paths of a shard's files say.
    pub fn of(paths: &[String]) -> Self {
        let has = |name| paths.iter().any(|it| it.rsplit('/').next() == Some(name));
        Self { is_hearsay: has(HEARSAY), has_old_dispute: has(DISPUTED), ..Self::default() }
    }

    /// How many batches are in dispute, at least.
    pub fn disputes(&self) -> usize {
        self.disputed.len().max(self.has_old_dispute.into())
    }

    pub fn awaits_first_audit(&self) -> bool {
        self.first_audit != FirstAudit::Needless
    }
}

impl Store {
    /// Whether a shard's trimmed copies may merely repeat another holder's.
    pub fn is_hearsay(&self, shard: Shard) -> bool {
        self.inspect(shard, |holdings| holdings.witnesses.is_hearsay).unwrap_or_default()
    }

    /// Makes that so for good. It must come before the copy that is the reason.
    pub async fn note_hearsay(&self, shard: Shard) -> Result<()> {
        let folder = self.folder(shard)?;
        if !folder.holdings.lock().witnesses.is_hearsay {
            let writer = folder.clone();
            self.around.host.io(move || writer.write_note(HEARSAY)).await?;
            folder.holdings.lock().witnesses.is_hearsay = true;
        }
        Ok(())
    }

    /// How many of a shard's batches are in dispute.
    pub fn disputed(&self, shard: Shard) -> usize {
        self.inspect(shard, |holdings| holdings.witnesses.disputes()).unwrap_or_default()
    }

    /// Has a shard answer nobody until these batches are decided.
    pub async fn dispute(&self, shard: Shard, batches: &[Wanted]) -> Result<()> {
        let folder = self.folder(shard)?;
        {
            let witnesses = &mut folder.holdings.lock().witnesses;
            let before = witnesses.disputed.len();
            witnesses.disputed.extend(batches.iter().map(Wanted::position));
            if witnesses.disputed.len() == before {
                return Ok(());
            }
        }
        let note = move || folder.discard_summaries().and(folder.write_note(DISPUTED));
        self.around.host.io(note).await
    }

    /// Ends the disputes about all but these batches, once every disputed one has been audited again.
    pub async fn end_disputes(&self, shard: Shard, undecided: &[Wanted]) -> Result<()> {
        let folder = self.folder(shard)?;
        {
            let undecided = BTreeSet::from_iter(undecided.iter().map(Wanted::position));
            let mut holdings = folder.holdings.lock();
            // What is lacking or set aside has had no audit, and may come back as it was.
            let is_audited = holdings.is_fed
                && !holdings.witnesses.awaits_first_audit()
                && holdings.followed() >= holdings.maybe_trimmed().through;
            let witnesses = &mut holdings.witnesses;
            if !is_audited || witnesses.disputes() == 0 {
                return Ok(());
            }
            match std::mem::take(&mut witnesses.has_old_dispute) {
                true => witnesses.disputed = undecided,
                false => witnesses.disputed.retain(|position| undecided.contains(position)),
            }
            if witnesses.disputes() > 0 {
                return Ok(());
            }
        }
        let delete =
            move || folder.paths().try_for_each(|it| folder.delete(&format!("{it}/{DISPUTED}")));
        self.around.host.io(delete).await
    }

    /// Whether answers from a shard may have been wrong, which the ledger has yet to hear. The number
    /// is for [`Self::note_corrected`].
    pub fn uncorrected(&self, shard: Shard) -> Option<u64> {
        self.inspect(shard, |holdings| {
            let Witnesses { refutations, corrections, .. } = holdings.witnesses;
            (corrections < refutations).then_some(refutations)
        })?
    }

    /// Says that the ledger has heard of so many refutations.
    pub fn note_corrected(&self, shard: Shard, refutations: u64) {
        if let Ok(folder) = self.folder(shard) {
            folder.holdings.lock().witnesses.corrections = refutations;
        }
    }
}

impl Folder {
    fn write_note(&self, name: &str) -> Result<()> {
        self.around.host.replace(&format!("{}/{name}", self.path), &[])?;
        // The write may have made the folder again after its shard was removed.
        if self.removed.is_cancelled() { self.delete(&self.path) } else { Ok(()) }
    }
}
