//! Which attempts a fence covers.

use super::*;

fn staged(serials: &[u64]) -> Spared {
    Spared { staged: serials.iter().copied().collect(), ..Spared::default() }
}

#[test]
fn a_spared_attempt_may_commit_until_a_fence_no_longer_spares_it() {
    let mut story = Story::new();
    let mut fence = |serial, spared: &[u64]| {
        let spared = staged(spared);
        story.apply(Command::FenceAround(attempt(1, serial), spared)).unwrap();
        Vec::from_iter((0..7).filter(|&serial| !story.state.fences.covers(attempt(1, serial))))
    };
    assert_eq!(fence(6, &[1, 2, 4]), [1, 2, 4, 6]);
    assert_eq!(fence(6, &[2, 4]), [2, 4, 6]);
    assert_eq!(fence(3, &[0, 1, 2]), [2, 4, 6], "a late command changes nothing");
    assert_eq!(story.commit(1, 1, 0), Outcome::Fenced);
    assert_eq!(story.commit(1, 2, 0), Outcome::Saved(story.at));
}

#[test]
fn a_fence_spares_all_of_a_slow_run_once_version_11_is_active() {
    let mut story = Story::new();
    let spared = Spared { staged: [1].into(), slow: [(3, 2)].into() };
    let command = Command::FenceAround(attempt(1, 6), spared);
    assert_eq!(command.since(), Version::V11);
    let mut unfenced_after = |command| {
        story.apply(command).unwrap();
        let sent = postcard::to_stdvec(&story.state.fences).unwrap();
        let fences: Fences = postcard::from_bytes(&sent).unwrap();
        Vec::from_iter((0..7).filter(|&serial| !fences.covers(attempt(1, serial))))
    };
    assert_eq!(unfenced_after(command.clone()), [1, 3, 4, 6]);
    assert_eq!(unfenced_after(Command::FenceAround(attempt(1, 3), staged(&[1]))), [1, 3, 4, 6]);
    assert_eq!(unfenced_after(Command::FenceAround(attempt(1, 6), staged(&[1]))), [1, 6]);
    assert_eq!(unfenced_after(command), [1, 6], "a late command changes nothing");
}

#[test]
fn fences_only_rise_and_say_nothing_of_later_writers() {
    let mut story = Story::new();
    story.apply(Command::FenceAround(attempt(1, 5), Spared::default())).unwrap();
    story.apply(Command::FenceAround(attempt(1, 2), Spared::default())).unwrap();
    assert_eq!(story.commit(1, 4, 0), Outcome::Fenced);
    let covered = |story: &Story| {
        [attempt(1, 4), attempt(1, 5), attempt(2, 0)].map(|a| story.state.fences.covers(a))
    };
    assert_eq!(covered(&story), [true, false, false]);
    let open = story.command(Change::ReplaceWriter { node: NodeId(0), seen: Some(WriterId(1)) });
    assert_eq!(
        [story.apply(open.clone()), story.apply(open)],
        [const { Ok(Done::Writer(WriterId(2))) }; 2]
    );
    assert_eq!(covered(&story), [true, true, false]);
}
