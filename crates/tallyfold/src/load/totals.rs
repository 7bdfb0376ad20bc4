//! A line of totals below or above a table, which fits its columns and would double their sums.
//!
//! In a small file a reading may be the sum of those above it by chance, as in 1, 2, 3. So a sum of
//! two counts only if it is too exact for that, or if its row is labelled or lacks the others' time.

use anyhow::{Result, bail, ensure};
use arrow::{
    array::{Array, ArrayRef, AsArray},
    compute::{cast, concat},
    datatypes::{DataType, Float64Type},
};
use tallyfold_model::TableSpec;

use super::{cutter::Filling, input::Input, piece::Batch};

/// A text that begins like one of these may label a total.
const LABEL_STEMS: [&str; 8] =
    ["tota", "subtotal", "grand total", "sum ", "summe ", "somme ", "gesamt", "insgesamt"];
/// So may one that ends like one of these, as a spreadsheet's subtotals do.
const LABEL_ENDS: [&str; 4] = [" total", " totaal", " totale", " ergebnis"];
/// A text that is one of these labels no reading, whatever numbers its row has.
const LABELS: [&str; 14] = [
    "total",
    "totals",
    "grand total",
    "totaal",
    "totale",
    "sum",
    "summe",
    "somme",
    "gesamt",
    "average",
    "mean",
    "mittelwert",
    "durchschnitt",
    "moyenne",
];
/// So many of a batch's last rows are searched for labels, which then mark no later row.
const LABELLED_ROWS: usize = 256;
/// A footer has at most so many rows, and at most half of a batch's.
const LONGEST_FOOTER_ROWS: usize = 8;
/// An id is taken to be the sum of fewer others by chance.
const FEWEST_TERMS_OF_AN_ID: u64 = 6;

/// What is known of each column from the rows so far.
#[derive(Default)]
pub struct Totals(Vec<Above>);

#[derive(Clone, Default)]
struct Above {
    sum: f64,
    /// The largest value, without its sign.
    largest: f64,
    /// How many values were not zero.
    terms: u64,
    has_null: bool,
    has_label: bool,
    /// Its first value, if it has times and the second is another.
    first_time: Option<ArrayRef>,
}

/// A value that is near the sum of those above it.
struct Sum {
    row: usize,
    column: usize,
    value: f64,
    terms: u64,
    /// How far it is off, as a part of itself.
    error: f64,
    is_largest: bool,
}

/// Fails if a new file's first row would be taken for a total if it stood below the others. Of a long file
/// only the first batch is seen, so there it is enough that it exceeds their sum.
pub fn check_first_row(input: &Input, table: &TableSpec) -> Result<()> {
    if !input.dialect.may_have_totals {
        return Ok(());
    }
    let (mut rows, mut filling) = (input.opening_rows()?, Filling::new(table.columns.len()));
    let (mut count, mut is_long) = (0, false);
    while !is_long && let Some(bytes) = rows.advance()? {
        (count, is_long) = (count + 1, filling.is_filled_by(bytes));
    }
    // The load itself names a row that does not fit.
    let Ok(batch) = rows.take(0..count as u64)?.check(table) else { return Ok(()) };
    let moved = |it: &ArrayRef| concat(&[&it.slice(1, count - 1), &it.slice(0, 1)]);
    let columns = columns_of(&batch).iter().map(moved).collect::<Result<Vec<_>, _>>()?;
    let mut totals = Totals::default();
    let mut sums = totals.add(&columns, true, is_long)?;
    sums.retain(|it| it.row + 1 == count);
    ensure!(
        sums.is_empty() || !totals.is_total(&columns, &sums),
        "{} looks like a total of the rows below it, and would be counted with them. Remove it, or add \
         --keep-totals if it is a reading",
        batch.place_of(1)
    );
    Ok(())
}

/// All fields of a batch's rows. Those that are left out stand first, as labels do.
fn columns_of(batch: &Batch) -> Vec<ArrayRef> {
    [&batch.left_out, batch.values.columns()].concat()
}

impl Totals {
    /// Takes a file's batches in their order. Fails at a total in one that is not saved yet.
    pub fn check(&mut self, batch: &Batch, is_saved: bool) -> Result<()> {
        let (values, is_first) = (&columns_of(batch), batch.rows.start == 0);
        let sums = self.add(values, is_first, false)?;
        let mut by_row = sums.chunk_by(|one, next| one.row == next.row);
        let total = by_row.find(|it| self.is_total(values, it)).map(|it| it[0].row);
        if let Some(row) =
            total.or_else(|| self.labelled_end(values, is_first)).filter(|_| !is_saved)
        {
            bail!(
                "{} looks like a total of other rows, and would be counted with them. Remove it, say \
                 with --skip-last-lines how many lines stand below the table, or add --keep-totals if \
                 it is a reading",
                batch.place_of(row as u64 + 1)
            );
        }
        for (array, above) in values.iter().zip(&mut self.0) {
            let last = array.len().min(LABELLED_ROWS);
            above.has_null |= array.null_count() > 0;
            above.has_label |=
                labelled_rows(&array.slice(array.len() - last, last)).next().is_some();
        }
        Ok(())
    }

