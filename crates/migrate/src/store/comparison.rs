//! Compares among a shard's holders what erasures have left of its batches.
//!
//! Earlier releases kept no digest of a trimmed batch, and the ledger has forgotten which rows were
//! erased. So only another holder can show that a copy has a wrong value, or rows that should be gone.
//! Holders that have finished the same erasures must have the same rows. One that is in the midst of an
//! erasure is not compared, since the running nodes do that erasure again and agree on its outcome.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tallyfold_host::Host;
use tallyfold_ledger::storage::frame;
use tallyfold_model::{Attempt, Error, NodeId, Result, Shard, Snapshot, Span};
use tallyfold_store::{Erasure, Store};

use super::{OLD_ROOT, OldRows};
use crate::{
    Migration,
    format4::store::{Batch, folders},
    peers::message,
    progress::{Obstacle, PAUSE},
};

pub type Position = (Snapshot, Attempt);

/// What a holder has of one batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Remainder {
    Trimmed { rows: u32, digest: [u8; 16] },
    Whole,
}

impl Remainder {
    fn rows(self) -> u32 {
        match self {
            Self::Trimmed { rows, .. } => rows,
            Self::Whole => u32::MAX,
        }
    }
}

/// What a holder has of the batches that have been through an erasure.
#[derive(Default, Serialize, Deserialize)]
struct Report {
    erasure: Erasure,
    /// Whether it may merely repeat another holder's, and so has no vote.
    is_second_hand: bool,
    /// In these spans it has every batch whole, but for the exceptions.
    spans: BTreeSet<Span>,
    /// The batches that it has trimmed, or has no copy of.
    exceptions: BTreeMap<Position, Option<Remainder>>,
}

/// Asks a holder for its report. It is `None` while that is being made.
#[derive(Serialize, Deserialize)]
struct ReadReport(Shard);
message!(ReadReport => Option<Report>, 137);

impl Report {
    fn remainder(&self, batch: Position) -> Option<Remainder> {
        let whole =
            || self.spans.iter().any(|span| span.contains(batch.0)).then_some(Remainder::Whole);
        self.exceptions.get(&batch).copied().unwrap_or_else(whole)
    }

    async fn of_running(store: Store, shard: Shard) -> Result<Self> {
        let trimmed = store.trimmed_batches(shard).await?;
        // Read last, so that it takes in every erasure that has touched those lists.
        let Erasure { clean, erasing } = store.erasure(shard);
        let erasure = Erasure { clean, erasing: erasing.max(store.trimmed_through(shard)) };
        let mut report = Self { erasure, ..Self::default() };
        for (span, batches) in trimmed {
            report.spans.insert(span);
            report.exceptions.extend(batches.into_iter().map(|(id, rows, digest)| {
                (
                    (id.snapshot, id.attempt),
                    Some(Remainder::Trimmed { rows, digest: digest.hash() }),
                )
            }));
        }
        Ok(report)
    }
}

fn path(Shard { table, partition }: Shard) -> String {
    format!("{OLD_ROOT}/{table}-{partition}.report")
}

fn read_report(host: &Host, shard: Shard) -> Result<Option<Report>> {
    frame::first_value(&frame::read(host, &path(shard))?)
}

/// Does nothing if an earlier start has written it, since some old files may be gone by now. Blocks.
pub fn write_report(old: &OldRows) -> Result<()> {
    if read_report(&old.host, old.shard)?.is_some() {
        return Ok(());
    }
    let (erasure, is_second_hand) = (old.erasure, old.files.is_second_hand);
    let mut report = Report { erasure, is_second_hand, ..Report::default() };
    let may_be_trimmed = |it: &Batch| !it.is_entry_whole || it.stored_rows < it.entry.rows;
    for piece in old.pieces_outside(&[]).iter().filter(|it| it.span().after < erasure.clean) {
        let Some(open) = piece.open(&old.host)? else { continue };
        report.spans.insert(piece.span());
        for (batch, stored) in open.units(may_be_trimmed).flatten() {
            let remainder = old.verified(&batch, stored).map(|(copy, rows)| {
                copy.trimmed
                    .map_or(Remainder::Whole, |it| Remainder::Trimmed { rows, digest: it.hash() })
            });
            // Holders drop expired and given-up batches at different times.
            let table = old.facts.table.as_ref();
            let counts =
                table.is_some_and(|it| it.counts(old.shard.partition, &batch.entry.clone().into()));
            if remainder != Some(Remainder::Whole) {
                report.exceptions.insert(batch.position(), remainder.filter(|_| counts));
            }
        }
    }
    Ok(old.host.replace(&path(old.shard), &frame::seal(&report))?)
}

pub fn serve(migration: &Arc<Migration>) {
    migration.peers.net.serve_with(
        migration.clone(),
        |migration, _, ReadReport(shard)| async move {
            if let Some(store) = migration.running_store() {
                return Report::of_running(store, shard).await.map(Some);
            }
            let read = move |it: &Migration| match folders(&it.host, OLD_ROOT)? {
                // Either its store is about to be opened, or it is known to lack the shard.
                shards if !shards.contains_key(&shard) => {
                    Ok((!shards.is_empty()).then(Report::default))
                }
                _ => read_report(&it.host, shard),
            };
            migration.on_disk(read).await
        },
    );
}

/// What a holder makes of its copy of one batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Verdict {
    /// Another holder has the same.
    Confirmed,
    /// No other holder has a copy.
    Alone,
    /// Two others agree on other rows, and on no more of them.
    Outvoted,
    /// Nothing shows which copy is right. This is what it does if an operator has it go on.
    InDoubt { keeps: bool },
}

