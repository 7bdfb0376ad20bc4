//! The step from records to columns, for every format that has named fields.
//!
//! The records are first read into a *staging table*, by the rules for any batch. It has the columns that take a field
//! as it is, and a text for each field that a `--transform` reads. The transforms then compute the other columns.

use std::{borrow::Cow, sync::Arc};

use anyhow::{Context, Result};
use arrow::array::{ArrayRef, RecordBatch};
use krafka::ConsumerRecord;
use tallyfold_ingest::{Format, check, conform};
use tallyfold_model::{Column, ColumnType, TableSpec};
use tallyfold_sql::{Formula, Planner};

use super::{
    avro::Avro,
    changes::{Change, check_values_are_given},
    decoder::{RecordFormat, reason},
    envelope::key_of,
    json,
    mapping::{LARGEST_ROWS_BYTES, Mapping, Source},
    protobuf,
    registry::{Schema, Schemas, framed},
    rewriter::Rewriter,
};
use crate::load::column_named;

/// Values with the name of the table's column that they are for.
pub type Columns = Vec<(String, ArrayRef)>;

pub struct Staging {
    table: TableSpec,
    /// It fills the staging table.
    mapping: Mapping,
    transforms: Vec<(String, Formula)>,
}

impl Staging {
    /// One for those of a table's columns that are `wanted`.
    pub fn new(
        planner: &Planner,
        table: &TableSpec,
        mut mapping: Mapping,
        wanted: impl Fn(&str) -> bool,
    ) -> Result<Self> {
        let position = |name: &str| {
            let column = column_named(table, name).filter(|it| wanted(&it.name))?;
            table.columns.iter().position(|it| it == column)
        };
        mapping.fields.retain(|(name, _)| position(name).is_some());
        let mut transforms = Vec::new();
        for (name, sql) in std::mem::take(&mut mapping.transforms) {
            let Some(at) = position(&name) else { continue };
            let formula = Formula::new(planner, &sql, &table.type_name(at));
            let formula = formula.with_context(|| format!("--transform {name}"))?;
            transforms.push((table.columns[at].name.clone(), formula));
        }

        let mut staged = TableSpec::plain(&table.name, Vec::new());
        for (at, column) in table.columns.iter().enumerate() {
            if wanted(&column.name) && transforms.iter().all(|it| it.0 != column.name) {
                staged.columns.push(column.clone());
                staged.change_rules(staged.columns.len() - 1, |it| {
                    (*it, it.place) = (table.rules(at).clone(), None);
                });
            }
        }
        let of_key = transforms.iter().filter(|it| mapping.key_parts.contains(&it.0));
        let of_key = Vec::from_iter(of_key.flat_map(|it| &it.1.inputs).map(|it| input_name(it)));
        mapping.key_parts.extend(of_key);
        for field in transforms.iter().flat_map(|(_, formula)| &formula.inputs) {
            let name = input_name(field);
            if !mapping.inputs.contains(&name) {
                mapping.fields.push((name.clone(), Source::named(field)));
                mapping.inputs.push(name.clone());
                staged.columns.push(Column { name, column_type: ColumnType::Text, nullable: true });
            }
        }
        mapping.check_unnest_is_read()?;
        Ok(Self { table: staged, mapping, transforms })
    }

