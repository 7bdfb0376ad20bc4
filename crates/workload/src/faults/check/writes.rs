//! Holds the closing listings against what was sent and what was acknowledged.

use std::{collections::BTreeMap, sync::Arc};

use tallyfold_client::{Failure, Listed, Missing, Receipt};

use super::{Promise, Verdict};
use crate::faults::{
    data::{Content, Identity, Row, Table},
    history::{Call, History, List, Save, replies},
};

/// Each table's batches, in the order of their snapshots.
pub type Saved = BTreeMap<Table, Vec<Batch>>;

/// A batch that the cluster holds.
#[derive(Clone)]
pub struct Batch {
    pub snapshot: u64,
    pub partition: u64,
    pub rows: Arc<[Row]>,
}

impl Batch {
    /// Whether it lies in one of a partial answer's gaps.
    pub fn is_in(&self, gaps: &[Missing]) -> bool {
        gaps.iter().any(|gap| gap.partition == self.partition && gap.after < self.snapshot)
    }
}

type Sends<'a> = [&'a Call<Save, Receipt>];

/// Returns what the cluster holds, unless it would not say.
pub fn check(history: &History, verdict: &mut Verdict) -> Option<Saved> {
    let mut sends: BTreeMap<Identity, Vec<_>> = BTreeMap::new();
    for call in &history.saves {
        sends.entry(call.sent.identity).or_default().push(call);
    }
    let mut saved = Saved::new();
    let mut listed = BTreeMap::new();
    for table in Table::ALL {
        let closing = |(call, _): &(&Call<_, _>, _)| is_closing(call, table);
        let Some((_, listing)) = replies(&history.lists).find(closing) else {
            verdict.broken(Promise::Available, "the closing audit did not get through".into());
            return None;
        };
        check_earlier_listings(history, table, listing, verdict);
        let batches = saved.entry(table).or_default();
        for entry in listing {
            let Some((identity, content)) = sent_as(table, entry, &sends) else {
                verdict.broken(Promise::Durable, format!("{table:?} lists {entry:?}, never sent"));
                continue;
            };
            if listed.insert(identity, entry).is_some() {
                verdict.broken(Promise::Durable, format!("{identity} is listed twice"));
            }
            let rows = content.rows(history.seed, identity.producer);
            batches.push(Batch {
                snapshot: entry.snapshot,
                partition: entry.partition,
                rows: rows.into(),
            });
        }
        batches.sort_by_key(|batch| batch.snapshot);
    }
    for (identity, sends) in &sends {
        for call in sends {
            if let Some((promise, fault)) = fault_of(call, sends, listed.get(identity).copied()) {
                verdict
                    .broken(promise, format!("{identity} {} {fault}: {:?}", call.visit, call.got));
            }
        }
    }
    Some(saved)
}

fn is_closing(call: &Call<List, Vec<Listed>>, table: Table) -> bool {
    call.sent.closing && call.sent.table == table
}

/// The identity and rows of a listed batch. Rivals differ either in length, or only in order.
fn sent_as(
    table: Table,
    entry: &Listed,
    sends: &BTreeMap<Identity, Vec<&Call<Save, Receipt>>>,
) -> Option<(Identity, Content)> {
    let producer = entry.producer.strip_prefix('p')?.parse().ok()?;
    let identity = Identity { table, producer, seq: entry.seq };
    let may_have_landed = sends.get(&identity)?.iter().filter(|call| !is_conflict(call));
    let mut contents = may_have_landed.map(|call| call.sent.content);
    Some((identity, contents.find(|content| u64::from(content.rows) == entry.rows)?))
}

fn is_conflict(call: &Call<Save, Receipt>) -> bool {
    matches!(&call.got, Err(Failure::Refused(refusal)) if refusal.status == 409)
}

/// What is wrong with the reply to one of an identity's sends, if anything.
fn fault_of(
    call: &Call<Save, Receipt>,
    sends: &Sends,
    listed: Option<&Listed>,
) -> Option<(Promise, &'static str)> {
    let others = sends.iter().filter(|other| other.visit.start != call.visit.start);
    let mut earlier = others.clone().filter(|other| other.visit.start < call.visit.end);
    let mut acknowledged = others.filter_map(|other| Some((other, other.got.as_ref().ok()?)));
    let is_same = |other: &Call<Save, Receipt>| other.sent.content == call.sent.content;
    if is_conflict(call) {
        let had_rival = listed.is_some() && earlier.any(|other| !is_same(other));
        let is_false = !had_rival || acknowledged.any(|(other, _)| is_same(other));
        return is_false.then_some((Promise::Replay, "met a conflict with no other rows saved"));
    }
    let receipt = call.got.as_ref().ok()?;
    let Some(listed) = listed else {
        return Some((Promise::Durable, "was acknowledged, then lost"));
    };
    if listed.snapshot != receipt.snapshot {
        return Some((Promise::Durable, "is listed under another snapshot"));
    }
    if listed.rows != receipt.rows || receipt.rows != u64::from(call.sent.content.rows) {
        return Some((Promise::Durable, "has another number of rows"));
    }
    if acknowledged.clone().any(|(other, _)| !is_same(other)) {
        return Some((Promise::Replay, "was also acknowledged with other rows"));
    }
    if receipt.duplicate {
        let is_false = !earlier.any(|other| is_same(other));
        return is_false.then_some((Promise::Replay, "was called a duplicate when first sent"));
    }
    let came_second =
        acknowledged.any(|(other, its)| !its.duplicate || other.visit.end < call.visit.start);
    came_second.then_some((Promise::Replay, "was not called a duplicate"))
}

/// A snapshot never changes, so whatever was listed during the run is a part of the closing listing.
fn check_earlier_listings(history: &History, table: Table, all: &[Listed], verdict: &mut Verdict) {
    fn sorted<'a>(entries: impl Iterator<Item = &'a Listed>) -> Vec<&'a Listed> {
        let mut entries: Vec<_> = entries.collect();
        entries.sort_by_key(|entry| (&entry.producer, entry.seq));
        entries
    }

    for (call, listing) in replies(&history.lists).filter(|(call, _)| call.sent.table == table) {
        let span = call.sent.after + 1..=call.sent.snapshot;
        if sorted(listing.iter())
            != sorted(all.iter().filter(|entry| span.contains(&entry.snapshot)))
        {
            let detail =
                format!("{:?} {} disagrees with the closing listing", call.sent, call.visit);
            verdict.broken(Promise::Durable, detail);
        }
    }
}
