//! One try at copying a batch: its pieces, when and in which form each travels, and their commits.

use std::{borrow::Cow, time::Duration};

use futures::future::join_all;
use tallyfold_ledger::{Clause, Commit, Outcome, Parts, Premises, Route};
use tallyfold_model::{
    Attempt, Code, Error, Partition, PartitionId, Result, Shard, Snapshot, WriterId,
};
use tokio::time::sleep;

use super::{
    write::{Copier, Parcel, Transfer, kept_changing},
    writer::OpenAttempt,
};
use crate::copies::{Form, Keep};

/// A smaller part travels whole. Its few rows seldom come again, and a delta would open a stream at each replica.
const FEWEST_ROWS_OF_A_DELTA_PART: u32 = 32;
/// A batch with more parts than this sends none ahead of its beat, since that passes the window by.
const MOST_PARTS_AHEAD: usize = 8;
/// While requests crowd, further parts of a batch leave one after another, at the quicker of these paces.
const UNPACED_PARTS: usize = 16;
const PACE_A_PART: Duration = Duration::from_millis(4);
const PACE_A_ROW: Duration = Duration::from_micros(4);

/// What one partition is sent of a batch.
pub struct Piece<'a> {
    pub partition: PartitionId,
    pub parcel: Cow<'a, Parcel>,
    pub route: Option<Route>,
}

impl Piece<'_> {
    fn is_small_part(&self) -> bool {
        self.parcel.rows < FEWEST_ROWS_OF_A_DELTA_PART
            && self.route.as_ref().is_some_and(|route| route.part.is_some())
    }
}

/// One try at copying a batch.
pub struct Try<'a> {
    pieces: Vec<Piece<'a>>,
    /// One for each piece.
    pub attempts: Vec<OpenAttempt>,
    /// The commits of the pieces that have been sent ahead.
    ahead: Copied,
}

/// The commits of some pieces, or else a partition that has failed.
type Copied = Result<Vec<Commit>, (PartitionId, Error)>;

