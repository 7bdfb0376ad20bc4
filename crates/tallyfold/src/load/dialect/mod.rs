//! A file's dialect: all the ways in which it is written differently from a batch.
//!
//! A flag settles one of them. The others are found from the file's opening, and where that can be
//! read in two ways, the load stops and names the flag. Pieces of the file are then [rewritten](rewrite)
//! as a batch would have them, and checked by a gateway's code.
//!
//! A file that is a valid batch as it stands is read as that batch, unless a flag or its folder says
//! otherwise, or it has [spans] of time or a spreadsheet's guards.

mod choice;
mod header;
mod layout;
pub mod numbers;
mod rewrite;
pub mod sample;
pub mod shapes;
mod spans;
pub mod times;
mod typed;

use std::{borrow::Cow, collections::BTreeSet, fmt, path::Path, sync::OnceLock};

use anyhow::{Context, Result, bail, ensure};
use arrow::datatypes::DataType;
use encoding_rs::Encoding;
use parking_lot::Mutex;
use tallyfold_ingest::parse_timestamp;
use tallyfold_model::{Column, ColumnType, TableSpec};

use self::{
    choice::{Choice, Chosen},
    numbers::{DecimalMark, Numbers},
    sample::{SAMPLE_BYTES, SampledColumn},
    times::{Times, WhichHour},
};
pub use self::{
    layout::{INDEX, Layout},
    rewrite::members,
};
use super::{
    content::{self, Content, Format},
    folders::{self, Folder},
    meanings, parquet,
    repeated_hour::RepeatedHours,
};

/// In a column that is not text, these can only mean that the value is missing. Case does not matter.
const NULL_WORDS: [&str; 8] = ["", "null", "none", "na", "n/a", "#n/a", "?", "\\n"];

#[derive(Default, clap::Args)]
#[group(skip)]
#[command(next_help_heading = "How the files are written")]
pub struct Args {
    #[command(flatten)]
    pub content: content::Args,
    #[command(flatten)]
    layout: layout::Args,
    #[command(flatten)]
    choice: Choice,
    /// Numbers are written like 1.234,5
    #[arg(long)]
    decimal_comma: bool,
    /// Numbers are written like 1,234.5
    #[arg(long, conflicts_with = "decimal_comma")]
    decimal_point: bool,
    /// What stands before or after numbers and is left out, such as kWh; may be repeated
    #[arg(long = "unit", value_name = "WORD")]
    units: Vec<String>,
    /// The unit in which Parquet's durations are saved [default: refuse them]
    #[arg(long, value_enum, value_name = "UNIT")]
    duration_unit: Option<meanings::Unit>,
    /// Whether Parquet's INT96 times are in UTC or in the --zone [default: by its footer, or refuse them]
    #[arg(long, value_enum, value_name = "WHICH")]
    int96: Option<meanings::Int96>,
    /// A word that means NULL in any column; may be repeated. Outside text, NULL, None, NA, N/A,
    /// #N/A, ? and \N always do
    #[arg(long = "null", value_name = "WORD", allow_hyphen_values = true)]
    null_words: Vec<String>,
    #[command(flatten)]
    times: times::Args,
    /// Rows that look like totals of the others are readings too [default: refuse them]
    #[arg(long)]
    keep_totals: bool,
    /// Take no columns from folders such as meter=2/, and do not tell files apart by them
    #[arg(long)]
    ignore_folders: bool,
    /// The table's columns that hold numbers only by a guess.
    #[arg(skip)]
    pub guessed_numbers: Vec<Column>,
    /// Each that the table has had. A file that is loaded already may name its columns by one of them.
    #[arg(skip)]
    pub declarations: Vec<TableSpec>,
}

/// How one file is read.
#[derive(Default)]
pub struct Dialect {
    pub format: Format,
    /// What it was converted from, unless it is UTF-8.
    encoding: Option<&'static Encoding>,
    /// Only CSV has one of its own.
    pub layout: Layout,
    choice: Choice,
    /// What the fields of CSV become.
    pub columns: Vec<Chosen>,
    /// Its `name=value` folders, but for those that name one of its own columns.
    pub folders: Vec<Folder>,
    /// The table's name for each column of a Parquet file, unless it is left out.
    pub parquet_names: Vec<Option<String>>,
    /// Whether a Parquet file has times that its types do not [settle](typed).
    pub has_open_times: bool,
    pub duration_unit: Option<meanings::Unit>,
    pub int96: Option<meanings::Int96>,
    pub numbers: Numbers,
    units: Vec<String>,
    pub times: Times,
    /// Set once its table is known.
    pub repeated_hours: OnceLock<RepeatedHours>,
    /// Whether a row may be a line of totals, as it is CSV and no flag says that it has none.
    pub may_have_totals: bool,
    /// As in [`Args`].
    pub guessed_numbers: Vec<Column>,
    null_words: Vec<String>,
    /// Those of [`NULL_WORDS`] that have been met, as the file spells them.
    met_null_words: Mutex<BTreeSet<String>>,
}

