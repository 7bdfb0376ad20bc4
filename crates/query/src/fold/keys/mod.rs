//! The hash table of a `GROUP BY`: it gives each distinct key a small number.
//!
//! Each column of the key numbers its own values, in a form that suits its type. A key of several
//! columns is then a [tuple](tuples) of those numbers. So a column that comes with a dictionary, as
//! a tile's text does, is looked up once for each word and not for each row, and keys are sorted as
//! integers whatever their types.

mod coded;
mod column;
mod index;
mod integers;
mod order;
mod others;
mod pages;
mod series;
mod sorted;
mod stretches;
#[cfg(test)]
mod tests;
mod texts;
mod tuples;

use arrow::{array::ArrayRef, datatypes::DataType};
use tallyfold_codec::{Codes, Evaluated};
use tallyfold_model::{Code, Error, Result};

pub use self::{
    coded::{SortedGroups, concat_coded, concat_ranked, pick, pick_all, ranks_of},
    order::Order,
    series::MergedRuns,
};
use self::{column::ColumnValues, index::ABSENT, sorted::SortedKeys, tuples::Tuples};

/// The keys seen so far, numbered in order of arrival. A key has one or more columns.
pub struct Keys {
    columns: Vec<ColumnValues>,
    /// A key of one column has the number of its value, and needs none.
    tuples: Option<Tuples>,
    /// If it has these, the other two are empty.
    sorted: Option<Box<SortedKeys>>,
}

impl Keys {
    pub fn new(types: &[DataType]) -> Result<Self> {
        let columns = types.iter().map(ColumnValues::new).collect::<Result<_>>()?;
        let tuples = (types.len() != 1).then(|| Tuples::new(types.len()));
        Ok(Self { columns, tuples, sorted: None })
    }

    /// Gives an empty table the keys in some coded columns, which must rise.
    pub fn with_sorted(self, columns: Vec<ArrayRef>) -> Self {
        Self { sorted: Some(Box::new(SortedKeys::new(columns))), ..self }
    }

    fn build_index(&mut self) -> Result<()> {
        if let Some(sorted) = self.sorted.take() {
            *self = sorted.into_indexed()?;
        }
        Ok(())
    }

    pub fn len(&self) -> usize {
        if let Some(sorted) = &self.sorted {
            return sorted.len();
        }
        self.tuples.as_ref().map_or_else(|| self.columns[0].len(), Tuples::len)
    }

    pub fn heap_bytes(&self) -> usize {
        if let Some(sorted) = &self.sorted {
            return sorted.heap_bytes();
        }
        let values: usize = self.columns.iter().map(ColumnValues::heap_bytes).sum();
        values + self.tuples.as_ref().map_or(0, Tuples::heap_bytes)
    }

    /// About the memory that one key takes, with its place in the table, if it shares no value.
    pub fn bytes_of(&self, number: usize) -> usize {
        const PLACE_BYTES: usize = 8;
        let value_bytes =
            |(at, column): (usize, &ColumnValues)| column.bytes_of(self.value(number, at));
        PLACE_BYTES + self.columns.iter().enumerate().map(value_bytes).sum::<usize>()
    }

    /// What the texts of each of some keys take once they are written out, however many share them here.
    pub fn text_bytes(&self, numbers: &[usize]) -> Vec<usize> {
        if let Some(sorted) = &self.sorted {
            return sorted.text_bytes(numbers);
        }
        let of_key = |&number: &usize| {
            let columns = self.columns.iter().enumerate();
            columns.map(|(at, column)| column.text_bytes(self.value(number, at))).sum()
        };
        numbers.iter().map(of_key).collect()
    }

    /// [`Self::bytes_of`] any key, if that is the same for all. Of sorted keys it is the mean.
    pub fn even_bytes(&self) -> Option<usize> {
        if let Some(sorted) = &self.sorted {
            return Some(sorted.heap_bytes() / sorted.len().max(1));
        }
        (self.len() > 0 && self.columns.iter().all(ColumnValues::has_even_sizes))
            .then(|| self.bytes_of(0))
    }

    /// The number of a key's value in one of its columns.
    fn value(&self, number: usize, column: usize) -> usize {
        self.tuples.as_ref().map_or(number, |tuples| tuples.get(number)[column] as usize)
    }

    /// The number of each row's key, adding those that are new.
    pub fn number(&mut self, columns: &[ArrayRef]) -> Result<Vec<usize>> {
        self.build_index()?;
        let values = self.columns.iter_mut().zip(columns).map(|(ours, theirs)| ours.number(theirs));
        let values = values.collect::<Result<_>>()?;
        Ok(self.number_tuples(values))
    }