impl<'a> Copier<'a> {
    pub(super) async fn begin_try(&mut self) -> Result<Try<'a>> {
        let pieces = match &self.parcel.keys {
            Some(keys) => self.parts(keys).await?,
            None => {
                let parcel = Cow::Borrowed(self.parcel);
                vec![Piece { partition: self.place()?, parcel, route: None }]
            }
        };
        let attempts = self.attempts(pieces.len()).await?;
        Ok(Try { pieces, attempts, ahead: Ok(Vec::new()) })
    }

    /// Finds the owners of a batch's keys, unless that is done. New keys take some rounds of the ledger, which load no
    /// worker. Within the window they would pass for a queue, and narrow it.
    pub(super) async fn route_ahead(&mut self) -> Result<()> {
        if self.parcel.keys.is_some() && self.begun.is_none() {
            self.begun = Some(self.begin_try().await?);
        }
        Ok(())
    }

    /// Routes a batch that waits for a beat, and delivers its small parts. Those share no packet with others,
    /// and they and the look-ups take further hops, by which the batch would miss its beat.
    pub(super) async fn begin_ahead(&mut self) -> Result<()> {
        let mut first = self.begin_try().await?;
        let mut others = Vec::from_iter(first.pieces.iter().zip(&first.attempts));
        others.sort_by_key(|(piece, _)| piece.parcel.rows);
        others.pop();
        if others.len() <= MOST_PARTS_AHEAD
            && others.iter().all(|(it, _)| it.is_small_part())
            && !self.may_have_erased_rows()
        {
            first.ahead = self.copy_pieces(others, 0).await;
        }
        self.begun = Some(first);
        Ok(())
    }

    /// Whether the batch may be a given-up one of which rows have been erased. A look-up finds no such batch.
    pub(super) fn may_have_erased_rows(&self) -> bool {
        self.table.real_losses().next().is_some() && self.intake.ledger.has_erased(self.table.id)
    }

    /// The verdict on a batch that a give-up bars, whose copies would put its erased rows on the disks again.
    pub(super) async fn verdict_if_barred(
        &mut self,
        clause: Option<&Clause>,
    ) -> Result<Option<Outcome>> {
        let Self { intake, table, .. } = *self;
        let first = match self.begun.take() {
            Some(begun) => begun,
            None => self.begin_try().await?,
        };
        let mut others = Vec::new();
        for Piece { partition, parcel, route } in &first.pieces {
            others.push(Commit {
                shard: Shard { table: table.id, partition: *partition },
                epoch: Snapshot::EMPTY,
                batch: parcel.batch.clone(),
                // No writer can have such an attempt.
                attempt: Attempt { writer: WriterId(0), serial: others.len() as u64 },
                digest: parcel.digest,
                rows: parcel.rows,
                zone_map: intake.narrowest_zone_map(table, parcel).await,
                route: route.clone(),
            });
        }
        self.begun = Some(first);
        let beside = self.rest.as_ref().map(|rest| rest.beside);
        let parts = Parts { first: others.remove(0), others, beside };
        intake.ledger.verdict_if_barred(parts, clause.cloned()).await
    }

    /// The commits of all the pieces of a try, in the order of their attempts.
    pub(super) async fn finish_try(
        &self,
        Try { pieces, attempts, ahead }: &Try<'_>,
        tries: u32,
    ) -> Copied {
        let mut commits = ahead.clone()?;
        let mut rest = Vec::from_iter(pieces.iter().zip(attempts));
        rest.retain(|(_, attempt)| commits.iter().all(|it| it.attempt != attempt.name));
        commits.extend(self.copy_pieces(rest, tries).await?);
        commits.sort_by_key(|commit| commit.attempt);
        Ok(commits)
    }

    async fn attempts(&mut self, count: usize) -> Result<Vec<OpenAttempt>> {
        if let Some((writer, serials)) = &mut self.names {
            let name = |serial| Attempt { writer: *writer, serial };
            let names = Vec::from_iter(serials.take(count).map(name).map(OpenAttempt::within_run));
            return Some(names).filter(|it| it.len() == count).ok_or_else(kept_changing);
        }
        let mut attempts = std::mem::take(&mut self.reserved);
        let kept = if attempts.len() < count { 0 } else { count };
        attempts.truncate(kept);
        attempts.iter().for_each(OpenAttempt::used);
        if attempts.is_empty() {
            self.intake.ledger.begin_attempts(count).await
        } else {
            Ok(attempts)
        }
    }

    async fn copy_pieces(&self, pieces: Vec<(&Piece<'_>, &OpenAttempt)>, tries: u32) -> Copied {
        // Those that seem out of reach go first, so that the others are not copied in vain.
        let (likely, doubtful): (Vec<_>, Vec<_>) =
            pieces.into_iter().partition(|(piece, _)| self.intake.seems_to_reach(piece.partition));
        let mut commits = Vec::new();
        for group in [doubtful, likely] {
            let delays = self.delays(group.iter().map(|(piece, _)| piece.parcel.rows));
            let copies = group.iter().zip(delays).map(|(&(piece, attempt), delay)| async move {
                if !delay.is_zero() {
                    sleep(delay).await;
                }
                self.copy_piece(piece, attempt.name, tries).await
            });
            for (commit, (piece, _)) in
                join_all(Vec::from_iter(copies)).await.into_iter().zip(&group)
            {
                commits.push(commit.map_err(|error| (piece.partition, error))?);
            }
        }
        Ok(commits)
    }

    /// How long each of some parts with so many rows waits. An editor's batch gives every partition work, and
    /// if all had it at once, the ledger's and the dashboards' next beat would wait for it.
    fn delays(&self, rows: impl Iterator<Item = u32>) -> Vec<Duration> {
        let is_paced = self.transfer == Transfer::Produced && self.intake.ledger.beat().is_some();
        let pause =
            |rows| if is_paced { PACE_A_PART.min(PACE_A_ROW * rows) } else { Duration::ZERO };
        let mut next = Duration::ZERO;
        let delay = |(nth, rows)| {
            next += if nth < UNPACED_PARTS { Duration::ZERO } else { pause(rows) };
            next
        };
        rows.enumerate().map(delay).collect()
    }

    async fn copy_piece(&self, piece: &Piece<'_>, attempt: Attempt, tries: u32) -> Result<Commit> {
        let Self { intake, table, .. } = *self;
        let (id, parcel) = (piece.partition, &*piece.parcel);
        let layout = intake.ledger.layout();
        let Some(partition) = layout.partitions.get(&id) else {
            intake.ledger.newest().await?;
            return Err(Error::unavailable("this node had not heard of them"));
        };
        let shard = Shard { table: table.id, partition: id };
        let epoch = self.premises(partition, parcel)?.epoch();

        let since = epoch.max(table.created);
        let slot = self.slot.filter(|_| tries == 0);
        let (form, leaves) = (self.whole_form(parcel), slot.and_then(|it| it.copies_leave));
        let keep = Keep { shard, attempt, since, form, is_spare: false, leaves };
        let mut delta = None;
        // A replica stores a delta under the hash of its rows, which the digest of remains is not.
        if self.transfer == Transfer::Produced
            && !parcel.digest.is_of_remains()
            && !piece.is_small_part()
            && self.failures.is_empty()
            && partition.replicas != [intake.net.me()]
        {
            let is_replica = partition.replicas.contains(&intake.net.me());
            intake.deltas.forget_dropped_tables(&intake.ledger.catalog());
            delta = intake.deltas.encode(table, shard, attempt, parcel, is_replica).await;
        }
        if !(piece.is_small_part() && tries == 0 && intake.relay_part(partition, &keep).await) {
            intake.copy(&layout, partition, &keep, delta.as_ref(), tries, slot).await?;
        }
        let Parcel { batch, digest, rows, .. } = parcel;
        Ok(Commit {
            shard,
            epoch,
            batch: batch.clone(),
            attempt,
            digest: *digest,
            rows: *rows,
            zone_map: intake.listed_zone_map(table, shard, parcel).await,
            route: piece.route.clone(),
        })
    }

    /// The partition must have been looked up before the call, so that its epoch cannot vouch for an
    /// `ALTER` that the batch was read without.
    fn premises(&self, partition: &Partition, parcel: &Parcel) -> Result<Premises> {
        if self.transfer == Transfer::Staged {
            return Ok(Premises::of_staged(partition));
        }
        let declaration = self.table.history.last_altered();
        match self.intake.ledger.catalog().tables.get(&self.table.id) {
            Some(now) if now.history.last_altered() != declaration => {
                Err(Error::new(Code::SerializationFailure, "the table has been altered meanwhile"))
            }
            _ => Ok(Premises {
                declaration,
                ..Premises::of_batch(partition, &self.latest, parcel.zone_map.times)
            }),
        }
    }

    fn whole_form(&self, parcel: &Parcel) -> Form {
        let digest = parcel.digest;
        let copy = parcel.copy.clone();
        let is_as_created = self.table.history.alterations.is_empty();
        match self.transfer {
            Transfer::Staged if !is_as_created => {
                Form::Uncommitted { table: self.table.clone(), digest, copy }
            }
            Transfer::Staged | Transfer::Produced => Form::Whole { digest, copy },
        }
    }
}
