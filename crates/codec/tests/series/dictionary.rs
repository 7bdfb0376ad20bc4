//! Equal labels get equal numbers, and come back.

use std::{collections::HashMap, sync::Arc};

use arrow::{
    array::{ArrayRef, Int64Array, StringArray},
    datatypes::DataType,
    row::{RowConverter, SortField},
};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus as Random};
use tallyfold_codec::SeriesDictionary;

use crate::rows::oddities;

#[test]
fn labels_of_any_type_are_numbered_as_they_appear() {
    let mut random = Random::seed_from_u64(1);
    for _ in 0..100 {
        let columns =
            Vec::from_iter((0..random.random_range(1..5)).map(|_| random.random_range(0..10)));
        let batches =
            Vec::from_iter((0..8).map(|_| oddities(&mut random).project(&columns).unwrap()));
        let types = Vec::from_iter(batches[0].columns().iter().map(|it| it.data_type().clone()));
        let converter =
            RowConverter::new(types.iter().cloned().map(SortField::new).collect()).unwrap();
        let (mut dictionary, mut expected) = (SeriesDictionary::new(&types), HashMap::new());
        for rows in batches.iter().chain(&batches) {
            let keys = converter.convert_columns(rows.columns()).unwrap();
            let known = Vec::from_iter(keys.iter().map(|key| expected.get(&key.owned()).copied()));
            assert_eq!(dictionary.find(rows.columns()).unwrap(), known);
            let numbers = Vec::from_iter(keys.iter().map(|key| {
                let next = expected.len() as u32;
                *expected.entry(key.owned()).or_insert(next)
            }));
            assert_eq!(dictionary.number(rows.columns()).unwrap(), numbers);
            let back = converter.convert_columns(&dictionary.labels(&numbers).unwrap()).unwrap();
            assert!(back.iter().eq(keys.iter()));
        }
    }
}

#[test]
fn a_meter_takes_under_twenty_bytes() {
    let mut dictionary = SeriesDictionary::new(&[DataType::Int64, DataType::Utf8]);
    for first in (0..200_000).step_by(2000) {
        let ids = Int64Array::from_iter_values((first..first + 2000).map(|it| it * 199));
        let tariffs = StringArray::from_iter_values((0..2000).map(|it| ["day", "night"][it % 2]));
        dictionary.number(&[Arc::new(ids) as ArrayRef, Arc::new(tariffs)]).unwrap();
    }
    assert_eq!(dictionary.len(), 200_000);
    assert!(dictionary.heap_bytes() < 20 * dictionary.len(), "{}", dictionary.heap_bytes());
}

#[test]
fn columns_of_other_types_are_refused() {
    let ids: ArrayRef = Arc::new(Int64Array::from(vec![1]));
    assert!(SeriesDictionary::new(&[DataType::Utf8]).number(&[ids]).is_err());
}