    /// The same for columns in dictionary form. Values that no row has are not added.
    pub fn number_coded(&mut self, columns: Vec<Evaluated>) -> Result<Vec<usize>> {
        self.build_index()?;
        let number = |(ours, theirs): (&mut ColumnValues, Evaluated)| {
            let Evaluated { values, codes, count } = theirs.without_unused()?;
            let numbers = ours.number(&values)?;
            Ok(match codes {
                Codes::Own => numbers,
                Codes::Same => vec![numbers[0]; count],
                Codes::Each(codes) => {
                    codes.into_iter().map(|code| numbers[code as usize]).collect()
                }
            })
        };
        let values = self.columns.iter_mut().zip(columns).map(number).collect::<Result<_>>()?;
        Ok(self.number_tuples(values))
    }

    fn number_tuples(&mut self, mut values: Vec<Vec<u32>>) -> Vec<usize> {
        let numbers = match &mut self.tuples {
            Some(tuples) => tuples.number(&values, &self.columns),
            None => values.remove(0),
        };
        numbers.into_iter().map(|number| number as usize).collect()
    }

    /// The number of each row's key, all of which must be known.
    pub fn find(&self, columns: &[ArrayRef]) -> Result<Vec<usize>> {
        let numbers = self.find_while_known(columns)?;
        if numbers.len() < columns[0].len() {
            let message = "a key is missing from a table that must have it";
            return Err(Error::new(Code::Internal, message));
        }
        Ok(numbers)
    }

    /// The number of each row's key, up to the first that is not known.
    pub fn find_while_known(&self, columns: &[ArrayRef]) -> Result<Vec<usize>> {
        let numbers = self.look_up(columns)?;
        let known = numbers.iter().position(|&number| number == ABSENT).unwrap_or(numbers.len());
        Ok(numbers[..known].iter().map(|&number| number as usize).collect())
    }

    /// The number of each row's key, where it is known.
    pub fn search(&self, columns: &[ArrayRef]) -> Result<Vec<Option<usize>>> {
        let numbers = self.look_up(columns)?.into_iter();
        Ok(numbers.map(|number| (number != ABSENT).then_some(number as usize)).collect())
    }

    fn look_up(&self, columns: &[ArrayRef]) -> Result<Vec<u32>> {
        if let Some(sorted) = &self.sorted {
            return sorted.indexed()?.look_up(columns);
        }
        let values = self.columns.iter().zip(columns).map(|(ours, theirs)| ours.search(theirs));
        let mut values = values.collect::<Result<Vec<_>>>()?;
        Ok(match &self.tuples {
            Some(tuples) => tuples.search(&values),
            None => values.remove(0),
        })
    }

    /// The keys with these numbers, as columns.
    pub fn columns(&self, numbers: &[usize]) -> Result<Vec<ArrayRef>> {
        if let Some(sorted) = &self.sorted {
            return sorted.pick(numbers);
        }
        let column = |(at, column): (usize, &ColumnValues)| {
            column.array(&Vec::from_iter(numbers.iter().map(|&number| self.value(number, at))))
        };
        self.columns.iter().enumerate().map(column).collect()
    }

    /// All the keys, in the order of their numbers.
    pub fn all(&self) -> Result<Vec<ArrayRef>> {
        self.columns(&Vec::from_iter(0..self.len()))
    }

    /// The same as coded columns.
    pub fn all_coded(&self) -> Result<Vec<ArrayRef>> {
        self.sorted.as_ref().map_or_else(|| self.all(), |sorted| Ok(sorted.columns.clone()))
    }

    /// Whether the keys are known to rise with their numbers.
    pub fn are_sorted(&self) -> bool {
        self.sorted.is_some()
    }

    /// For each key, the result of a test on its value in one column. Each value is tested once.
    pub fn test_column(
        &self,
        column: usize,
        test: impl FnOnce(&ArrayRef) -> Result<Vec<bool>>,
    ) -> Result<Vec<bool>> {
        if let Some(sorted) = &self.sorted {
            let column = Evaluated::of_coded(&sorted.columns[column]);
            let results = test(&column.values)?;
            return Ok((0..column.count).map(|at| results[column.code(at) as usize]).collect());
        }
        let values = &self.columns[column];
        let results = test(&values.array(&Vec::from_iter(0..values.len()))?)?;
        Ok((0..self.len()).map(|number| results[self.value(number, column)]).collect())
    }

    /// Puts numbers in the order of their keys, with NULL first. Sorted keys compress well.
    pub fn sort(&self, numbers: &mut [usize]) {
        match &self.tuples {
            _ if numbers.len() < 2 => {}
            _ if self.are_sorted() => numbers.sort_unstable(),
            Some(tuples) => tuples.sort(numbers, &self.columns),
            None => self.columns[0].sort(numbers),
        }
    }

    /// Every number, in the order of the keys.
    pub fn sorted(&self) -> Vec<usize> {
        let mut numbers: Vec<usize> = (0..self.len()).collect();
        self.sort(&mut numbers);
        numbers
    }
}
