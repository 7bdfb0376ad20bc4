//! Finds the entries of an old epoch whose manifest no worker has, in the lists of the holders' stores.
//!
//! A list is as good as the manifest if it has the epoch's digest, or if format 4 has kept a fingerprint of
//! each batch. Format 3 kept none, and listed no seqs. The identity filter knows which seqs a producer has
//! used, but not for which batch. Most producers count upwards, so the newest batch is guessed to have the
//! highest, and the digest shows whether that is right.
//!
//! If neither vouches for a list, it may be of a history that the ledger has forgotten. Nothing can tell, so
//! the migration stops, and only an operator can have the list taken at its word.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tallyfold_ledger::{
    IdentitySet,
    storage::{View, fingerprint},
};
use tallyfold_model::{BatchId, Entry, Result, Shard, Span, Table};

use super::epochs::OldEpoch;
use crate::{
    Migration,
    format4::{self, store::Batch},
    progress::Obstacle,
    store::ListOldBatches,
};

/// For a guess, the list of a whole shard is held in memory.
const MOST_GUESSED_BATCHES: u64 = 200_000;
/// The filter has only hashes of the seqs' high bits, which must be tried one by one.
const GUESSED_SEQS_BELOW: u64 = 1 << 24;

impl Migration {
    /// Gives the epoch its entries, unless the running ledger can make its manifest again by itself.
    /// Returns the identities that must stay taken although no batch has them any more.
    pub(super) async fn list_from_stores(
        &self,
        view: &Arc<View>,
        table: &Table,
        old: &mut OldEpoch,
    ) -> Result<IdentitySet> {
        let (shard, span) = (old.shard, old.epoch.span);
        let lists = self.lists_of_holders(view, shard, span).await;
        let lacks_seqs = lists.iter().flatten().any(|batch| !batch.is_entry_whole);
        let mut verified = lists.iter().find_map(|list| old.verify(list));
        let seals = view.head.state.seals.of(shard);
        if verified.is_none() && lacks_seqs && seals.closed_batches <= MOST_GUESSED_BATCHES {
            let sealed = identities(view, shard, Span::through(seals.sealed))?;
            let whole = self.lists_of_holders(view, shard, Span::through(seals.sealed)).await;
            verified =
                whole.into_iter().find_map(|list| old.verify(&with_guessed_seqs(list, &sealed)));
        }
        if let Some(entries) = verified {
            old.reseal(entries.into_iter().map(Entry::from).collect());
            return Ok(IdentitySet::default());
        }
        let listed = old.take_at_their_word(lists);
        if listed.is_empty() || !lacks_seqs && !old.timeline.fingerprints.is_empty() {
            if listed.len() == old.timeline.marks.len() {
                old.reseal(listed);
            }
            return Ok(IdentitySet::default());
        }
        let doubt = Obstacle::Doubt(format!(
            "no node has the manifest of some old batches of {:?}, so the workers' lists of them would \
             count unverified, and a batch whose seq is lost would get a new identity",
            table.spec.name
        ));
        while !self.progress.may_pass(doubt.clone()).await {}
        old.reseal(listed);
        if lacks_seqs { identities(view, shard, span) } else { Ok(IdentitySet::default()) }
    }

    async fn lists_of_holders(&self, view: &View, shard: Shard, span: Span) -> Vec<Vec<Batch>> {
        let partition = view.head.state.membership.layout.partitions.get(&shard.partition);
        let mut absent = BTreeSet::from_iter(partition.into_iter().flat_map(|it| it.holders()));
        let mut lists = Vec::new();
        loop {
            for holder in absent.clone() {
                if let Ok(list) = self.peers.call(holder, &ListOldBatches(shard, span)).await {
                    absent.remove(&holder);
                    lists.push(list);
                }
            }
            if self.progress.may_pass(Obstacle::Absent(absent.clone())).await {
                return lists;
            }
        }
    }
}

