//! Makes a small side from batches of its rows.

use arrow::{array::ArrayRef, datatypes::DataType, row::RowConverter};
use tallyfold_model::Result;
use tallyfold_summary::hash_seed;
use xxhash_rust::xxh3::{xxh3_128, xxh3_128_with_seed};

use super::{SideVersion, SmallSide, column::ColumnBuilder, distinct::converter, failed};

/// The rows of a small side so far.
pub struct SideBuilder {
    keys: usize,
    columns: Vec<ColumnBuilder>,
    rows: usize,
    naming: Naming,
}

enum Naming {
    Known(SideVersion),
    /// The digest is the sum of the rows' hashes, so that their order does not matter. They have a
    /// seed, or a writer could make rows that add up to the name of another table's side.
    Hashing {
        converter: RowConverter,
        digest: u128,
    },
}

impl SideBuilder {
    /// The first so many columns are keys. Without a `version`, the side is named by its rows.
    pub fn new(types: &[DataType], keys: usize, version: Option<SideVersion>) -> Result<Self> {
        let naming = match version {
            Some(version) => Naming::Known(version),
            None => Naming::Hashing {
                converter: converter(types.iter().cloned())?,
                digest: xxh3_128(format!("{keys} keys of {types:?}").as_bytes()),
            },
        };
        let columns = types.iter().enumerate().map(|(at, it)| ColumnBuilder::new(it, at >= keys));
        Ok(Self { keys, columns: columns.collect::<Result<_>>()?, rows: 0, naming })
    }

    /// Adds a batch of rows.
    pub fn push(&mut self, columns: &[ArrayRef]) -> Result<()> {
        if let Naming::Hashing { converter, digest } = &mut self.naming {
            let rows = converter.convert_columns(columns).map_err(failed)?;
            *digest = rows.iter().fold(*digest, |sum, row| {
                sum.wrapping_add(xxh3_128_with_seed(row.data(), hash_seed()))
            });
        }
        self.rows += columns[0].len();
        self.columns.iter_mut().zip(columns).try_for_each(|(column, values)| column.push(values))
    }

    /// About the memory that the rows take.
    pub fn heap_bytes(&self) -> usize {
        self.columns.iter().map(ColumnBuilder::heap_bytes).sum()
    }

    /// Indexes the rows.
    pub fn finish(mut self) -> Result<SmallSide> {
        let version = match self.naming {
            Naming::Known(version) => version,
            Naming::Hashing { digest, .. } => SideVersion {
                digest: digest.to_le_bytes(),
                rows: self.rows as u64,
                is_stored: false,
            },
        };
        let keys = self
            .columns
            .drain(..self.keys)
            .map(ColumnBuilder::into_values)
            .collect::<Result<_>>()?;
        let others = self.columns.into_iter().map(ColumnBuilder::finish).collect::<Result<_>>()?;
        SmallSide::new(version, self.rows, keys, others)
    }
}
