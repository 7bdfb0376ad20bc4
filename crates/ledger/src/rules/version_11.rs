//! Where the positional layout of version 11 keeps facts that have fields of their own in the tagged one.
//! The model has a module of the same name. Both can go once no release needs to write version 11.

use std::{fmt, sync::Arc};

use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{Error, SeqAccess, Visitor},
    ser::{self, SerializeTuple},
};
use tallyfold_model::{Version, packed_in_version_11};

use super::{
    Spared, State,
    gaps::{GapDetail, Gaps},
};

/// The fields that version 10 had.
#[derive(Serialize)]
struct BaseRef<'a>(#[serde(with = "State")] &'a State);

#[derive(Deserialize)]
struct Base(#[serde(with = "State")] State);

/// By position, the fields of version 10 come first. If the version among them is 11, the extension follows, and
/// then the [`GapDetail`] of each gap. A later state does not go by position at all.
impl Serialize for State {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return Self::serialize(self, serializer);
        }
        if self.membership.version.has(Version::V12) {
            return Err(ser::Error::custom("the state has tags from version 12 on"));
        }
        let mut sections = serializer.serialize_tuple(1 + 2 * usize::from(self.is_extended()))?;
        sections.serialize_element(&BaseRef(self))?;
        if self.is_extended() {
            sections.serialize_element(&self.extension)?;
            let details = self.removals.gaps.values().flat_map(|gaps| gaps.details());
            sections.serialize_element(&Vec::from_iter(details))?;
        }
        sections.end()
    }
}

impl<'de> Deserialize<'de> for State {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match deserializer.is_human_readable() {
            true => Self::deserialize(deserializer),
            false => deserializer.deserialize_tuple(3, Sections),
        }
    }
}

struct Sections;

impl<'de> Visitor<'de> for Sections {
    type Value = State;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("the sections of the ledger's state")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sections: A) -> Result<State, A::Error> {
        let missing = |nth| A::Error::invalid_length(nth, &self);
        let Base(mut state) = sections.next_element()?.ok_or_else(|| missing(0))?;
        if state.is_extended() {
            state.extension = sections.next_element()?.ok_or_else(|| missing(1))?;
            let details: Vec<GapDetail> = sections.next_element()?.ok_or_else(|| missing(2))?;
            let gaps = state.removals.gaps.values_mut().map(Arc::make_mut);
            gaps.flat_map(Gaps::details_mut).zip(details).for_each(|(place, it)| *place = it);
        }
        Ok(state)
    }
}

packed_in_version_11!(Spared as Serials);

/// The staged serials. Any slow runs follow in the same list, after a number that is no serial.
#[derive(Serialize, Deserialize)]
struct Serials(Vec<u64>);

const END_OF_STAGED: u64 = u64::MAX;

impl From<Serials> for Spared {
    fn from(Serials(numbers): Serials) -> Self {
        let mut numbers = numbers.into_iter();
        let staged = numbers.by_ref().take_while(|&it| it != END_OF_STAGED).collect();
        Self { staged, slow: std::iter::from_fn(|| numbers.next().zip(numbers.next())).collect() }
    }
}

impl From<&Spared> for Serials {
    fn from(Spared { staged, slow }: &Spared) -> Self {
        let end = (!slow.is_empty()).then_some(END_OF_STAGED);
        let runs = slow.iter().flat_map(|(&first, &count)| [first, count]);
        Self(staged.iter().copied().chain(end).chain(runs).collect())
    }
}
