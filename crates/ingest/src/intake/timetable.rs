//! When a batch's copies and its commit leave.
//!
//! Under a steady load a commit waits for the ledger's next [`Beat`] in any case. So a small batch does its
//! waiting here, and its copies leave just in time for that beat. The batches of one beat then share a
//! packet to each replica, a sync there, the packet with the replies, and one to the gateway.
//!
//! Two synced copies suffice, so of two other replicas one is the *spare*. It gets and syncs its copy just
//! as soon, but its word of success waits for a lift, unless the others are late.
//!
//! Where replicas are far apart there is no spare, and the time of a copy varies by much. A batch that is likely
//! to be alone in its beat would there share nothing, and would either leave needlessly early or miss the beat.
//! So it is copied at once, and its commit does the waiting at the gateway.
//!
//! A producer that waits for each answer would be held to one batch a beat, and gather nothing by it.
//! Its batches wait neither here nor at the ledger. All of this is timing, on which no promise rests.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use tallyfold_ledger::{Arrival, Beat};
use tallyfold_model::NodeId;
use tokio::time::{Instant, sleep_until};
use xxhash_rust::xxh3::xxh3_64;

/// A larger copy fills packets by itself, and takes a time of its own.
const LARGEST_KEPT_BYTES: usize = 16 << 10;
/// Commits leave so long before the gateway's tick. Its answer should follow within the 40 ms after which
/// TCP sends a bare acknowledgement.
const COMMIT_LEAD: Duration = Duration::from_millis(10);
/// The copies of a beat are coded one after another, and the first waits so long for each of the rest.
const GATHERING: Duration = Duration::from_micros(300);
const LONGEST_GATHERING: Duration = Duration::from_millis(8);
/// Copies that take longer are held up by some fault, and say nothing of the next.
const LONGEST_COPYING: Duration = Duration::from_millis(100);
/// Where copies take longer, so does the round trip for a spare's word, and all replicas answer at once.
const LONGEST_NEAR_COPYING: Duration = Duration::from_millis(15);
/// A longer pause between two batches counts as this long, so that it is soon forgotten.
const LONGEST_GAP: Duration = Duration::from_secs(1);
/// For so long after a replica has been late, it is the spare.
const LATE_FOR: Duration = Duration::from_secs(5);
/// A batch that follows so soon on its producer's last answer has most likely waited for that.
const PROMPT: Duration = Duration::from_millis(35);
/// After a pause this long it is [paced](Arrival::Paced).
const PAUSE: Duration = Duration::from_millis(12);

#[derive(Default)]
pub struct Timetable(Mutex<State>);

#[derive(Default)]
struct State {
    copying: Estimate,
    /// The time from one batch to the next, and when the last came.
    gaps: Estimate,
    last_planned: Option<Instant>,
    /// The last slot that was planned. Each batch that has it holds a clone.
    slot: Option<Arc<Slot>>,
    /// When each replica last left a batch waiting for its spare.
    late: BTreeMap<NodeId, Instant>,
    /// Those with a batch in hand or just answered, by the hashes of their names.
    producers: HashMap<u64, Producer>,
    /// How many of them were left by the last pruning.
    pruned_to: usize,
}

/// The times of one beat's batches.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Slot {
    /// When their copies are made.
    begins: Instant,
    /// Until when those wait for each other, if there are several.
    pub copies_leave: Option<Instant>,
    commits_leave: Instant,
    /// Counts up from slot to slot.
    number: usize,
}

#[derive(Default)]
struct Producer {
    /// How many of its batches wait for a beat. One that has sent those does not wait for each answer.
    waiting: u32,
    answered: Option<Instant>,
}

/// A time that most samples stay below, worked out as TCP does its timeout.
#[derive(Default)]
struct Estimate {
    mean: Duration,
    deviation: Duration,
}

/// One batch's times. The batch counts as answered when this is dropped.
pub struct Departure<'a> {
    timetable: &'a Timetable,
    producer: u64,
    is_awaited: bool,
    is_paced: bool,
    is_hurried: bool,
    planned: Instant,
    /// None unless it is kept for a beat.
    slot: Option<Arc<Slot>>,
    /// Whether it is not kept only because it would be alone, and has yet to be copied.
    is_alone: bool,
}

/// How one commit goes to the ledger.
#[derive(Clone, Copy)]
pub struct CommitTiming {
    pub arrival: Arrival,
    /// Until when it may wait on a worker.
    pub leaves: Instant,
}

impl CommitTiming {
    /// That of a commit which was not planned.
    pub fn unplanned() -> Self {
        Self { arrival: Arrival::kept_for(Duration::ZERO), leaves: Instant::now() }
    }
}

