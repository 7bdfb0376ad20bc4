//! The real clients work against a make-believe cluster with one bug planted in it, and the
//! checker must name the promise that the bug breaks.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use rand::{SeedableRng, rngs::Xoshiro256PlusPlus};
use serde_json::json;
use tallyfold_client::{self as client, Answer, Failure, Listed, OnUnreachable, Receipt, Refusal};
use tokio::time::Instant;

use super::{Promise, answers::epsilon, check, service::NO_LEDGER, truth::Truth};
use crate::faults::{
    data::{Column, Identity, Row, Table},
    history::{Correction, Expect, History, List, Save},
    load::{Gateways, Load, Pace},
    query::{Cut, Query, Statistic},
};

const SEED: u64 = 1;
const DARK: u64 = 1;
/// The gateway that is cut off together with that partition.
const CUT_OFF: usize = 1;

#[derive(Clone, Copy, PartialEq)]
enum Bug {
    None,
    DoubleMerge,
    LostBatch,
    StaleSnapshot,
    SilentGap,
    UnderstatedGap,
    ForgetfulSession,
    ReplayCountedAgain,
    RivalAccepted,
    WildEstimate,
    ImpatientWait,
    WaitSentAway,
    SentAwayWithoutACut,
    SentAwayTooSoon,
    FailureForNoReason,
    RetryRevivesBatch,
}

/// Batch number `n` has snapshot `n + 1` and lies in partition `n % 3`.
struct Sham {
    bug: Bug,
    batches: Mutex<Vec<Save>>,
    dark_since: Mutex<Option<Instant>>,
    corrected: Mutex<Corrected>,
}

/// The table whose rows are removed. It has snapshots of its own.
#[derive(Default)]
struct Corrected {
    /// The batches that count, at each snapshot from 1 on.
    versions: Vec<BTreeMap<Identity, Vec<Row>>>,
    saved: BTreeMap<Identity, u64>,
    retracted: BTreeMap<Identity, u64>,
}

impl Corrected {
    fn apply(&mut self, correction: Correction, bug: Bug) -> Result<u64, Failure> {
        let mut batches = self.versions.last().cloned().unwrap_or_default();
        let snapshot = self.versions.len() as u64 + 1;
        let (save, old) = match correction {
            Correction::Save(save) => (Some(save), None),
            Correction::Replace(save, seq) => (Some(save), Some(Identity { seq, ..save.identity })),
            Correction::Retract(old) => (None, Some(old)),
            Correction::Delete(deletion) => {
                batches.values_mut().for_each(|rows| rows.retain(|row| !deletion.takes(row)));
                (None, None)
            }
        };
        let known = save.and_then(|save| self.saved.get(&save.identity).copied());
        match (known, old.and_then(|old| self.retracted.get(&old))) {
            (Some(first), _) if bug != Bug::RetryRevivesBatch => return Ok(first),
            (None, Some(&first)) => {
                return save.map_or(Ok(first), |_| Err(refusal(409, "conflict")));
            }
            _ => {}
        }
        if let Some(old) = old {
            batches.remove(&old);
            self.retracted.entry(old).or_insert(snapshot);
        }
        if let Some(Save { identity, content, .. }) = save {
            batches.entry(identity).or_insert_with(|| content.rows(SEED, identity.producer));
            self.saved.entry(identity).or_insert(snapshot);
        }
        self.versions.push(batches);
        Ok(known.unwrap_or(snapshot))
    }
}

fn refusal(status: u16, code: &str) -> Failure {
    let (code, message) = (code.into(), String::new());
    Failure::Refused(Refusal { status, code, reason: None, message, retryable: status == 503 })
}

impl Sham {
    fn sends_away(
        &self,
        gateway: usize,
        asked: &client::QueryRequest,
        dark_since: Instant,
    ) -> bool {
        let insists = asked.on_unreachable == Some(OnUnreachable::Wait);
        (asked.on_unreachable.is_none() || insists && self.bug == Bug::WaitSentAway)
            && (gateway == CUT_OFF || self.bug == Bug::SentAwayWithoutACut)
            && (dark_since.elapsed().as_secs() >= 2 || self.bug == Bug::SentAwayTooSoon)
    }

