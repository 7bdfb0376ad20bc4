//! Says when a replica's next tick may leave. Plain state: it is told the time, and sleeps for nobody.
//!
//! - While requests come one at a time, waiting saves nothing, and each leaves at once.
//! - While they crowd, ticks leave on a steady beat. The leader says how long each had to wait for
//!   *its* beat, and the sender moves its own to just before that, so a request waits only once.
//!   One that has been kept for a long beat, and has missed it, does not wait for the next.
//!   The [`Period`] says how long the beat is.
//! - Clients that ask again as soon as they have heard would be held to one answer a beat, and the
//!   wait would gather nobody else. Their sign is that nearly all requests follow close on an
//!   answer. The group commit then tries *bypass*, and keeps it up while requests really do come
//!   much faster. Such clients may go from gateway to gateway, so the others *join in* for as long
//!   as they hear of it.

use std::time::Duration;

use tokio::time::Instant;

use crate::{
    Beat,
    period::{Period, SHORT},
};

/// How long requests are made to wait for the beat, after two were last seen at once.
const CROWDED_FOR: Duration = Duration::from_millis(500);
/// Whether to try bypass is decided after every so many ticks.
const WATCHED_TICKS: u32 = 5;
/// It is, if at most one in so many of their requests came by itself. Of a fixed load three in eight
/// seem to. To ask for none would let a trickle of batches hold up any number of waiting clients.
const REQUESTS_PER_UNPROMPTED: usize = 6;
/// The few requests of a lightly loaded gateway often all seem prompt, and every other gateway joins in its
/// trial. So once a trial has failed on a long beat, the next takes so many more prompt requests.
const EVIDENCE_AFTER_A_FAILURE: usize = 20;
/// So many beats pass before all senders have heard of a longer one.
const SETTLING_BEATS: u32 = 3;
/// Bypass is judged after every so many beats, and must have doubled the requests.
const TRIAL_BEATS: u32 = 3;
/// It ends anyhow after this long, as other requests may have joined that would gain by waiting.
const LONGEST_BYPASS: Duration = Duration::from_secs(3);
/// After each trial that fails, the next is put off for twice as long, up to this.
const LONGEST_REST: Duration = Duration::from_secs(8);
/// A tick should reach the leader so long before its beat.
const LEAD: Duration = Duration::from_millis(8);

pub(crate) struct GroupCommit {
    pub period: Period,
    beat: Beat,
    left: Instant,
    answered: Instant,
    crowded_until: Instant,
    /// When those of the waiting requests came that were not *prompt*: close on an answer.
    unprompted: Vec<Instant>,
    /// How many of the waiting requests are other replicas' ticks.
    handed_in: usize,
    /// How many of those were timed for the beat. Where voters are far apart, that is close on the last answer.
    on_the_beat: usize,
    /// The ticks since bypass was last considered, or judged.
    tally: Tally,
    bypass: Option<Bypass>,
    joined_until: Instant,
    rest: Duration,
    rest_until: Instant,
}

struct Tally {
    since: Instant,
    ticks: u32,
    requests: usize,
    unprompted: usize,
}

impl Tally {
    fn from(since: Instant) -> Self {
        Self { since, ticks: 0, requests: 0, unprompted: 0 }
    }

    fn per_second(&self, now: Instant) -> f64 {
        self.requests as f64 / (now - self.since).as_secs_f64()
    }
}

struct Bypass {
    until: Instant,
    /// The requests a second before it began.
    to_beat: f64,
}

impl GroupCommit {
    pub fn new(tick: Duration, now: Instant) -> Self {
        let period = Period::new(tick, now);
        Self {
            beat: Beat::new(now, period.get(now)),
            period,
            left: now,
            answered: now,
            crowded_until: now,
            unprompted: Vec::new(),
            handed_in: 0,
            on_the_beat: 0,
            tally: Tally::from(now),
            bypass: None,
            joined_until: now,
            rest: Duration::ZERO,
            rest_until: now,
        }
    }

