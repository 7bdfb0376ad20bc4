//! Which columns a file's fields become: some may be left out, and a date and a time of day may be joined.

use std::{borrow::Cow, collections::BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use tallyfold_model::{Column, ColumnType, TableSpec};

use super::{column_named, is_null_word, members};

#[derive(Clone, Default, clap::Args)]
#[group(skip)]
pub struct Choice {
    /// Columns of the file that are not loaded
    #[arg(long, value_name = "NAME,…", value_delimiter = ',')]
    leave_out: Vec<String>,
    /// Make one column of two that have a date and a time of day, as in 'ts=Date,Start Time'; may be repeated
    #[arg(long = "join-time", value_name = "COLUMN=DATE,TIME", value_parser = join_named)]
    joins: Vec<(String, [String; 2])>,
    /// The names to leave out that a file has exactly so. They mean no other field.
    #[arg(skip)]
    spelled: Vec<String>,
}

/// A column that is loaded.
#[derive(Clone)]
pub struct Chosen {
    pub name: String,
    /// The position of its field.
    pub field: usize,
    /// That of the time of day, if the field is a date which is joined to one.
    pub clock: Option<usize>,
}

fn join_named(flag: &str) -> Result<(String, [String; 2]), &'static str> {
    let parts =
        flag.split_once('=').and_then(|(name, fields)| Some((name, fields.split_once(',')?)));
    let (name, (date, clock)) = parts.ok_or("write COLUMN=DATE,TIME")?;
    Ok((name.trim().into(), [date.into(), clock.into()]))
}

fn is_same(one: &str, other: &str) -> bool {
    one.trim().to_lowercase() == other.trim().to_lowercase()
}

impl Choice {
    /// Whether every field is a column as it stands.
    pub fn takes_all(&self) -> bool {
        self.named().next().is_none()
    }

    /// Notes the names in the opening of NDJSON, whose fields may differ only in case.
    pub fn note_members(&mut self, opening: &[u8]) {
        let lines = opening.split(|&byte| byte == b'\n').take_while(|_| !self.leave_out.is_empty());
        let names = BTreeSet::from_iter(lines.filter_map(members).flatten().map(|it| it.0));
        self.spelled = self.leave_out.iter().filter(|&it| names.contains(it)).cloned().collect();
    }

    fn named(&self) -> impl Iterator<Item = &String> {
        self.leave_out.iter().chain(self.joins.iter().flat_map(|it| &it.1))
    }

    /// The table with a column of text for each field that is not loaded as it stands, by which a header is known.
    pub fn with_fields(&self, table: &TableSpec) -> TableSpec {
        let mut widened = table.clone();
        for name in self.named().map(|it| it.trim().to_lowercase()) {
            if column_named(&widened, &name).is_none() {
                widened.columns.push(Column {
                    name,
                    column_type: ColumnType::Text,
                    nullable: true,
                });
            }
        }
        widened
    }

    /// Fails if a flag names a column that a file with these lacks. A misspelt one would be loaded after all.
    pub fn check(&self, fields: &[String]) -> Result<()> {
        let unknown = self.named().find(|name| !fields.iter().any(|it| is_same(it, name)));
        match unknown.filter(|_| !fields.is_empty()) {
            Some(name) => {
                bail!("it has no column {name:?} to leave out or to join, but {fields:?}")
            }
            None => Ok(()),
        }
    }

    /// The columns that fields with these names give, in their order. A joined one stands where its date does.
    pub fn columns(&self, fields: &[impl AsRef<str>]) -> Result<Vec<Chosen>> {
        let mut columns = Vec::new();
        for (field, own) in fields.iter().map(AsRef::as_ref).enumerate() {
            let is_meant =
                |name: &String| name == own || is_same(name, own) && !self.spelled.contains(name);
            if !self.named().any(is_meant) {
                columns.push(Chosen { name: own.into(), field, clock: None });
            }
            for (name, [date, clock]) in &self.joins {
                let find = |name: &str| fields.iter().position(|it| is_same(it.as_ref(), name));
                if is_same(own, date) || is_same(own, clock) {
                    let both = find(date).zip(find(clock));
                    let (date, clock) =
                        both.with_context(|| format!("it has only one of {date:?} and {clock:?}"))?;
                    columns.extend((date == field).then(|| Chosen {
                        name: name.clone(),
                        field,
                        clock: Some(clock),
                    }));
                }
            }
        }
        ensure!(!columns.is_empty() || fields.is_empty(), "all its columns are left out");
        Ok(columns)
    }

    /// Parquet's names, less those that are left out.
    pub fn of_parquet(&self, names: Vec<Option<String>>) -> Result<Vec<Option<String>>> {
        ensure!(
            self.joins.is_empty(),
            "--join-time is for text; load Parquet as it is, and add its columns in SQL"
        );
        let fields = Vec::from_iter(names.iter().flatten().cloned());
        self.check(&fields)?;
        let kept = self.columns(&fields)?;
        Ok(names
            .into_iter()
            .map(|name| name.filter(|name| kept.iter().any(|it| it.name == *name)))
            .collect())
    }

    /// What the user is told of it.
    pub fn traits(&self) -> impl Iterator<Item = String> {
        let joins = self
            .joins
            .iter()
            .map(|(name, [date, clock])| format!("{name:?} from {date:?} and {clock:?}"));
        joins.chain(self.leave_out.iter().map(|name| format!("without {name:?}")))
    }
}

impl Chosen {
    /// Its text in a row, from the `field` at each position. `is_null` knows the words of `--null`.
    pub fn text<'a>(
        &self,
        field: impl Fn(usize) -> Option<&'a str>,
        is_null: impl Fn(&str) -> bool,
    ) -> Result<Option<Cow<'a, str>>> {
        let Some(clock) = self.clock else { return Ok(field(self.field).map(Cow::Borrowed)) };
        let word =
            |at| field(at).map(str::trim_ascii).filter(|it| !is_null_word(it) && !is_null(it));
        match (word(self.field), word(clock)) {
            (Some(date), Some(clock)) => Ok(Some(format!("{date} {clock}").into())),
            (None, None) => Ok(None),
            (Some(date), None) => bail!("the date {date:?} has no time of day beside it"),
            (None, Some(clock)) => bail!("the time of day {clock:?} has no date beside it"),
        }
    }
}
