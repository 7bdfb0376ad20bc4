//! Which partitions a fragment must ask, and for what.

use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tallyfold_ledger::{ShardStatus, Statuses};
use tallyfold_model::{Code, Error, PartitionId, Result, Snapshot, Span, TimeSpan};

use super::{
    Shared, Stats,
    directory::{Directory, Holders, shards_of},
    pins::Pins,
    run::Run,
};
use crate::{
    fingerprint,
    messages::{Listing, NewStrays, Piece, Privacy, Proof},
    plan::Plan,
    tuning::{cache::FOLDS_BEFORE_MEMO, directory::MOST_STRAYS_IN_A_PIECE},
};

/// What a partial has of one partition.
#[derive(Default)]
pub struct Held {
    pub through: Snapshot,
    /// The version of each directory's strays that it was made with.
    pub strays: Vec<u32>,
    pub is_unregistered: bool,
    /// Whether it has sent only a sample of some group's strays.
    pub has_sampled: bool,
    /// Whether it may have sent any row.
    pub has_rows: bool,
    /// How often the partition has been asked.
    pub folds: u32,
}

/// What a gathering needs besides the partitions that have its keys within its plan's window.
#[derive(Default)]
pub struct Widening<'a> {
    /// The holders of its keys, if it must ask the same ones as other gatherings.
    pub holders: Option<&'a Holders>,
    /// The partitions that it has asked before. To drop one would begin its partial again.
    pub held: BTreeSet<PartitionId>,
    /// Times beyond the window, at which its keys may have other owners.
    pub extensions: &'a [Vec<TimeSpan>],
    /// The earliest time of any extension so far.
    pub extended_to: Option<i64>,
}

/// The shards that a query must ask, and the terms on which.
pub struct Scope {
    pub all: Statuses,
    pub asked: Vec<ShardStatus>,
    pub directories: Vec<Arc<Directory>>,
}

impl Scope {
    pub fn of(run: &Run, plan: &Plan) -> Result<Self> {
        Self::widened(
            run.gateway,
            plan,
            run.snapshot,
            &run.left_out,
            &run.pins,
            Widening::default(),
        )
    }

    /// The same for a gathering, which may need more partitions than its plan does.
    pub fn widened(
        gateway: &Shared,
        plan: &Plan,
        at: Snapshot,
        left_out: &BTreeSet<PartitionId>,
        pins: &Pins,
        Widening { holders, held, extensions, extended_to }: Widening,
    ) -> Result<Self> {
        let all = pins.shards(gateway, &plan.table, at)?;
        let holders = match holders {
            Some(holders) => Cow::Borrowed(holders),
            None => Cow::Owned(pins.holders(gateway, &plan.table, &plan.fragment, &all)?),
        };
        let extended = extensions.iter().flatten().map(|&times| plan.region.during(times));
        let mut needed = held;
        for region in extended.chain([plan.region.clone()]) {
            needed.extend(holders.shards_in(&region, &all).map(|shard| shard.partition));
        }
        let asked = shards_of(needed, &all).filter(|shard| {
            plan.region.meets(&shard.zone_map) && !left_out.contains(&shard.partition)
        });
        let asked: Vec<_> = asked.cloned().collect();
        let earliest = plan.region.times.map(|it| it.first.min(extended_to.unwrap_or(i64::MAX)));
        let directories = if asked.len() > 1 && !pins.has(&plan.table) {
            gateway.directories.for_plan(plan, &all, earliest)
        } else {
            Vec::new()
        };
        Ok(Self { all, asked, directories })
    }

    /// Has the partitions that are due register their values, and returns those out of reach.
    /// After `Conflict` the scope must be made again.
    pub async fn refresh_directory(
        &self,
        Shared { tree, ledger, directories, .. }: &Shared,
        is_due: impl Fn(&Directory, PartitionId) -> bool,
        stats: &Stats,
    ) -> Result<Vec<(PartitionId, Error)>> {
        for directory in &self.directories {
            let due: Vec<_> = self
                .asked
                .iter()
                .filter(|it| is_due(directory, it.partition) || directory.is_told_by_ledger(it))
                .collect();
            let had_many_strays = directory.has_many_strays();
            let unreached = directory
                .refresh_directory(tree, ledger, &due, stats)
                .await
                .inspect_err(|error| {
                    if error.code == Code::Conflict {
                        directories.give_up(directory, &self.all);
                    }
                })?;
            if !unreached.is_empty() {
                return Ok(unreached);
            } else if !had_many_strays && directory.has_many_strays() {
                return Err(Error::new(Code::Conflict, "a recent directory may prove more"));
            }
        }
        Ok(Vec::new())
    }

    /// A worker that says `Conflict` cannot serve some directory, and does not say which. That of
    /// `cluster_by` seldom needs a worker's help, so it goes last.
    pub fn heed(&self, gateway: &Shared, plan: &Plan, error: &Error) {
        let is_clustered =
            |it: &&Arc<Directory>| Some(it.subject.column) == plan.table.spec.cluster_by;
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
            // A worker may lose its memo or have no space for it, so it is asked ever more seldom.
            let wants_memo =
                held.is_some_and(|it| it.folds >= FOLDS_BEFORE_MEMO && it.folds.is_power_of_two());
            Piece {
                partition,
                span,
                batches: shard.batches,
                listings: listings.collect(),
                wants_memo,
                new_strays: Vec::new(),
            }
        };
        self.asked.iter().map(piece).collect()
    }

    /// Has some pieces carry the strays that no earlier piece has named.
    pub fn add_new_strays(&self, pieces: &mut [Piece]) {
        for (at, directory) in self.directories.iter().enumerate() {
            let mut register = directory.register.lock();
            for Piece { partition, listings, new_strays, .. } in pieces.iter_mut() {
                let end = listings[at].strays;
                let new = register.take_unnamed(*partition, end as usize);
                if (1..=MOST_STRAYS_IN_A_PIECE).contains(&new.len()) {
                    let fingerprints = fingerprint::encode(new.iter().copied());
                    let from = end - new.len() as u32;
                    new_strays.push(NewStrays { directory: directory.id, from, fingerprints });
                }
            }
        }
    }

    pub fn privacy(&self) -> Privacy {
        let proof = |it: &Arc<Directory>| Proof {
            column: it.subject.column,
            directory: it.id,
            fingerprinting: it.subject.fingerprinting,
            since: it.subject.since,
        };
        match self.asked.len() {
            1 => Privacy::Alone,
            _ => Privacy::Proven(self.directories.iter().map(proof).collect()),
        }
    }
}
