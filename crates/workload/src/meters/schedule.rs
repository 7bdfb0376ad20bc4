//! Which batch comes next. Producers take turns; 5% of batches are late, and 1% are sent twice.

use std::num::NonZeroU32;
use std::ops::Range;
use std::sync::Arc;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

use super::corrections::{CORRECTED_SHARE, Corrector, EDITED_SHARE};
use super::{
    Batch, DISTRICTS, Fleet, HISTORY_STEP_S, HOUR_S, REPORT_EVERY_S, Reading, Rounds, Variant,
};

/// After an outage, one producer in so many has readings to make up.
const PRODUCERS_AN_OUTAGE: u32 = 10;
const OUTAGE_S: u32 = 48 * HOUR_S as u32;

/// A batch, and how it is to be sent.
#[derive(Clone, Debug)]
pub struct Delivery {
    /// What to send.
    pub batch: Batch,
    /// Whether to send it again once it is acknowledged.
    pub twice: bool,
    /// The seq of the same producer's batch whose place it takes.
    pub replaces: Option<u32>,
    /// New values of earlier readings, which follow its own rows.
    pub corrections: Vec<Reading>,
}

/// One of several equal parts of a load.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Share {
    /// Which part, from 0.
    pub index: u32,
    /// How many parts there are.
    pub count: u32,
}

impl Share {
    /// This part of `0..all`.
    pub fn of(self, all: u32) -> Range<u32> {
        let start = |index| (u64::from(all) * u64::from(index) / u64::from(self.count)) as u32;
        start(self.index)..start(self.index + 1)
    }
}

/// Hands out batches, each with an identity of its own.
#[derive(Debug)]
pub struct Schedule {
    fleet: Arc<Fleet>,
    /// Those whose batches it hands out.
    producers: Range<u32>,
    random: Xoshiro256PlusPlus,
    hot_spot_moves_s: Option<NonZeroU32>,
    /// For each producer, how many batches and how many rounds it has been given.
    handed_out: Vec<(u32, u32)>,
    /// The first time of the history that has not been handed out.
    next_history_s: i64,
    next_live: u32,
    next_backfill: u32,
    caught_up: u32,
    /// The batches that are yet to be replaced.
    mistakes: Vec<Batch>,
    corrector: Option<Corrector>,
    /// So many of all readings come again.
    corrected_share: f64,
    /// If only the hot district is corrected, its share of the collectors.
    hot_share: Option<f64>,
    /// The editing producer, and how many batches it has been given.
    editor: (u32, u32),
}

impl Schedule {
    /// With `hot_spot_moves_s`, district 0 trades its collectors with another's that often.
    pub fn new(fleet: Arc<Fleet>, seed: u64, hot_spot_moves_s: Option<NonZeroU32>) -> Self {
        let size = fleet.size();
        let last_s = fleet.present_s() / HISTORY_STEP_S * HISTORY_STEP_S;
        let first_s = last_s + HISTORY_STEP_S - i64::from(size.history_hours) * HOUR_S;
        Self {
            random: Xoshiro256PlusPlus::seed_from_u64(!seed),
            producers: 0..fleet.producers(),
            hot_spot_moves_s,
            handed_out: vec![(0, 0); fleet.producers() as usize],
            next_history_s: first_s,
            next_live: 0,
            next_backfill: 0,
            caught_up: 0,
            mistakes: Vec::new(),
            corrector: fleet.variant().has_corrections().then(|| Corrector::new(&fleet, first_s)),
            corrected_share: CORRECTED_SHARE,
            hot_share: None,
            editor: (fleet.producers(), 0),
            fleet,
        }
    }

    /// The same for only a share of the producers.
    pub fn for_share(self, share: Share) -> Self {
        let all = self.fleet.producers();
        Self { producers: share.of(all), editor: (all + share.index, 0), ..self }
    }

    /// The same with another share of corrections, or with all of them in the hot district.
    pub fn correcting(self, percent: Option<u32>, only_hot: bool) -> Self {
        let all = self.fleet.size().collectors;
        let hot = (0..all).filter(|&collector| self.fleet.district(collector) == 0).count();
        Self {
            corrected_share: percent.map_or(CORRECTED_SHARE, |it| f64::from(it) / 100.0),
            hot_share: only_hot.then_some(hot as f64 / f64::from(all)),
            ..self
        }
    }

    /// So many of a producer's readings come again.
    fn corrected_share_of(&self, producer: u32) -> f64 {
        match self.hot_share {
            Some(_) if self.fleet.district(producer) != 0 => 0.0,
            hot_share => self.corrected_share / hot_share.unwrap_or(1.0),
        }
    }

