//! Brings one fragment's partial up to a snapshot, asking only for what it lacks.
//!
//! A first asking and the hundredth are the same steps; the first merely lacks everything.
//!
//! 1. Pass over partitions whose new batches lie outside the question.
//! 2. Ask the others for their new batches, and those with new strays for what that changes.
//! 3. If any held values that a directory had not seen, take a census, and go back to 2.

use std::{collections::BTreeMap, sync::Arc};

use arrow::array::RecordBatch;
use tallyfold_ledger::ShardStatus;
use tallyfold_model::{Code, Coverage, Error, PartitionId, Result, Shard, Snapshot, Span};
use tokio_util::sync::CancellationToken;

use super::{Shared, Stats, directory::Directory};
use crate::{
    fold::identifying_column,
    messages::{Listing, Piece, Privacy, Proof, Task, Wording},
    partial::Partial,
    plan::Plan,
    rounds::Focus,
    tree::{Gathered, cut_off},
};

/// With more new batches than this, a partition is asked without a look at each.
const MOST_BATCHES_LOOKED_AT: usize = 64;

pub struct Gathering {
    plan: Arc<Plan>,
    /// Its number, if it is a standing question.
    number: Option<u32>,
    /// What it asks for, if it is one of several rounds.
    focus: Option<Focus>,
    /// What the workers were told. The partial means nothing under any other terms.
    privacy: Privacy,
    /// Only ever absent while it is away being worked on.
    partial: Option<Partial>,
    held: BTreeMap<PartitionId, Held>,
    /// Whether all that was taken from the partial before is void.
    is_anew: bool,
    /// The newest snapshot that it has been taken towards.
    pub furthest: Snapshot,
    /// Once this is cancelled, the partitions that have yet to answer count as out of reach.
    pub cutoff: CancellationToken,
}

/// What the partial has of one partition.
pub struct Held {
    through: Snapshot,
    /// The version of each directory's strays that it was made with.
    strays: Vec<u32>,
    is_unregistered: bool,
}

pub enum Reached {
    /// The rows that have changed since the last time, or with `is_anew` all of them.
    Whole { rows: Vec<RecordBatch>, is_anew: bool },
    /// Nothing is lost, and it may be tried again.
    Short(Vec<(PartitionId, Error)>),
}

/// The shards that a question must ask, and the terms on which.
pub struct Scope {
    pub all: Vec<ShardStatus>,
    pub asked: Vec<ShardStatus>,
    pub directories: Vec<Arc<Directory>>,
}

impl Scope {
    pub fn of(
        gateway: &Shared,
        plan: &Plan,
        at: Snapshot,
        wanted: impl Fn(PartitionId) -> bool,
    ) -> Result<Self> {
        let all = gateway.shards(&plan.table, at)?;
        let asked =
            all.iter().filter(|shard| plan.region.meets(&shard.extent) && wanted(shard.partition));
        let asked: Vec<_> = asked.cloned().collect();
        let directories =
            if asked.len() > 1 { gateway.directories.for_plan(plan, &all) } else { Vec::new() };
        Ok(Self { all, asked, directories })
    }

    /// Has the partitions that are due register their values, and returns those out of reach.
    pub async fn take_census(
        &self,
        Shared { tree, ledger, directories, .. }: &Shared,
        is_due: impl Fn(&Directory, PartitionId) -> bool,
        stats: &Stats,
    ) -> Result<Vec<(PartitionId, Error)>> {
        for directory in &self.directories {
            let due: Vec<_> =
                self.asked.iter().filter(|it| is_due(directory, it.partition)).collect();
            let unreached =
                directory.take_census(tree, ledger, &due, stats).await.inspect_err(|error| {
                    if error.code == Code::Conflict {
                        directories.give_up(directory, &self.all);
                    }
                })?;
            if !unreached.is_empty() {
                return Ok(unreached);
            }
        }
        Ok(Vec::new())
    }

    /// A worker that says `Conflict` cannot serve some directory, and does not say which. That of
    /// `cluster_by` seldom needs a worker's help, so it goes last.
    pub fn heed(&self, gateway: &Shared, plan: &Plan, error: &Error) {
        let is_clustered = |it: &&Arc<Directory>| Some(it.column) == plan.table.spec.cluster_by;
        let suspect = self.directories.iter().min_by_key(is_clustered);
        if let Some(suspect) = suspect.filter(|_| error.code == Code::Conflict) {
            gateway.directories.give_up(suspect, &self.all);
        }
    }

