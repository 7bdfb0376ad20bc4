//! Checks the table whose rows are removed: each reply to a correction, and each answer about it.
//!
//! A correction takes effect at the snapshot of its first reply. If a `DELETE` had to be repeated, an
//! earlier try may have taken effect unseen, and so may a request that the run's end left open. An
//! answer at a snapshot in between is right if it is right with that correction or without it.

use std::{collections::BTreeMap, ops::Range};

use tallyfold_client::{Answer, Failure};

use super::{
    Errors, Promise, Truth, Verdict,
    answers::{Complaint, check_columns, check_coverage, check_rows},
};
use crate::faults::{
    data::{Identity, Row},
    history::{Ask, Call, Correction, History, replies},
};

/// A correction that has taken effect, or may have.
struct Effect<'a> {
    correction: &'a Correction,
    /// At these snapshots it is not known whether it has. From their end on, it has.
    uncertain: Range<u64>,
}

pub fn check(history: &History, verdict: &mut Verdict) {
    let effects = effects(history, verdict);
    let mut batches = BTreeMap::new();
    for Effect { correction, .. } in &effects {
        if let Correction::Save(save) | Correction::Replace(save, _) = correction {
            batches.insert(save.identity, save.content.rows(history.seed, save.identity.producer));
        }
    }
    for call in &history.corrected_asks {
        let outcome = match &call.got {
            Ok(answer) => check_answer(history, &effects, &batches, call, answer),
            Err(_) if is_refused_as(call, "expired") => check_erased(&effects, &call.sent),
            Err(_) => continue,
        };
        verdict.answers += usize::from(call.got.is_ok());
        if let Err((promise, fault)) = outcome {
            let sql = history.corrected_query(&call.sent).sql();
            verdict.broken(promise, format!("{fault} {}: {sql}", call.visit));
        }
    }
}

pub fn is_refused_as<Sent, Got>(call: &Call<Sent, Got>, code: &str) -> bool {
    matches!(&call.got, Err(Failure::Refused(refusal)) if refusal.code == code)
}

/// Holds each reply against the earlier ones of its producer, which has one request open at a time.
fn effects<'a>(history: &'a History, verdict: &mut Verdict) -> Vec<Effect<'a>> {
    let mut effects = Vec::new();
    let mut saved: BTreeMap<Identity, u64> = BTreeMap::new();
    let mut removed: BTreeMap<Identity, u64> = BTreeMap::new();
    // The requests that have failed and not been decided since, by their text.
    let mut open: BTreeMap<String, Effect> = BTreeMap::new();
    for call @ Call { visit, sent: correction, got } in &history.corrections {
        let (new, old) = match correction {
            Correction::Save(save) => (Some(save.identity), None),
            Correction::Replace(save, seq) => {
                (Some(save.identity), Some(Identity { seq: *seq, ..save.identity }))
            }
            Correction::Retract(batch) => (None, Some(*batch)),
            Correction::Delete(_) => (None, None),
        };
        let first_reply = match new {
            Some(new) => saved.get(&new),
            None => old.and_then(|old| removed.get(&old)),
        };
        let is_second_rival =
            first_reply.is_none() && old.is_some_and(|old| removed.contains_key(&old));
        let text = format!("{correction:?}");
        let fault = match got {
            Ok(snapshot) if first_reply.is_some_and(|first| first != snapshot) => {
                "was answered with another snapshot before"
            }
            Ok(_) if first_reply.is_some() => continue,
            Ok(_) if is_second_rival => "replaced a batch that was already removed",
            &Ok(snapshot) => {
                saved.extend(new.map(|new| (new, snapshot)));
                removed.extend(old.map(|old| (old, snapshot)));
                let earlier_try = open.remove(&text).filter(|_| new.or(old).is_none());
                let first = earlier_try.map_or(snapshot, |it| it.uncertain.start);
                effects.push(Effect { correction, uncertain: first..snapshot });
                continue;
            }
            Err(_) if is_refused_as(call, "conflict") && !is_second_rival => "met no rival",
            Err(failure) => {
                if failure.is_retryable() && first_reply.is_none() && !is_second_rival {
                    let first = acknowledged_before(history, call) + 1;
                    open.entry(text).or_insert(Effect { correction, uncertain: first..u64::MAX });
                }
                continue;
            }
        };
        verdict.broken(Promise::Removed, format!("{text} {visit} {fault}: {got:?}"));
    }
    effects.extend(open.into_values());
    effects
}