impl Timetable {
    /// Plans for a batch whose copy has so many bytes. Without a beat it leaves at once.
    pub fn plan(&self, producer: &str, copy_bytes: usize, beat: Option<Beat>) -> Departure<'_> {
        let (now, mut state) = (Instant::now(), self.0.lock());
        if state.producers.len() > 2 * state.pruned_to {
            state.producers.retain(|_, it| it.waiting > 0 || it.is_prompt(now));
            state.pruned_to = state.producers.len().max(64);
        }
        let producer = xxh3_64(producer.as_bytes());
        let known = state.producers.entry(producer).or_default();
        let is_prompt = known.waiting == 0 && known.is_prompt(now);
        let is_awaited = beat.is_some() && is_prompt;
        let is_paced = is_prompt && known.answered.is_some_and(|at| now - at >= PAUSE);
        known.waiting += u32::from(!is_awaited);
        let beat = beat.filter(|_| !is_awaited && copy_bytes <= LARGEST_KEPT_BYTES);
        if let Some(last) = state.last_planned.replace(now) {
            state.gaps.note((now - last).min(LONGEST_GAP));
        }
        let is_alone = beat.is_some_and(|it| !state.is_near() && state.gaps.mean > it.period());
        let slot = beat.filter(|_| !is_alone).map(|beat| state.next_slot(beat, now));
        Departure {
            timetable: self,
            producer,
            is_awaited,
            is_paced,
            is_hurried: false,
            planned: now,
            slot,
            is_alone,
        }
    }

    /// Which of two other replicas is the spare in a slot, if any is, and when to ask for its word.
    /// They take turns, so that either is soon missed if it fails.
    pub fn spare(&self, slot: Slot, others: [NodeId; 2]) -> Option<(NodeId, Instant)> {
        let state = self.0.lock();
        let is_late = |node| state.late.get(&node).is_some_and(|at| at.elapsed() < LATE_FOR);
        let spare = match others.map(is_late) {
            [true, false] => others[0],
            [false, true] => others[1],
            _ => others[slot.number % 2],
        };
        // Half of the lead is enough for a near replica's word, and the commit still makes its beat.
        let needed_by = slot.commits_leave + COMMIT_LEAD / 2;
        state.is_near().then_some((spare, needed_by))
    }

    /// Notes that a replica has not answered in time.
    pub fn note_late(&self, replica: NodeId) {
        let late = &mut self.0.lock().late;
        late.retain(|_, at| at.elapsed() < LATE_FOR);
        late.insert(replica, Instant::now());
    }
}

impl State {
    fn is_near(&self) -> bool {
        self.copying.mean <= LONGEST_NEAR_COPYING
    }

    fn note_copying(&mut self, took: Duration) {
        if took < LONGEST_COPYING {
            self.copying.note(took);
        }
    }

    fn next_slot(&mut self, beat: Beat, now: Instant) -> Arc<Slot> {
        if let Some(slot) = self.slot.as_ref().filter(|it| now < it.begins) {
            return slot.clone();
        }
        let copying = self.copying.bound();
        let begins = beat.earlier_by(COMMIT_LEAD + copying).first_after(now);
        let number = self.slot.as_ref().map_or(0, |last| last.number.wrapping_add(1));
        let slot = Slot { begins, copies_leave: None, commits_leave: begins + copying, number };
        self.slot.insert(Arc::new(slot)).clone()
    }
}

impl Producer {
    fn is_prompt(&self, now: Instant) -> bool {
        self.answered.is_some_and(|at| now - at <= PROMPT)
    }
}

impl Estimate {
    fn note(&mut self, sample: Duration) {
        self.deviation = (self.deviation * 3 + sample.abs_diff(self.mean)) / 4;
        self.mean = (self.mean * 7 + sample) / 8;
    }

    fn bound(&self) -> Duration {
        self.mean + 2 * self.deviation
    }
}

impl Departure<'_> {
    /// Whether it waits for a beat.
    pub fn is_kept(&self) -> bool {
        self.slot.is_some()
    }

    /// Takes the next slot if its own has begun. A commit that misses its beat costs a tick of its own.
    pub fn put_off_if_late(&mut self, beat: Option<Beat>) {
        let now = Instant::now();
        if self.slot.as_ref().is_some_and(|slot| slot.begins < now) {
            self.slot = beat.map(|beat| self.timetable.0.lock().next_slot(beat, now));
        }
    }

    /// Returns when the copies are to be made, with the slot that they are kept for.
    pub async fn wait_to_copy(&self) -> Option<Slot> {
        let slot = self.slot.as_ref()?;
        sleep_until(slot.begins).await;
        // The timetable has a clone too, unless it has planned the next slot already.
        let others = Arc::strong_count(slot).saturating_sub(2) as u32;
        let gathering = (GATHERING * others).min(LONGEST_GATHERING);
        Some(Slot { copies_leave: (others > 0).then(|| Instant::now() + gathering), ..**slot })
    }

    /// Has the commit wait for no beat, since other batches wait for its answer.
    pub fn hurry(&mut self) {
        self.is_hurried = true;
    }

    /// Called once the copies are durable. A further try is kept no more.
    pub fn copied(&mut self) -> CommitTiming {
        let (now, unplanned) = (Instant::now(), CommitTiming::unplanned());
        if self.is_paced && !self.is_hurried {
            return CommitTiming { arrival: Arrival::Paced, ..unplanned };
        }
        if self.is_awaited || self.is_hurried {
            return CommitTiming { arrival: Arrival::Awaited, ..unplanned };
        }
        let Some(Slot { begins, commits_leave, .. }) = self.slot.take().map(|it| *it) else {
            if std::mem::take(&mut self.is_alone) {
                self.timetable.0.lock().note_copying(now - self.planned);
            }
            return unplanned;
        };
        self.timetable.0.lock().note_copying(now - begins);
        let kept = (begins - self.planned) + (commits_leave - now);
        CommitTiming { arrival: Arrival::kept_for(kept), leaves: commits_leave.max(now) }
    }
}