    /// The wanted columns of all these records' rows, or why they cannot be read together.
    pub fn read<'r>(
        &self,
        format: RecordFormat,
        schemas: &Schemas,
        records: impl IntoIterator<Item = &'r ConsumerRecord>,
    ) -> Result<Columns, String> {
        Ok(self.read_changes(format, schemas, records)?.0)
    }

    /// The same, and what each record removes instead of giving a row, if anything.
    pub fn read_changes<'r>(
        &self,
        format: RecordFormat,
        schemas: &Schemas,
        records: impl IntoIterator<Item = &'r ConsumerRecord>,
    ) -> Result<(Columns, Vec<Option<Change>>), String> {
        let mut rewriter = Rewriter::new(&self.table, &self.mapping);
        for record in records {
            self.rewrite(format, schemas, record, &mut rewriter)?;
        }
        let is_one_line = rewriter.lines.lines().nth(1).is_none();
        let staged = check(&self.table, Format::Ndjson, &rewriter.lines.into(), LARGEST_ROWS_BYTES)
            .map_err(|error| reason(error, is_one_line))?;
        check_values_are_given(&staged)?;
        let names = self.table.columns.iter().map(|it| it.name.clone());
        let mut columns = Vec::from_iter(names.zip(staged.columns().iter().cloned()));
        columns.retain(|(name, _)| !self.mapping.inputs.contains(name));
        for (name, formula) in &self.transforms {
            let inputs = formula.inputs.iter().map(|it| staged[&input_name(it)].clone());
            let values = formula.evaluate(inputs.collect(), staged.num_rows());
            let values = values.map_err(|error| format!("--transform {name}: {error}"))?;
            columns.push((name.clone(), values));
        }
        Ok((columns, rewriter.removals))
    }

    fn rewrite(
        &self,
        format: RecordFormat,
        schemas: &Schemas,
        record: &ConsumerRecord,
        rewriter: &mut Rewriter,
    ) -> Result<(), String> {
        let (format, bytes) = match self.mapping.is_of_keys {
            true => key_of(record, format, schemas, &self.mapping)?,
            false => (format, Cow::Borrowed(record.value.as_deref().unwrap_or_default())),
        };
        let text = match (framed(&bytes), format.has_registry()) {
            // JSON describes itself, so the id of a registered schema is passed over.
            (framed, false) => Cow::Borrowed(framed.map_or(&*bytes, |(_, rest)| rest)),
            (None, true) => return Err("it does not begin with the id of a schema".into()),
            (Some((id, rest)), true) => match schema_of(id, schemas)? {
                Schema::Avro(shape) => return rewriter.push(record, Avro::new(shape, rest)?),
                Schema::Protobuf(builds) => self.json_by(builds, record, rest)?.into_bytes().into(),
            },
        };
        // A change is one row of one key.
        let are_many = self.mapping.envelope.is_none();
        json::for_each(&text, format == RecordFormat::Connect, are_many, |it| {
            rewriter.push(record, it)
        })
    }

    /// A Protobuf message as JSON, if all the builds of its schema that can read it give the same rows.
    fn json_by(
        &self,
        builds: &[protobuf::Schema],
        record: &ConsumerRecord,
        message: &[u8],
    ) -> Result<String, String> {
        let rows = |text: &String| {
            let mut rewriter = Rewriter::new(&self.table, &self.mapping);
            json::for_each(text.as_bytes(), false, false, |it| rewriter.push(record, it)).ok()?;
            Some(rewriter.lines)
        };
        let mut texts = Vec::from_iter(builds.iter().map(|it| it.json(message)));
        texts.sort_by_key(Result::is_err);
        let mut texts = texts.into_iter();
        let first = texts.next().ok_or("its schema is empty")??;
        match texts.flatten().all(|it| it == first || rows(&it) == rows(&first)) {
            true => Ok(first),
            false => Err(
                "its schema's imports name two versions of a file, which give it different rows"
                    .into(),
            ),
        }
    }
}

/// A table's rows from some of its columns. The others get their defaults.
pub fn rows_of(table: &TableSpec, columns: Columns) -> Result<RecordBatch, String> {
    let columns = columns.into_iter().map(|(name, values)| (name, values, true));
    let rows = RecordBatch::try_from_iter_with_nullable(columns).map_err(|it| it.to_string())?;
    conform(table, &rows, 0).map_err(|error| error.message)
}

/// What the staging table calls the text of a field. Errors quote it.
fn input_name(field: &str) -> String {
    format!("(the field {field})")
}

fn schema_of(id: u32, schemas: &Schemas) -> Result<&Schema, String> {
    let schema = schemas.get(&id).ok_or_else(|| format!("the registry has no schema {id}"))?;
    Result::as_ref(Arc::as_ref(schema))
        .map_err(|why| format!("its schema {id} is not supported: {why}"))
}
