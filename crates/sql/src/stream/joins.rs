//! What a join needs to know of windows: when it follows them, and when its side is made by them.

use arrow::datatypes::Schema;
use bytes::Bytes;
use datafusion::{
    common::ScalarValue,
    logical_expr::{Expr, lit},
};
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::Result;

use super::{RowStream, WindowPass, types_of, windows::column, wire};
use crate::{error_of, lookup::lookups_in};

impl WindowPass {
    /// The steps that follow its functions.
    pub(crate) fn later_expressions(&self) -> impl Iterator<Item = &Expr> {
        let arguments = self.measures.iter().flatten().map(|measure| &measure.argument);
        self.filter.iter().chain(&self.outputs).chain(arguments)
    }

    /// If it joins its rows to others: a pass that only adds the functions' results. A sandbox has no sides, so the
    /// node does the rest.
    pub fn before_joins(&self, input: &Schema) -> Option<Self> {
        (!lookups_in(self.later_expressions()).is_empty()).then(|| self.only_functions(input))
    }

    /// A pass that only adds the functions' results to its input.
    pub fn only_functions(&self, input: &Schema) -> Self {
        Self {
            outputs: (0..input.fields().len() + self.calls.len()).map(column).collect(),
            filter: Vec::new(),
            measures: None,
            ..self.clone()
        }
    }
}

impl RowStream {
    /// The position in `columns` of what an expression of this pass hands on unchanged, if it does.
    pub(crate) fn source_of(&self, pass: usize, expr: &Expr) -> Option<usize> {
        let is_it = |&at: &usize| column(at) == *expr;
        let Some(earlier) = pass.checked_sub(1) else { return (0..self.columns.len()).find(is_it) };
        let outputs = &self.passes[earlier].outputs;
        self.source_of(earlier, &outputs[(0..outputs.len()).find(is_it)?])
    }

    /// A side that has some columns of this stream, as plain rows that begin with its first key, and as the windows
    /// to run on those. `None` unless a key's rows are all that its results depend on.
    pub fn as_side(&self, picks: &[usize], table: &Schema) -> Result<Option<(Self, Option<Self>)>> {
        let plain = |columns| Self {
            columns,
            passes: Vec::new(),
            partition_columns: Vec::new(),
            order: Vec::new(),
            top: None,
        };
        let picked = |all: &[Expr]| Vec::from_iter(picks.iter().map(|&at| all[at].clone()));
        let (mut windows, last) = (self.clone(), self.passes.len().saturating_sub(1));
        let pass = match windows.passes.last_mut() {
            _ if self.top.is_some() => return Ok(None),
            None => return Ok(Some((plain(picked(&self.columns)), None))),
            Some(pass) if pass.measures.is_some() => return Ok(None),
            Some(pass) => pass,
        };
        pass.outputs = picked(&pass.outputs);
        let key = self.source_of(last, &pass.outputs[0]);
        let Some(key) = key.filter(|it| self.partition_columns.contains(it)) else {
            return Ok(None);
        };
        let mut columns = self.columns.clone();
        columns.swap(0, key);
        let types = types_of(&self.columns, table)?;
        let nulls = types.iter().map(|it| ScalarValue::try_from(it).map(lit).map_err(error_of));
        let windows = Self {
            partition_columns: vec![key],
            passes: windows.passes,
            ..plain(nulls.collect::<Result<_>>()?)
        };
        Ok(Some((plain(columns), Some(windows))))
    }

    /// The windows of [a side](Self::as_side) as they travel. Their `columns` only name types, and their one
    /// partition column has changed places with the first in the plain rows.
    pub fn encode_windows(&self) -> Result<Bytes> {
        let mut out = Writer::new();
        wire::encode(self, &Schema::empty(), &mut out).map(|()| out.into_bytes().into())
    }

    /// The inverse of [`Self::encode_windows`].
    pub fn decode_windows(bytes: &[u8]) -> Result<Self> {
        let windows = wire::decode(&mut Reader::new(bytes), &Schema::empty().into())?;
        let is_whole = windows.partition_columns.len() == 1 && !windows.passes.is_empty();
        is_whole.then_some(windows).ok_or_else(crate::wire::malformed)
    }
}
