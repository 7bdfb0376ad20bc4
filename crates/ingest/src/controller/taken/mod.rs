//! Asks the workers which rows a table's removals take, before those are erased.
//!
//! A predicate such as `meter_id = 7` may match at any time and in any batch. Were nothing more known of
//! it, its erasure would bar every look back at its table. Likewise, the ledger knows only the `cluster_by` values
//! of a retracted batch's whole partition.
//!
//! A round does not wait for a partition that is silent or slow. The ledger
//! [holds that back](tallyfold_model::Removals::held_back) instead, and it is [asked again](keep_asking).

mod older_retractions;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tallyfold_host::{Watchdog, rest};
use tallyfold_ledger::{Arrival, ErasureStep, Findings, Ledger};
use tallyfold_model::{PartitionId, RemovalId, Result, Shard, Snapshot, TableId, Taken, Version};
use tallyfold_net::{Method, Net, Purpose, Request};
use tallyfold_store::Store;
use tokio::time::Instant;

const TIMEOUT: Duration = Duration::from_secs(1);
/// One entry of the log has about so many `cluster_by` values at most. Further findings wait for the next.
const MOST_KEYS_IN_A_STEP: usize = 16_384;
/// A partition that is back has at least so long to catch up and answer, before it erases without a word.
const LEAST_PATIENCE: Duration = Duration::from_secs(30);
/// The same for a removal from before an accepted loss. If the ledger has forgotten its erasure, no replica can
/// tell what it took, and none can take its batches back while the partition is held back.
const PATIENCE_AFTER_A_LOSS: Duration = Duration::from_secs(2);

/// Asks a replica for [`Store::taken`].
#[derive(Serialize, Deserialize)]
struct FindTaken(Shard, BTreeSet<RemovalId>);

type Answers = BTreeMap<RemovalId, Option<Taken>>;

impl Request for FindTaken {
    type Reply = Option<Answers>;
    const METHOD: Method = Method { id: 249, purpose: Purpose::Maintenance, cancellable: true };
    const SINCE: Version = Version::V12;
}

/// Has a worker answer these questions.
pub fn serve(net: &Net, store: &Store) {
    // A failure is an answer too, so that a search which can never succeed holds up no erasure for ever.
    net.serve_with(store.clone(), |store, _, FindTaken(shard, removals)| async move {
        Ok(store.taken(shard, removals).await.ok().flatten())
    });
    older_retractions::serve(net, store);
}

/// What the replicas have said.
#[derive(Default)]
pub struct Survey {
    findings: Findings,
    /// Whether one of them is still looking.
    pub is_looking: bool,
    /// The partitions that have left a question open, though enough of their replicas are there to erase.
    undecided: BTreeSet<PartitionId>,
}

impl Survey {
    /// Asks about the removals through a snapshot of which the ledger awaits a finding.
    pub async fn of(net: &Net, ledger: &Ledger, table: TableId, through: Snapshot) -> Self {
        let (layout, questions) = (&ledger.layout(), ledger.removals(table).questions(through));
        let asked = questions.iter().map(|(&partition, removals)| async move {
            let find = FindTaken(Shard { table, partition }, removals.clone());
            let replicas = layout.partitions.get(&partition).map_or(&[][..], |it| &it.replicas);
            // No replica erases unless a second one agrees.
            let mut missing = replicas.len().min(2);
            for &replica in replicas {
                match net.probe(replica, &find, ledger.stretched(TIMEOUT)).await {
                    Ok(Some(answers)) => return (partition, Some(answers), true),
                    Ok(None) => missing = missing.saturating_sub(1),
                    Err(_) => {}
                }
            }
            (partition, None, missing == 0)
        });
        let mut survey = Self::default();
        for (partition, answers, is_there) in join_all(Vec::from_iter(asked)).await {
            let is_whole =
                answers.as_ref().is_some_and(|it| it.len() == questions[&partition].len());
            survey.is_looking |= answers.is_some() && !is_whole;
            survey.undecided.extend((is_there && !is_whole).then_some(partition));
            for (removal, taken) in answers.into_iter().flatten() {
                survey.findings.entry(removal).or_default().include(partition, taken);
            }
        }
        survey
    }

    /// Begins the round that ends at a snapshot.
    pub async fn begin(
        self,
        net: &Net,
        ledger: &Ledger,
        table: TableId,
        through: Snapshot,
    ) -> Result<()> {
        older_retractions::narrow_retractions(net, ledger, table, through).await;
        let step = ErasureStep::BeginWithFindings(through, first_of(self.findings));
        ledger.removals(table).erase(step).await
    }
}

/// As many findings as fit one step.
fn first_of(findings: Findings) -> Findings {
    let mut keys = 0;
    let fitting = findings.into_iter().take_while(|(_, finding)| {
        let own = finding.taken.as_ref().and_then(|it| it.keys.values()).map_or(0, BTreeSet::len);
        keys += own;
        keys - own < MOST_KEYS_IN_A_STEP
    });
    fitting.collect()
}

/// Records findings for as long as a table [wants some](tallyfold_ledger::TableRemovals::wants_findings) and this
/// node leads. A partition that is there and cannot tell, as when all its replicas lack a batch, has a sixth of
/// the erasure's deadline. Its gaps then stay as wide as they are, so that it erases what it has.
pub async fn keep_asking(
    net: &Net,
    ledger: &Ledger,
    table: TableId,
    watchdog: &Watchdog,
    (within, pause): (Duration, Duration),
) {
    let (removals, mut undecided_since) = (ledger.removals(table), BTreeMap::new());
    while removals.wants_findings() && ledger.leader() == Some(net.me()) {
        let Survey { findings, undecided, .. } =
            Survey::of(net, ledger, table, removals.erasing()).await;
        let held_back = removals.state().map(|it| it.held_back.clone()).unwrap_or_default();
        undecided_since = BTreeMap::from_iter(
            (undecided.into_iter().filter(|it| held_back.contains_key(it)))
                .map(|it| (it, undecided_since.get(&it).copied().unwrap_or_else(Instant::now))),
        );
        let loss = ledger.catalog().tables.get(&table).and_then(|it| it.last_accepted_loss());
        let patience = |partition| match loss.is_some_and(|loss| held_back[partition] < loss) {
            true => PATIENCE_AFTER_A_LOSS,
            false => ledger.stretched(LEAST_PATIENCE).max(within / 6),
        };
        let overdue = undecided_since.iter().filter(|(it, since)| patience(*it) < since.elapsed());
        let unknown = BTreeSet::from_iter(overdue.map(|(&partition, _)| partition));
        if !findings.is_empty() || !unknown.is_empty() {
            let step = ErasureStep::NoteFindings { findings: first_of(findings), unknown };
            let outcome = Arrival::Awaited.scope(removals.erase(step)).await;
            watchdog.note(outcome.as_ref().err().map(|it| it.for_log()));
        }
        rest(pause).await;
    }
}