    /// Adds up some rows, and gives the sums among them in their order. If rows `are_missing`, the last may be larger.
    fn add(&mut self, values: &[ArrayRef], is_first: bool, are_missing: bool) -> Result<Vec<Sum>> {
        self.0.resize(self.0.len().max(values.len()), Above::default());
        for (array, above) in values.iter().zip(&mut self.0) {
            if is_first && array.len() > 1 && array.data_type().is_temporal() {
                above.first_time = Some(array.slice(0, 1)).filter(|it| *it != array.slice(1, 1));
            }
        }
        let mut sums = Vec::new();
        let columns = values.iter().zip(&mut self.0).enumerate();
        for (column, (array, above)) in columns.filter(|(_, (it, _))| it.data_type().is_numeric()) {
            let numbers = cast(array, &DataType::Float64)?;
            for (row, value) in numbers.as_primitive::<Float64Type>().iter().enumerate() {
                let Some(value) = value.filter(|it| it.is_finite()) else { continue };
                let is_largest = value.abs() > above.largest;
                // Where signs are mixed a total need not be the largest, but many rows are sums by chance.
                if is_largest || row + 1 == array.len() {
                    let (error, terms) = ((above.sum - value) / value, above.terms);
                    let may_have_rest = are_missing && is_largest && (-1.0..0.0).contains(&error);
                    let error = if may_have_rest { 0.0 } else { error.abs() };
                    let sum = Sum { row, column, value, terms, error, is_largest };
                    sums.extend((error <= 0.01).then_some(sum));
                    above.largest = above.largest.max(value.abs());
                }
                above.sum += value;
                above.terms += u64::from(value != 0.0);
            }
        }
        sums.sort_by_key(|sum| sum.row);
        Ok(sums)
    }

    /// Whether the row that has these sums is no reading.
    fn is_total(&self, values: &[ArrayRef], sums: &[Sum]) -> bool {
        let (row, columns) = (sums[0].row, values.iter().zip(&self.0));
        let is_last = row + 1 == values[0].len();
        // In a column of registers or tariffs, earlier rows have such a word too.
        let is_labelled = columns
            .clone()
            .any(|(it, above)| !above.has_label && labelled_rows(it).next() == Some(row));
        // Rounded values need not add up to their rounded total, but only a long sum is trusted so far.
        let tolerance = |it: &Sum| if it.terms >= 12 && it.is_largest { 1e-3 } else { 1e-9 };
        let exact = || sums.iter().filter(|it| it.error <= tolerance(it));
        let terms = exact().map(|it| it.terms).max().unwrap_or(0);
        let differs = |it: &ArrayRef| row == 0 || *it.slice(row, 1) != *it.slice(row - 1, 1);
        let has_own_text = values.iter().any(|it| it.data_type() == &DataType::Utf8 && differs(it));
        // A total has its label, or nothing, where a reading has its id.
        let has_own = |is_kind: fn(&DataType) -> bool| {
            values[1..].iter().any(|it| is_kind(it.data_type()) && it.is_valid(row))
        };
        let may_be_id = values[0].data_type().is_integer()
            && !has_own_text
            && has_own(DataType::is_temporal)
            && has_own(DataType::is_numeric);
        let is_no_chance = exact().any(|it| {
            let is_short_id = may_be_id && it.column == 0 && it.terms < FEWEST_TERMS_OF_AN_ID;
            it.terms >= 3 && it.is_largest && !is_short_id
                || it.terms >= 2 && significant_digits(it.value) >= 4
        });
        // To the left of its sums, a total has no name, no time, or the time at which the table begins.
        let is_odd = columns.take(sums[sums.len() - 1].column).any(|(array, above)| {
            let is_first_null =
                !above.has_null && array.is_null(row) && array.slice(0, row).null_count() == 0;
            is_first_null && terms >= if array.data_type().is_temporal() { 2 } else { 3 }
                || is_last && terms >= 3 && above.first_time == Some(array.slice(row, 1))
        });
        is_labelled && sums.iter().any(|it| it.terms >= 2)
            || is_last && (is_no_chance || is_odd)
            || is_no_chance && is_odd
    }

    /// A row that is called a total or a mean, in a table of numbers where only its first row or a footer is.
    fn labelled_end(&self, values: &[ArrayRef], is_first: bool) -> Option<usize> {
        let has_numbers = self.0.iter().any(|it| it.terms >= 2);
        let count = values[0].len();
        let footer = count.saturating_sub((count / 2).clamp(1, LONGEST_FOOTER_ROWS))..count;
        let ends = [0..count.min(usize::from(is_first)), footer];
        let columns = values.iter().zip(&self.0);
        columns.filter(|(_, above)| has_numbers && !above.has_label).find_map(|(array, _)| {
            let texts = array.as_string_opt::<i32>()?;
            ends.iter().find_map(|end| {
                let row =
                    end.clone().find(|&row| texts.is_valid(row) && is_label(texts.value(row)))?;
                labelled_rows(array).all(|it| end.contains(&it)).then_some(row)
            })
        })
    }
}

/// The rows whose text may label a total.
fn labelled_rows(values: &dyn Array) -> impl Iterator<Item = usize> {
    let begins = |text: &str, stem: &str| {
        text.trim_start().get(..stem.len()).is_some_and(|it| it.eq_ignore_ascii_case(stem))
    };
    let ends = |text: &str, end: &str| {
        let last = text.len().checked_sub(end.len()).and_then(|start| text.get(start..));
        last.is_some_and(|it| it.eq_ignore_ascii_case(end))
    };
    let may_label = move |text: &str| {
        is_label(text)
            || LABEL_STEMS.iter().any(|it| begins(text, it))
            || LABEL_ENDS.iter().any(|it| ends(text.trim_end(), it))
    };
    let texts = values.as_string_opt::<i32>().into_iter().flatten().enumerate();
    texts.filter_map(move |(row, text)| text.is_some_and(may_label).then_some(row))
}

fn is_label(text: &str) -> bool {
    let words = text.trim().trim_end_matches(':');
    LABELS.iter().any(|label| label.eq_ignore_ascii_case(words))
}

fn significant_digits(value: f64) -> usize {
    format!("{value:e}").bytes().take_while(|&it| it != b'e').filter(u8::is_ascii_digit).count()
}
