//! Keeps a given-up batch of a keyed table, when it is sent again, from undoing later corrections.
//!
//! Rows rank by their snapshots, and the batch would get a new one. So between its copies and its commit,
//! a replica of each part looks for rows with its keys that have come since it was first saved.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallyfold_ledger::{Clause, Commit, FirstSaved, Ledger, Outcome, Parts};
use tallyfold_model::{Attempt, Code, Digest, Entry, Error, Result, Shard, Span};
use tallyfold_net::{Method, Net, Purpose, Request};

use crate::{
    copies::{ask_holder, holders},
    positions,
};

const TIMEOUT: Duration = Duration::from_secs(15);

/// Asks a holder for the [rivals](tallyfold_store::Store::rivals) of a copy that it has been sent.
#[derive(Serialize, Deserialize)]
pub struct FindRivals {
    pub shard: Shard,
    pub copy: (Attempt, Digest),
    pub span: Span,
}

impl Request for FindRivals {
    type Reply = Vec<Entry>;
    const METHOD: Method = Method { id: 212, purpose: Purpose::Repair, cancellable: true };
}

/// [`Ledger::commit_with`], but `Conflict` if that would undo a correction.
pub async fn commit(
    net: &Net,
    ledger: &Ledger,
    parts: Parts,
    clause: Option<Clause>,
) -> Result<Outcome> {
    let table = ledger.catalog().tables.get(&parts.table()).cloned();
    // The order of a backup is final, and its parts passed this test when they were sent again.
    let table = table.filter(|it| !it.spec.is_being_restored());
    if table.is_some_and(|it| it.is_keyed() && it.real_losses().next().is_some()) {
        Box::pin(require_uncorrected(net, ledger, &parts)).await?;
    }
    ledger.commit_with(parts, clause).await
}

async fn require_uncorrected(net: &Net, ledger: &Ledger, parts: &Parts) -> Result<()> {
    let (table, batch) = (parts.table(), parts.batch());
    let first = match ledger.first_given_up(table, batch).await? {
        // A restored table knows of the lost part only by the others.
        None if parts.beside.is_some() => {
            ledger.find_parts(table, batch).await?.first().map(|(_, part)| FirstSaved::of(part))
        }
        lost => lost,
    };
    let Some(first) = first else { return Ok(()) };
    // The ledger will call such a batch a duplicate, and a replay may have made no copy to search by.
    let is_saved = async || {
        let saved = ledger.find_parts(table, batch).await?;
        Result::<_>::Ok(saved.iter().any(|(_, entry)| parts.beside < Some(entry.snapshot)))
    };
    if is_saved().await? {
        return Ok(());
    }
    // Nor will it take one whose rows count on in its successor, which would pass for a correction here.
    let last_filled =
        ledger.catalog().tables.get(&table).and_then(|it| it.spec.declared.last_filled);
    if let Some(filled) = last_filled.filter(|_| parts.beside.is_none())
        && positions::are_all(&ledger.find_parts(table, &batch.successor(filled)).await?)
    {
        return Ok(());
    }
    let span = Span { after: first.position.0.previous(), through: ledger.newest().await? };
    for part in Vec::from_iter(parts.iter()) {
        for rival in rivals(net, ledger, part, span).await? {
            if (rival.snapshot, rival.attempt) < first.position
                || is_resent_forerunner(ledger, parts, &first, &rival).await?
            {
                continue;
            }
            // The rival may be another try at this very batch.
            if is_saved().await? {
                return Ok(());
            }
            let message = format!(
                "batch {batch} was saved and has been given up, and would now undo the later batch {}, \
                 which has some of its keys; send the rows that should count under another identity",
                rival.batch
            );
            return Err(Error::new(Code::Conflict, message));
        }
    }
    Ok(())
}

/// Whether a rival is no correction, but an older batch that was lost too and has been sent again.
async fn is_resent_forerunner(
    ledger: &Ledger,
    parts: &Parts,
    first: &FirstSaved,
    rival: &Entry,
) -> Result<bool> {
    let (table, batch) = (parts.table(), parts.batch());
    let Some(lost) = ledger.first_given_up(table, &rival.batch).await? else { return Ok(false) };
    let is_resent =
        match lost.digest {
            Some(digest) => ledger
                .find(table, &rival.batch)
                .await?
                .is_some_and(|(_, it)| it.batch_digest() == digest),
            None => ledger.catalog().tables.get(&table).is_some_and(|table| {
                table.lost_batches().any(|loss| loss.snapshot <= rival.snapshot)
            }),
        };
    // Without both records, only a producer's own numbers tell which came first.
    let is_older = match lost.digest.and(first.digest) {
        Some(_) => lost.position < first.position,
        None => rival.batch.producer == batch.producer && rival.batch.seq < batch.seq,
    };
    Ok(is_resent && is_older)
}

async fn rivals(net: &Net, ledger: &Ledger, part: &Commit, span: Span) -> Result<Vec<Entry>> {
    let find = FindRivals { shard: part.shard, copy: (part.attempt, part.digest), span };
    let mut failure = String::new();
    for holder in holders(net, &ledger.layout(), part.shard) {
        match ask_holder(net, holder, &find, TIMEOUT).await {
            Ok(rivals) => return Ok(rivals),
            Err(error) => failure = error.message,
        }
    }
    Err(Error::unavailable(format!(
        "no holder can tell whether the given-up batch {} has been corrected: {failure}",
        part.batch
    )))
}
