//! Checks that each [transfer](crate::faults::transactions) counts as a whole or not at all.

use std::collections::BTreeMap;

use tallyfold_client::Failure;

use super::{Promise, Verdict, service::may_fail};
use crate::faults::{
    history::{Call, History, Moment, Visit, replies},
    transactions::{Totals, Transactions, Transfer},
};

/// What a transfer's client knows of it.
#[derive(Clone, Copy)]
enum Fate {
    /// It was never committed, or its commit was refused for good.
    Aborted,
    /// Its commit was sent at this moment, and got no clear answer.
    InDoubt(Moment),
    Committed(Visit),
}

type Fates = BTreeMap<u64, (Transfer, Fate)>;
type Read<'a> = (&'a Call<u64, [Totals; 2]>, &'a [Totals; 2]);

pub fn check(history: &History, verdict: &mut Verdict) {
    let transactions = &history.transactions;
    let fates = fates(transactions);
    let mut reads: Vec<Read> = replies(&transactions.reads).collect();
    reads.sort_by_key(|(_, [debits, _])| debits.snapshot);
    // For each transfer, the first snapshot at which it was seen.
    let mut seen = BTreeMap::new();
    for &read in &reads {
        check_read(read, &fates, &mut seen, verdict);
    }
    check_probes(transactions, &reads, verdict);
    check_failures(history, verdict);
    verdict.transactions = seen.len();

    let last_end =
        transactions.bodies.iter().chain(&transactions.commits).map(|it| it.visit.end).max();
    let is_closing = |(call, _): &Read| call.sent == 0 && Some(call.visit.start) > last_end;
    if last_end.is_some() && reads.iter().filter(|read| is_closing(read)).count() < 2 {
        verdict.broken(Promise::Available, "the audit of transactions did not get through".into());
    }
}

fn fates(transactions: &Transactions) -> Fates {
    let aborted = transactions.bodies.iter().map(|call| (call.sent, Fate::Aborted));
    let ended = transactions.commits.iter().map(|Call { visit, sent, got }| match got {
        Ok(()) => (*sent, Fate::Committed(*visit)),
        Err(Failure::Refused(refusal)) if refusal.code != "in_doubt" => (*sent, Fate::Aborted),
        Err(_) => (*sent, Fate::InDoubt(visit.start)),
    });
    aborted.chain(ended).map(|(transfer, fate)| (transfer.number, (transfer, fate))).collect()
}

fn check_read(
    (call, tables): Read,
    fates: &Fates,
    seen: &mut BTreeMap<u64, u64>,
    verdict: &mut Verdict,
) {
    let Call { visit, sent: first, .. } = *call;
    let [snapshot, second] = tables.each_ref().map(|table| table.snapshot);
    if snapshot != second {
        let detail =
            format!("a REPEATABLE READ {visit} read the snapshots {snapshot} and {second}");
        return verdict.broken(Promise::Atomic, detail);
    }
    let [mut debits, mut credits] =
        tables.each_ref().map(|it| BTreeMap::from_iter(it.rows.iter().map(|&row| (row[0], row))));
    for (&number, &(transfer, fate)) in fates.range(first..) {
        let found = [debits.remove(&number), credits.remove(&number)];
        let is_there = found != [None; 2];
        let fault = match fate {
            _ if is_there && found != [Some(transfer.totals()); 2] => {
                Some((Promise::Atomic, "is there in part"))
            }
            Fate::Aborted if is_there => {
                Some((Promise::Atomic, "is there, though it did not commit"))
            }
            Fate::InDoubt(sent) | Fate::Committed(Visit { start: sent, .. })
                if is_there && visit.end < sent =>
            {
                Some((Promise::Atomic, "is there before its commit"))
            }
            Fate::Committed(commit) if !is_there && commit.end < visit.start => {
                Some((Promise::Fresh, "is missing, though it had committed"))
            }
            _ if !is_there && seen.contains_key(&number) => {
                Some((Promise::Monotonic, "is gone again"))
            }
            _ => None,
        };
        if let Some((promise, fault)) = fault {
            verdict.broken(
                promise,
                format!("{transfer:?} {fault}: {found:?} at snapshot {snapshot}, {visit}"),
            );
        }
        if is_there {
            seen.entry(number).or_insert(snapshot);
        }
    }
    for row in debits.values().chain(credits.values()) {
        verdict.broken(Promise::Durable, format!("{row:?} was read {visit}, and never written"));
    }
}

/// A transfer's change to the catalog must be there if its rows were before, and only if they are after.
fn check_probes(transactions: &Transactions, reads: &[Read], verdict: &mut Verdict) {
    for (probe, &is_there) in replies(&transactions.probes) {
        let number = probe.sent.number;
        let contradicts =
            |(read, [debits, _]): &Read| match debits.rows.iter().any(|row| row[0] == number) {
                true => !is_there && read.visit.end < probe.visit.start,
                false => is_there && read.sent <= number && probe.visit.end < read.visit.start,
            };
        if reads.iter().any(contradicts) {
            let detail =
                format!("{:?} has either changed the catalog or added its rows", probe.sent);
            verdict.broken(Promise::Atomic, detail);
        }
    }
}

