//! Whom to ask and whom to probe next, in one hedged call. Nodes are known by their place in line.

use std::time::Duration;

use tokio::time::Instant;

use crate::{
    messages::{Health, Pulse},
    tuning::hedge::STUCK,
};

#[derive(Debug, PartialEq, Eq)]
pub enum Step {
    Ask(usize),
    /// Probe it from now on: at once, or if it has just been asked, when its reply is overdue.
    Watch {
        at: usize,
        is_asked: bool,
    },
}

pub struct Race {
    runners: Vec<Runner>,
    /// False for mergers, which may well be idle while they wait for others.
    must_progress: bool,
}

#[derive(Clone)]
struct Runner {
    health: Health,
    asked: Option<Instant>,
    is_watched: bool,
    is_out: bool,
    /// Its count of steps, and since when it has stood there with our request in hand.
    progress: Option<(u16, Instant)>,
}

impl Runner {
    fn is_asked(&self) -> bool {
        self.asked.is_some()
    }
}

impl Race {
    pub fn new(nodes: usize, must_progress: bool) -> Self {
        let unknown = Runner {
            health: Health::Stalled,
            asked: None,
            is_watched: false,
            is_out: false,
            progress: None,
        };
        Self { runners: vec![unknown; nodes], must_progress }
    }

    pub fn is_over(&self) -> bool {
        self.runners.iter().all(|runner| runner.is_out)
    }

    /// What to do now, until there is nothing.
    pub fn next_step(&mut self) -> Option<Step> {
        let best_asked =
            self.running().filter(|(_, it)| it.is_asked()).map(|(_, it)| it.health).max();
        let others = self.running().filter(|(_, it)| !it.is_asked());
        let fittest = others.min_by_key(|(_, it)| std::cmp::Reverse(it.health));
        if let Some((at, _)) = fittest.filter(|(_, it)| Some(it.health) > best_asked) {
            let runner = &mut self.runners[at];
            runner.asked = Some(Instant::now());
            if !runner.is_watched {
                runner.health = Health::Fit;
            }
            return Some(Step::Ask(at));
        }
        let needs_watching = |it: &Runner| it.is_asked() || best_asked < Some(Health::Fit);
        let (at, _) = self.running().find(|(_, it)| !it.is_watched && needs_watching(it))?;
        self.runners[at].is_watched = true;
        Some(Step::Watch { at, is_asked: self.runners[at].is_asked() })
    }

    /// Takes in the reply to a probe, or that it is overdue. A node that has been asked is slow only once
    /// it has used up the `patience`.
    pub fn note(&mut self, at: usize, pulse: Option<Pulse>, patience: Option<Duration>) {
        let runner = &mut self.runners[at];
        runner.health = pulse.map_or(Health::Stalled, |pulse| pulse.health);
        let is_in_time = |asked: Instant| patience.is_none_or(|it| asked.elapsed() < it);
        if runner.health == Health::Slow && runner.asked.is_some_and(is_in_time) {
            runner.health = Health::Fit;
        }
        let Some(Pulse { progress, .. }) =
            pulse.filter(|_| runner.is_asked() && self.must_progress)
        else {
            return;
        };
        match runner.progress {
            Some((before, since)) if before == progress && since.elapsed() >= STUCK => {
                runner.health = Health::Stalled;
            }
            Some((before, _)) if before == progress => {}
            _ => runner.progress = Some((progress, Instant::now())),
        }
    }

    pub fn is_held_up_by(&self, at: usize) -> bool {
        self.runners[at].is_asked() && self.runners[at].health == Health::Slow
    }

    pub fn drop_out(&mut self, at: usize) {
        self.runners[at].is_out = true;
    }

    /// The others that were asked, and how each stood.
    pub fn outrun_by(&self, winner: usize) -> impl Iterator<Item = (usize, Health)> {
        let asked = self.running().filter(move |(at, it)| *at != winner && it.is_asked());
        asked.map(|(at, it)| (at, it.health))
    }

    fn running(&self) -> impl Iterator<Item = (usize, &Runner)> {
        self.runners.iter().enumerate().filter(|(_, runner)| !runner.is_out)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn steps(race: &mut Race) -> Vec<Step> {
        std::iter::from_fn(|| race.next_step()).collect()
    }

    fn pulse(health: Health) -> Option<Pulse> {
        Some(Pulse { health, progress: 0 })
    }

    /// The first has been asked, has turned out like this, and the others are being probed.
    fn after(first: Option<Pulse>) -> Race {
        let mut race = Race::new(3, true);
        assert_eq!(steps(&mut race), [Step::Ask(0), Step::Watch { at: 0, is_asked: true }]);
        race.note(0, first, None);
        assert_eq!(steps(&mut race), [1, 2].map(|at| Step::Watch { at, is_asked: false }));
        race
    }

    #[test]
    fn a_frozen_node_is_hedged_once_by_the_first_to_show_incarnation() {
        let mut race = after(None);
        race.note(2, pulse(Health::Fit), None);
        assert_eq!(steps(&mut race), [Step::Ask(2)]);
        race.note(1, pulse(Health::Fit), None);
        assert_eq!(steps(&mut race), []);
        assert_eq!(Vec::from_iter(race.outrun_by(2)), [(0, Health::Stalled)]);
    }

    #[test]
    fn where_all_are_alike_the_work_is_done_once() {
        for all in [None, pulse(Health::Behind), pulse(Health::Cold)] {
            let mut race = after(all);
            (1..3).for_each(|at| race.note(at, all, None));
            assert_eq!(steps(&mut race), []);
        }
    }

    #[test]
    fn once_all_that_were_asked_have_failed_any_other_will_do() {
        let mut race = after(None);
        for at in 0..2 {
            race.drop_out(at);
            assert_eq!(steps(&mut race), [Step::Ask(at + 1)]);
        }
        race.drop_out(2);
        assert!(race.is_over());
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_answers_probes_but_gets_nothing_done_is_stalled() {
        let mut race = Race::new(2, true);
        steps(&mut race);
        race.note(0, pulse(Health::Fit), None);
        assert_eq!(steps(&mut race), []);
        tokio::time::sleep(STUCK).await;
        race.note(0, pulse(Health::Fit), None);
        assert_eq!(steps(&mut race), [Step::Watch { at: 1, is_asked: false }]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_node_is_hedged_once_it_is_late_and_only_by_one_that_has_room() {
        let (mut race, patience) = (Race::new(3, false), Duration::from_millis(300));
        let mut after = |at, health| {
            race.note(at, pulse(health), Some(patience));
            steps(&mut race)
        };
        after(2, Health::Stalled);
        assert_eq!(after(0, Health::Slow), []);
        tokio::time::sleep(patience).await;
        assert_eq!(after(0, Health::Slow), [1, 2].map(|at| Step::Watch { at, is_asked: false }));
        assert_eq!(after(1, Health::Slow), []);
        assert_eq!(after(2, Health::Fit), [Step::Ask(2)]);
        // The second has a patience of its own.
        assert_eq!(after(2, Health::Slow), []);
        assert_eq!(after(1, Health::Fit), []);
    }
}
