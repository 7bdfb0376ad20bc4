//! A scalar expression, and its values in dictionary form.

use std::{fmt, ops::Range, slice, sync::Arc};

use arrow::{
    array::{Array, ArrayRef, AsArray, UInt32Array},
    compute::take,
    datatypes::DataType,
    row::{RowConverter, SortField},
};
use hashbrown::HashMap;
use tallyfold_model::{Code, Error, Result};

use super::{Buckets, composite::Composite};
use crate::{
    block::Level,
    is_uniform,
    lazy::Rows,
    unpacked::{Dictionary, Unpacked},
};

/// A long value that many rows share takes little space until it is written out for each. One array
/// of such repeats may take so much, and a piece so much.
const MOST_REPEATED_BYTES: usize = 128 << 20;
const PIECE_BYTES: usize = 4 << 20;

/// Given columns and their length, computes so many values.
pub(super) type Function = dyn Fn(Vec<ArrayRef>, usize) -> Result<Evaluated> + Send + Sync;

/// A value that is computed from some columns of a row.
///
/// It may be tried on values that no wanted row has. An error counts only if a wanted row causes it.
#[derive(Clone)]
pub struct Expression {
    columns: Vec<usize>,
    /// `None` for a column as it is.
    function: Option<Arc<Function>>,
    /// Whether equal inputs may give different values, as they do with `random()`.
    pub(super) is_volatile: bool,
    /// If it has one column: the ranges of that column's integers within which it has one value.
    pub(super) buckets: Option<Buckets>,
    /// The same function, if it can be computed from parts.
    pub(super) composite: Option<Arc<Composite>>,
    affine_in: Vec<usize>,
    shared_bytes: Option<Arc<dyn Fn() -> usize + Send + Sync>>,
}

impl fmt::Debug for Expression {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "an expression of columns {:?}", self.columns)
    }
}

/// One of an expression's columns.
pub(super) struct Operand<'a> {
    pub values: &'a Unpacked,
    pub is_constant: bool,
}

impl Expression {
    /// The column at this position of the table.
    pub fn column(column: usize) -> Self {
        Self::of(vec![column], None)
    }

    fn of(columns: Vec<usize>, function: Option<Arc<Function>>) -> Self {
        Self {
            columns,
            function,
            is_volatile: false,
            buckets: None,
            composite: None,
            affine_in: Vec::new(),
            shared_bytes: None,
        }
    }

    /// A function of the columns at these positions of the table.
    pub fn new(
        columns: Vec<usize>,
        function: impl Fn(Vec<ArrayRef>, usize) -> Result<ArrayRef> + Send + Sync + 'static,
    ) -> Self {
        Self::coded(columns, move |columns, count| {
            Ok(Evaluated { values: function(columns, count)?, codes: Codes::Own, count })
        })
    }

    /// The same for a function that may give its values as a dictionary.
    pub fn coded(
        columns: Vec<usize>,
        function: impl Fn(Vec<ArrayRef>, usize) -> Result<Evaluated> + Send + Sync + 'static,
    ) -> Self {
        Self::of(columns, Some(Arc::new(function)))
    }

    /// The same expression, which is also this function of some others. None of those is volatile.
    pub fn composed(
        self,
        parts: Vec<Self>,
        function: impl Fn(Vec<ArrayRef>, usize) -> Result<Evaluated> + Send + Sync + 'static,
    ) -> Self {
        let composite = Composite { parts, function: Arc::new(function) };
        Self { composite: Some(Arc::new(composite)), ..self }
    }

