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

const UNATTESTED: &str = "hearsay";
const DISPUTED: &str = "disputed";

#[derive(Default)]
pub struct Attestations {
    pub is_unattested: bool,
    /// Whether an earlier incarnation had a dispute, and no deep scrub has shown yet which batches
    /// that may be about.
    pub has_old_dispute: bool,
    pub disputed: BTreeSet<Position>,
    pub first_deep_scrub: FirstDeepScrub,
    /// Whether the log's copies have had an [deep scrub](crate::DeepScrub) since the last one came
    /// that may be trimmed or in dispute.
    pub is_log_deep_scrubbed: bool,
    /// How often rows have been found wrong or in dispute, and how many of those times the ledger knows.
    pub corruptions: u64,
    pub corrections: u64,
}

/// The comparison that comes before an incarnation's first answer and first compaction.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum FirstDeepScrub {
    #[default]
    Needless,
    Due,
    Running,
}

impl Attestations {
    /// What the paths of a shard's files say.
    pub fn of(paths: &[String]) -> Self {
        let has = |name| paths.iter().any(|it| it.rsplit('/').next() == Some(name));
        Self { is_unattested: has(UNATTESTED), has_old_dispute: has(DISPUTED), ..Self::default() }
    }

    /// How many batches are in dispute, at least.
    pub fn disputes(&self) -> usize {
        self.disputed.len().max(self.has_old_dispute.into())
    }

    pub fn awaits_first_deep_scrub(&self) -> bool {
        self.first_deep_scrub != FirstDeepScrub::Needless
    }
}

impl Store {
    /// Whether a shard's trimmed copies may merely repeat another holder's.
    pub fn is_unattested(&self, shard: Shard) -> bool {
        self.inspect(shard, |shard_state| shard_state.attestations.is_unattested)
            .unwrap_or_default()
    }

    /// Makes that so for good. It must come before the copy that is the reason.
    pub async fn note_unattested(&self, shard: Shard) -> Result<()> {
        let folder = self.folder(shard)?;
        if !folder.shard_state.lock().attestations.is_unattested {
            let writer = folder.clone();
            self.around.host.io(move || writer.write_note(UNATTESTED)).await?;
            folder.shard_state.lock().attestations.is_unattested = true;
        }
        Ok(())
    }

    /// How many of a shard's batches are in dispute.
    pub fn disputed(&self, shard: Shard) -> usize {
        self.inspect(shard, |shard_state| shard_state.attestations.disputes()).unwrap_or_default()
    }

    /// Has a shard answer nobody until these batches are decided.
    pub async fn dispute(&self, shard: Shard, batches: &[Wanted]) -> Result<()> {
        let folder = self.folder(shard)?;
        {
            let attestations = &mut folder.shard_state.lock().attestations;
            let before = attestations.disputed.len();
            attestations.disputed.extend(batches.iter().map(Wanted::position));
            if attestations.disputed.len() == before {
                return Ok(());
            }
        }
        let note = move || folder.discard_summaries().and(folder.write_note(DISPUTED));
        self.around.host.io(note).await
    }

    /// Ends the disputes about all but these batches, once every disputed one has been
    /// deep-scrubbed again.
    pub async fn end_disputes(&self, shard: Shard, undecided: &[Wanted]) -> Result<()> {
        let folder = self.folder(shard)?;
        {
            let undecided = BTreeSet::from_iter(undecided.iter().map(Wanted::position));
            let mut shard_state = folder.shard_state.lock();
            // What is lacking or quarantined has had no deep scrub, and may come back as it was.
            let is_deep_scrubbed = shard_state.is_fed
                && !shard_state.attestations.awaits_first_deep_scrub()
                && shard_state.followed() >= shard_state.maybe_trimmed().through;
            let attestations = &mut shard_state.attestations;
            if !is_deep_scrubbed || attestations.disputes() == 0 {
                return Ok(());
            }
            match std::mem::take(&mut attestations.has_old_dispute) {
                true => attestations.disputed = undecided,
                false => attestations.disputed.retain(|position| undecided.contains(position)),
            }
            if attestations.disputes() > 0 {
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
        self.inspect(shard, |shard_state| {
            let Attestations { corruptions, corrections, .. } = shard_state.attestations;
            (corrections < corruptions).then_some(corruptions)
        })?
    }

    /// Says that the ledger has heard of so many corruptions.
    pub fn note_corrected(&self, shard: Shard, corruptions: u64) {
        if let Ok(folder) = self.folder(shard) {
            folder.shard_state.lock().attestations.corrections = corruptions;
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
