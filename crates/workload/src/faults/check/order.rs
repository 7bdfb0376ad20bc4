//! Checks that time runs forwards: what one reply has shown, no later answer may lack.

use std::collections::BTreeMap;

use tallyfold_client::Answer;

use super::{
    Promise, Verdict,
    writes::{Batch, Saved},
};
use crate::faults::{
    data::Table,
    history::{Ask, Call, History, Moment, replies},
};

/// Checks each table's answers, apart from those that look back on purpose.
pub fn check(history: &History, saved: &Saved, verdict: &mut Verdict) {
    for (&table, batches) in saved {
        let is_about_now =
            |ask: &Ask| ask.as_of.is_none() && history.queries[ask.query].table == table;
        let answers: Vec<_> =
            replies(&history.asks).filter(|it| is_about_now(&it.0.sent)).collect();
        check_snapshots(history, table, batches, &answers, verdict);
        check_sessions(batches, &answers, verdict);
    }
}

type Answers<'a> = [(&'a Call<Ask, Answer>, &'a Answer)];

/// The highest snapshot that clients had been shown, at each moment.
struct Watermark(Vec<(Moment, u64)>);

impl Watermark {
    fn of(in_order: impl Iterator<Item = (Moment, u64)>) -> Self {
        let mut highest = 0;
        let rising = in_order.map(|(moment, snapshot)| {
            highest = snapshot.max(highest);
            (moment, highest)
        });
        Self(rising.collect())
    }

    fn before(&self, moment: Moment) -> u64 {
        self.0[..self.0.partition_point(|(at, _)| *at < moment)].last().map_or(0, |mark| mark.1)
    }
}

fn check_snapshots(
    history: &History,
    table: Table,
    batches: &[Batch],
    answers: &Answers,
    verdict: &mut Verdict,
) {
    let receipts = replies(&history.saves).filter(|(call, _)| call.sent.identity.table == table);
    let acknowledged = Watermark::of(receipts.map(|(call, got)| (call.visit.end, got.snapshot)));
    let complete = answers.iter().filter(|(_, answer)| answer.complete);
    let newest_batch =
        |answer: &Answer| held_by(batches, answer).last().map_or(0, |it| it.snapshot);
    let answered = Watermark::of(complete.map(|(call, got)| (call.visit.end, newest_batch(got))));
    for (Call { visit, .. }, &Answer { snapshot, complete, .. }) in answers.iter().copied() {
        let mut hold_to = |promise, watermark: &Watermark, how| {
            let shown = watermark.before(visit.start);
            if snapshot < shown {
                let detail = format!("{table:?} answered as of {snapshot} {visit}; {shown} {how}");
                verdict.broken(promise, detail);
            }
        };
        hold_to(Promise::Fresh, &acknowledged, "had been acknowledged");
        if complete {
            hold_to(Promise::Monotonic, &answered, "had been in a complete answer");
        }
    }
}

fn check_sessions(batches: &[Batch], answers: &Answers, verdict: &mut Verdict) {
    // An answer covers a prefix of each partition's batches, so the last of each says it all.
    let mut sessions: BTreeMap<u64, BTreeMap<u64, u64>> = BTreeMap::new();
    for (call, answer) in answers {
        let Some(session) = call.sent.session else { continue };
        let covered = held_by(batches, answer).iter().filter(|batch| !batch.is_in(&answer.missing));
        let mut reach = BTreeMap::new();
        reach.extend(covered.map(|batch| (batch.partition, batch.snapshot)));
        let before = sessions.entry(session).or_default();
        let lost = before.iter().find(|(partition, seen)| reach.get(*partition) < Some(*seen));
        if let Some((partition, seen)) = lost {
            let (visit, snapshot, missing) = (call.visit, answer.snapshot, &answer.missing);
            let detail = format!(
                "a session had seen partition {partition} through {seen}, \
                 and {visit} got snapshot {snapshot} less {missing:?}"
            );
            verdict.broken(Promise::Monotonic, detail);
        }
        *before = reach;
    }
}

fn held_by<'a>(batches: &'a [Batch], answer: &Answer) -> &'a [Batch] {
    &batches[..batches.partition_point(|batch| batch.snapshot <= answer.snapshot)]
}