impl Dialect {
    /// That of a file which goes into this table, or from which a table is yet to be made. A pipe has
    /// no path.
    pub fn of(
        content: &Content,
        path: Option<&Path>,
        args: &Args,
        table: Option<&TableSpec>,
    ) -> Result<Self> {
        let (null_words, guessed_numbers) = (args.null_words.clone(), args.guessed_numbers.clone());
        let (units, duration_unit) = (args.units.clone(), args.duration_unit);
        let mut dialect = Self {
            null_words,
            guessed_numbers,
            units,
            duration_unit,
            int96: args.int96,
            choice: args.choice.clone(),
            ..Self::default()
        };
        let folders_beside = |own: &[String]| match path.filter(|_| !args.ignore_folders) {
            Some(path) => folders::of(path, own, table),
            None => Ok(Vec::new()),
        };
        let names = match content {
            Content::Parquet(file) => {
                ensure!(
                    !args.decimal_comma && args.null_words.is_empty() && args.units.is_empty(),
                    "Parquet states its values; --decimal-comma, --null and --unit are for text"
                );
                dialect.format = Format::Parquet;
                dialect.parquet_names = args.choice.of_parquet(parquet::names(file, table)?)?;
                if let Some(table) = table {
                    let sample = parquet::sample(file, &dialect)?;
                    dialect.times = Times::of(
                        &columns_of(
                            &sample,
                            args,
                            Some(table),
                            DataType::is_temporal,
                            times::may_be_time,
                        ),
                        &args.times,
                    );
                    let schema = parquet::schema(file, &dialect)?;
                    dialect.has_open_times = schema.fields().iter().any(|it| {
                        let to = declared(table, args, it.name());
                        to.is_some_and(|to| dialect.rewrites_typed(it.data_type(), to.column_type))
                    });
                }
                Vec::from_iter(dialect.parquet_names.iter().flatten().cloned())
            }
            Content::Text { format, encoding, opening, .. } => {
                dialect.encoding = *encoding;
                dialect.format = *format;
                dialect.may_have_totals = *format == Format::Csv && !args.keep_totals;
                if *format == Format::Csv {
                    // Which folders count is settled below, and so is any fault in them.
                    let folders = folders_beside(&[]).unwrap_or_default();
                    let headed = table.map(|it| args.choice.with_fields(it));
                    dialect.layout = Layout::of(opening, &args.layout, headed.as_ref(), &folders)?;
                    args.choice.check(&dialect.layout.names)?;
                    dialect.columns = args.choice.columns(&dialect.layout.names)?;
                } else {
                    dialect.choice.note_members(&opening[..opening.len().min(SAMPLE_BYTES)]);
                }
                let sample = sample::columns(opening, SAMPLE_BYTES, &dialect);
                let is_decoded = encoding.is_none() && str::from_utf8(opening).is_ok();
                let is_garbled = |name: &str| {
                    name.contains(char::REPLACEMENT_CHARACTER)
                        && table.is_none_or(|it| declared(it, args, name).is_none())
                };
                if let Some(column) = sample.iter().find(|it| !is_decoded && is_garbled(&it.name)) {
                    let encoding = encoding.map_or("UTF-8", Encoding::name);
                    bail!(
                        "the name {:?} is not {encoding}; name its encoding with --encoding, such as windows-1252",
                        column.name
                    );
                }
                dialect.find_spellings(&sample, args, table);
                sample.into_iter().map(|column| column.name).collect()
            }
        };
        let mut folders = folders_beside(&names)?;
        for folder in folders.iter_mut().filter(|folder| folder.is_column) {
            let (Some(table), Some(value)) = (table, &folder.value) else { continue };
            let spelled = dialect.respell_folder(value, Field::of(table, &folder.name));
            folder.spelled =
                spelled.with_context(|| format!("the folder {}={value}", folder.name))?;
        }
        Ok(Self { folders, ..dialect })
    }

    /// The positions in a table of the columns that the file or its folders fill. NDJSON has no such
    /// list, since each of its rows names its own.
    pub fn given_columns(&self, table: &TableSpec) -> Option<Vec<usize>> {
        let own = self.columns.iter().map(|it| &it.name).chain(self.parquet_names.iter().flatten());
        let names = own.chain(self.folder_columns().map(|folder| &folder.name));
        let positions = names.filter_map(|name| position_of(table, name));
        (self.format != Format::Ndjson).then(|| positions.collect())
    }

