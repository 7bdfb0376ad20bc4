//! Joins the conditions of many deletions into one that costs about as much as one of them.
//!
//! Most deletions name their keys. Each value is then looked up once, and tried only by those that name it.

use std::sync::Arc;

use arrow::{
    array::{Array, AsArray, BooleanArray, BooleanBufferBuilder, UInt32Array},
    buffer::BooleanBuffer,
    compute::take,
    datatypes::{DataType, Int32Type, Int64Type},
};
use hashbrown::HashMap;
use tallyfold_codec::{Condition, Expression, hash_of_integer, hash_of_text};
use tallyfold_model::{Code, Error};

/// All the conditions must read just these columns, and never be NULL.
pub fn any_of(columns: Vec<usize>, conditions: Vec<Condition>) -> Condition {
    let conditions = match <[_; 1]>::try_from(conditions) {
        Ok([only]) => return only,
        Err(several) => several,
    };
    let mut namers = HashMap::<u64, Vec<usize>>::new();
    for (nth, condition) in conditions.iter().enumerate() {
        for &hash in condition.key_hashes.iter().flatten() {
            namers.entry(hash).or_default().push(nth);
        }
    }
    let key = columns.first().copied().filter(|_| columns.len() == 1 && !namers.is_empty());
    Condition::new(Expression::new(columns, move |values, rows| {
        let hashes = key.and_then(|column| hashes_of(column, &values[0]));
        let mut named_rows = vec![Vec::new(); conditions.len()];
        for (row, hash) in (0u32..).zip(hashes.iter().flatten()) {
            namers.get(hash).into_iter().flatten().for_each(|&nth| named_rows[nth].push(row));
        }
        let (mut matches, mut of_named) =
            (BooleanBuffer::new_unset(rows), BooleanBufferBuilder::new(rows));
        of_named.append_n(rows, false);
        for (Condition { test, key_hashes, .. }, named) in conditions.iter().zip(named_rows) {
            if hashes.is_none() || key_hashes.is_none() {
                matches = &matches | test.apply(values.clone(), rows)?.as_boolean().values();
            } else if !named.is_empty() {
                let named = UInt32Array::from(named);
                let own = take(&values[0], &named, None)
                    .map_err(|error| Error::new(Code::Internal, error.to_string()))?;
                for at in test.apply(vec![own], named.len())?.as_boolean().values().set_indices() {
                    of_named.set_bit(named.value(at) as usize, true);
                }
            }
        }
        Ok(Arc::new(BooleanArray::new(&matches | &of_named.finish(), None)))
    }))
}

/// It is `None` for the types that keys seldom have. A NULL may get any hash, since no such condition lets it pass.
fn hashes_of(column: usize, values: &dyn Array) -> Option<Vec<u64>> {
    let of_integer = |value| hash_of_integer(column, value);
    let of_text = |text: Option<&str>| hash_of_text(column, text.unwrap_or("").as_bytes());
    Some(match values.data_type() {
        DataType::Int32 => {
            let values = values.as_primitive::<Int32Type>().values();
            values.iter().map(|&value| of_integer(value.into())).collect()
        }
        DataType::Int64 => {
            values.as_primitive::<Int64Type>().values().iter().copied().map(of_integer).collect()
        }
        DataType::Utf8 => values.as_string::<i32>().iter().map(of_text).collect(),
        _ => return None,
    })
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use arrow::{array::Int64Array, compute::cast};
    use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus as Random};

    use super::*;

    #[test]
    fn it_agrees_with_its_conditions_and_tries_each_only_on_the_values_that_it_names() {
        use DataType::{Int16, Int32, Int64, Utf8};
        for (seed, data_type) in (0..400).zip([Int16, Int32, Int64, Utf8].iter().cycle()) {
            let (random, tried) = (&mut Random::seed_from_u64(seed), Arc::new(AtomicUsize::new(0)));
            let numbers = Vec::from_iter(
                (0..random.random_range(0..200))
                    .map(|_| random.random_bool(0.9).then(|| random.random_range(-9..40))),
            );
            let (mut conditions, mut passing, mut most_tried) = (Vec::new(), Vec::new(), 0);
            for _ in 0..random.random_range(2..8) {
                let named = Vec::from_iter([-9, 10, 20].map(|it| random.random_range(it..it + 10)));
                let (wanted, tried) = (named[..2].to_vec(), tried.clone());
                passing.extend(wanted.iter().copied());
                let test = Expression::new(vec![3], move |values, rows| {
                    tried.fetch_add(rows, Relaxed);
                    let values = cast(&values[0], &Int64).unwrap();
                    let values = values.as_primitive::<Int64Type>().iter();
                    let passes = values.map(|it| Some(it.is_some_and(|it| wanted.contains(&it))));
                    Ok(Arc::new(BooleanArray::from_iter(passes)))
                });
                let hash = |&value: &i64| match data_type {
                    Utf8 => hash_of_text(3, value.to_string().as_bytes()),
                    _ => hash_of_integer(3, value),
                };
                let key_hashes = random.random_bool(0.8).then(|| named.iter().map(hash).collect());
                let is_tried = |value: &&Option<i64>| {
                    key_hashes.is_none()
                        || *data_type == Int16
                        || value.is_none_or(|it| named.contains(&it))
                };
                most_tried += numbers.iter().filter(is_tried).count();
                conditions.push(Condition { key_hashes, ..Condition::new(test) });
            }
            let values = cast(&Int64Array::from(numbers.clone()), data_type).unwrap();
            let found = any_of(vec![3], conditions).test.apply(vec![values], numbers.len());
            let passes = numbers.iter().map(|it| Some(it.is_some_and(|it| passing.contains(&it))));
            assert_eq!(found.unwrap().as_boolean(), &BooleanArray::from_iter(passes), "{seed}");
            assert!(tried.load(Relaxed) <= most_tried, "{seed}");
        }
    }
}