    /// An expression that replaces each of its values by another.
    pub fn mapped(
        &self,
        map: impl Fn(&ArrayRef) -> Result<ArrayRef> + Clone + Send + Sync + 'static,
    ) -> Self {
        let after = |first: Arc<Function>| -> Arc<Function> {
            let map = map.clone();
            Arc::new(move |columns, count| {
                let evaluated = first(columns, count)?.without_unused()?;
                Ok(Evaluated { values: map(&evaluated.values)?, ..evaluated })
            })
        };
        let whole = self.clone();
        let function = after(Arc::new(move |columns, count| whole.apply_coded(columns, count)));
        let composite = self.composite.as_ref().map(|it| {
            Arc::new(Composite { parts: it.parts.clone(), function: after(it.function.clone()) })
        });
        Self { function: Some(function), composite, affine_in: Vec::new(), ..self.clone() }
    }

    /// The same expression, which is known to be a·x + b in each of these columns, as is each of its steps.
    /// Whether it is NULL may depend on its other columns and on whether x is, and on nothing else.
    pub fn affine_in(self, columns: Vec<usize>) -> Self {
        Self { affine_in: columns, ..self }
    }

    /// The same expression, computed anew for each row.
    pub fn volatile(self) -> Self {
        Self { is_volatile: true, ..self }
    }

    /// The same expression of one column, which is known to have one value within each bucket.
    pub fn constant_within(self, buckets: Buckets) -> Self {
        assert!(self.columns.len() == 1 && !self.is_volatile, "{self:?} cannot have buckets");
        Self { buckets: Some(buckets), ..self }
    }

    /// The same expression, which writes out for each row values that no column of the table has.
    /// `most_bytes` says how long they may be together.
    pub fn repeating(self, most_bytes: impl Fn() -> usize + Send + Sync + 'static) -> Self {
        Self { shared_bytes: Some(Arc::new(most_bytes)), ..self }
    }

    /// The most that it [repeats](Self::repeating) for one row. Slices are sized by this.
    pub fn shared_bytes(&self) -> usize {
        self.shared_bytes.as_ref().map_or(0, |most_bytes| most_bytes())
    }

    /// The positions of the columns that it reads.
    pub fn columns(&self) -> &[usize] {
        &self.columns
    }

    /// The position of the column that it is, if it does nothing to it.
    pub fn as_column(&self) -> Option<usize> {
        self.function.is_none().then(|| self.columns[0])
    }

    /// Computes it from its columns.
    pub fn apply(&self, columns: Vec<ArrayRef>, count: usize) -> Result<ArrayRef> {
        self.apply_coded(columns, count)?.into_array()
    }

    fn apply_coded(&self, mut columns: Vec<ArrayRef>, count: usize) -> Result<Evaluated> {
        let Some(function) = &self.function else {
            return Ok(Evaluated { values: columns.remove(0), codes: Codes::Own, count });
        };
        let evaluated = function(columns, count)?;
        let is_short = matches!(evaluated.codes, Codes::Own) && evaluated.values.len() != count;
        assert!(!is_short, "an expression gives one value for each row");
        Ok(evaluated)
    }

    /// Whether the two are copies of one expression.
    pub(super) fn is(&self, other: &Self) -> bool {
        let address = |it: &Self| it.function.as_ref().map(|it| Arc::as_ptr(it).addr());
        address(self) == address(other) && self.columns == other.columns
    }

    /// A column that it is [affine in](Self::affine_in), if each part either is coarse or reads only that.
    pub(super) fn affine_column(&self, is_coarse: impl Fn(&Self) -> bool) -> Option<usize> {
        self.affine_in.iter().copied().find(|&column| self.varies_only_by(column, &is_coarse))
    }

    fn varies_only_by(&self, column: usize, is_coarse: &impl Fn(&Self) -> bool) -> bool {
        let is_fit = |part: &Self| part.varies_only_by(column, is_coarse);
        is_coarse(self)
            || self.columns == [column]
            || self.composite.as_ref().is_some_and(|it| it.parts.iter().all(is_fit))
    }

    pub(super) fn level(&self, levels: &[Level]) -> Level {
        let least = if self.is_volatile { Level::Row } else { Level::Constant };
        self.columns.iter().fold(least, |level, &column| level.with(levels[column]))
    }