    /// How many live batches its producers send in a second.
    pub fn batches_per_s(&self) -> f64 {
        let part = self.producers.len() as f64 / f64::from(self.fleet.producers());
        self.fleet.size().batches_per_s * part
    }

    /// The fleet whose batches these are.
    pub fn fleet(&self) -> &Arc<Fleet> {
        &self.fleet
    }

    /// What is left of the history up to `now_s`, in the order in which it arrives.
    pub fn history(&mut self, now_s: i64) -> Vec<Delivery> {
        let is_bundled = self.fleet.variant() != Variant::Scattered && self.fleet.topic().is_none();
        // A collector that reports seldom sends at least two batches. Only the second goes to its home, which
        // would otherwise first meet it while the run is measured.
        let size = self.fleet.size();
        let half = i64::from(size.history_hours) * HOUR_S / HISTORY_STEP_S / 2;
        let bundle = if size.rounds_a_batch > 1 { half.min(12) } else { 12 };
        let most_rounds = if is_bundled { bundle } else { 1 };
        let step_s = HISTORY_STEP_S / i64::from(self.batches_a_round());
        let mut arrivals = Vec::new();
        while self.next_history_s <= now_s {
            let first_s = self.next_history_s;
            let count = most_rounds.min((now_s - first_s) / step_s + 1);
            let rounds = Rounds { first_s, count: count as u16, step_ms: step_s as u32 * 1_000 };
            for producer in self.producers.clone() {
                let share = self.corrected_share_of(producer);
                let delivery = self.report(producer, self.fleet.present_s(), rounds, share);
                arrivals.push((first_s + self.lateness_s(), delivery));
            }
            self.next_history_s += count * step_s;
        }
        arrivals.sort_by_key(|&(arrival_s, _)| arrival_s);
        arrivals.into_iter().map(|(_, delivery)| delivery).collect()
    }

    /// The next producer's report.
    pub fn live(&mut self, now_s: i64) -> Delivery {
        let producer = take_turn(&mut self.next_live, &self.producers);
        let time_s = now_s - self.lateness_s();
        let edited = self.edits_per_s().map_or(0.0, |_| EDITED_SHARE);
        let share = self.corrected_share_of(producer) * (1.0 - edited);
        self.report(producer, now_s, self.report_at(time_s), share)
    }

    /// How many batches the editing producer sends in a second, if there is one.
    pub fn edits_per_s(&self) -> Option<f64> {
        (self.fleet.variant() == Variant::Corrected).then(|| 1.0 / f64::from(REPORT_EVERY_S))
    }

    /// About how many corrections each of its batches has.
    pub fn edits_a_batch(&self) -> Option<f64> {
        let readings =
            self.batches_per_s() * self.fleet.size().readings_a_batch() / self.edits_per_s()?;
        Some(readings * self.corrected_share * EDITED_SHARE)
    }

    /// About so many of those.
    pub fn edits(&mut self, count: f64) -> Vec<Reading> {
        let count = count / self.hot_share.unwrap_or(1.0);
        let pick =
            |it: &Corrector| it.pick(&self.fleet, self.producers.clone(), count, &mut self.random);
        let mut edits = self.corrector.as_ref().map(pick).unwrap_or_default();
        let meters_each = self.fleet.size().meters_each;
        edits.retain(|it| self.corrected_share_of(it.meter / meters_each) > 0.0);
        edits
    }

    /// The editing producer's next batch, which has only corrections.
    pub fn edit(&mut self, now_s: i64, corrections: Vec<Reading>) -> Delivery {
        let (producer, seq) = self.editor;
        self.editor.1 += 1;
        let rounds = Rounds { first_s: now_s, count: 0, step_ms: 0 };
        let batch = Batch { producer, seq, rounds_before: 0, district: None, rounds };
        Delivery { batch, twice: false, replaces: None, corrections }
    }

    /// The next producer's report of 48 hours ago.
    pub fn backfill(&mut self, now_s: i64) -> Delivery {
        let producer = take_turn(&mut self.next_backfill, &self.producers);
        self.deliver(producer, now_s, self.report_at(now_s - 48 * HOUR_S))
    }

    /// How many producers have yet to [catch up](Self::catch_up).
    pub fn producers_behind(&self) -> u32 {
        (self.producers.len() as u32).div_ceil(PRODUCERS_AN_OUTAGE) - self.caught_up
    }

    /// How many rounds each of them has to send.
    pub fn rounds_behind(&self) -> u16 {
        (OUTAGE_S / self.fleet.size().read_every_s) as u16
    }

    /// All that the next of those producers has read during its outage, in one batch.
    pub fn catch_up(&mut self, now_s: i64) -> Option<Delivery> {
        (self.producers_behind() > 0).then(|| {
            let producer = self.producers.start + self.caught_up * PRODUCERS_AN_OUTAGE;
            self.caught_up += 1;
            self.deliver(producer, now_s, self.rounds_until(now_s, self.rounds_behind()))
        })
    }

