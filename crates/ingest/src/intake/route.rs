//! Which partition each row of a keyed table goes to: the owner of its key at its time.
//!
//! The usual batch has only keys whose owners are [known](super::known_owners), and takes no message.
//! The others are looked up first, and claimed for the producer's home if they are new.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use rustc_hash::FxHashMap;
use tallyfold_ledger::{Claim, LookedUp};
use tallyfold_model::{KeyFingerprint, Owners, PartitionId, Result, Table, TableId};

use super::{
    Shared,
    movers::take_movers,
    relayed_keys::{Told, Unmet},
    routing::{Basis, BatchKeys, KEYS_IN_A_COMMAND, Known, Routing, Share},
};

const CLAIMS_AT_ONCE: usize = 4;
/// Homes that do not answer are given up for others so many times.
const CHOICES_OF_HOMES: usize = 3;
/// Routing more rows than this is no work for a socket's thread.
const QUICK_ROWS: usize = 16_384;

/// What keys have cost a node beyond batches at home, since it started.
#[derive(Default)]
pub struct RoutingCounts {
    /// The requests to the key directory.
    pub look_ups: AtomicU64,
    /// The keys in those.
    pub looked_up_keys: AtomicU64,
    /// The parts of saved batches, but for the first of each.
    pub further_parts: AtomicU64,
    /// The commits that were refused because of a cession.
    pub misrouted_commits: AtomicU64,
}

/// The owners that a look-up has named.
struct Answer {
    owners: Vec<(KeyFingerprint, Owners)>,
    basis: Basis,
}

/// What the ledger is asked about the unknown rows.
#[derive(Clone, Copy)]
enum Question {
    /// Who owns them. It changes nothing.
    Owners,
    /// The same, and new keys are claimed.
    Claim,
    /// The same, but [movers](super::movers) only for their own times.
    ClaimOwnTimes,
    /// Their keys have owners, who have left those times open.
    ClaimOpenTimes,
}

impl Question {
    fn requests(self, routing: &Routing, homes: &[PartitionId]) -> Vec<(Claim, Unmet)> {
        let (mut whole, mut requests) = (routing.wanted(), Vec::new());
        let in_part = match self {
            Self::Owners | Self::Claim => Vec::new(),
            Self::ClaimOwnTimes => take_movers(&routing.keys().times, &mut whole),
            Self::ClaimOpenTimes => {
                std::mem::take(&mut whole).into_iter().map(|it| (it, it.1)).collect()
            }
        };
        for wanted in whole.chunks(KEYS_IN_A_COMMAND) {
            let unmet = if let Self::Owners = self { Unmet::List } else { Unmet::Claim };
            requests.push((routing.claim(wanted, homes), unmet));
        }
        for some in in_part.chunks(KEYS_IN_A_COMMAND) {
            let (wanted, times): (Vec<_>, _) = some.iter().copied().unzip();
            requests.push((routing.claim(&wanted, homes), Unmet::ClaimTimes(times)));
        }
        requests
    }
}

impl Shared {
    /// Divides some rows of a batch among their owners. Keys without one are dealt to `homes`.
    pub(super) async fn route(
        &self,
        table: &Table,
        keys: &Arc<BatchKeys>,
        rows: Vec<u32>,
        homes: impl Fn() -> Vec<PartitionId>,
    ) -> Result<Vec<Share>> {
        let count = rows.len();
        let routing = Routing::new(keys.clone(), rows, self.voters_micros().await);
        let mut routing = self.assign_known(table, routing).await;
        // Only new keys need a home, and so a probe. For very many, that costs less than to ask twice.
        let has_choice = || self.ledger.layout().partitions.len() > 1;
        if (1..=KEYS_IN_A_COMMAND).contains(&routing.unknown_rows()) && has_choice() {
            routing = self.ask(table.id, routing, Vec::new(), Question::Owners).await?;
        }
        self.close_pasts(table.id, std::mem::take(&mut routing.open_pasts));
        if routing.unknown_rows() > 0 {
            let homes =
                if has_choice() { self.answering_homes(&routing, homes).await } else { homes() };
            let question = if has_choice() { Question::ClaimOwnTimes } else { Question::Claim };
            routing = self.ask(table.id, routing, homes.clone(), question).await?;
            if routing.unknown_rows() > 0 {
                routing = self.ask(table.id, routing, homes, Question::ClaimOpenTimes).await?;
            }
        }
        self.work_on(count, || routing.finish()).await
    }