    /// Its values for `count` picks from its operands.
    pub(super) fn evaluate(
        &self,
        operands: &[Operand],
        picks: Rows,
        count: usize,
    ) -> Result<Evaluated> {
        let apply_coded = |varying: Vec<ArrayRef>, count: usize| {
            let mut varying = varying.into_iter();
            let columns = operands.iter().map(|operand| match operand.is_constant {
                true => operand.values.pick(Some(&vec![0; count])),
                false => Ok(varying.next().expect("each varying operand has been given")),
            });
            self.apply_coded(columns.collect::<Result<_>>()?, count)
        };
        let apply = |varying, count| apply_coded(varying, count)?.into_array();
        let varying = operands.iter().filter(|operand| !operand.is_constant);
        let varying: Vec<&Unpacked> = varying.map(|operand| operand.values).collect();
        let columns = match varying[..] {
            [] if count > 0 && !self.is_volatile => {
                return Ok(Evaluated { values: apply(Vec::new(), 1)?, codes: Codes::Same, count });
            }
            [only] if count > 0 && !self.is_volatile => {
                let by_codes = |(domain, codes): Dictionary| {
                    let values = apply(vec![domain.clone()], domain.len()).ok()?;
                    Some(Evaluated { values, codes: Codes::Each(codes), count })
                };
                if let Some(evaluated) = only.stored_dictionary(picks, count)?.and_then(by_codes) {
                    return Ok(evaluated);
                }
                let gathered = (picks.is_some() || !only.is_plain()).then(|| only.gather(picks));
                let gathered = gathered.transpose()?;
                let found = gathered.as_ref().unwrap_or(only).found_dictionary(self.buckets)?;
                if let Some(evaluated) = found.and_then(by_codes) {
                    return Ok(evaluated);
                }
                vec![gathered.map_or_else(|| only.pick(None), Unpacked::whole)?]
            }
            _ => varying.iter().map(|column| column.pick(picks)).collect::<Result<_>>()?,
        };
        apply_coded(columns, count)
    }
}

/// Where each entry or row finds its value.
#[derive(Clone, Debug)]
pub enum Codes {
    /// All have the only value.
    Same,
    /// Each has the value at its own position.
    Own,
    /// Each has the value at the position that is listed for it.
    Each(Vec<u32>),
}

/// An expression's value for each of some entries or rows. `values` may have repeats, and unused values.
#[derive(Clone, Debug)]
pub struct Evaluated {
    /// The dictionary.
    pub values: ArrayRef,
    /// The position in it for each entry or row.
    pub codes: Codes,
    /// How many entries or rows there are.
    pub count: usize,
}

impl Evaluated {
    /// The position of one entry's value.
    #[inline]
    pub fn code(&self, entry: usize) -> u32 {
        match &self.codes {
            Codes::Same => 0,
            Codes::Own => entry as u32,
            Codes::Each(codes) => codes[entry],
        }
    }

    /// The values of some entries, each as often as it is named.
    pub fn pick(&self, entries: &[u32]) -> Self {
        let codes = match &self.codes {
            Codes::Same => Codes::Same,
            Codes::Own => Codes::Each(entries.to_vec()),
            Codes::Each(codes) => {
                Codes::Each(entries.iter().map(|&at| codes[at as usize]).collect())
            }
        };
        Self { values: self.values.clone(), codes, count: entries.len() }
    }

    /// The same without the values that no entry has.
    pub fn without_unused(self) -> Result<Self> {
        let Codes::Each(mut codes) = self.codes else { return Ok(self) };
        let mut new_codes = vec![u32::MAX; self.values.len()];
        let mut used = Vec::new();
        for code in &mut codes {
            let new_code = &mut new_codes[*code as usize];
            if *new_code == u32::MAX {
                *new_code = used.len() as u32;
                used.push(*code);
            }
            *code = *new_code;
        }
        Ok(Self {
            values: taken(&self.values, used)?,
            codes: Codes::Each(codes),
            count: self.count,
        })
    }