    /// Whether it has a `--zone`, and no column of the table that this could apply to.
    pub fn has_idle_zone(&self, table: &TableSpec) -> bool {
        let has_time = |given: Vec<usize>| {
            given.iter().any(|&at| table.columns[at].column_type == ColumnType::Timestamp)
        };
        self.times.zone().is_some() && !self.given_columns(table).is_none_or(has_time)
    }

    /// Fails if its `--zone` would shift the times of a column that holds no instants.
    pub fn check_zone_applies(&self, table: &TableSpec) -> Result<()> {
        let given = self.given_columns(table).unwrap_or_else(|| (0..table.columns.len()).collect());
        match given.into_iter().find(|&at| table.rules(at).is_wall_clock) {
            Some(at) if self.times.zone().is_some() => bail!(
                "{:?} holds wall-clock times, which --zone would shift; leave it out, and write the offsets of any instants",
                table.columns[at].name
            ),
            _ => Ok(()),
        }
    }

    /// Finds how numbers and times are written, from the columns that have them.
    fn find_spellings(&mut self, sample: &[SampledColumn], args: &Args, table: Option<&TableSpec>) {
        self.numbers = match (args.decimal_comma, args.decimal_point) {
            (true, _) => Numbers::given(DecimalMark::Comma),
            (_, true) => Numbers::given(DecimalMark::Point),
            _ => {
                let columns =
                    columns_of(sample, args, table, DataType::is_numeric, numbers::may_be_number);
                Numbers::of(&columns, self.layout.delimiter)
            }
        };
        let looks_so = |word: &str| times::may_be_time(word) || shapes::is_date(word);
        let times = columns_of(sample, args, table, DataType::is_temporal, looks_so);
        self.times = Times::of(&times, &args.times);
    }

    /// Whether a flag or a folder may give a valid batch other values than it has by itself.
    pub fn overrides_batches(&self) -> bool {
        !self.layout.is_that_of_batches()
            || !self.choice.takes_all()
            || self.has_open_times
            || self.folders.iter().any(|folder| folder.is_column)
            || matches!(self.numbers.mark, DecimalMark::Comma | DecimalMark::InDoubt)
            || !self.null_words.is_empty()
            || self.times.overrides_batches()
            || self.encoding.is_some()
    }

    /// Whether `--null` names a word.
    pub fn is_given_as_null(&self, word: &str) -> bool {
        self.null_words.iter().any(|it| it == word)
    }

    /// A number without the `--unit` beside it. Any other value is left as it is.
    pub fn without_unit<'a>(&self, value: &'a str) -> Cow<'a, str> {
        let without = |unit: &String| {
            let (before, after) = value.split_once(unit)?;
            let is_beside = after.trim().is_empty() || matches!(before.trim(), "" | "-");
            let number = [before.trim(), after.trim()].concat();
            (is_beside && numbers::may_be_number(&number)).then_some(number)
        };
        self.units.iter().find_map(without).map_or(value.into(), Cow::Owned)
    }

    /// A folder's value as a batch spells it. The programs that make such folders write them as a batch
    /// does, whatever their files have, so only other values go by the file's marks, formats and words.
    fn respell_folder(&self, value: &str, to: Field) -> Result<Option<String>> {
        let first = self.times.repeated().repeated_hour;
        let hour = &|_: &_| first.context("say with --repeated-hour which is meant");
        Ok(match to.column_type.arrow() {
            _ if to.is_text() => Some(value.into()),
            kind if kind.is_temporal() && parse_timestamp(value).is_some() => {
                Some(self.times.in_zone(value, value.into(), None, to.column_type, hour)?.into())
            }
            kind if !kind.is_temporal() && value.parse::<f64>().is_ok() => Some(value.into()),
            _ => self.respell(value, to, hour)?.map(String::from),
        })
    }

    /// A value as a batch spells it, or `None` for NULL. What is no such value at all may be left as it is.
    fn respell<'a>(
        &self,
        value: &'a str,
        to: Field,
        hour: WhichHour,
    ) -> Result<Option<Cow<'a, str>>> {
        let word = value.trim_ascii();
        if let Some(encoding) = self.encoding
            && value.contains(char::REPLACEMENT_CHARACTER)
        {
            bail!("the value is not {}; name its encoding with --encoding", encoding.name());
        }
        Ok(match to.column_type {
            _ if self.is_given_as_null(word) => None,
            _ if to.is_text() => Some(value.into()),
            _ if is_null_word(word) => {
                if !word.is_empty() {
                    self.met_null_words.lock().insert(word.into());
                }
                None
            }
            ColumnType::Boolean => Some(word.into()),
            ColumnType::Text => Some(self.times.respell_clock(word)),
            ColumnType::Date | ColumnType::Timestamp => {
                Some(self.times.respell(word, to.name, to.column_type, hour)?)
            }
            _ => Some(match self.without_unit(word) {
                Cow::Borrowed(number) => self.numbers.respell(number, to.name)?,
                Cow::Owned(number) => self.numbers.respell(&number, to.name)?.into_owned().into(),
            }),
        })
    }
}

