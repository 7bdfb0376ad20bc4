//! For tests: damages valid bytes, and watches what a decoder makes of them.
//!
//! Noise is refused at the first byte, and so tests nothing. A [`Mutator`] starts from a valid
//! encoding and changes little, with a liking for what steers a decoder: tags, counts and lengths.
//! [`for_cases`] gives each case a mutator seeded by its number, and fails if the case panics, even
//! in a task that nobody awaits, or takes too much memory.
//!
//! `TALLYFOLD_CASES=50000` runs that many cases of a test, and `TALLYFOLD_CASES=812..813` repeats
//! one. This crate must not know any format.

mod heap;
mod mutator;

use std::{
    cell::RefCell,
    collections::BTreeMap,
    ops::Range,
    panic::{self, AssertUnwindSafe},
    sync::Once,
};

pub use mutator::Mutator;

thread_local! {
    /// Where this thread's case first panicked, and why.
    static PANIC: RefCell<Option<(String, String)>> = const { RefCell::new(None) };
}

/// Runs the `usual` number of cases, none of which may add over `most_bytes` to its thread's heap.
///
/// # Panics
/// After the last case, with one example of each way in which some failed.
pub fn for_cases(usual: u64, most_bytes: usize, mut case: impl FnMut(Mutator)) {
    notice_panics();
    let mut failures = BTreeMap::new();
    for number in chosen_cases().unwrap_or(0..usual) {
        let run = AssertUnwindSafe(|| case(Mutator::new(number)));
        let peak_bytes = heap::peak_bytes(|| drop(panic::catch_unwind(run)));
        let greed = (peak_bytes > most_bytes).then(|| ("heap".into(), format!("{peak_bytes} B")));
        if let Some((place, what)) = PANIC.take().or(greed) {
            failures.entry(place).or_insert(format!("case {number}: {what}"));
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");
}

/// Runs code that is meant to contain the panics of a library. If the first panic does not escape,
/// and its place in the source `is_excused`, then it and all that followed from it do not count.
pub fn excusing<T>(is_excused: impl Fn(&str) -> bool, work: impl FnOnce() -> T) -> T {
    let earlier = PANIC.take();
    let value = work();
    PANIC.set(earlier.or(PANIC.take().filter(|(place, _)| !is_excused(place))));
    value
}

fn chosen_cases() -> Option<Range<u64>> {
    let choice = std::env::var("TALLYFOLD_CASES").ok()?;
    let (first, end) = choice.split_once("..").unwrap_or(("0", &choice));
    let number = |text: &str| text.parse().expect("TALLYFOLD_CASES is a count, or FIRST..END");
    Some(number(first)..number(end))
}

fn notice_panics() {
    static ONCE: Once = Once::new();
    ONCE.call_once(|| {
        let report = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            let place = panic.location().map(ToString::to_string).unwrap_or_default();
            let why = panic.payload_as_str().unwrap_or_default().to_owned();
            PANIC.set(PANIC.take().or(Some((place, why))));
            report(panic);
        }));
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "case 0: hidden")]
    fn a_panic_is_noticed_even_if_it_is_caught() {
        for_cases(1, usize::MAX, |_| drop(panic::catch_unwind(|| panic!("hidden"))));
    }

    #[test]
    #[should_panic(expected = "heap")]
    fn memory_is_noticed_even_if_it_is_given_back() {
        for_cases(1, 1000, |_| drop(std::hint::black_box(vec![0u8; 2000])));
    }
}
