//! One batch's rows in a coded form, and what it takes to verify them without spelling them out.

use std::sync::Arc;

use arrow::{
    array::ArrayRef,
    datatypes::{DataType, Schema},
};
use tallyfold_model::{Digest, Result};

use crate::{Batches, Reader, corrupt, digest::Digester, unpacked::Values};

/// The rows of one batch, which have the first columns of their table.
#[derive(Clone)]
pub enum BatchRows<'a> {
    /// As [`crate::Writer::rows`] wrote them.
    Copy(Reader<'a>),
    /// At a position among some decoded batches.
    Among(&'a Batches, usize),
}

impl<'a> BatchRows<'a> {
    /// Those of a copy.
    pub fn of(copy: &'a [u8]) -> Self {
        Self::Copy(Reader::new(copy))
    }

    /// How many they are.
    pub fn count(&self) -> Result<usize> {
        match self {
            Self::Copy(copy) => copy.clone().row_count(),
            Self::Among(batches, at) => Ok(batches.rows_of(*at)),
        }
    }

    /// Their [`digest`](crate::digest). Beyond the first `least_width` columns, those at the end that
    /// have only NULLs are left out.
    pub fn digest(&self, schema: &Schema, least_width: usize) -> Result<Digest> {
        let mut digester = Digester::new(self.count()?, least_width);
        let type_of =
            |at: usize| schema.fields().get(at).map(|it| it.data_type()).ok_or_else(unknown);
        match self.clone() {
            Self::Copy(mut copy) => {
                let coded = copy.coded_rows()?;
                for at in 0..coded.columns.len() {
                    digester.unpacked(coded.unpack(at, type_of(at)?)?)?;
                }
                copy.finish()?;
            }
            Self::Among(batches, batch) => {
                for at in 0..batches.width() {
                    batches.hash(batch, at, type_of(at)?, &mut digester)?;
                }
            }
        }
        Ok(digester.finish())
    }

    /// The values that a column has, each at least once. There must be rows.
    pub fn values(&self, column: usize, data_type: &DataType) -> Result<ArrayRef> {
        let column = match self.clone() {
            Self::Copy(mut copy) => copy.coded_rows()?.unpack(column, data_type)?,
            Self::Among(batches, batch) => return batches.values(batch, column, data_type),
        };
        match column.values {
            _ if column.is_constant() => column.pick(Some(&[0])),
            Values::Words { words, .. } if column.nulls.is_none() => Ok(Arc::new(words)),
            _ => column.whole(),
        }
    }
}

pub(crate) fn unknown() -> tallyfold_model::Error {
    corrupt("its table has no such column")
}
