//! The rows that `--unnest` makes of decoded Avro values.

use arrow::{
    array::{Array, ArrayRef, AsArray, UInt64Array},
    compute::take,
};
use tallyfold_sql::widest_bytes;

use super::{bad_avro, within};
use crate::kafka::mapping::{Mapping, check_size};

pub struct Items<'a> {
    mapping: &'a Mapping,
    /// The values at each step of the unnested path, from the records down, with each row's position among them.
    levels: Vec<(ArrayRef, Vec<u64>)>,
}

impl<'a> Items<'a> {
    /// `None` if the schema lacks the unnested path.
    pub fn of(records: ArrayRef, mapping: &'a Mapping) -> Result<Option<Self>, String> {
        let mut levels = vec![(records.clone(), Vec::from_iter(0..records.len() as u64))];
        for name in &mapping.unnest {
            let (outer, positions) = &levels[levels.len() - 1];
            let Some(inner) = within(outer.clone(), std::slice::from_ref(name))? else {
                return Ok(None);
            };
            let lists = inner.as_list_opt::<i32>();
            let items_of = |at: usize| match lists {
                _ if inner.is_null(at) || inner.data_type().is_null() => 0..0,
                Some(lists) => {
                    lists.value_offsets()[at] as u64..lists.value_offsets()[at + 1] as u64
                }
                None => at as u64..at as u64 + 1,
            };
            let (rows, items): (Vec<_>, Vec<_>) = (positions.iter().enumerate())
                .flat_map(|(row, &at)| items_of(at as usize).map(move |item| (row, item)))
                .unzip();
            for (_, positions) in &mut levels {
                *positions = rows.iter().map(|&row| positions[row]).collect();
            }
            levels.push((lists.map_or(&inner, |it| it.values()).clone(), items));
        }
        Ok(Some(Self { mapping, levels }))
    }

    /// The field at a path, unless the schema lacks it. Its values have yet to be [repeated](Self::for_each_row).
    pub fn field(&self, path: &[String]) -> Result<Option<ArrayRef>, String> {
        let depth = self.mapping.unnested_depth(path);
        within(self.levels[depth].0.clone(), &path[depth..])
    }

    /// A value for each row, from those of the field at a path. The empty path is for values of whole records.
    pub fn for_each_row(&self, values: ArrayRef, path: &[String]) -> Result<ArrayRef, String> {
        if self.mapping.unnest.is_empty() {
            return Ok(values);
        }
        let (depth, rows) = (self.mapping.unnested_depth(path), self.levels[0].1.len());
        if depth < self.mapping.unnest.len() {
            check_size(widest_bytes(&values).saturating_mul(rows))?;
        }
        take(&values, &UInt64Array::from(self.levels[depth].1.clone()), None).map_err(bad_avro)
    }
}
