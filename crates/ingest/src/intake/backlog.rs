//! Takes the times of a backlog from an owner whose disks are full.
//!
//! The ledger knows only the newest time of a whole shard, and a backlog is older than that. So a gateway asks a
//! holder for the [gap](KeyGaps) that each key's own rows leave around the batch, and has the ledger hand that over.

use std::{sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use tallyfold_host::Host;
use tallyfold_ledger::{Arrival, HandOver, KeyGaps, Ledger};
use tallyfold_model::{
    Error, KeyFingerprint, PartitionId, Result, Shard, Snapshot, Span, TimeSpan, Version,
};
use tallyfold_net::{Method, Net, Purpose, Request};
use tokio::time::timeout;

use super::{Shared, routing::KEYS_IN_A_COMMAND};
use crate::{
    copies::holders,
    long_calls::{Jobs, LONGEST_STANDSTILL, call_until_answered},
};

/// A batch waits so long for a search. That goes on without it, and serves its producer's next try.
const PATIENCE: Duration = Duration::from_secs(5);
/// The search is repeated so often for the batches that the owner has taken meanwhile.
const MOST_SEARCHES: usize = 8;

/// Asks a gateway that a partition take over the gaps of some keys around some times.
#[derive(Serialize, Deserialize)]
pub struct TakeOverGaps {
    pub shard: Shard,
    pub keys: Vec<KeyFingerprint>,
    pub times: TimeSpan,
    pub to: PartitionId,
}

impl Request for TakeOverGaps {
    /// The last snapshot at which any may have changed hands.
    type Reply = Option<Snapshot>;
    const METHOD: Method = Method { id: 186, purpose: Purpose::Ledger, cancellable: true };
    const SINCE: Version = Version::V13;
}

/// Asks a holder for times at which each key has no row in a span of batches, whether that row would count or not.
/// They begin within `times` or just after, and reach as far as they can. It is a [long call](crate::long_calls).
#[derive(Serialize, Deserialize)]
pub struct ListGaps {
    pub shard: Shard,
    pub span: Span,
    /// How many batches the shard has at the span's end.
    pub batches: u64,
    pub keys: Vec<KeyFingerprint>,
    pub times: TimeSpan,
}

impl Request for ListGaps {
    type Reply = Vec<TimeSpan>;
    const METHOD: Method = Method { id: 185, purpose: Purpose::Maintenance, cancellable: true };
    const SINCE: Version = Version::V13;
}

/// Answers all nodes, on a gateway. It searches a shard for one batch at a time, since corrections
/// that can never move are sent again and again.
pub fn serve(host: &Host, net: &Net, ledger: &Ledger) {
    let jobs = Arc::new(Jobs::new(host.clone(), LONGEST_STANDSTILL));
    let state = (jobs, net.clone(), ledger.clone());
    net.serve_with(state, |(jobs, net, ledger), _, wanted: TakeOverGaps| async move {
        let shard = wanted.shard;
        let work = Arrival::Awaited.scope(async move { take_over(&net, &ledger, wanted).await });
        let outcome = timeout(PATIENCE, jobs.join(shard, work)).await;
        outcome.unwrap_or(Ok(None))
    });
}

async fn take_over(net: &Net, ledger: &Ledger, wanted: TakeOverGaps) -> Result<Option<Snapshot>> {
    let TakeOverGaps { shard, keys, times, to } = wanted;
    let mut gaps = vec![TimeSpan { first: times.first, last: i64::MAX }; keys.len()];
    let (mut searched, mut asked) = (Snapshot::EMPTY, None);
    ledger.newest().await?;
    for _ in 0..MOST_SEARCHES {
        let statuses = ledger.shards(shard.table, ledger.head().snapshot)?;
        let status = statuses.iter().find(|it| it.partition == shard.partition);
        match status.filter(|it| searched < it.changed) {
            Some(status) => {
                let span = Span { after: searched, through: status.changed };
                let (batches, keys) = (status.batches, keys.clone());
                let request = ListGaps { shard, span, batches, keys, times };
                for (gap, found) in gaps.iter_mut().zip(search(net, ledger, &request).await?) {
                    (gap.first, gap.last) = (gap.first.max(found.first), gap.last.min(found.last));
                }
                searched = span.through;
            }
            None if asked.is_some() => break,
            None => {}
        }
        let mut is_due = false;
        for (keys, gaps) in keys.chunks(KEYS_IN_A_COMMAND).zip(gaps.chunks(KEYS_IN_A_COMMAND)) {
            let hand_over = HandOver { keys: keys.to_vec(), to, within: times.last };
            let gaps =
                KeyGaps { owner: shard.partition, searched, hand_over, times: gaps.to_vec() };
            let at = ledger.hand_over_gaps(shard.table, gaps).await?;
            (is_due, asked) = (is_due || at.is_some(), at.or(asked));
        }
        if !is_due {
            break;
        }
    }
    Ok(asked)
}

async fn search(net: &Net, ledger: &Ledger, request: &ListGaps) -> Result<Vec<TimeSpan>> {
    let mut failure = Error::unavailable("it has no holder");
    for holder in holders(net, &ledger.layout(), request.shard) {
        match call_until_answered(net, holder, request).await {
            Ok(gaps) if gaps.len() == request.keys.len() => return Ok(gaps),
            outcome => failure = outcome.err().unwrap_or_else(Error::met_a_bug),
        }
    }
    Err(failure)
}

impl Shared {
    /// Gives the last snapshot at which any of the gaps may have changed hands.
    pub(super) async fn take_over_gaps(&self, wanted: TakeOverGaps) -> Option<Snapshot> {
        let gateway = self.ledger.relaying_gateway().unwrap_or(self.net.me());
        self.net.call(gateway, &wanted, 2 * PATIENCE).await.ok()?
    }
}