    fn held(&self, table: Table, snapshot: u64) -> Vec<(Listed, Save)> {
        let listed = |(at, save): (u64, &Save)| {
            let (producer, seq) = (save.producer(), save.identity.seq);
            let rows = save.content.rows.into();
            (
                Listed {
                    producer,
                    seq,
                    rows,
                    snapshot: at + 1,
                    partition: at % 3,
                    parts: Vec::new(),
                },
                *save,
            )
        };
        let batches = self.batches.lock();
        let all = (0..snapshot).zip(&*batches).filter(|(_, save)| save.identity.table == table);
        all.filter(|(at, _)| self.bug != Bug::LostBatch || *at != 7).map(listed).collect()
    }

    fn answer(&self, query: &Query, snapshot: u64, is_partial: bool) -> Answer {
        let mut batches = self.held(query.table, snapshot);
        let is_gap = |(listed, _): &mut (Listed, _)| is_partial && listed.partition == DARK;
        let gap: Vec<_> = batches.extract_if(.., is_gap).map(|(listed, _)| listed.rows).collect();
        let rows = gap.iter().skip((self.bug == Bug::UnderstatedGap).into()).sum::<u64>();
        let gap = json!({"partition": DARK, "after": 0, "batches": gap.len(), "rows": rows});
        let missing = Vec::from_iter((is_partial && self.bug != Bug::SilentGap).then_some(gap));
        if self.bug == Bug::DoubleMerge && snapshot.is_multiple_of(10) {
            batches.extend(batches.last().cloned());
        }
        let mut truth = Truth::new(query);
        for (_, save) in batches {
            truth.add(&save.content.rows(SEED, save.identity.producer));
        }
        if query.table == Table::Corrected && snapshot > 0 {
            let corrected = self.corrected.lock();
            corrected.versions[snapshot as usize - 1].values().for_each(|rows| truth.add(rows));
        }
        let rows = truth.rows().into_iter().map(|(mut row, group)| {
            for (tally, &(statistic, column)) in group.tallies.iter().zip(&query.measures) {
                row.push(match (self.bug, statistic) {
                    (Bug::WildEstimate, Statistic::ApproxDistinct) => {
                        (tally.values.len() * 104 / 100).into()
                    }
                    _ => tally.value(statistic, column.kind()),
                });
            }
            row
        });
        let bounds = query.keys.iter().map(|_| None);
        let columns = bounds.chain(query.measures.iter().map(|it| epsilon(it.0))).map(|epsilon| {
            let bound = epsilon.map(|epsilon| json!({"kind": "", "epsilon": epsilon}));
            json!({"name": "", "type": "", "exact": bound.is_none(), "bound": bound})
        });
        let answer = json!({
            "columns": Vec::from_iter(columns), "rows": Vec::from_iter(rows), "snapshot": snapshot,
            "complete": missing.is_empty(), "missing": missing,
            "session": if is_partial { "saw a part" } else { "saw all" },
            "stats": client::Stats::default(),
        });
        serde_json::from_value(answer).unwrap()
    }
}

impl Gateways for Arc<Sham> {
    fn count(&self) -> usize {
        3
    }

    fn is_member(&self, _: usize) -> bool {
        true
    }

    async fn save(
        &self,
        _: usize,
        _: u64,
        save: Save,
    ) -> Result<(Receipt, Option<usize>), Failure> {
        let mut batches = self.batches.lock();
        let found = batches.iter().position(|saved| saved.identity == save.identity);
        let found = found.filter(|_| self.bug != Bug::ReplayCountedAgain);
        let is_rival = |at: usize| batches[at].content != save.content;
        if found.is_some_and(is_rival) && (self.bug != Bug::RivalAccepted || !save.content.reversed)
        {
            return Err(refusal(409, "conflict"));
        }
        if self.bug == Bug::FailureForNoReason && save.identity.seq == 6 {
            return Err(refusal(503, "unavailable"));
        }
        let snapshot = found.unwrap_or(batches.len()) as u64 + 1;
        batches.extend(found.is_none().then_some(save));
        Ok((Receipt { snapshot, rows: save.content.rows.into(), duplicate: found.is_some() }, None))
    }