/// The identities of a shard's sealed batches in a span, and perhaps some more.
fn identities(view: &View, shard: Shard, span: Span) -> Result<IdentitySet> {
    let mut found = IdentitySet::default();
    view.identities(shard.table).copy_to(&mut found, |it| {
        it.partition.is_none_or(|partition| partition == shard.partition) && it.span.overlaps(span)
    })?;
    // A sealed record enters the filter only when it is swept.
    for record in view.records(shard, span) {
        found.insert(&record?.entry.batch);
    }
    Ok(found)
}

/// `list` has all of a shard's sealed batches, in order.
fn with_guessed_seqs(mut list: Vec<Batch>, sealed: &IdentitySet) -> Vec<Batch> {
    let mut unused = BTreeMap::new();
    for Batch { entry: format4::Entry { batch, .. }, is_entry_whole, .. } in list.iter_mut().rev() {
        let seqs = unused.entry(batch.producer.clone());
        let seqs = seqs.or_insert_with(|| sealed.seqs_of(&batch.producer, GUESSED_SEQS_BELOW));
        match is_entry_whole {
            true => seqs.binary_search(&batch.seq).into_iter().for_each(|at| _ = seqs.remove(at)),
            false => batch.seq = seqs.pop().unwrap_or_default(),
        }
    }
    list
}

impl OldEpoch {
    /// Its entries in a store's list, if they have its digest.
    fn verify(&self, list: &[Batch]) -> Option<Vec<format4::Entry>> {
        let Self { epoch, timeline, .. } = self;
        let mut entries = Vec::from_iter(
            list.iter()
                .map(|it| &it.entry)
                .filter(|entry| {
                    epoch.span.contains(entry.snapshot)
                        && !epoch.watermark.is_above(entry.zone_map.times)
                })
                .cloned(),
        );
        // An erasure may have left a batch of format 3 with fewer rows than it was saved with.
        let saved =
            BTreeSet::from_iter(timeline.marks.iter().map(|mark| (mark.snapshot, mark.rows)));
        for (entry, mark) in entries.iter_mut().zip(&timeline.marks) {
            if !saved.contains(&(entry.snapshot, entry.rows)) {
                entry.rows = mark.rows;
            }
        }
        // The digest takes in plain `cluster_by` values only if format 3 has closed the epoch.
        let redacted = entries.iter().cloned().map(format4::Entry::redacted).collect();
        [entries, redacted]
            .into_iter()
            .find(|it| format4::manifest::sum(it).to_le_bytes() == epoch.digest.0)
    }

    /// A listed batch for each of its marks that one fits.
    fn take_at_their_word(&self, lists: Vec<Vec<Batch>>) -> Vec<Entry> {
        let mut listed = Vec::from_iter(lists.into_iter().flatten());
        listed.sort_by_key(|batch| (batch.position(), !batch.is_entry_whole));
        listed.dedup_by_key(|batch| batch.position());
        let mut entries = Vec::new();
        for (nth, mark) in self.timeline.marks.iter().enumerate() {
            let fits = |(_, it): &(usize, &Batch)| {
                let known = self.timeline.fingerprints.get(nth);
                it.entry.snapshot == mark.snapshot
                    && it.entry.rows <= mark.rows
                    && known.is_none_or(|&known| known == fingerprint(&it.entry.clone().into()))
            };
            let closest = listed
                .iter()
                .enumerate()
                .filter(fits)
                .min_by_key(|(_, it)| mark.rows - it.entry.rows);
            let Some((at, _)) = closest else { continue };
            let Batch { mut entry, is_entry_whole, .. } = listed.remove(at);
            entry.rows = mark.rows;
            if !is_entry_whole {
                let producer = format!("{}{}", BatchId::MIGRATED_PREFIX, entry.attempt.writer.0);
                entry.batch = BatchId { producer, seq: entry.attempt.serial };
            }
            entries.push(entry.into());
        }
        entries
    }
}