impl Drop for Departure<'_> {
    fn drop(&mut self) {
        let mut state = self.timetable.0.lock();
        let producer = state.producers.entry(self.producer).or_default();
        producer.waiting -= u32::from(!self.is_awaited);
        producer.answered = Some(Instant::now());
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    const fn ms(millis: u64) -> Duration {
        Duration::from_millis(millis)
    }

    #[tokio::test(start_paused = true)]
    async fn the_batches_of_a_beat_leave_together_and_in_time_for_it() {
        let (timetable, beat) = (Timetable::default(), Beat::new(Instant::now(), ms(100)));
        for round in 0..40 {
            let tick = beat.first_after(Instant::now());
            let mut first = timetable.plan(&format!("a{round}"), 100, Some(beat));
            sleep(ms(20)).await;
            let second = timetable.plan(&format!("b{round}"), 100, Some(beat));
            assert_eq!(first.wait_to_copy().await, second.wait_to_copy().await);
            sleep(ms(30)).await;
            let early = tick - first.copied().leaves;
            assert!(round < 5 || (ms(6)..=COMMIT_LEAD).contains(&early), "{round}: {early:?}");
            sleep_until(beat.first_after(Instant::now())).await;
        }
        assert_eq!(timetable.plan("large", 1 << 20, Some(beat)).wait_to_copy().await, None);
    }

    #[tokio::test(start_paused = true)]
    async fn replicas_take_turns_as_the_spare_unless_one_is_late_or_all_are_far() {
        let (timetable, beat) = (Timetable::default(), Beat::new(Instant::now(), ms(100)));
        let spares = async |copying| {
            let mut spares = Vec::new();
            for _ in 0..4 {
                let mut departure = timetable.plan("p", 100, Some(beat));
                let slot = departure.wait_to_copy().await;
                let spare = slot.and_then(|slot| timetable.spare(slot, [NodeId(1), NodeId(2)]));
                spares.push(spare.map(|(it, _)| it.0));
                sleep(copying).await;
                departure.copied();
                drop(departure);
                sleep(2 * PROMPT).await;
            }
            spares
        };
        assert_eq!(spares(ms(2)).await, [1, 2, 1, 2].map(Some));
        timetable.note_late(NodeId(2));
        assert_eq!(spares(ms(2)).await, [Some(2); 4]);
        spares(ms(40)).await;
        assert_eq!(spares(ms(40)).await, [None; 4]);
    }

    #[tokio::test(start_paused = true)]
    async fn far_from_its_replicas_a_batch_is_kept_only_if_it_is_likely_to_have_company() {
        let (timetable, beat) = (Timetable::default(), Beat::new(Instant::now(), ms(70)));
        let is_kept = async |gap: u64, copying: u64| {
            let send = async |nth: u64| {
                sleep(ms(gap * nth)).await;
                let mut departure = timetable.plan(&nth.to_string(), 100, Some(beat));
                let is_kept = departure.wait_to_copy().await.is_some();
                sleep(ms(copying)).await;
                departure.copied();
                is_kept
            };
            futures::future::join_all((0..60).map(send)).await[59]
        };
        assert!(!is_kept(600, 35).await);
        assert!(is_kept(20, 35).await);
        assert!(!is_kept(600, 35).await);
        assert!(is_kept(600, 2).await);
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_producer_that_waits_for_each_answer_skips_the_beat() {
        let (timetable, beat) = (Timetable::default(), Some(Beat::new(Instant::now(), ms(100))));
        let arrival = || timetable.plan("p", 100, beat).copied().arrival;
        assert_ne!(arrival(), Arrival::Awaited);
        assert_eq!(arrival(), Arrival::Awaited);
        sleep(2 * PROMPT).await;
        let _in_hand = timetable.plan("p", 100, beat);
        assert_ne!(arrival(), Arrival::Awaited);
        assert_ne!(arrival(), Arrival::Awaited);
    }
}