fn judge((me, own): (NodeId, Remainder), others: &[(NodeId, Remainder)]) -> Verdict {
    let votes = |remainder| others.iter().filter(|other| other.1 == remainder).count();
    match others.iter().find(|other| votes(other.1) > 1) {
        _ if others.is_empty() => Verdict::Alone,
        _ if votes(own) > 0 => Verdict::Confirmed,
        Some((_, agreed)) if agreed.rows() <= own.rows() => Verdict::Outvoted,
        // Those two may both have been given a file from before an erasure.
        Some(_) => Verdict::InDoubt { keeps: false },
        None => {
            let keeps =
                others.iter().all(|&(node, theirs)| (own.rows(), me) < (theirs.rows(), node));
            Verdict::InDoubt { keeps }
        }
    }
}

impl Migration {
    /// The batches whose copies this node must leave out, and fetch from the other holders.
    pub(super) async fn outvoted(self: &Arc<Self>, old: &OldRows) -> Result<BTreeSet<Position>> {
        let (me, shard, erasure) = (self.config.me.id, old.shard, old.erasure);
        let is_settled = Snapshot::EMPTY < erasure.clean && erasure.clean == erasure.erasing;
        let Some(table) = old.facts.table.as_ref().filter(|_| is_settled) else {
            return Ok(BTreeSet::new());
        };
        let own = self.on_disk(move |it| read_report(&it.host, shard)).await?;
        let own = own.ok_or_else(|| Error::corrupt(format!("{} is damaged", path(shard))))?;
        self.peers.hear_of(old.facts.holders.iter().cloned());
        let mut unheard = BTreeSet::from_iter(old.facts.holders.iter().map(|holder| holder.id));
        unheard.remove(&me);
        let mut reports = BTreeMap::new();
        loop {
            let mut absent = BTreeSet::new();
            let ask = async |holder| (holder, self.peers.call(holder, &ReadReport(shard)).await);
            for (holder, reply) in
                join_all(Vec::from_iter(unheard.clone().into_iter().map(ask))).await
            {
                match reply {
                    Ok(Some(report)) => {
                        _ = (unheard.remove(&holder), reports.insert(holder, report))
                    }
                    Ok(None) => {}
                    Err(_) => _ = absent.insert(holder),
                }
            }
            reports.retain(|_, report| report.erasure == erasure && !report.is_second_hand);
            let verdicts = judge_all((me, &own), &reports);
            let is_confirmed =
                !reports.is_empty() && verdicts.values().all(|it| *it == Verdict::Confirmed);
            let is_in_doubt = verdicts.values().any(|it| matches!(it, Verdict::InDoubt { .. }));
            let doubt = Obstacle::Doubt(format!(
                "the holders of partition {} differ in what erasures have left of {:?}, so the rows \
                 that most of them have would count, or else the fewest",
                shard.partition, table.spec.name
            ));
            if !is_confirmed && absent != unheard {
                tokio::time::sleep(PAUSE).await;
            } else if is_confirmed
                || self.progress.may_pass(Obstacle::Absent(absent)).await
                    && (!is_in_doubt || self.progress.may_pass(doubt).await)
            {
                let loses = |it: &Verdict| {
                    matches!(it, Verdict::Outvoted | Verdict::InDoubt { keeps: false })
                };
                return Ok(verdicts.into_iter().filter(|it| loses(&it.1)).map(|it| it.0).collect());
            } else if let Ok(facts) = self.peers.ask_ledger(&super::DescribeShard(shard)).await {
                // An absent holder may have come back at another address.
                self.peers.learn(facts.holders);
            }
        }
    }
}

/// The verdict on each batch that this node has, and that some holder has trimmed.
fn judge_all(
    (me, own): (NodeId, &Report),
    others: &BTreeMap<NodeId, Report>,
) -> BTreeMap<Position, Verdict> {
    let exceptions = others.values().chain([own]).flat_map(|report| &report.exceptions);
    let verdict = |(&batch, remainder): (&Position, &Option<Remainder>)| {
        let theirs = others.iter().filter_map(|(&node, it)| Some((node, it.remainder(batch)?)));
        let own = remainder.and(own.remainder(batch))?;
        Some((batch, judge((me, own), &Vec::from_iter(theirs))))
    };
    exceptions.filter_map(verdict).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What the first of some holders makes of its copy. Each has so many rows, with some digest.
    fn verdict(copies: &[(u32, u8)]) -> Verdict {
        let copies = (0..).zip(copies).map(|(node, &(rows, digest))| {
            (NodeId(node), Remainder::Trimmed { rows, digest: [digest; 16] })
        });
        let copies = Vec::from_iter(copies);
        judge(copies[0], &copies[1..])
    }

    #[test]
    fn a_copy_is_given_up_unasked_only_for_one_that_two_holders_have_and_that_is_no_larger() {
        assert_eq!(verdict(&[(8, 0)]), Verdict::Alone);
        assert_eq!(verdict(&[(8, 0), (8, 0), (7, 1)]), Verdict::Confirmed);
        assert_eq!(verdict(&[(8, 0), (7, 1), (7, 1)]), Verdict::Outvoted);
        assert_eq!(verdict(&[(7, 0), (7, 1), (7, 1)]), Verdict::Outvoted);
        assert_eq!(verdict(&[(7, 1), (8, 0), (8, 0)]), Verdict::InDoubt { keeps: false });
        assert_eq!(verdict(&[(8, 0), (7, 1)]), Verdict::InDoubt { keeps: false });
        assert_eq!(verdict(&[(7, 1), (8, 0)]), Verdict::InDoubt { keeps: true });
    }
}
