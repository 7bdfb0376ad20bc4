//! A line of totals below a table, which fits its columns and would double their sums.
//!
//! In a small file a reading may be the sum of those above it by chance, as in 1, 2, 3. So a sum counts
//! only if it is too long or too exact for that, or if its row is labelled or lacks what the others have.

use anyhow::{Result, bail};
use arrow::{
    array::{Array, AsArray, RecordBatch},
    compute::cast,
    datatypes::{DataType, Float64Type},
};

use super::piece::Batch;

/// A text that begins with one of these words labels a total.
const LABELS: [&str; 12] = [
    "total", "totals", "totaal", "totale", "totalt", "subtotal", "grand", "sum", "summe", "summa",
    "somme", "gesamt",
];

/// So many of a batch's last rows are searched for such words, which then label no later total.
const LABELLED_ROWS: usize = 256;

/// What is known of each column from the rows so far.
#[derive(Default)]
pub struct Totals(Vec<Above>);

#[derive(Clone, Copy, Default)]
struct Above {
    sum: f64,
    /// The largest value, without its sign.
    largest: f64,
    /// How many values were not zero.
    terms: u64,
    has_null: bool,
    has_label: bool,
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

impl Totals {
    /// Takes a file's batches in their order. Fails at a total in one that is not saved yet.
    pub fn check(&mut self, batch: &Batch, is_saved: bool) -> Result<()> {
        match self.find(&batch.values)?.filter(|_| !is_saved) {
            Some(Sum { row, column, .. }) => bail!(
                "{} looks like a total: its {:?} is the sum of the rows above, and would double that. \
                 Say with --skip-last-lines how many lines stand below the table, or 0 if it is a row",
                batch.place_of(row as u64 + 1),
                batch.values.schema_ref().field(column).name()
            ),
            None => Ok(()),
        }
    }

    fn find(&mut self, values: &RecordBatch) -> Result<Option<Sum>> {
        self.0.resize(self.0.len().max(values.num_columns()), Above::default());
        let mut sums = Vec::new();
        for (column, (array, above)) in values.columns().iter().zip(&mut self.0).enumerate() {
            if array.data_type().is_numeric() {
                let numbers = cast(array, &DataType::Float64)?;
                for (row, value) in numbers.as_primitive::<Float64Type>().iter().enumerate() {
                    let Some(value) = value.filter(|it| it.is_finite()) else { continue };
                    // Where signs are mixed a total need not be the largest, but many rows are sums by chance.
                    if value.abs() >= above.largest || row + 1 == array.len() {
                        let (error, terms) = (((above.sum - value) / value).abs(), above.terms);
                        let is_largest = value.abs() > above.largest;
                        let sum = Sum { row, column, value, terms, error, is_largest };
                        sums.extend((error <= 0.01).then_some(sum));
                        above.largest = above.largest.max(value.abs());
                    }
                    above.sum += value;
                    above.terms += u64::from(value != 0.0);
                }
            }
        }
        sums.sort_by_key(|sum| sum.row);
        let rows = sums.chunk_by(|one, next| one.row == next.row);
        let total = rows.filter(|it| self.is_total(values, it)).map(|it| it[0].row).next();
        for (array, above) in values.columns().iter().zip(&mut self.0) {
            above.has_null |= array.null_count() > 0;
            let last = array
                .slice(array.len().saturating_sub(LABELLED_ROWS), array.len().min(LABELLED_ROWS));
            above.has_label |= first_label(&last).is_some();
        }
        Ok(sums.into_iter().find(|sum| Some(sum.row) == total))
    }

    /// Whether the row that has these sums is no reading.
    fn is_total(&self, values: &RecordBatch, sums: &[Sum]) -> bool {
        let row = sums[0].row;
        // In a column of registers or tariffs, earlier rows have such a word too.
        let mut columns = values.columns().iter().zip(&self.0);
        let is_labelled =
            columns.any(|(it, above)| !above.has_label && first_label(it) == Some(row));
        let is_last = row + 1 == values.num_rows();
        // Rounded values need not add up to their rounded total, but only a long sum is trusted so far.
        let tolerance = |it: &Sum| if it.terms >= 12 && it.is_largest { 1e-3 } else { 1e-9 };
        let exact = || sums.iter().filter(|it| it.error <= tolerance(it));
        let terms = exact().map(|it| it.terms).max().unwrap_or(0);
        let long = || exact().filter(|it| it.terms >= 3);
        let is_no_chance = long().filter(|it| it.is_largest).map(|it| it.terms).sum::<u64>() >= 6
            || long().any(|it| significant_digits(it.value) >= 4);
        // The label of a line of totals would stand to the left of its sums.
        let left = values.columns().iter().zip(&self.0).take(sums[sums.len() - 1].column);
        let mut lacking = left.filter(|(array, above)| {
            !above.has_null && array.is_null(row) && array.slice(0, row).null_count() == 0
        });
        let lacks_label =
            lacking.any(|(it, _)| terms >= if it.data_type().is_temporal() { 2 } else { 3 });
        is_labelled && (is_last || sums.iter().any(|it| it.terms >= 2))
            || is_last && (is_no_chance || lacks_label)
            || is_no_chance && lacks_label
    }
}

fn first_label(values: &dyn Array) -> Option<usize> {
    values.as_string_opt::<i32>()?.iter().position(|text| text.is_some_and(is_label))
}

fn is_label(text: &str) -> bool {
    let word = text.trim_start().split(|it: char| !it.is_alphabetic()).next().unwrap_or_default();
    LABELS.iter().any(|label| label.eq_ignore_ascii_case(word))
}

fn significant_digits(value: f64) -> usize {
    format!("{value:e}").bytes().take_while(|&it| it != b'e').filter(u8::is_ascii_digit).count()
}