    async fn correct(&self, _: usize, _: u64, correction: Correction) -> Result<u64, Failure> {
        self.corrected.lock().apply(correction, self.bug)
    }

    async fn ask(&self, gateway: usize, asked: client::QueryRequest) -> Result<Answer, Failure> {
        let queries = Query::repertoire(&mut Xoshiro256PlusPlus::seed_from_u64(SEED));
        let mut corrected =
            queries.iter().map(|it| Query { table: Table::Corrected, ..it.clone() });
        if let Some(query) = corrected.find(|query| query.sql() == asked.sql) {
            let newest = self.corrected.lock().versions.len() as u64;
            return Ok(self.answer(&query, asked.as_of.unwrap_or(newest), false));
        }
        let Some(query) = queries.iter().find(|query| query.sql() == asked.sql) else {
            return Ok(self.answer(&queries[0], 0, false));
        };
        let dark_since = *self.dark_since.lock();
        if dark_since.is_some_and(|since| self.sends_away(gateway, &asked, since)) {
            let (code, message) = ("unavailable".into(), NO_LEDGER.into());
            return Err(Failure::Refused(Refusal {
                status: 503,
                code,
                reason: None,
                message,
                retryable: true,
            }));
        }
        let is_dark = dark_since.is_some();
        match asked.on_unreachable.or(Some(OnUnreachable::Wait)).filter(|_| is_dark) {
            Some(OnUnreachable::Wait) if self.bug != Bug::ImpatientWait => {
                tokio::time::sleep(Duration::from_millis(asked.timeout_ms.unwrap())).await;
                return Err(refusal(503, "timeout"));
            }
            Some(OnUnreachable::Wait | OnUnreachable::Refuse) => {
                return Err(refusal(503, "unavailable"));
            }
            Some(OnUnreachable::Partial)
                if asked.session.as_deref() == Some("saw all")
                    && self.bug != Bug::ForgetfulSession =>
            {
                return Err(refusal(503, "would_go_backwards"));
            }
            _ => {}
        }
        let lag =
            u64::from(self.bug == Bug::StaleSnapshot && gateway == 2 && asked.session.is_some());
        let newest = (self.batches.lock().len() as u64).saturating_sub(lag);
        let answer = self.answer(query, asked.as_of.unwrap_or(newest), is_dark);
        let session = asked.as_of.and(asked.session).unwrap_or(answer.session);
        Ok(Answer { session, ..answer })
    }

    async fn list(&self, _: usize, list: List) -> Result<Vec<Listed>, Failure> {
        let listed = self.held(list.table, list.snapshot).into_iter().map(|(listed, _)| listed);
        Ok(listed.filter(|listed| listed.snapshot > list.after).collect())
    }
}

async fn history_with(bug: Bug) -> History {
    let sham = Arc::new(Sham {
        bug,
        batches: Mutex::default(),
        dark_since: Mutex::default(),
        corrected: Mutex::default(),
    });
    let (rest, second) = (Duration::from_millis(100), Duration::from_secs(1));
    let pace = Pace {
        producers: 3,
        homing_producers: 0,
        queriers: 6,
        batch_rows: 30,
        rest,
        timeout: second,
    };
    let load = Load::start(sham.clone(), SEED, pace).await.unwrap();
    tokio::time::sleep(second).await;
    // The one querier that may be sent away is mostly waiting at another gateway.
    let (times, lasts) = match bug {
        Bug::None | Bug::WaitSentAway | Bug::SentAwayWithoutACut => (1, 6 * second),
        Bug::SentAwayTooSoon => (8, second),
        _ => (1, second),
    };
    for _ in 0..times {
        load.fault_begins("a dark partition".into(), vec![CUT_OFF], Expect::PartitionDark);
        load.fault_cuts_off(&[CUT_OFF]);
        *sham.dark_since.lock() = Some(Instant::now());
        load.fault_lasts(lasts).await;
        *sham.dark_since.lock() = None;
        load.fault_healed();
    }
    tokio::time::sleep(if bug == Bug::RetryRevivesBatch { 20 * second } else { second }).await;
    load.finish().await
}