    /// Assigns the unknown rows as far as the ledger names their owners.
    async fn ask(
        &self,
        table: TableId,
        routing: Routing,
        homes: Vec<PartitionId>,
        question: Question,
    ) -> Result<Routing> {
        let count = routing.unknown_rows();
        let (claims, mut routing) =
            self.work_on(count, move || (question.requests(&routing, &homes), routing)).await;
        let asked = Vec::from_iter(claims.into_iter().map(|(claim, unmet)| async move {
            self.counts.look_ups.fetch_add(1, Relaxed);
            self.counts.looked_up_keys.fetch_add(claim.keys.len() as u64, Relaxed);
            let keys = (0..).zip(claim.keys.clone());
            let Told { answer: LookedUp { owners, as_of, unmet }, provisional } =
                self.ledger.look_up(table, claim, unmet).await?;
            let met = keys.filter(|(nth, _)| unmet.binary_search(nth).is_err());
            let owners = met.map(|(_, key)| key).zip(owners).collect();
            let answer = Arc::new(Answer { owners, basis: Basis { as_of, provisional } });
            self.remember(table, answer.clone());
            Result::<_>::Ok(answer)
        }));
        let answers: Vec<_> = stream::iter(asked).buffered(CLAIMS_AT_ONCE).try_collect().await?;
        let from_answers = move || {
            let mut all = FxHashMap::default();
            for Answer { owners, basis } in answers.iter().map(|it| &**it) {
                all.extend(owners.iter().map(|(key, owners)| (*key, (owners, basis))));
            }
            routing.assign(|_, key| all.get(&key).map(|&(it, basis)| (Known::Owners(it), *basis)));
            routing
        };
        Ok(self.work_on(count, from_answers).await)
    }

    /// Offers an answer to the cache, as soon as it is not provisional.
    fn remember(&self, table: TableId, answer: Arc<Answer>) {
        let Some(position) = answer.basis.provisional else {
            return self.learn(table, answer.basis.as_of, &answer.owners);
        };
        if let Some(intake) = self.this.upgrade() {
            self.host.spawn(async move {
                if intake.ledger.confirms(position).await {
                    intake.learn(table, answer.basis.as_of, &answer.owners);
                }
            });
        }
    }

    /// The homes for a batch's new keys. A key stays with its owner, so one that was dealt to a partition
    /// whose failure nobody had noticed could be saved nowhere. A probe that fails changes the next choice.
    async fn answering_homes(
        &self,
        routing: &Routing,
        choose: impl Fn() -> Vec<PartitionId>,
    ) -> Vec<PartitionId> {
        let mut homes = choose();
        for _ in 0..CHOICES_OF_HOMES {
            let mut takers = BTreeSet::new();
            for key in routing.unknown_keys() {
                takers.extend(key.slot().checked_rem(homes.len()).map(|at| homes[at]));
                if takers.len() == homes.len() {
                    break;
                }
            }
            let probes = Vec::from_iter(takers.into_iter().map(|home| self.has_quorum(home)));
            if !join_all(probes).await.contains(&false)
                || std::mem::replace(&mut homes, choose()) == homes
            {
                break;
            }
        }
        homes
    }

    /// Does some work for each of so many rows, on another thread unless they are few.
    pub(super) async fn work_on<T: Send + 'static>(
        &self,
        rows: usize,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if rows <= QUICK_ROWS { work() } else { self.host.bulk(work).await }
    }
}
