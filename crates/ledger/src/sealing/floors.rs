//! Settles whether a batch that a floor keeps out may be saved without its older rows.
//!
//! A sender that is told `Expired` cuts its batch at the floor, and calls the rows below it expired. That is right
//! only for a batch that has had those rows before: one that was given up, or a stretch of a file that was loaded.
//! The rules cannot tell, since the record of a given-up batch may lie in a manifest.

use tallyfold_model::{Code, Error, Result};

use super::FirstSaved;
use crate::{Ledger, Outcome, Parts};

impl Ledger {
    /// What the sender is to hear of the ledger's verdict on a batch.
    pub(crate) async fn settle_cut(
        &self,
        parts: &Parts,
        verdict: Result<Outcome>,
    ) -> Result<Outcome> {
        let (id, batch) = (parts.table(), parts.batch());
        self.newest().await?;
        let Some((table, suspicion)) = self.0.state(|state| {
            let table = state.definitions.table(id).filter(|it| it.spec.expires_by_row())?;
            Some((table.clone(), state.suspicion(table, parts)?))
        }) else {
            return verdict;
        };
        let digest = parts.batch_digest();
        let is_same = |it: &FirstSaved| it.digest.is_none_or(|it| it.prefix() == digest.prefix());
        let lost = self.first_given_up(id, batch).await?.filter(is_same);
        let has_lost_its_row = lost.as_ref().is_some_and(|it| {
            it.digest.is_some() && suspicion.times.first < table.watermark_of(it.position.0).0
        });
        let may_be_cut = lost.is_some() || parts.beside.is_some() || batch.loaded_file().is_some();
        let keeps_rows = suspicion.floor.max(table.limit).0 <= suspicion.times.last;
        match verdict {
            Ok(_) if has_lost_its_row => {
                Err(Error::new(Code::Expired, format!("rows of batch {batch} have expired")))
            }
            Err(_) if keeps_rows && !may_be_cut => Ok(Outcome::MayRepeatExpired(Code::Conflict)),
            verdict => verdict,
        }
    }
}
