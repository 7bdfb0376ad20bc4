//! Turns many questions that differ in one constant into one that is grouped by its column.
//!
//! The hours of each of 200 stores are 200 standing questions, and each has waves of its own to
//! every partition. The hours of all stores are one, which the cache lets the others read while
//! someone is asking it. So all that happens here is that the gateway asks it too, just before each of
//! them. No answer rests on that: the cache checks what it may read as it always does.
//!
//! Which is cheaper depends on the data, so both are measured, a *spell* of askings at a time. The
//! wide question is tried if a fair share of the column's values are asked about, and given up if it
//! moves more bytes than the narrow ones did.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use arrow::{array::AsArray, datatypes::Int64Type};
use bytes::Bytes;
use datafusion::logical_expr::{Expr, Operator};
use parking_lot::Mutex;
use tallyfold_model::{Snapshot, Table};
use tallyfold_sql::{Fragment, Measure, Shape};
use tallyfold_summary::Statistic;
use tokio::time::timeout;

use super::{Shared, Stats, cache::Served, run::Run};
use crate::{
    fingerprint,
    fold::identifying_column,
    plan::Plan,
    recent::Recent,
    region::{comparison, window},
};

/// Only askings of a constant that has been seen before count: the others cost more, but only once.
const ASKINGS_A_SPELL: u32 = 32;
/// How many narrow spells come before each trial. The last is repeated.
const SPELLS_BEFORE_TRIALS: [u32; 6] = [1, 4, 16, 64, 256, 1024];
const FEWEST_CONSTANTS: usize = 8;
const MOST_CONSTANTS: usize = 1024;
/// With more values than this for each that is asked about, even a trial might cost too much.
const MOST_VALUES_A_CONSTANT: usize = 8;
/// About what a call adds in headers, less what its connection spares a small message.
const CALL_BYTES: u64 = 60;
const LONGEST_FIRST_ASKING: Duration = Duration::from_secs(30);
const MOST_COLUMNS: usize = 3;
const REMEMBERED_BYTES: usize = 2 << 20;

/// By the wide question, less its window.
pub struct Families(Recent<Bytes, Arc<Mutex<Family>>>);

/// The questions that differ only in one constant, and in their windows.
#[derive(Default)]
struct Family {
    /// Their fingerprints.
    constants: BTreeSet<u32>,
    is_wide: bool,
    /// Of this spell so far.
    askings: u32,
    bytes: u64,
    /// What the last narrow spell took.
    narrow_bytes: u64,
    /// Whether the last wide spell took more. One may have had to start afresh, but not two.
    was_dearer: bool,
    /// Since the last trial.
    narrow_spells: u32,
    trials: usize,
}

/// A question as one of a family.
pub struct Member {
    family: Arc<Mutex<Family>>,
    column: Expr,
    wide: Fragment,
    is_repeat: bool,
    is_wide: bool,
    bytes_before: u64,
}

impl Default for Families {
    fn default() -> Self {
        Self(Recent::new(REMEMBERED_BYTES))
    }
}

impl Families {
    /// The family that comes of varying the plan's nth test, if that compares a column with a
    /// constant. One value of `cluster_by` is cheap as it is, since few partitions hold it.
    fn join(&self, plan: &Plan, nth: usize, bytes_before: u64) -> Option<Member> {
        let (spec, fragment) = (&plan.table.spec, &plan.fragment);
        let (column, Operator::Eq, constant) = comparison(&fragment.filter[nth])? else {
            return None;
        };
        identifying_column(column, spec).filter(|&at| Some(at) != spec.cluster_by)?;
        let mut wide = fragment.sieve.is_open().then(|| fragment.clone())?;
        wide.filter.remove(nth);
        let Shape::Groups { keys, .. } = &mut wide.shape else { return None };
        keys.retain(|key| key != column);
        keys.push(column.clone());

        let (_, filter) = window(&wide.filter, spec.time_column_name().unwrap_or_default());
        let key = Fragment { filter, ..wide.clone() }.encode(&plan.table).ok()?;
        let family = self.0.get(&key).unwrap_or_else(|| {
            let (family, bytes) = (Arc::default(), key.len() + MOST_CONSTANTS * size_of::<u32>());
            self.0.forget_idle();
            self.0.put(key, Arc::clone(&family), bytes);
            family
        });
        let constant = fingerprint::of_column(&constant.to_array().ok()?).next()?;
        let (is_repeat, is_wide) = family.lock().see(constant);
        Some(Member { family, column: column.clone(), wide, is_repeat, is_wide, bytes_before })
    }
}

impl Family {
    /// Whether the constant has been seen before, and whether the wide question is to be asked.
    fn see(&mut self, constant: u32) -> (bool, bool) {
        let is_repeat = self.constants.contains(&constant);
        self.constants.extend((self.constants.len() < MOST_CONSTANTS).then_some(constant));
        (is_repeat, self.is_wide)
    }