    /// Any producer's report of an earlier time, which [`Self::correction`] will replace.
    pub fn mistake(&mut self, time_s: i64) -> Delivery {
        let producer = self.random.random_range(self.producers.clone());
        let delivery = self.deliver(producer, time_s, self.report_at(time_s));
        self.mistakes.push(delivery.batch);
        delivery
    }

    /// The replacement of a mistake. It is a second later, and so has other rows.
    pub fn correction(&mut self) -> Option<Delivery> {
        let Batch { producer, seq, rounds, .. } = self.mistakes.pop()?;
        let later = Rounds { first_s: rounds.first_s + 1, ..rounds };
        Some(Delivery { replaces: Some(seq), ..self.deliver(producer, rounds.first_s, later) })
    }

    /// The district that a collector reports for, wherever the hot spot has got to.
    pub fn district(&self, collector: u32, now_s: i64) -> u8 {
        let elapsed_s = (now_s - self.fleet.present_s()).max(0);
        let moves = self.hot_spot_moves_s.map_or(0, |every_s| elapsed_s / i64::from(every_s.get()));
        // 37 is prime to 100, so the hot spot visits every district before it returns.
        let hot = (moves * 37 % i64::from(DISTRICTS)) as u8;
        match self.fleet.district(collector) {
            0 => hot,
            home if home == hot => 0,
            home => home,
        }
    }

    fn lateness_s(&mut self) -> i64 {
        if self.random.random_bool(0.05) {
            self.random.random_range(HOUR_S..=48 * HOUR_S)
        } else {
            0
        }
    }

    fn batches_a_round(&self) -> u32 {
        self.fleet.topic().map_or(1, |topic| topic.batches_a_round)
    }

    fn report_at(&self, time_s: i64) -> Rounds {
        self.rounds_until(time_s, self.fleet.size().rounds_a_batch)
    }

    /// A single round is read as it is sent. Meters that store their readings take them by the clock.
    fn rounds_until(&self, time_s: i64, count: u16) -> Rounds {
        let every_s = self.fleet.size().read_every_s;
        let stored_from_s =
            (time_s / i64::from(every_s) + 1 - i64::from(count)) * i64::from(every_s);
        let first_s = if count == 1 { time_s } else { stored_from_s };
        Rounds { first_s, count, step_ms: every_s * 1_000 / self.batches_a_round() }
    }

    /// A batch that also corrects earlier readings, as many as a share of its own, if the variant does.
    fn report(&mut self, producer: u32, sent_s: i64, rounds: Rounds, share: f64) -> Delivery {
        let delivery = self.deliver(producer, sent_s, rounds);
        let Some(corrector) = &mut self.corrector else { return delivery };
        let corrections =
            corrector.corrections_in(&self.fleet, &delivery.batch, share, &mut self.random);
        Delivery { corrections, ..delivery }
    }

    /// The hot spot is taken to be where it was at `sent_s`.
    fn deliver(&mut self, producer: u32, sent_s: i64, rounds: Rounds) -> Delivery {
        let district = self.fleet.topic().is_none().then(|| self.district(producer, sent_s));
        let (seq, rounds_before) = self.handed_out[producer as usize];
        self.handed_out[producer as usize] = (seq + 1, rounds_before + u32::from(rounds.count));
        let batch = Batch { producer, seq, rounds_before, district, rounds };
        Delivery {
            batch,
            twice: self.random.random_bool(0.01),
            replaces: None,
            corrections: Vec::new(),
        }
    }
}