async fn broken_by(bug: Bug) -> Vec<Promise> {
    let verdict = check(&history_with(bug).await);
    Vec::from_iter(BTreeSet::from_iter(verdict.violations.iter().map(|it| it.promise)))
}

#[tokio::test(start_paused = true)]
async fn an_honest_history_passes_also_from_its_file() {
    let file = tempfile::NamedTempFile::new().unwrap();
    history_with(Bug::None).await.save(file.path()).unwrap();
    let verdict = check(&History::load(file.path()).unwrap());
    assert!(verdict.violations.is_empty(), "{verdict}");
    assert!(
        verdict.batches > 50 && verdict.partial_answers > 5 && verdict.estimates > 50,
        "{verdict}"
    );
}

macro_rules! caught {
    ($($name:ident: $bug:ident breaks $($promise:ident),+;)*) => {$(
        #[tokio::test(start_paused = true)]
        async fn $name() {
            assert_eq!(broken_by(Bug::$bug).await, [$(Promise::$promise),+]);
        }
    )*};
}

caught! {
    a_double_merge_is_caught: DoubleMerge breaks Exact;
    a_lost_batch_is_caught: LostBatch breaks Durable;
    a_stale_snapshot_is_caught: StaleSnapshot breaks Fresh, Monotonic;
    a_silent_gap_is_caught: SilentGap breaks Exact;
    an_understated_gap_is_caught: UnderstatedGap breaks Coverage;
    a_session_that_goes_backwards_is_caught: ForgetfulSession breaks Monotonic;
    a_replay_that_counts_again_is_caught: ReplayCountedAgain breaks Durable, Replay;
    a_missed_conflict_is_caught: RivalAccepted breaks Replay;
    an_estimate_twice_as_far_off_as_it_may_be_is_caught: WildEstimate breaks Bounded;
    a_wait_that_does_not_wait_is_caught: ImpatientWait breaks Available;
    a_wait_that_is_sent_away_is_caught: WaitSentAway breaks Available;
    a_gateway_that_sends_clients_away_without_a_cut_is_caught: SentAwayWithoutACut breaks Available;
    a_gateway_that_sends_clients_away_too_soon_is_caught: SentAwayTooSoon breaks Available;
    a_failure_without_a_fault_is_caught: FailureForNoReason breaks Available;
    a_removed_batch_that_a_retry_brings_back_is_caught: RetryRevivesBatch breaks Removed;
}

#[test]
fn the_recomputation_agrees_with_pencil_and_paper() {
    use Statistic::{Avg, Count, Distinct, Percentile, Sum, Variance};
    let statistics = [Count, Sum, Avg, Variance, Distinct, Percentile(50), Percentile(51)];
    let measures = statistics.map(|statistic| (statistic, Column::Kwh)).into();
    let query =
        Query { table: Table::Packed, filters: vec![], keys: vec![], measures, cut: Cut::All };
    let mut truth = Truth::new(&query);
    truth.add(&[Some(-500), Some(-500), None, Some(1500), Some(2500)].map(|kwh| [kwh; _]));
    let tallies = truth.rows()[0].1.tallies.iter().zip(statistics);
    let values: Vec<_> = tallies.map(|(tally, it)| tally.value(it, Column::Kwh.kind())).collect();
    assert_eq!(json!(values), json!([4, "3.000", 0.75, 2.25, 3, "-0.500", "1.500"]));
}