/// The highest snapshot of the corrections that had been answered when a request left.
fn acknowledged_before<Sent, Got>(history: &History, call: &Call<Sent, Got>) -> u64 {
    let earlier = replies(&history.corrections).filter(|(it, _)| it.visit.end < call.visit.start);
    earlier.map(|(_, snapshot)| *snapshot).max().unwrap_or(0)
}

fn check_answer(
    history: &History,
    effects: &[Effect],
    batches: &BTreeMap<Identity, Vec<Row>>,
    call: &Call<Ask, Answer>,
    answer: &Answer,
) -> Result<(), Complaint> {
    let snapshot = answer.snapshot;
    let acknowledged = acknowledged_before(history, call);
    if call.sent.as_of.is_none() && snapshot < acknowledged {
        return Err((Promise::Fresh, format!("answered as of {snapshot}, after {acknowledged}")));
    }
    let query = history.corrected_query(&call.sent);
    check_coverage(call.sent.as_of, call.sent.mode(), answer)?;
    check_columns(&query, answer)?;
    let certain = effects.iter().filter(|effect| effect.uncertain.end <= snapshot);
    let uncertain = Vec::from_iter(effects.iter().filter(|it| it.uncertain.contains(&snapshot)));
    let mut outcome = Ok(());
    for choice in 0..1u32 << uncertain.len() {
        let chosen = (0..).zip(&uncertain).filter(|(nth, _)| choice >> nth & 1 == 1);
        let taken = certain.clone().chain(chosen.map(|(_, effect)| *effect));
        let mut truth = Truth::new(&query);
        truth.add(&rows_after(&Vec::from_iter(taken.map(|effect| effect.correction)), batches));
        outcome = check_rows(&query, answer, &truth, &mut Errors::new());
        if outcome.is_ok() {
            break;
        }
    }
    outcome.map_err(|(promise, fault)| {
        let promise = if promise == Promise::Exact { Promise::Removed } else { promise };
        (promise, format!("{fault} at snapshot {snapshot},"))
    })
}

/// The order does not matter, since no correction touches the rows of a later one.
fn rows_after(corrections: &[&Correction], batches: &BTreeMap<Identity, Vec<Row>>) -> Vec<Row> {
    let mut counts = BTreeMap::<Identity, bool>::new();
    let mut deletions = Vec::new();
    for correction in corrections {
        match correction {
            Correction::Save(save) => _ = counts.entry(save.identity).or_insert(true),
            Correction::Replace(save, seq) => {
                counts.entry(save.identity).or_insert(true);
                counts.insert(Identity { seq: *seq, ..save.identity }, false);
            }
            Correction::Retract(batch) => _ = counts.insert(*batch, false),
            Correction::Delete(deletion) => deletions.push(deletion),
        }
    }
    let rows = counts.iter().filter(|(_, counts)| **counts).flat_map(|(batch, _)| &batches[batch]);
    let is_deleted = |row| deletions.iter().any(|deletion| deletion.takes(row));
    rows.filter(|row| !is_deleted(row)).copied().collect()
}