/// Whether some rows may have a value that a batch would take, and that means something else in a file:
/// a time like `UTC+2` or in a named zone, a span, or a spreadsheet's guard.
pub fn may_differ_from_batch(rows: &[u8]) -> bool {
    // Without a branch for each byte, the compiler tests many at once.
    let from = |start: usize| rows.get(start..).unwrap_or_default();
    // These find `08:00-` and `-09:00:`, but not the `00:00-` of a time with seconds and an offset.
    let thirds = from(0).iter().zip(from(3)).zip(from(6));
    let has_span = thirds.fold(false, |any, ((&one, &four), &seven)| {
        any | (four == b':') & ((one != b':') & (seven == b'-') | (one == b'-') & (seven == b':'))
    });
    let windows = from(0).iter().zip(from(1)).zip(from(2));
    windows.fold(has_span, |any, ((&one, &two), &three)| {
        let is_digit = |byte: u8| byte.wrapping_sub(b'0') < 10;
        let is_letter = (one | 0x20).wrapping_sub(b'a') < 26;
        any | is_letter & ((two == b'+') | (two == b'-')) & is_digit(three)
            | is_letter & (two == b'/') & ((three | 0x20).wrapping_sub(b'a') < 26)
            | (one == b'=') & (two == b'"')
            | (one == b'\'') & is_digit(two)
    })
}

/// The sampled columns of some types. If there is no table yet, they are those that look so.
fn columns_of<'a>(
    sample: &'a [SampledColumn],
    args: &Args,
    table: Option<&TableSpec>,
    is_of_type: fn(&DataType) -> bool,
    looks_so: fn(&str) -> bool,
) -> Vec<&'a SampledColumn> {
    let is_wanted = |column: &&SampledColumn| match table {
        Some(table) => declared(table, args, &column.name)
            .is_some_and(|it| is_of_type(&it.column_type.arrow())),
        None => sample::are_mostly(column.words(), looks_so),
    };
    sample.iter().filter(is_wanted).collect()
}

/// The column that a name stands for, now or in an earlier declaration.
fn declared<'a>(table: &'a TableSpec, args: &'a Args, name: &str) -> Option<&'a Column> {
    [table].into_iter().chain(&args.declarations).find_map(|it| column_named(it, name))
}

/// A name in a file, and the declared type of its column.
#[derive(Clone, Copy)]
struct Field<'a> {
    name: &'a str,
    column_type: ColumnType,
    /// Whether it is a `TIME`, which is only stored as text.
    is_time: bool,
}

impl<'a> Field<'a> {
    /// The check of the batch refuses a column that the table lacks.
    fn of(table: &TableSpec, name: &'a str) -> Self {
        let at = position_of(table, name);
        let column_type = at.map_or(ColumnType::Text, |at| table.columns[at].column_type);
        Self { name, column_type, is_time: at.is_some_and(|at| table.rules(at).is_time) }
    }

    fn is_text(self) -> bool {
        self.column_type == ColumnType::Text && !self.is_time
    }
}

pub fn is_null_word(word: &str) -> bool {
    NULL_WORDS.iter().any(|it| it.eq_ignore_ascii_case(word))
}

/// The column that a name in a file stands for. SQL folds names to lower case.
pub fn column_named<'a>(table: &'a TableSpec, name: &str) -> Option<&'a Column> {
    position_of(table, name).map(|at| &table.columns[at])
}

pub fn position_of(table: &TableSpec, name: &str) -> Option<usize> {
    let named = |name: &str| table.columns.iter().position(|column| column.name == name);
    named(name).or_else(|| named(&name.to_lowercase()))
}

impl fmt::Display for Dialect {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut traits = vec![match self.format {
            Format::Csv => format!("CSV, {}", self.layout),
            Format::Ndjson => "NDJSON".into(),
            Format::Parquet if self.parquet_names.contains(&None) && self.choice.takes_all() => {
                "Parquet, without its unnamed index".into()
            }
            Format::Parquet => "Parquet".into(),
        }];
        traits.extend(self.encoding.map(|it| it.name().into()));
        traits.extend(self.choice.traits());
        traits.extend(self.numbers.to_tell().map(String::from));
        traits.extend(self.times.traits());
        let met = self.met_null_words.lock();
        traits.extend(self.null_words.iter().chain(&*met).map(|it| format!("{it:?} is NULL")));
        traits.extend(self.folders.iter().map(Folder::to_string));
        f.write_str(&traits.join(", "))
    }
}