    fn tick(&self) -> Duration {
        self.beat.period()
    }

    /// The beat, unless there is none to wait for.
    pub fn beat(&self, now: Instant) -> Option<Beat> {
        let is_kept =
            now < self.crowded_until && !self.is_bypassing(now) && !self.has_joined_in(now);
        Some(self.beat).filter(|beat| is_kept && !beat.period().is_zero())
    }

    /// How long a request that comes now must wait, unless there is no beat to wait for.
    pub fn wait(&self, now: Instant) -> Option<Duration> {
        // A beat that has just been moved must not be struck twice.
        Some(self.beat(now)?.first_after(now.max(self.left + self.tick() / 2)) - now)
    }

    /// Whether a request has been kept elsewhere for a long beat that has just passed. After a short one
    /// it may as well wait for the next.
    pub fn is_missed(&self, now: Instant, kept: Duration) -> bool {
        self.tick() > SHORT
            && kept > self.tick() / 4
            && self.wait(now).is_some_and(|wait| wait > self.tick() / 2)
    }

    pub fn is_bypassing(&self, now: Instant) -> bool {
        self.bypass.as_ref().is_some_and(|bypass| now < bypass.until)
    }

    /// Another replica is bypassing.
    pub fn join_in(&mut self, now: Instant) {
        self.joined_until = now + 2 * self.tick();
    }

    pub fn has_joined_in(&self, now: Instant) -> bool {
        now < self.joined_until
    }

    /// Notes a request that its client sent at that moment.
    pub fn note_request(&mut self, came: Instant) {
        // Clients that take longer to come back could not go twice as fast without the wait.
        if came - self.answered > self.tick() / 2 || self.answered - came >= self.tick() / 8 {
            self.unprompted.push(came);
        }
    }

    /// Says that one of the requests is another replica's tick. That knows better what its load is like.
    pub fn note_handed_in(&mut self, now: Instant, is_on_the_beat: bool, is_steady: bool) {
        self.handed_in += 1;
        self.on_the_beat += usize::from(is_on_the_beat);
        if is_steady {
            self.period.note_steady_elsewhere(now);
        }
    }

    pub fn note_answer(&mut self, now: Instant) {
        self.answered = now;
        // Their clients may have had the same answer a moment sooner, through another gateway.
        let moment = self.tick() / 8;
        self.unprompted.retain(|&came| now - came >= moment);
    }

    /// Follows the leader's beat, as a tick that is sent from here meets it.
    pub fn align(&mut self, leaders: Beat) {
        self.set_beat(leaders.earlier_by(LEAD.min(leaders.period() / 8)));
    }

    /// Requests that were timed for a shorter beat all seem prompt on this one, and start no bypass.
    fn set_beat(&mut self, beat: Beat) {
        if beat.period() > self.tick() {
            self.rest_until = self.rest_until.max(self.left + SETTLING_BEATS * beat.period());
        }
        self.beat = beat;
    }

    /// A tick has taken so long to be agreed on, and there is no leader's beat to follow.
    pub fn note_round(&mut self, now: Instant, took: Duration) {
        self.period.note_round(now, took);
        let period = self.period.get(now);
        if period != self.tick() {
            self.set_beat(Beat::new(self.beat.first_after(now), period));
        }
    }