fn check_failures(history: &History, verdict: &mut Verdict) {
    let Transactions { bodies, commits, reads, probes, alterations } = &history.transactions;
    let transfers = bodies.iter().chain(commits);
    let failures = transfers
        .map(|call| (call.visit, call.got.as_ref().err(), call.sent.changes_catalog()))
        .chain(reads.iter().map(|call| (call.visit, call.got.as_ref().err(), false)))
        .chain(probes.iter().map(|call| (call.visit, call.got.as_ref().err(), false)))
        .chain(alterations.iter().map(|call| (call.visit, call.got.as_ref().err(), true)));
    for (visit, failure, may_have_rival) in failures {
        let is_excused = match failure {
            None => true,
            Some(Failure::Refused(refusal))
                if refusal.code == "serialization_failure" && may_have_rival =>
            {
                true
            }
            Some(Failure::Refused(refusal)) => {
                (refusal.retryable || refusal.code == "in_doubt") && may_fail(history, visit)
            }
            Some(Failure::Unanswered(_)) => may_fail(history, visit),
            Some(Failure::Malformed(_)) => false,
        };
        if let Some(failure) = failure.filter(|_| !is_excused) {
            verdict.broken(Promise::Available, format!("a transaction {visit}: {failure}"));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::faults::transactions::Extra;
    use tallyfold_client::Refusal;

    fn call<Sent, Got>(at: u64, sent: Sent, got: Result<Got, Failure>) -> Call<Sent, Got> {
        let [start, end] = [at, at + 1].map(|order| Moment { order, micros: order });
        Call { visit: Visit { gateway: 0, start, end, hasty: true }, sent, got }
    }

    /// Transfer 0 commits, 1 is in doubt and has committed, and 2 is refused. Reads follow each step.
    fn broken_by(bug: impl FnOnce(&mut Transactions)) -> Vec<Promise> {
        let [first, second, third] =
            [0, 1, 2].map(|number| Transfer { number, parts: 2, extra: Some(Extra::Table) });
        let refusal = |code: &str| {
            let refusal = Refusal {
                status: 503,
                code: code.into(),
                reason: None,
                message: String::new(),
                retryable: true,
            };
            Err(Failure::Refused(refusal))
        };
        let read = |at, transfers: &[Transfer]| {
            let totals =
                Totals { snapshot: at, rows: transfers.iter().map(|it| it.totals()).collect() };
            call(at, 0, Ok([totals.clone(), totals]))
        };
        let mut history = History::new(0, Vec::new());
        history.transactions = Transactions {
            bodies: [first, second, third].map(|transfer| call(0, transfer, Ok(()))).into(),
            commits: vec![
                call(20, first, Ok(())),
                call(40, second, refusal("in_doubt")),
                call(40, third, refusal("timeout")),
            ],
            reads: vec![
                read(10, &[]),
                read(30, &[first]),
                read(50, &[first, second]),
                read(70, &[first, second]),
            ],
            probes: vec![call(60, second, Ok(true)), call(60, third, Ok(false))],
            alterations: Vec::new(),
        };
        bug(&mut history.transactions);
        let mut verdict = Verdict::default();
        check(&history, &mut verdict);
        verdict.violations.into_iter().map(|violation| violation.promise).collect()
    }

    fn tables(transactions: &mut Transactions, read: usize) -> &mut [Totals; 2] {
        transactions.reads[read].got.as_mut().unwrap()
    }

    #[test]
    fn half_a_transaction_is_caught() {
        assert_eq!(broken_by(|_| {}), []);
        let halves: [fn(&mut Transactions); 7] = [
            |it| tables(it, 2)[1].rows.truncate(1),
            |it| tables(it, 2)[0].rows[1] = [1, 1, 1],
            |it| tables(it, 2).iter_mut().for_each(|table| table.rows[1] = [1, 4, 6]),
            |it| tables(it, 3).iter_mut().for_each(|table| table.rows.push([2, 2, 3])),
            |it| tables(it, 0).iter_mut().for_each(|table| table.rows.push([0, 2, 3])),
            |it| it.probes[0].got = Ok(false),
            |it| it.probes[1].got = Ok(true),
        ];
        for half in halves {
            assert_eq!(broken_by(half), [Promise::Atomic]);
        }
    }

    #[test]
    fn a_lost_transaction_and_a_read_that_does_not_repeat_are_caught() {
        let clear = |tables: &mut [Totals; 2], keep| {
            tables.iter_mut().for_each(|it| it.rows.truncate(keep))
        };
        assert_eq!(broken_by(|it| clear(tables(it, 1), 0)), [Promise::Fresh]);
        assert_eq!(broken_by(|it| clear(tables(it, 3), 1)), [Promise::Monotonic, Promise::Atomic]);
        assert_eq!(broken_by(|it| tables(it, 1)[1].snapshot += 1), [Promise::Atomic]);
        assert_eq!(broken_by(|it| it.reads.truncate(3)), [Promise::Available]);
    }
}