/// Only a look back may be refused, and only if rows may have been removed since.
fn check_erased(effects: &[Effect], ask: &Ask) -> Result<(), Complaint> {
    let mut removals = effects.iter().filter(|it| !matches!(it.correction, Correction::Save(_)));
    match ask.as_of {
        // A try of a `DELETE` that was given up may have taken effect at any later time.
        Some(snapshot)
            if removals.any(|it| snapshot < it.uncertain.end || !it.uncertain.is_empty()) =>
        {
            Ok(())
        }
        as_of => Err((Promise::Available, format!("as of {as_of:?} is called erased"))),
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::faults::{
        data::{Column, Content, Table},
        history::{Deletion, Moment, Save, Visit},
        query::{Cut, Filter, Query, Statistic},
    };
    use tallyfold_client::{Format, OnUnreachable};

    fn save(seq: u64, rows: u32) -> Save {
        let identity = Identity { table: Table::Corrected, producer: 0, seq };
        Save {
            identity,
            content: Content { serial: seq, rows, reversed: false },
            format: Format::Csv,
        }
    }

    fn call<Sent, Got>(order: u64, sent: Sent, got: Result<Got, Failure>) -> Call<Sent, Got> {
        let [start, end] = [2 * order, 2 * order + 1].map(|order| Moment { order, micros: order });
        Call { visit: Visit { gateway: 0, start, end, hasty: false }, sent, got }
    }

    /// The promises that are broken if these corrections get these snapshots, and then a count of all
    /// rows is answered so at a snapshot.
    fn broken(
        corrections: &[(Correction, Option<u64>)],
        snapshot: u64,
        count: u64,
    ) -> Vec<Promise> {
        let measures = vec![(Statistic::Rows, Column::Mark)];
        let query =
            Query { table: Table::Packed, filters: vec![], keys: vec![], measures, cut: Cut::All };
        let mut history = History::new(1, vec![query]);
        for (order, (correction, snapshot)) in (0..).zip(corrections) {
            let got = snapshot.ok_or(Failure::Unanswered("reset".into()));
            history.corrections.push(call(order, correction.clone(), got));
        }
        let answer = json!({"columns": [{"name": "c0", "type": "BIGINT", "exact": true}], "rows": [[count]],
            "snapshot": snapshot, "complete": true, "missing": [], "session": "",
            "stats": {"bytes_moved": 0, "elapsed_ms": 0}});
        let on_unreachable = Some(OnUnreachable::Wait);
        let ask = Ask { query: 0, session: None, as_of: None, on_unreachable, timeout_ms: 1 };
        history.corrected_asks.push(call(99, ask, Ok(serde_json::from_value(answer).unwrap())));
        let mut verdict = Verdict::default();
        check(&history, &mut verdict);
        verdict.violations.iter().map(|violation| violation.promise).collect()
    }

    #[test]
    fn a_removed_batch_that_comes_back_is_caught() {
        let retracted = [
            (Correction::Save(save(1, 3)), Some(10)),
            (Correction::Save(save(2, 5)), Some(11)),
            (Correction::Retract(save(1, 3).identity), Some(12)),
            (Correction::Save(save(1, 3)), Some(10)),
        ];
        assert_eq!(broken(&retracted, 13, 5), []);
        assert_eq!(broken(&retracted, 13, 8), [Promise::Removed]);
        assert_eq!(broken(&retracted, 11, 8), [Promise::Fresh]);
        let saved_again = [&retracted[..3], &[(Correction::Save(save(1, 3)), Some(13))]].concat();
        assert_eq!(broken(&saved_again, 13, 5), [Promise::Removed]);
    }

    #[test]
    fn half_a_replacement_and_a_second_rival_are_caught() {
        let replaced = [
            (Correction::Save(save(1, 3)), Some(10)),
            (Correction::Replace(save(2, 5), 1), Some(11)),
        ];
        assert_eq!([5, 8, 0].map(|count| broken(&replaced, 11, count).len()), [0, 1, 1]);
        let rival = [&replaced[..], &[(Correction::Replace(save(3, 7), 1), Some(12))]].concat();
        assert_eq!(broken(&rival, 12, 5), [Promise::Removed]);
    }

    #[test]
    fn a_delete_whose_outcome_is_unknown_may_count_or_not_until_it_is_answered() {
        let delete = Correction::Delete(Deletion(vec![Filter::Is(Column::Serial, 1)]));
        let unknown = [(Correction::Save(save(1, 3)), Some(10)), (delete.clone(), None)];
        assert_eq!([3, 0, 1].map(|count| broken(&unknown, 20, count).len()), [0, 0, 1]);
        let answered = [&unknown[..], &[(delete, Some(15))]].concat();
        assert_eq!([3, 0].map(|count| broken(&answered, 20, count).len()), [1, 0]);
    }
}