fn take_turn(next: &mut u32, producers: &Range<u32>) -> u32 {
    producers.start + std::mem::replace(next, (*next + 1) % producers.len() as u32)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::meters::Scale;

    const NOW_S: i64 = 1_800_000_000 + 100;

    fn schedule(variant: Variant, hot_spot_moves_s: u32) -> Schedule {
        let fleet = Fleet::new(Scale::Tiny.size(), variant, 1, NOW_S);
        Schedule::new(Arc::new(fleet), 1, NonZeroU32::new(hot_spot_moves_s))
    }

    #[test]
    fn the_history_has_every_half_hour_once_and_keeps_up_with_the_clock() {
        for (variant, batches) in [(Variant::Plain, 800), (Variant::Scattered, 9_600)] {
            let mut schedule = schedule(variant, 0);
            let history = schedule.history(NOW_S);
            let rounds = history.iter().flat_map(|Delivery { batch, .. }| {
                batch.rounds.times_s().map(|time_s| (time_s, batch.producer))
            });
            let rounds: BTreeSet<_> = rounds.collect();
            assert_eq!((history.len(), rounds.len()), (batches, 9_600));
            assert_eq!(rounds.last(), Some(&(NOW_S - 100, 99)));
            assert!(schedule.history(NOW_S + 1).is_empty());
            assert_eq!(schedule.history(NOW_S + HISTORY_STEP_S).len(), 100);
        }
    }

    #[test]
    fn some_live_batches_are_late_or_doubled_and_none_shares_an_identity() {
        let mut schedule = schedule(Variant::Plain, 0);
        let live: Vec<_> = (0..10_000).map(|_| schedule.live(NOW_S)).collect();
        assert!(
            (420..580).contains(&live.iter().filter(|d| d.batch.rounds.first_s < NOW_S).count())
        );
        assert!((70..130).contains(&live.iter().filter(|d| d.twice).count()));
        let identities: BTreeSet<_> =
            live.iter().map(|d| (d.batch.producer, d.batch.seq)).collect();
        assert_eq!(identities.len(), live.len());
    }

    #[test]
    fn a_tenth_of_all_readings_can_come_again_in_the_hot_district_alone() {
        let mut schedule = schedule(Variant::Corrected, 0).correcting(Some(10), true);
        schedule.history(NOW_S);
        let mut all = Vec::new();
        for now_s in (NOW_S..NOW_S + 100).step_by(20) {
            all.extend((0..100).flat_map(|_| schedule.live(now_s).corrections));
            all.extend(schedule.edits(schedule.edits_a_batch().unwrap()));
        }
        assert!((9_500..10_100).contains(&all.len()), "{}", all.len());
        assert!(all.iter().all(|row| schedule.fleet.district(row.meter / 200) == 0));
    }

    #[test]
    fn two_readings_in_a_hundred_come_again_and_half_of_those_within_an_hour() {
        let mut schedule = schedule(Variant::Corrected, 0);
        let mut sent = schedule.history(NOW_S);
        let (mut from_collectors, mut from_editor) = (Vec::new(), Vec::new());
        for now_s in (NOW_S..NOW_S + 1_000).step_by(20) {
            for _ in 0..100 {
                sent.push(schedule.live(now_s));
                from_collectors.extend(sent[sent.len() - 1].corrections.clone());
            }
            from_editor.extend(schedule.edits(schedule.edits_a_batch().unwrap()));
        }
        // Of a million readings, 2% are missing.
        assert!((14_400..15_000).contains(&from_collectors.len()), "{}", from_collectors.len());
        assert!((4_800..5_000).contains(&from_editor.len()), "{}", from_editor.len());
        let all = [from_collectors, from_editor].concat();
        let recent = all.iter().filter(|row| row.time_ms > (NOW_S - HOUR_S) * 1_000).count();
        assert!((0.49..0.55).contains(&(recent as f64 / all.len() as f64)));
        let rounds = BTreeSet::from_iter(sent.iter().flat_map(|Delivery { batch, .. }| {
            batch.rounds.times_s().map(|time_s| (batch.producer, time_s))
        }));
        assert!(all.iter().all(|row| rounds.contains(&(row.meter / 200, row.time_ms / 1_000))));
    }

    #[test]
    fn two_in_a_hundred_of_a_topics_records_correct_earlier_ones() {
        let mut schedule = schedule(Variant::KafkaCorrected, 0);
        let mut sent = schedule.history(NOW_S);
        let history = sent.len();
        sent.extend((0..500).map(|nth| schedule.live(NOW_S + 2 * nth)));
        assert!(schedule.edits_a_batch().is_none());
        let all = Vec::from_iter(sent[history..].iter().flat_map(|it| &it.corrections));
        assert!((19_400..19_800).contains(&all.len()), "{}", all.len());
        let recent = all.iter().filter(|row| row.time_ms > (NOW_S - HOUR_S) * 1_000).count();
        assert!((0.49..0.55).contains(&(recent as f64 / all.len() as f64)));
        let mut unread = BTreeSet::from_iter(all.iter().map(|row| (row.meter, row.time_ms)));
        for Delivery { batch, .. } in &sent {
            schedule.fleet.read(batch, |row| _ = unread.remove(&(row.meter, row.time_ms)));
        }
        // Only those that were missing at first are new.
        assert!((300..500).contains(&unread.len()), "{}", unread.len());
    }

    #[test]
    fn the_hot_spot_moves() {
        let schedule = schedule(Variant::Plain, 60);
        let lying_in = |d, now_s| (0..100).filter(|&c| schedule.district(c, now_s) == d).count();
        assert_eq!((lying_in(0, NOW_S + 59), lying_in(37, NOW_S + 60)), (35, 35));
    }
}