    /// Counts an asking, and says whether a trial is due.
    fn count(&mut self, bytes: u64) -> bool {
        (self.askings, self.bytes) = (self.askings + 1, self.bytes.saturating_add(bytes));
        if self.askings < ASKINGS_A_SPELL {
            return false;
        }
        let bytes = self.bytes;
        if self.is_wide {
            let is_dearer = bytes > self.narrow_bytes;
            self.begin_spell(!(is_dearer && self.was_dearer), is_dearer);
            return false;
        }
        self.begin_spell(false, false);
        self.narrow_bytes = bytes;
        if bytes == 0 || self.constants.len() < FEWEST_CONSTANTS {
            return false;
        }
        self.narrow_spells = (self.narrow_spells + 1) % SPELLS_BEFORE_TRIALS[self.trials];
        let is_due = self.narrow_spells == 0;
        self.trials = (self.trials + usize::from(is_due)).min(SPELLS_BEFORE_TRIALS.len() - 1);
        is_due
    }

    fn begin_spell(&mut self, is_wide: bool, was_dearer: bool) {
        (self.is_wide, self.was_dearer, self.askings, self.bytes) = (is_wide, was_dearer, 0, 0);
    }
}

impl Run<'_> {
    /// Asks the wide question, if one of the plan's families has it. The members are for [`Self::weigh`].
    pub async fn widen(&self, plan: &Plan) -> Vec<Member> {
        let (families, spent) = (&self.gateway.families, self.spent_bytes());
        let members =
            (0..plan.fragment.filter.len()).filter_map(|nth| families.join(plan, nth, spent));
        let mut members: Vec<_> = members.take(MOST_COLUMNS).collect();
        if let Some(at) = members.iter().position(|member| member.is_wide) {
            let member = members.swap_remove(at);
            if ask(self.gateway, &plan.table, member.wide.clone(), self.snapshot, &self.stats)
                .await
                .is_none()
            {
                member.family.lock().begin_spell(false, false);
            }
            return vec![member];
        }
        members
    }

    /// Notes what the question has cost since [`Self::widen`], and begins the trials that are due.
    pub fn weigh(&self, plan: &Plan, members: Vec<Member>) {
        let spent = self.spent_bytes();
        for Member { family, column, wide, is_repeat, is_wide, bytes_before } in members {
            let is_due = {
                let mut family = family.lock();
                is_repeat && is_wide == family.is_wide && family.count(spent - bytes_before)
            };
            let is_given_up = is_wide && !family.lock().is_wide;
            if is_given_up && let Ok(wide) = wide.encode(&plan.table) {
                self.gateway.cache.withdraw(&wide);
            }
            if is_due {
                let trial =
                    try_wide(self.gateway.clone(), plan.table.clone(), family, column, wide);
                self.gateway.tree.host.spawn(async move {
                    timeout(LONGEST_FIRST_ASKING, trial).await.ok();
                });
            }
        }
    }

    fn spent_bytes(&self) -> u64 {
        let costs = self.stats.costs();
        let calls = costs.edges.iter().filter(|call| call.parent != call.child);
        calls.fold(0, |bytes, call| bytes.saturating_add(call.bytes).saturating_add(CALL_BYTES))
    }
}

/// Counts the column's values, and if they are few enough makes the wide question stand. Either may
/// take a long scan, so nobody waits for them.
async fn try_wide(
    gateway: Arc<Shared>,
    table: Arc<Table>,
    family: Arc<Mutex<Family>>,
    column: Expr,
    wide: Fragment,
) -> Option<()> {
    let count = Measure { statistic: Statistic::ApproxCountDistinct, argument: column };
    let (shape, stats) =
        (Shape::Groups { keys: Vec::new(), measures: vec![count] }, Stats::default());
    let at = gateway.ledger.applied();
    let counted = ask(&gateway, &table, Fragment { shape, ..wide.clone() }, at, &stats).await?;
    let values = counted.rows.column(1).as_primitive_opt::<Int64Type>()?.iter().next()??;
    if values as usize <= family.lock().constants.len() * MOST_VALUES_A_CONSTANT {
        ask(&gateway, &table, wide, at, &stats).await?;
        family.lock().begin_spell(true, false);
        gateway.cache.reroute();
    }
    Some(())
}

async fn ask(
    gateway: &Arc<Shared>,
    table: &Arc<Table>,
    fragment: Fragment,
    at: Snapshot,
    stats: &Stats,
) -> Option<Served> {
    let plan = Plan::compile(&gateway.planner, table.clone(), fragment).ok()?;
    gateway.aside(&Arc::new(plan), at, stats).await
}
