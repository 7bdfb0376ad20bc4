//! Which snapshot held at which time, so that a look back can name a time.
//!
//! The times are those of the voters' wall clocks, since that is what a user means. Clocks that were
//! wrong for a while have shown some times twice, and such a time names no snapshot.
//!
//! The last moment before a time leads to the [stamps](super::stamps) that settle it. Where those are gone, or were
//! never made, the time lies between the snapshots of two moments.

use chrono::{DateTime, SecondsFormat};
use tallyfold_model::{Code, Error, Result, Span};

use super::{View, decode, encode, encoded_bytes, keys};
use crate::rules::{Moment, TimeNote};

/// A moment's snapshot is read before the clocks are, by at most so long.
const READING_MICROS: i64 = 2_000_000;

impl TimeNote {
    /// One that is not prolonged is just its moment, which is all that version 10 has stored.
    pub(super) fn encode(self) -> Vec<u8> {
        match self.idle_micros {
            0 => encode(&self.moment),
            idle_micros => encode(&(self.moment, idle_micros)),
        }
    }

    fn decode(bytes: &[u8]) -> Result<Self> {
        let moment: Moment = decode(bytes)?;
        match &bytes[encoded_bytes(&moment)..] {
            [] => Ok(moment.into()),
            rest => Ok(Self { moment, idle_micros: decode(rest)? }),
        }
    }
}

impl View {
    /// See [`crate::Ledger::snapshots_at`].
    pub fn snapshots_at(&self, micros: i64) -> Result<Span> {
        let Moment { snapshot: after, .. } = self.moment_before(micros)?;
        if let Some(stamped) = self.stamped_by(micros, after)? {
            return Ok(stamped);
        }
        let later = micros.saturating_add(READING_MICROS);
        for note in self.notes(micros.saturating_sub(TimeNote::LONGEST_MICROS), i64::MAX) {
            let TimeNote { moment, idle_micros } = note?;
            if later <= moment.wall_micros.saturating_add(idle_micros) && after <= moment.snapshot {
                return Ok(Span { after, through: moment.snapshot });
            }
        }
        Ok(Span { after, through: self.head.snapshot() })
    }

    /// The newest moment in the minute up to a time.
    fn moment_before(&self, micros: i64) -> Result<Moment> {
        let (start, end) =
            (micros.saturating_sub(Moment::PRECISION_MICROS), micros.saturating_add(1));
        let latest = |note: Result<TimeNote>| {
            let TimeNote { moment, idle_micros } = note?;
            let later = idle_micros.min(micros.saturating_sub(moment.wall_micros)).max(0);
            let [wall_micros, steady_micros] =
                [moment.wall_micros, moment.steady_micros].map(|it| it.saturating_add(later));
            Result::<_>::Ok(Moment { wall_micros, steady_micros, ..moment })
        };
        let notes = self.notes(start.saturating_sub(TimeNote::LONGEST_MICROS), end);
        let mut moments = notes.map(latest).collect::<Result<Vec<_>>>()?;
        moments.retain(|moment| start <= moment.wall_micros);
        let refusal =
            |why| Err(Error::new(Code::Expired, format!("as_of {}: {why}", spelled(micros))));
        let Some(last) = moments.last() else {
            let nearest =
                [self.notes(i64::MIN, start).next_back(), self.notes(end, i64::MAX).next()];
            let nearest = nearest.into_iter().flatten().map(latest).map(|moment| {
                moment.map(|it| format!("; {} held at {}", it.snapshot, spelled(it.wall_micros)))
            });
            let nearest = nearest.collect::<Result<String>>()?;
            return refusal(format!("no snapshot was noted in the minute before{nearest}"));
        };
        let is_of_another_time = |it: &Moment| {
            it.steady_micros.abs_diff(last.steady_micros) > 2 * Moment::PRECISION_MICROS as u64
        };
        match moments.iter().find(|it| is_of_another_time(it)) {
            None => Ok(*last),
            Some(Moment { snapshot, .. }) => refusal(format!(
                "the clocks have shown that time twice, at snapshots {snapshot} and {}",
                last.snapshot
            )),
        }
    }

    fn notes(&self, start: i64, end: i64) -> impl DoubleEndedIterator<Item = Result<TimeNote>> {
        let pairs = (start < end).then(|| self.index.range(keys::moment(start)..keys::moment(end)));
        pairs.into_iter().flatten().map(|pair| TimeNote::decode(&pair?.1))
    }
}

fn spelled(micros: i64) -> String {
    let time = DateTime::from_timestamp_micros(micros).unwrap_or_default();
    time.to_rfc3339_opts(SecondsFormat::AutoSi, true)
}

#[cfg(test)]
mod tests {
    use tallyfold_host::{Host, MemoryMachine};
    use tallyfold_model::{NodeId, Snapshot, Version};

    use super::*;
    use crate::{
        Storage,
        consensus::Ballot,
        rules::{ClusterVersion, Command},
        storage::{LogId, Replica, records::Additions},
    };

    const SECOND: i64 = 1_000_000;
    const DAY_S: i64 = 86_400;

    struct Story(View, Snapshot);

    impl Story {
        fn under(version: Version) -> Self {
            let replica =
                Replica::new(Host::new(MemoryMachine::new(0)), Storage::Plain, "l".into());
            let mut view = replica.empty_view().unwrap();
            view.head.state.membership.version = ClusterVersion::at(version);
            Self(view, Snapshot::EMPTY)
        }