    /// A piece for each shard, from where what is held ends. Each directory is read at one stroke:
    /// a value that two of the shards share is then a stray of both, or of neither.
    pub fn pieces(&self, held: &BTreeMap<PartitionId, Held>) -> Vec<Piece> {
        let registers: Vec<_> = self.directories.iter().map(|it| it.register.lock()).collect();
        let piece = |shard: &ShardStatus| {
            let (partition, held) = (shard.partition, held.get(&shard.partition));
            let listings = registers.iter().enumerate().map(|(at, register)| {
                let (registered, strays) =
                    (register.registered(partition), register.strays(partition).len() as u32);
                Listing {
                    registered,
                    strays,
                    strays_before: held.map_or(strays, |held| held.strays[at]),
                }
            });
            let span = Span {
                after: held.map_or(Snapshot::EMPTY, |held| held.through),
                through: shard.changed,
            };
            Piece { partition, span, batches: shard.batches, listings: listings.collect() }
        };
        self.asked.iter().map(piece).collect()
    }

    pub fn privacy(&self) -> Privacy {
        let proof = |it: &Arc<Directory>| Proof { column: it.column, directory: it.id };
        match self.asked.len() {
            1 => Privacy::Alone,
            _ => Privacy::Proven(self.directories.iter().map(proof).collect()),
        }
    }
}

impl Shared {
    /// Whether some batches of a partition may have a row for a plan. The floor must be checked after.
    pub fn may_have_news(&self, plan: &Plan, partition: PartitionId, span: Span) -> Result<bool> {
        let shard = Shard { table: plan.table.id, partition };
        let new = self.ledger.extents(shard, span, MOST_BATCHES_LOOKED_AT)?;
        Ok(new.len() >= MOST_BATCHES_LOOKED_AT || new.iter().any(|it| plan.region.meets(it)))
    }
}

impl Gathering {
    pub fn new(gateway: &Shared, plan: Arc<Plan>, number: Option<u32>) -> Result<Self> {
        let (partial, held) = (Some(gateway.tree.empty_partial(&plan)?), BTreeMap::new());
        Ok(Self {
            plan,
            number,
            focus: None,
            privacy: Privacy::Alone,
            partial,
            held,
            is_anew: true,
            furthest: Snapshot::EMPTY,
            cutoff: CancellationToken::new(),
        })
    }

    pub fn focused(gateway: &Shared, plan: Arc<Plan>, focus: Focus) -> Result<Self> {
        Ok(Self { focus: Some(focus), ..Self::new(gateway, plan, None)? })
    }

    pub fn heap_bytes(&self) -> usize {
        self.partial.as_ref().map_or(0, Partial::heap_bytes)
    }

    pub fn partitions(&self) -> impl Iterator<Item = PartitionId> {
        self.held.keys().copied()
    }

    /// If it is cancelled, or fails other than by `Overloaded`, the gathering must be thrown away.
    pub async fn reach(
        &mut self,
        gateway: &Shared,
        snapshot: Snapshot,
        wanted: impl Fn(PartitionId) -> bool,
        stats: &Stats,
    ) -> Result<Reached> {
        match self.cover(gateway, snapshot, wanted, stats).await? {
            Ok(expected) => self.finish(gateway, expected).await,
            Err(unreached) => Ok(Reached::Short(unreached)),
        }
    }

    /// All of [`Self::reach`] but the finishing: what the ledger expects, or what is out of reach.
    pub async fn cover(
        &mut self,
        gateway: &Shared,
        snapshot: Snapshot,
        wanted: impl Fn(PartitionId) -> bool,
        stats: &Stats,
    ) -> Result<Result<Coverage, Vec<(PartitionId, Error)>>> {
        assert!(self.furthest <= snapshot, "a partial cannot give batches back");
        self.furthest = snapshot;
        loop {
            let scope = Scope::of(gateway, &self.plan, snapshot, &wanted)?;
            let is_asked = |held: &PartitionId| {
                scope.asked.binary_search_by_key(held, |it| it.partition).is_ok()
            };
            if self.privacy != scope.privacy() || !self.held.keys().all(is_asked) {
                self.begin_again(gateway)?;
                self.privacy = scope.privacy();
            }
            let unreached = match self.round(gateway, &scope, stats).await {
                // A worker or a census has found some directory not worth its keep.
                Err(error) if error.code == Code::Conflict && !scope.directories.is_empty() => {
                    continue;
                }
                unreached => unreached?,
            };
            if !unreached.is_empty() {
                return Ok(Err(unreached));
            }
            if !self.held.values().any(|held| held.is_unregistered) {
                let whole = scope.asked.iter().map(|it| (it.partition, Span::through(it.changed)));
                return Ok(Ok(Coverage::try_from(whole.collect::<Vec<_>>())?));
            }
        }
    }

    fn begin_again(&mut self, gateway: &Shared) -> Result<()> {
        (self.partial, self.is_anew) = (Some(gateway.tree.empty_partial(&self.plan)?), true);
        self.held.clear();
        Ok(())
    }

    pub fn take_partial(&mut self) -> Partial {
        self.partial.take().expect("a gathering that failed is not used again")
    }

