//! Chooses the one voter whose old ledger is converted.
//!
//! No old replica runs any more, so their logs stay as they are, and every node that hears them all
//! makes the same choice: the voter whose log Raft would call the best. That log has every committed
//! entry. Its uncommitted ones take effect too, as they would if that voter won an election.
//!
//! A replica that finds a converted ledger at any other takes that one instead. Whether the result lacks
//! something that a member has seen is then the running ledger's question, as after any restart.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use tallyfold_ledger::storage::{LogId, Replica};
use tallyfold_model::{Code, Error, NodeId, Result};
use tokio::time::sleep;

use super::{old_folder, old_replica::OldReplica};
use crate::{
    Migration,
    progress::{Obstacle, PAUSE},
};

/// What a node says of its replica of the ledger.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// It has none, or an empty one.
    Empty,
    Old(OldLog),
    /// It has converted its own, and is about to make that durable unless another is too.
    Installing,
    /// It has a ledger of this release, or is getting one from a node that has.
    Current,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OldLog {
    last: Option<LogId>,
    /// Where it would end if it were not damaged.
    true_end: Option<LogId>,
    /// By its last membership.
    voters: BTreeSet<NodeId>,
}

#[derive(Debug, PartialEq, Eq)]
struct Choice {
    voter: NodeId,
    /// The voters that have not answered, and may have a better log.
    absent: BTreeSet<NodeId>,
    /// A voter that had a better log before it was damaged.
    damaged: Option<NodeId>,
}

fn choose(standings: &BTreeMap<NodeId, Standing>) -> Option<Choice> {
    let logs = standings.iter().filter_map(|(&node, standing)| match standing {
        Standing::Old(log) => Some((node, log)),
        _ => None,
    });
    // A replica without a vote could not lead, and so could not give its state to the others.
    let rank =
        |&(node, log): &(NodeId, &OldLog)| (log.voters.contains(&node), log.last, Reverse(node));
    let (voter, best) = logs.clone().filter(|(_, log)| log.last.is_some()).max_by_key(rank)?;
    let absent = best.voters.iter().copied().filter(|it| !standings.contains_key(it)).collect();
    let mut damaged =
        logs.filter(|(node, log)| best.voters.contains(node) && log.true_end > best.last);
    Some(Choice { voter, absent, damaged: damaged.next().map(|(node, _)| node) })
}

impl Migration {
    /// Fails while this node cannot tell, so that it counts as absent.
    pub(crate) fn standing(&self) -> Result<Standing> {
        if self.old.ledger.is_some() {
            let unread = || Error::unavailable("its old ledger has yet to be read");
            return self.standing.lock().clone().ok_or_else(unread);
        }
        let Some(Some(ledger)) = self.ledger.get() else { return Ok(Standing::Empty) };
        match ledger.why_failed() {
            Some(why) if ledger.is_founded() => Err(why),
            _ if ledger.voters().is_empty() => Ok(Standing::Empty),
            _ => Ok(Standing::Current),
        }
    }

    /// Returns once this node's replica may start: on the converted ledger, or to get it from another.
    pub(crate) async fn choose_and_convert_ledger(self: &Arc<Self>, cluster: &str) -> Result<()> {
        let storage = tallyfold_ledger::Storage::Lsm(self.config.data_dir.clone());
        let replica =
            Arc::new(Replica::new(self.host.clone(), storage, format!("ledger/{cluster}")));
        let loading = replica.clone();
        let converted = self.host.io(move || loading.load()).await?;
        let mut is_settled = converted.is_some_and(|view| view.head.applied.is_some());
        let mut trusts_checkpoint = true;
        while !is_settled {
            let folder = old_folder(cluster);
            let old = self.on_disk(move |it| OldReplica::read(&it.host, folder, trusts_checkpoint));
            let old = old.await?;
            self.announce(&old);
            if !self.is_chosen().await {
                break;
            }
            self.progress.begin("converts the ledger".into());
            match self.convert_ledger(old, replica.clone()).await {
                Ok(view) if self.is_alone_in_installing().await => {
                    let replica = replica.clone();
                    self.host.io(move || replica.checkpoint(&view)).await?;
                    is_settled = true;
                }
                // Two that have met must not keep meeting.
                Ok(_) => sleep(PAUSE * (self.host.random() % 8) as u32).await,
                Err(error) if error.code == Code::Corrupt && trusts_checkpoint => {
                    tracing::warn!(%error, "the old ledger's checkpoint is damaged");
                    trusts_checkpoint = false;
                }
                Err(error) => return Err(error),
            }
        }
        *self.standing.lock() = Some(Standing::Current);
        Ok(())
    }

