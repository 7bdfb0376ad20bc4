//! Gives the times of an answer their kinds, as Arrow tells them apart: an instant is in UTC, and a wall-clock time has
//! no zone. A plan holds both alike.

use std::{borrow::Cow, sync::Arc};

use arrow::{
    array::{ArrayRef, AsArray, ListArray, RecordBatch, StructArray, new_empty_array},
    compute::cast,
    datatypes::{DataType, Field, FieldRef, TimestampMicrosecondType},
    error::ArrowError,
};
use tallyfold_model::Result;
use tallyfold_sql::OutputColumn;

use super::value::unwritable;

pub const UTC: &str = "UTC";

#[derive(Clone)]
pub struct Kinds(Arc<[OutputColumn]>);

impl Kinds {
    pub fn of(columns: Vec<OutputColumn>) -> Self {
        Self(columns.into())
    }

    /// The name of a format for the result cache, since the same rows may have other kinds under another catalog.
    pub fn format(&self, name: &'static str) -> Cow<'static, str> {
        let types = || Vec::from_iter(self.0.iter().map(|it| &it.sql_type));
        match self.0.iter().any(OutputColumn::has_wall_clock) {
            true => format!("{name} {:?}", types()).into(),
            false => name.into(),
        }
    }

    pub fn fields(&self) -> Result<Vec<Field>> {
        let field = |it: &OutputColumn| {
            let none =
                with_kinds(&new_empty_array(&it.data_type), &it.sql_type).map_err(unwritable)?;
            Ok(Field::new(&it.name, none.data_type().clone(), true))
        };
        self.0.iter().map(field).collect()
    }

    pub fn columns(&self, rows: &RecordBatch) -> Result<Vec<ArrayRef>> {
        let column =
            |(values, it): (&ArrayRef, &OutputColumn)| match *values.data_type() == it.data_type {
                true => with_kinds(values, &it.sql_type),
                false => with_kinds(&cast(values, &it.data_type)?, &it.sql_type),
            };
        rows.columns()
            .iter()
            .zip(&*self.0)
            .map(column)
            .collect::<Result<_, _>>()
            .map_err(unwritable)
    }
}

/// In an [`OutputColumn::sql_type`] it is the wall-clock time that has a zone.
fn with_kinds(values: &ArrayRef, sql_type: &DataType) -> Result<ArrayRef, ArrowError> {
    let holding = |field: &FieldRef, values: &ArrayRef| {
        Arc::new(Field::clone(field).with_data_type(values.data_type().clone()))
    };
    Ok(match sql_type {
        DataType::Timestamp(_, mark) => {
            let times = values.as_primitive::<TimestampMicrosecondType>().clone();
            Arc::new(times.with_timezone_opt(mark.is_none().then_some(UTC)))
        }
        DataType::List(item) => {
            let (field, offsets, items, nulls) = values.as_list::<i32>().clone().into_parts();
            let items = with_kinds(&items, item.data_type())?;
            Arc::new(ListArray::try_new(holding(&field, &items), offsets, items, nulls)?)
        }
        DataType::Struct(types) => {
            let (fields, parts, nulls) = values.as_struct().clone().into_parts();
            let parts = parts.iter().zip(types).map(|(part, of)| with_kinds(part, of.data_type()));
            let parts = parts.collect::<Result<Vec<_>, _>>()?;
            let fields =
                fields.iter().zip(&parts).map(|(field, part)| holding(field, part)).collect();
            Arc::new(StructArray::try_new_with_length(fields, parts, nulls, values.len())?)
        }
        _ => values.clone(),
    })
}
