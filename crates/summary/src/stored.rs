//! States as texts, which a table keeps for years and a query merges.
//!
//! ```text
//! base64( version · kind · the input's type · the state as one group of the wire )
//! ```
//!
//! A text names its own kind and type, so merging needs to be told neither. **This is a stored format.**
//! The numbers below must keep their meaning, and whoever changes a state's wire form must raise
//! [`VERSION`] and keep a reader for the old one. `tests/summary/stored.rs` has a text of each kind.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, AsArray, BinaryArray},
    datatypes::{DataType, Field},
};
use base64::{Engine, prelude::BASE64_STANDARD_NO_PAD};
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::{ColumnType, Error, Result};

use crate::{
    Kind, States, Statistic, pair,
    summary::Summary,
    value::{Text, Value},
};

const VERSION: u8 = 1;

/// A kind is stored as its position here.
const KINDS: [Kind; 12] = [
    Kind::Sum,
    Kind::Moments,
    Kind::DistinctValues,
    Kind::PortableSketch,
    Kind::Histogram,
    Kind::Quantiles,
    Kind::Frequent,
    Kind::ArgMin,
    Kind::ArgMax,
    Kind::Comoments,
    Kind::List,
    Kind::DistinctList,
];

/// A type is stored as its position here. The next number is for decimals, whose precision and scale follow.
const TYPES: [ColumnType; 7] = [
    ColumnType::Boolean,
    ColumnType::Int,
    ColumnType::BigInt,
    ColumnType::Double,
    ColumnType::Text,
    ColumnType::Date,
    ColumnType::Timestamp,
];

fn header(kind: Kind, input: &DataType) -> Option<Vec<u8>> {
    let mut header = vec![VERSION, KINDS.iter().position(|&it| it == kind)? as u8];
    for value in pair::types(input).map_or(vec![input], Vec::from) {
        match ColumnType::from_arrow(value)? {
            ColumnType::Decimal { precision, scale } => {
                header.extend([TYPES.len() as u8, precision, scale])
            }
            other => header.push(TYPES.iter().position(|&it| it == other)? as u8),
        }
    }
    Some(header)
}

fn read_type(reader: &mut Reader) -> Result<DataType> {
    match usize::from(reader.u8()?) {
        known if known < TYPES.len() => Ok(TYPES[known].arrow()),
        decimal if decimal == TYPES.len() => match (reader.u8()?, reader.u8()?) {
            (precision @ 1..=38, scale @ ..=38) => {
                Ok(ColumnType::Decimal { precision, scale }.arrow())
            }
            _ => Err(damaged()),
        },
        _ => Err(damaged()),
    }
}

fn damaged() -> Error {
    Error::corrupt("a view's stored state does not decode")
}

/// The one group that a text's bytes stand for.
fn read_state(bytes: &[u8]) -> Result<States> {
    let mut reader = Reader::new(bytes);
    let version = reader.u8()?;
    if version != VERSION {
        return Err(Error::corrupt(format!(
            "a view's stored state has version {version}, and not {VERSION}"
        )));
    }
    let kind = *KINDS.get(usize::from(reader.u8()?)).ok_or_else(damaged)?;
    let mut input = read_type(&mut reader)?;
    if kind.takes_pairs() {
        input = pair_of(input, read_type(&mut reader)?);
    }
    let state = States::decode(kind, &input, 1, &mut reader)?;
    reader.finish().map(|()| state)
}

fn pair_of(first: DataType, second: DataType) -> DataType {
    DataType::Struct(vec![Field::new("c0", first, true), Field::new("c1", second, true)].into())
}

fn parse(text: &str) -> Result<States> {
    read_state(&BASE64_STANDARD_NO_PAD.decode(text).map_err(|_| damaged())?)
}