    /// The same with one code for each distinct value, unless its type has no order.
    pub(super) fn without_repeats(&self) -> Option<Self> {
        if self.values.len() == 1 || is_uniform(&self.values) {
            return Some(Self { values: self.values.slice(0, 1), codes: Codes::Same, ..*self });
        }
        let converter = RowConverter::new(vec![SortField::new(self.values.data_type().clone())]);
        let rows = converter.ok()?.convert_columns(slice::from_ref(&self.values)).ok()?;
        let mut firsts = HashMap::new();
        let first_of =
            Vec::from_iter(rows.iter().zip(0..).map(|(row, at)| *firsts.entry(row).or_insert(at)));
        let codes = (0..self.count).map(|entry| first_of[self.code(entry) as usize]).collect();
        Self { values: self.values.clone(), codes: Codes::Each(codes), ..*self }
            .without_unused()
            .ok()
    }

    /// How many entries' values may be written out at once, if that is not all of them.
    fn entries_within(&self, most_bytes: usize) -> Option<usize> {
        if matches!(self.codes, Codes::Own) || self.values.data_type().is_primitive() {
            return None;
        }
        let widest = match self.values.as_string_opt::<i32>() {
            Some(texts) => texts.offsets().lengths().max()?,
            None => (0..self.values.len()).map(|at| bytes_of(&self.values, at..at + 1)).max()?,
        };
        Some((most_bytes / widest.max(1)).max(1)).filter(|&entries| entries < self.count)
    }

    /// Whether it had better be taken in [pieces](Self::pieces).
    pub fn is_bulky(&self) -> bool {
        self.entries_within(PIECE_BYTES).is_some()
    }

    /// One value for each entry, a few MiB at a time, with the positions of those entries.
    pub fn pieces(&self) -> impl Iterator<Item = (Range<usize>, Result<ArrayRef>)> {
        let length = self.entries_within(PIECE_BYTES).unwrap_or(self.count.max(1));
        (0..self.count).step_by(length).map(move |start| {
            let entries = start..self.count.min(start + length);
            (entries.clone(), taken(&self.values, entries.map(|entry| self.code(entry)).collect()))
        })
    }

    /// One value for each entry, unless that would repeat too much.
    pub fn into_array(self) -> Result<ArrayRef> {
        let codes = (0..self.count).map(|entry| self.code(entry) as usize);
        if self.entries_within(MOST_REPEATED_BYTES).is_some()
            && codes.map(|at| bytes_of(&self.values, at..at + 1)).sum::<usize>()
                > MOST_REPEATED_BYTES
        {
            return Err(Error::new(
                Code::TooLarge,
                "a value that many rows share is too long to repeat",
            ));
        }
        match self.codes {
            Codes::Same => taken(&self.values, vec![0; self.count]),
            Codes::Own => Ok(self.values),
            Codes::Each(codes) => taken(&self.values, codes),
        }
    }
}

/// About what some of the values take.
fn bytes_of(values: &dyn Array, rows: Range<usize>) -> usize {
    let span = |offsets: &[i32]| offsets[rows.start] as usize..offsets[rows.end] as usize;
    match values.data_type() {
        DataType::Utf8 => span(values.as_string::<i32>().offsets()).len(),
        DataType::Binary => span(values.as_binary::<i32>().offsets()).len(),
        DataType::List(_) => {
            let lists = values.as_list::<i32>();
            bytes_of(lists.values(), span(lists.offsets()))
        }
        DataType::Struct(_) => {
            values.as_struct().columns().iter().map(|field| bytes_of(field, rows.clone())).sum()
        }
        other => rows.len() * other.primitive_width().unwrap_or(1),
    }
}

fn taken(values: &ArrayRef, positions: Vec<u32>) -> Result<ArrayRef> {
    take(values, &UInt32Array::from(positions), None)
        .map_err(|error| Error::new(Code::TooLarge, error.to_string()))
}