        fn apply(&mut self, command: Command) -> Snapshot {
            self.enter(vec![command])
        }

        fn enter(&mut self, commands: Vec<Command>) -> Snapshot {
            let before = self.0.clone();
            let mut additions = Additions::to(&before);
            self.1.0 += 1;
            self.0.head.applied =
                Some(LogId::new(Ballot { term: 1, node_id: NodeId(0) }, self.1.0));
            let answers = self.0.head.state.apply_entry(self.1, commands, &mut additions).unwrap();
            assert!(answers.iter().all(Result::is_ok));
            before.index.write(additions.writes().unwrap()).unwrap();
            self.1
        }

        /// Makes a change in each of these seconds, which is stamped with it if the flag is set.
        fn change(&mut self, seconds: std::ops::Range<i64>, is_stamped: bool) -> Vec<Snapshot> {
            let change = |micros: i64| {
                if micros % (40 * SECOND) == 0 {
                    let (wall_micros, steady_micros) = (micros - 1, micros - 1);
                    self.apply(Command::Note(Moment {
                        snapshot: self.1,
                        wall_micros,
                        steady_micros,
                    }));
                }
                let stamp = is_stamped.then_some(Command::Stamp(micros));
                self.enter(stamp.into_iter().chain([Command::Unlock(0)]).collect())
            };
            seconds.map(|second| second * SECOND).map(change).collect()
        }

        fn around(&self, second: i64) -> [Snapshot; 2] {
            let span = self.0.snapshots_at(second * SECOND + SECOND / 2).unwrap();
            [span.after, span.through]
        }

        /// Makes a change, and then only notes these seconds of steady time, under wall clocks that are so far behind.
        fn idle(&mut self, seconds: std::ops::Range<i64>, behind_s: i64) -> Snapshot {
            let changed = self.apply(Command::Unlock(0));
            for steady_micros in seconds.step_by(40).map(|second| second * SECOND) {
                let wall_micros = steady_micros - behind_s * SECOND;
                self.apply(Command::Note(Moment { snapshot: self.1, wall_micros, steady_micros }));
            }
            changed
        }

        fn at(&self, second: i64) -> Option<Snapshot> {
            self.0.snapshots_at(second * SECOND).ok().map(|it| it.after)
        }
    }

    #[test]
    fn a_time_names_its_very_snapshot_or_two_that_enclose_that() {
        let mut story = Story::under(Version::V12);
        let mut changes = story.change(0..100, false);
        story.0.head.state.membership.version = ClusterVersion::at(Version::V13);
        changes.extend(story.change(100..700, true));
        changes.extend(story.change(700..703, false));
        changes.extend(story.change(703..1000, true));
        let check = |story: &Story, first_exact| {
            for (second, &due) in (0..).zip(&changes) {
                let [first, last] = story.around(second);
                assert!(first <= due && due <= last && last.0 - first.0 < 90, "{second}");
                let is_exact = first_exact <= second && !(699..703).contains(&second);
                assert!(!is_exact || first == last, "{second}");
            }
        };
        check(&story, 100);
        story.0.thin_stamps(500).unwrap();
        check(&story, 520);
        assert_eq!(story.around(200), [changes[199], changes[239]]);
    }

    #[test]
    fn a_stamp_takes_under_four_bytes() {
        let stamp = |nth: u64| crate::rules::Stamp {
            snapshot: Snapshot(nth + nth / 50),
            wall_micros: Some(
                1_800_000_000 * SECOND + (nth * 100_000 + nth.pow(3) * 7919 % 90_001) as i64,
            ),
        };
        let all = Vec::from_iter((0..128).map(stamp)).into();
        let (key, page) = crate::rules::StampPage { after: Snapshot::EMPTY, all }.pair().unwrap();
        assert!(key.len() + page.len() < 4 * 128, "{}", key.len() + page.len());
    }

    #[test]
    fn an_idle_day_leaves_one_note_and_every_time_still_has_its_snapshot() {
        let mut story = Story::under(Version::V11);
        let first = story.idle(0..2 * DAY_S, 0);
        let second = story.idle(2 * DAY_S..4 * DAY_S, 0);
        assert_eq!(story.0.index.all().count(), 4 + 8);
        for time in (0..4 * DAY_S - 400).step_by(997).chain([2 * DAY_S - 1, 2 * DAY_S]) {
            let alike = if time < 2 * DAY_S { first..second } else { second..story.1 };
            assert!(alike.contains(&story.at(time).unwrap()), "{time}");
        }
    }

    #[test]
    fn no_note_is_thinned_out_while_an_older_release_may_read_the_index() {
        let mut story = Story::under(Version::FIRST);
        story.idle(0..4000, 0);
        assert_eq!(story.0.index.all().count(), 100);
    }

    #[test]
    fn thinning_hides_neither_an_outage_nor_a_time_that_was_shown_twice() {
        let mut story = Story::under(Version::V11);
        let first = story.idle(0..9000, 0);
        story.idle(9000..10_000, 5000);
        let last = story.idle(20_000..30_000, 0);
        let found = [1000, 4500, 7000, 15_000, 25_000].map(|time| story.at(time));
        assert_eq!(found, [Some(first), None, Some(first), None, Some(last)]);
    }
}