/// The text of each of some groups, given its encoding as a state of this kind.
pub fn texts(
    states: &States,
    kind: Kind,
    groups: &[usize],
    encoded: &BinaryArray,
) -> Result<ArrayRef> {
    let header = header(kind, states.input())
        .ok_or_else(|| Error::corrupt(format!("{states:?} cannot be stored")))?;
    let text = |(at, &group): (usize, &usize)| {
        let bytes = || [&header, encoded.value(at)].concat();
        states.has_values(group).then(|| BASE64_STANDARD_NO_PAD.encode(bytes()).into())
    };
    Text::to_array(groups.iter().enumerate().map(text).collect(), &DataType::Utf8)
}

/// One group for each text, whose kind must include this one.
pub fn states_of(kind: Kind, input: &DataType, texts: &ArrayRef) -> Result<States> {
    let input = pair::types(input)
        .map_or(input.clone(), |[first, second]| pair_of(first.clone(), second.clone()));
    let mut states = States::new(kind, &input)?;
    states.resize(texts.len());
    for (group, text) in texts.as_string::<i32>().iter().enumerate() {
        if let Some(text) = text {
            states.merge(&parse(text)?, &[(0, group)])?;
        }
    }
    Ok(states)
}

/// The merge of some stored states.
#[derive(Clone, Default)]
pub enum Stored {
    #[default]
    Empty,
    /// It has one group.
    Merged(Box<States>),
    /// Taking in a value cannot fail, so the error waits until the state is finished.
    Failed(Arc<Error>),
}

impl Stored {
    fn of(state: Result<States>) -> Self {
        state.map_or_else(|error| Self::Failed(error.into()), |state| Self::Merged(state.into()))
    }

    /// The bytes of its text. There are none for an empty state.
    fn bytes(&self) -> Result<Vec<u8>> {
        let mut writer = Writer::new();
        match self {
            Self::Empty => {}
            Self::Failed(error) => return Err(Error::clone(error)),
            Self::Merged(state) => {
                writer.raw(&header(state.kind(), state.input()).ok_or_else(damaged)?);
                state.encode(&[0], &mut writer);
            }
        }
        Ok(writer.into_bytes())
    }
}

impl Summary for Stored {
    type Input = Text;

    fn add(&mut self, texts: &[&str]) {
        texts.iter().for_each(|text| self.merge(&Self::of(parse(text))));
    }

    fn merge(&mut self, other: &Self) {
        match (&mut *self, other) {
            (Self::Failed(_), _) | (_, Self::Empty) => {}
            (Self::Merged(ours), Self::Merged(theirs)) => {
                if ours.merge(theirs, &[(0, 0)]).is_err() {
                    *self = Self::of(Err(damaged()));
                }
            }
            _ => *self = other.clone(),
        }
    }

    fn is_empty(&self) -> bool {
        matches!(self, Self::Empty)
    }

    fn heap_bytes(&self) -> usize {
        if let Self::Merged(state) = self {
            2 * size_of::<States>() + state.heap_bytes()
        } else {
            0
        }
    }

    fn lightened(&self, _: u64, salt: u64) -> Self {
        match self {
            Self::Merged(state) => Self::Merged(state.lightened(&[0], None, salt).into()),
            Self::Empty | Self::Failed(_) => self.clone(),
        }
    }

    /// A failed state travels as one of version 0, and so fails again at its receiver.
    fn encode(states: &[&Self], writer: &mut Writer) {
        states.iter().for_each(|state| writer.bytes(&state.bytes().unwrap_or(vec![0])));
    }

    fn decode(groups: usize, reader: &mut Reader) -> Result<Vec<Self>> {
        let next = |_| {
            let bytes = reader.bytes()?;
            let state = if bytes.is_empty() { Self::Empty } else { Self::of(read_state(bytes)) };
            reader.afford(1, state.heap_bytes()).map(|()| state)
        };
        (0..groups).map(next).collect()
    }

    fn finish(states: &[&Self], _: &Statistic, input: &DataType) -> Result<ArrayRef> {
        let text = |state: &&Self| {
            let text = BASE64_STANDARD_NO_PAD.encode(state.bytes()?);
            Ok((!text.is_empty()).then(|| text.into()))
        };
        Text::to_array(states.iter().map(text).collect::<Result<_>>()?, input)
    }
}