    fn announce(&self, old: &OldReplica) {
        let membership = old.membership();
        self.peers.hear_of(membership.nodes().map(|(_, member)| member.clone()));
        let voters = membership.voter_ids().collect();
        let log = OldLog { last: old.last(), true_end: old.true_end, voters };
        *self.standing.lock() = Some(Standing::Old(log));
    }

    async fn standings(&self) -> BTreeMap<NodeId, Standing> {
        let reports = self.peers.survey_replicas().await.into_iter();
        let own = self.standing().map(|standing| (self.config.me.id, standing));
        reports.map(|(node, report)| (node, report.standing)).chain(own).collect()
    }

    /// Waits until this node is chosen, or another has the converted ledger.
    async fn is_chosen(&self) -> bool {
        loop {
            let standings = self.standings().await;
            if standings.values().any(|standing| *standing == Standing::Current) {
                return false;
            }
            let is_open = !standings.values().any(|standing| *standing == Standing::Installing);
            match choose(&standings).filter(|_| is_open) {
                Some(Choice { voter, absent, damaged }) if voter == self.config.me.id => {
                    let lost = |node| {
                        Obstacle::Doubt(format!(
                            "the ledger of {node} is damaged, and no other voter has its last \
                             entries, which would be lost"
                        ))
                    };
                    let obstacle = damaged.filter(|_| absent.is_empty()).map(lost);
                    if self.progress.may_pass(obstacle.unwrap_or(Obstacle::Absent(absent))).await {
                        return true;
                    }
                }
                _ => {
                    self.note_wait_for_ledger(&self.peers.survey_replicas().await);
                    sleep(PAUSE).await;
                }
            }
        }
    }

    /// Two voters may both have been chosen if one of them found its files damaged only for a while.
    /// Each says that it installs before it looks, so at least one sees the other.
    async fn is_alone_in_installing(&self) -> bool {
        let former = self.standing.lock().replace(Standing::Installing);
        let mut others = self.standings().await;
        others.remove(&self.config.me.id);
        let is_alone = others.values().all(|it| matches!(it, Standing::Empty | Standing::Old(_)));
        if !is_alone {
            *self.standing.lock() = former;
        }
        is_alone
    }
}

#[cfg(test)]
mod tests {
    use openraft::vote::RaftLeaderId;

    use super::*;

    /// The choice among some of the voters 0 to 2 and the gateway 3. Each log has a last term, a last index
    /// that can be read, and the index at which it truly ends.
    fn choice(logs: &[(u32, u64, u64, u64)]) -> (u32, Vec<u32>, Option<u32>) {
        let standings = logs.iter().map(|&(node, term, last, true_end)| {
            let id = |index| Some(LogId::new(RaftLeaderId::new(term, NodeId(0)), index));
            let log = OldLog {
                last: id(last),
                true_end: id(true_end),
                voters: (0..3).map(NodeId).collect(),
            };
            (NodeId(node), Standing::Old(log))
        });
        let Choice { voter, absent, damaged } = choose(&standings.collect()).unwrap();
        (voter.0, absent.iter().map(|node| node.0).collect(), damaged.map(|node| node.0))
    }

    #[test]
    fn a_later_term_beats_a_longer_log_and_a_gateway_is_never_chosen() {
        assert_eq!(
            choice(&[(0, 1, 9, 9), (1, 2, 7, 7), (2, 2, 7, 7), (3, 2, 8, 8)]),
            (1, vec![], None)
        );
    }

    #[test]
    fn a_voter_that_is_absent_or_has_lost_the_best_log_holds_the_choice_up() {
        assert_eq!(choice(&[(0, 1, 5, 5), (2, 1, 7, 7)]), (2, vec![1], None));
        assert_eq!(choice(&[(0, 1, 5, 8), (1, 1, 7, 7), (2, 1, 3, 7)]), (1, vec![], Some(0)));
    }
}