    async fn round(
        &mut self,
        gateway: &Shared,
        scope: &Scope,
        stats: &Stats,
    ) -> Result<Vec<(PartitionId, Error)>> {
        let Shared { tree, ledger, .. } = gateway;
        let is_due = |directory: &Directory, partition| {
            directory.lacks(partition)
                || self.held.get(&partition).is_some_and(|it| it.is_unregistered)
        };
        let census = self.cutoff.run_until_cancelled(scope.take_census(gateway, is_due, stats));
        let all = || Ok(scope.asked.iter().map(|shard| (shard.partition, cut_off())).collect());
        let unreached = census.await.unwrap_or_else(all)?;
        if !unreached.is_empty() {
            return Ok(unreached);
        }
        self.held.values_mut().for_each(|held| held.is_unregistered = false);

        let mut pieces = scope.pieces(&self.held);
        if self.has_new_stray_keys(scope, &pieces) {
            self.begin_again(gateway)?;
            pieces = scope.pieces(&self.held);
        }
        let pieces = self.pass_over_idle(gateway, pieces)?;
        gateway.check_floor(&self.plan.table)?;
        if pieces.is_empty() {
            return Ok(Vec::new());
        }
        let fragment = match (&self.focus, self.number) {
            (Some(focus), _) => Wording::Focused(self.plan.encoded.clone(), focus.clone()),
            (None, Some(number)) if !self.held.is_empty() => Wording::Numbered(number),
            (None, _) => Wording::Spelled(self.plan.encoded.clone()),
        };
        let (origin, table, privacy) = (gateway.origin, self.plan.table.id, self.privacy.clone());
        let task = Task { origin, serial: stats.query().serial, table, fragment, privacy };
        let gathered =
            tree.gather(&self.plan, &task, &ledger.layout(), &pieces, &self.cutoff).await;
        let gathered = gathered.inspect_err(|error| scope.heed(gateway, &self.plan, error));
        let Gathered { partial: news, unreached, unregistered, rows_scanned, edges } = gathered?;
        stats.costs().note_round(edges, rows_scanned, news.open_groups());

        let partial = self.take_partial();
        let partial = tree.host.compute(move || partial.merge(news)).await?;
        tree.memory.grant().resize(partial.heap_bytes())?;
        self.partial = Some(partial);
        for piece in
            pieces.iter().filter(|piece| unreached.iter().all(|(lost, _)| *lost != piece.partition))
        {
            self.hold(piece, unregistered.contains(&piece.partition));
        }
        Ok(unreached)
    }

    /// A group that was finished in one partition may now have rows in another, and cannot be mended.
    /// Nor can anything that was sent under a focus.
    fn has_new_stray_keys(&self, scope: &Scope, pieces: &[Piece]) -> bool {
        let keys = self.plan.groups().into_iter().flat_map(|groups| &groups.grouping.keys);
        let columns: Vec<_> =
            keys.filter_map(|key| identifying_column(key, &self.plan.table.spec)).collect();
        let mut listings =
            pieces.iter().flat_map(|piece| scope.directories.iter().zip(&piece.listings));
        listings.any(|(directory, it)| {
            it.strays != it.strays_before
                && (self.focus.is_some() || columns.contains(&directory.column))
        })
    }

    /// Keeps the pieces that a worker must be asked for.
    fn pass_over_idle(&mut self, gateway: &Shared, pieces: Vec<Piece>) -> Result<Vec<Piece>> {
        let mut asked = Vec::new();
        for piece in pieces {
            if piece.span.after == Snapshot::EMPTY
                || piece.listings.iter().any(|it| it.strays != it.strays_before)
            {
                asked.push(piece);
            } else if !piece.span.is_empty() {
                if gateway.may_have_news(&self.plan, piece.partition, piece.span)? {
                    asked.push(piece);
                } else if let Some(partial) = &mut self.partial {
                    partial.pass_over(&piece.coverage())?;
                    self.hold(&piece, false);
                }
            }
        }
        Ok(asked)
    }

    fn hold(&mut self, piece: &Piece, is_unregistered: bool) {
        let strays = piece.listings.iter().map(|listing| listing.strays).collect();
        self.held
            .insert(piece.partition, Held { through: piece.span.through, strays, is_unregistered });
    }

    async fn finish(&mut self, gateway: &Shared, expected: Coverage) -> Result<Reached> {
        let mut partial = self.take_partial();
        let finish = move || partial.take_changes(&expected).map(|rows| (partial, rows));
        let (partial, rows) = gateway.tree.host.compute(finish).await?;
        self.partial = Some(partial);
        let is_anew = std::mem::take(&mut self.is_anew) || !self.plan.fragment.sieve.is_open();
        Ok(Reached::Whole { rows, is_anew })
    }
}
