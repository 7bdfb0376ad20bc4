//! Checks that requests fail only when a fault excuses it, and only in the ways allowed.

use std::time::Duration;

use tallyfold_client::{Answer, Failure, OnUnreachable};

use super::{Promise, Verdict, removals::is_refused_as};
use crate::faults::{
    history::Correction,
    history::{Ask, Call, Expect, Fault, History, Visit, replies},
};

/// A gateway takes itself for cut off no sooner than this.
const SILENCE: Duration = Duration::from_secs(2);
/// How the refusal of such a gateway begins.
pub(super) const NO_LEDGER: &str = "no majority of the ledger";

/// Checks every failure, and the service during every fault.
pub fn check(history: &History, verdict: &mut Verdict) {
    let mut complain = |what: &str, visit: Visit, fault: Option<String>| {
        let during = history.faults.iter().rfind(|fault| fault.began < visit.end);
        let since = during.map_or("the start", |fault| &fault.name);
        if let Some(fault) = fault {
            verdict.broken(Promise::Available, format!("{what} {visit}, after {since}: {fault}"));
        }
    };
    for call in &history.saves {
        complain("a batch", call.visit, unexcused(history, call));
    }
    for call in &history.lists {
        complain("a listing", call.visit, unexcused(history, call));
    }
    // Whether a conflict or an erased snapshot is rightly refused depends on the removals.
    for call in history.corrections.iter().filter(|call| !is_refused_as(call, "conflict")) {
        // A `DELETE` is not safe to repeat, so it says that it is in doubt where the others say 503.
        let is_in_doubt =
            matches!(call.sent, Correction::Delete(_)) && is_refused_as(call, "in_doubt");
        let fault =
            unexcused(history, call).filter(|_| !is_in_doubt || !may_fail(history, call.visit));
        complain("a correction", call.visit, fault);
    }
    for call in history.corrected_asks.iter().filter(|call| !is_refused_as(call, "expired")) {
        complain("a query", call.visit, unexcused(history, call));
    }
    for call in &history.asks {
        let fault = unexcused(history, call).or_else(|| disobedience(history, call));
        complain("a query", call.visit, fault);
    }
    for fault in history.faults.iter().filter(|fault| !was_served(history, fault)) {
        verdict.broken(Promise::Available, format!("service stopped during {}", fault.name));
    }
}

/// Whether, while a fault lasted, clients got the least that it must leave them.
pub fn was_served(history: &History, fault: &Fault) -> bool {
    // What began at the very start may have slipped through before the fault took hold.
    const ENOUGH: usize = 5;
    let is_answer = |ask: &Ask, answer: &Answer| match fault.expect {
        Expect::PartitionDark => ask.mode() == OnUnreachable::Partial,
        _ => answer.complete,
    };
    let saves = replies(&history.saves).filter(|(_, receipt)| !receipt.duplicate);
    let asks = replies(&history.asks).filter(|(call, answer)| is_answer(&call.sent, answer));
    let saves = saves.filter(|(call, _)| lies_within(call.visit, fault)).count();
    let asks = asks.filter(|(call, _)| lies_within(call.visit, fault)).count();
    fault.expect == Expect::Outage || saves.min(asks) >= ENOUGH
}

fn lies_within(visit: Visit, fault: &Fault) -> bool {
    fault.began < visit.start && visit.end < fault.ended
}

pub fn may_fail(history: &History, visit: Visit) -> bool {
    // A worker that is struck cannot take the batches that are sent to that very node.
    let is_grave = |fault: &&Fault| {
        fault.expect != Expect::NoFailure || fault.victims.contains(&visit.gateway)
    };
    let mut grave = history.faults.iter().filter(is_grave);
    visit.hasty || grave.any(|fault| fault.began < visit.end && visit.start < fault.healed)
}

fn unexcused<Sent, Got>(history: &History, call: &Call<Sent, Got>) -> Option<String> {
    let failure = call.got.as_ref().err()?;
    let is_excused = match failure {
        // Whether a conflict is true is for `writes` to say.
        Failure::Refused(refusal) if refusal.code == "conflict" => true,
        Failure::Refused(refusal) => {
            let says_try_again = refusal.retryable && [429, 503].contains(&refusal.status);
            says_try_again && may_fail(history, call.visit)
        }
        Failure::Unanswered(_) => may_fail(history, call.visit),
        Failure::Malformed(_) => false,
    };
    (!is_excused).then(|| failure.to_string())
}

/// Whether a fault had kept the gateway from most voters for long enough when it replied.
fn was_cut_off(history: &History, visit: Visit) -> bool {
    history.faults.iter().any(|fault| {
        // The simulation's storms lose messages at random, and cannot say whom that cuts off.
        let is_storm = fault.expect == Expect::Outage && fault.victims.is_empty();
        (is_storm || fault.cut_off.contains(&visit.gateway))
            && visit.end.since(fault.began) >= SILENCE
            && visit.start < fault.healed
    })
}

/// Whether a query did otherwise than its `on_unreachable` and its session asked.
fn disobedience(history: &History, call: &Call<Ask, Answer>) -> Option<String> {
    let Call { visit, sent: ask, got } = call;
    let refusal = match got {
        Ok(answer) if !answer.complete && !may_fail(history, *visit) => {
            return Some("a partial answer with every partition in reach".into());
        }
        Err(Failure::Refused(refusal)) => refusal,
        _ => return None,
    };
    if refusal.code == "would_go_backwards" && ask.session.is_none() {
        return Some("a new client was told that it would go backwards".into());
    }
    let took = visit.end.since(visit.start);
    let waited_it_out = took.as_millis() as u64 >= ask.timeout_ms * 9 / 10;
    let is_sent_away = !waited_it_out && refusal.message.starts_with(NO_LEDGER);
    if is_sent_away && ask.mode() == OnUnreachable::Wait {
        let is_right = ask.on_unreachable.is_none() && was_cut_off(history, *visit);
        return (!is_right)
            .then(|| format!("{:?} was sent away after {took:?}", ask.on_unreachable));
    }
    let mut dark = history.faults.iter().filter(|fault| fault.expect == Expect::PartitionDark);
    let dark = dark.find(|fault| refusal.status == 503 && lies_within(*visit, fault))?;
    // A gateway that is itself cut off cannot know what a partial answer lacks, so it must refuse.
    let due = match ask.mode() {
        OnUnreachable::Partial if dark.victims.contains(&visit.gateway) => OnUnreachable::Refuse,
        asked => asked,
    };
    let obeyed = match due {
        OnUnreachable::Wait => waited_it_out,
        OnUnreachable::Refuse => visit.hasty || !waited_it_out,
        OnUnreachable::Partial => visit.hasty || refusal.code == "would_go_backwards",
    };
    (!obeyed).then(|| {
        format!("{:?} was refused after {took:?}: {}", ask.on_unreachable, refusal.message)
    })
}
