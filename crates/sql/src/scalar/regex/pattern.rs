//! A compiled regular expression that finds the matches that PostgreSQL finds.
//!
//! Of the matches that begin leftmost, PostgreSQL takes the longest, while the `regex` library
//! takes the first by the order of the pattern: in `ab`, `a|ab` finds `ab` there and `a` here. So
//! a second automaton extends each match. No automaton parts a match into groups by PostgreSQL's
//! rules, so asking for the groups is an error wherever the two sets of rules could differ.

use std::ops::Range;

use regex_automata::{Anchored, Input, MatchKind, meta::Regex, util::captures::Captures};
use regex_syntax::{
    ParserBuilder,
    hir::{Hir, HirKind, Repetition, literal::Extractor},
};

use super::translate::translate;
use crate::{
    error::{bad_value, invalid_value},
    scalar::Evaluated,
};

/// What a function needs to know about a match.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Detail {
    /// Only that there is one.
    Existence,
    /// Where it begins and ends, and perhaps its groups.
    ZoneMap,
}

pub(super) struct Pattern {
    first: Regex,
    /// The automaton that extends a match, unless the first is already the right one.
    longest: Option<Regex>,
    has_ambiguous_groups: bool,
}

impl Pattern {
    pub(super) fn new(pattern: &str, ignores_case: bool, detail: Detail) -> Evaluated<Self> {
        let invalid = || invalid_value(format!("'{pattern}' is not a valid regular expression"));
        let mut parser = ParserBuilder::new().dot_matches_new_line(true).build();
        let tree = parser.parse(&translate(pattern, ignores_case)?).map_err(|_| invalid())?;
        let compile = |kind| {
            let config = Regex::config().match_kind(kind);
            let built = Regex::builder().configure(config).build_from_hir(&tree);
            built.map_err(|_| bad_value("a regular expression is too large"))
        };
        let mut choices = Choices::default();
        choices.count(&tree);
        let needs_zone_map = detail == Detail::ZoneMap;
        // In PostgreSQL, one lazy quantifier can make the whole pattern prefer the shortest match.
        if needs_zone_map && choices.lazy > 0 && choices.all > 1 {
            return Err(bad_value(
                "a lazy quantifier must be a pattern's only choice; use a class such as [^>]*",
            ));
        }
        let extends = needs_zone_map && choices.lazy == 0 && choices.all > 0;
        Ok(Self {
            first: compile(MatchKind::LeftmostFirst)?,
            longest: extends.then(|| compile(MatchKind::All)).transpose()?,
            has_ambiguous_groups: needs_zone_map && has_ambiguous_groups(&tree),
        })
    }

    pub(super) fn is_match(&self, text: &str) -> bool {
        self.first.is_match(text)
    }

    /// How many groups in parentheses it has.
    pub(super) fn group_count(&self) -> usize {
        self.first.captures_len() - 1
    }

    /// The successive matches, as ranges of bytes. An empty one may follow any other.
    pub(super) fn matches(&self, text: &str) -> impl Iterator<Item = Range<usize>> {
        let find = move |from: usize| {
            let first = self.first.find(Input::new(text).range(from..))?;
            let here = Input::new(text).range(first.start()..).anchored(Anchored::Yes);
            let longest = self.longest.as_ref().filter(|_| first.end() < text.len());
            let longest = longest.and_then(|longest| longest.search_half(&here));
            Some(first.start()..longest.map_or(first.end(), |end| end.offset()))
        };
        let mut from = Some(0);
        std::iter::from_fn(move || {
            let found = find(from?)?;
            from = match found.is_empty() {
                true => text[found.end..].chars().next().map(|next| found.end + next.len_utf8()),
                false => Some(found.end),
            };
            Some(found)
        })
    }

    /// The groups of one of the [`Self::matches`].
    pub(super) fn groups(&self, text: &str, found: &Range<usize>) -> Evaluated<Captures> {
        let mut groups = self.first.create_captures();
        let here = Input::new(text).range(found.start..).anchored(Anchored::Yes);
        self.first.captures(here, &mut groups);
        if self.has_ambiguous_groups || groups.get_match().is_none_or(|it| it.end() != found.end) {
            return Err(bad_value(
                "the groups of a regular expression are ambiguous: none may be repeated, and no \
                 alternative may begin as another does",
            ));
        }
        Ok(groups)
    }
}

/// How many alternations and variable quantifiers a pattern has.
#[derive(Default)]
struct Choices {
    all: usize,
    lazy: usize,
}

impl Choices {
    fn count(&mut self, tree: &Hir) {
        match tree.kind() {
            HirKind::Alternation(_) => self.all += 1,
            HirKind::Repetition(Repetition { min, max, greedy, .. }) => {
                self.all += usize::from(Some(*min) != *max || !greedy);
                self.lazy += usize::from(!greedy);
            }
            _ => {}
        }
        tree.kind().subs().iter().for_each(|part| self.count(part));
    }
}

fn has_ambiguous_groups(tree: &Hir) -> bool {
    let is_ambiguous = match tree.kind() {
        HirKind::Alternation(branches) => !begin_differently(branches),
        HirKind::Repetition(Repetition { max, sub, .. }) => {
            *max != Some(1) && sub.properties().explicit_captures_len() > 0
        }
        _ => false,
    };
    is_ambiguous || tree.kind().subs().iter().any(has_ambiguous_groups)
}

/// Whether at most one of the branches can match at any place.
fn begin_differently(branches: &[Hir]) -> bool {
    let mut prefixes = Vec::new();
    for (at, branch) in branches.iter().enumerate() {
        let own = Extractor::new().limit_class(128).limit_repeat(1).extract(branch);
        let Some(own) = own.literals() else { return false };
        prefixes.extend(own.iter().map(|prefix| (prefix.as_bytes().to_vec(), at)));
    }
    prefixes.sort();
    prefixes.windows(2).all(|pair| pair[0].1 == pair[1].1 || !pair[1].0.starts_with(&pair[0].0))
}
