//! Every value with its sort key: `array_agg` with an order, and through it `string_agg`.
//!
//! The key is a text whose bytes sort as the query's `ORDER BY` does. Where keys tie, the smaller value
//! goes first and NULL last, so the result does not depend on the order of the rows. Each item takes
//! its own memory, and so a group that fits the budget as a state also fits it as an array.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, ListArray},
    buffer::{NullBuffer, OffsetBuffer},
    datatypes::{DataType, Field},
};
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::{Code, Error, Result};

use crate::{
    Remainder, Statistic, pair,
    summary::Summary,
    value::{Raw, Text, Value},
    wire,
};

/// A shorter list is not worth searching for repeats.
const DEDUPLICATE_FROM_ITEMS: usize = 32;

/// Items sort by their fields, in this order.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Item<V> {
    /// `None` for the empty key, since `memcmp` is very slow on the dangling pointer of an empty text.
    key: Option<Text>,
    is_null: bool,
    /// The default where `is_null`.
    value: V,
}

impl<V: Value> Item<V> {
    fn heap_bytes(&self) -> usize {
        self.key.as_deref().map_or(0, str::len) + V::heap_bytes(self.value.raw())
    }
}

/// Pairs `(value, key)` in no particular order. With `DISTINCT`, equal pairs count as one.
#[derive(Clone, Default)]
pub struct List<V, const DISTINCT: bool> {
    items: Vec<Item<V>>,
    /// The memory that the items own.
    item_bytes: usize,
    /// How many items were left when repeats were last removed.
    deduplicated: usize,
}

impl<V: Value, const DISTINCT: bool> List<V, DISTINCT> {
    fn extend(&mut self, items: impl Iterator<Item = Item<V>>) {
        self.items.extend(items.inspect(|item| self.item_bytes += item.heap_bytes()));
        if DISTINCT && self.items.len() >= 2 * self.deduplicated + DEDUPLICATE_FROM_ITEMS {
            self.items.sort();
            self.items.dedup();
            self.deduplicated = self.items.len();
            self.items.shrink_to(2 * self.deduplicated + DEDUPLICATE_FROM_ITEMS);
            self.item_bytes = self.items.iter().map(Item::heap_bytes).sum();
        }
    }

    fn sorted(&self) -> Vec<&Item<V>> {
        let mut items = Vec::from_iter(&self.items);
        // Merged lists are runs that are sorted already, which the stable sort makes use of.
        items.sort();
        if DISTINCT {
            items.dedup();
        }
        items
    }
}

impl<V: Value, const DISTINCT: bool> Summary for List<V, DISTINCT> {
    type Input = (Option<V>, Text);

    fn add(&mut self, pairs: &[Raw<'_, Self::Input>]) {
        self.extend(pairs.iter().map(|&(value, key)| Item {
            key: (!key.is_empty()).then(|| key.into()),
            is_null: value.is_none(),
            value: value.map(V::own).unwrap_or_default(),
        }));
    }

    fn merge(&mut self, other: &Self) {
        self.extend(other.items.iter().cloned());
    }

    fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    fn subtract(&mut self, removed: &Self) -> Remainder {
        if DISTINCT || removed.is_empty() {
            return Remainder::exact_if(removed.is_empty());
        }
        let mut leaving = removed.sorted().into_iter().peekable();
        self.items.sort();
        self.items.retain(|item| leaving.next_if_eq(&item).is_none());
        self.item_bytes = self.items.iter().map(Item::heap_bytes).sum();
        Remainder::exact_if(leaving.next().is_none())
    }

    fn heap_bytes(&self) -> usize {
        self.items.capacity() * size_of::<Item<V>>() + self.item_bytes
    }

    fn encode(states: &[&Self], writer: &mut Writer) {
        let lists = Vec::from_iter(states.iter().map(|state| state.sorted()));
        let items = || lists.iter().flatten();
        wire::write_counts(lists.iter().map(|list| list.len() as u64), writer);
        wire::write_counts(items().map(|item| item.is_null.into()), writer);
        Text::write(
            &Vec::from_iter(items().map(|item| item.key.clone().unwrap_or_default())),
            writer,
        );
        V::write(&Vec::from_iter(items().map(|item| item.value.clone())), writer);
    }

    fn decode(groups: usize, reader: &mut Reader) -> Result<Vec<Self>> {
        let lengths = wire::read_counts(groups, reader)?;
        let count = lengths.iter().fold(0usize, |sum, &length| sum.saturating_add(length as usize));
        reader.afford(count, size_of::<Item<V>>())?;
        let nulls = wire::read_counts(count, reader)?;
        let keys = Text::read_back(count, reader)?;
        let values = V::read_back(count, reader)?;
        let item = |((is_null, key), value): ((u64, Text), V)| Item {
            key: (!key.is_empty()).then_some(key),
            is_null: is_null > 0,
            value,
        };
        let mut items = nulls.into_iter().zip(keys).zip(values).map(item);
        let next_list = |length: u64| {
            let mut list = Self::default();
            list.extend(items.by_ref().take(length as usize));
            list
        };
        Ok(lengths.into_iter().map(next_list).collect())
    }

    fn finish(states: &[&Self], _: &Statistic, input: &DataType) -> Result<ArrayRef> {
        let [value_type, _] = pair::types(input)?;
        let lists = Vec::from_iter(states.iter().map(|state| state.sorted()));
        let value = |item: &&Item<V>| (!item.is_null).then(|| item.value.clone());
        let values = V::to_array(lists.iter().flatten().map(value).collect(), value_type)?;
        if i32::try_from(values.len()).is_err() {
            return Err(Error::new(Code::TooLarge, "a column of arrays has over 2^31 items"));
        }
        Ok(Arc::new(ListArray::new(
            Field::new_list_field(value_type.clone(), true).into(),
            OffsetBuffer::from_lengths(lists.iter().map(Vec::len)),
            values,
            Some(NullBuffer::from_iter(lists.iter().map(|list| !list.is_empty()))),
        )))
    }
}