    /// A tick leaves with so many requests.
    pub fn note_tick(&mut self, now: Instant, requests: usize, is_crowded: bool) {
        let was_held = now < self.crowded_until && !self.has_joined_in(now);
        self.left = now;
        if is_crowded {
            self.crowded_until = now + CROWDED_FOR;
        }
        self.tally.ticks += 1;
        self.tally.requests += requests;
        let own = self.unprompted.len().saturating_sub(std::mem::take(&mut self.handed_in));
        self.period.note_unprompted(now, if was_held && self.bypass.is_none() { own } else { 0 });
        self.tally.unprompted +=
            self.unprompted.drain(..).len().max(std::mem::take(&mut self.on_the_beat));
        let per_second = self.tally.per_second(now);
        let has_failed = !self.rest.is_zero() && self.tick() > SHORT;
        let needed = REQUESTS_PER_UNPROMPTED * self.tally.unprompted;
        match &self.bypass {
            Some(_) if now - self.tally.since < self.tick() * TRIAL_BEATS => return,
            Some(bypass) if now >= bypass.until => self.bypass = None,
            Some(bypass) if per_second >= 2.0 * bypass.to_beat => self.rest = Duration::ZERO,
            Some(_) => {
                self.rest = (2 * self.rest).max(self.tick()).min(LONGEST_REST);
                (self.bypass, self.rest_until) = (None, now + self.rest);
            }
            None if !was_held || now < self.rest_until => {}
            None if self.tally.ticks < WATCHED_TICKS => return,
            None if self.tally.requests < needed => {}
            None if has_failed && self.tally.requests < needed + EVIDENCE_AFTER_A_FAILURE => return,
            None => self.bypass = Some(Bypass { until: now + LONGEST_BYPASS, to_beat: per_second }),
        }
        self.tally = Tally::from(now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether bypass is tried, if so many requests follow each answer and so many come between.
    fn tries_bypass(prompt: usize, unprompted: usize) -> bool {
        let (tick, start) = (Duration::from_millis(32), Instant::now());
        let mut group_commit = GroupCommit::new(tick, start);
        (0..20).map(|beat| start + tick * beat).any(|answered| {
            group_commit.note_answer(answered);
            (0..prompt).for_each(|_| group_commit.note_request(answered + tick / 4));
            (0..unprompted).for_each(|_| group_commit.note_request(answered + tick * 5 / 8));
            group_commit.note_tick(answered + tick * 3 / 4, prompt + unprompted, true);
            group_commit.is_bypassing(answered + tick)
        })
    }

    #[test]
    fn a_light_load_that_comes_by_chance_is_seldom_taken_for_clients_that_wait() {
        use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
        let (tick, start) = (Duration::from_millis(100), Instant::now());
        let mut group_commit = GroupCommit::new(tick, start);
        group_commit.align(Beat::new(start, tick));
        let (mut random, mut bypassed) = (Xoshiro256PlusPlus::seed_from_u64(0), 0);
        for answered in (0..10_000).map(|beat| start + tick * beat) {
            group_commit.note_answer(answered);
            (0..2)
                .for_each(|_| group_commit.note_request(answered + tick.mul_f64(random.random())));
            group_commit.note_tick(answered + tick, 2, true);
            bypassed += u32::from(group_commit.is_bypassing(answered + tick));
        }
        assert!(bypassed < 10, "{bypassed} of 10,000 beats");
    }

    #[test]
    fn a_far_leader_does_not_take_the_ticks_of_gateways_for_clients_that_wait() {
        let (ms, start) = (Duration::from_millis, Instant::now());
        let mut group_commit = GroupCommit::new(ms(100), start);
        group_commit.align(Beat::new(start, ms(70)));
        for left in (0..100).map(|beat| start + ms(70) * beat) {
            group_commit.note_answer(left + ms(36));
            for _gateway in 0..3 {
                group_commit.note_handed_in(left + ms(62), true, true);
                group_commit.note_request(left + ms(62));
            }
            group_commit.note_tick(left + ms(70), 3, true);
            assert!(!group_commit.is_bypassing(left + ms(70)));
        }
    }

    #[test]
    fn a_few_requests_that_come_by_themselves_do_not_hide_clients_that_wait() {
        assert!(tries_bypass(2, 0) && tries_bypass(5, 1));
        assert!(!tries_bypass(3, 1) && !tries_bypass(50, 30));
    }
}
