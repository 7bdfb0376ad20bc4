//! Cuts where rows leave their table one for one: all of them, the first few, or the first of each key.

use std::sync::Arc;

use arrow::compute::SortOptions;
use datafusion::{
    common::DFSchema,
    error::Result,
    logical_expr::{
        Expr, FetchType, Limit, LogicalPlan, LogicalPlanBuilder, SkipType,
        expr_rewriter::normalize_cols, lit,
    },
};

use super::{Cutter, Groups, Part, Rows, expressions::picked, position};
use crate::{
    RankFunction, Shape, Top,
    stream::{cut::stream_of, windows::Ranked},
    typing::{Typer, renamed},
};

/// The rows of a larger `LIMIT` are streamed, and not gathered in memory.
const MOST_GATHERED_ROWS: usize = 1 << 16;
/// A `LIMIT` that no table reaches.
const NO_LIMIT: usize = i64::MAX as usize;

impl Cutter {
    /// A slot for all the rows, or for those that `top` keeps. See [`stream_of`] for `rank`.
    pub(super) fn streamed(
        &mut self,
        mut rows: Rows,
        names: &DFSchema,
        top: Option<Top>,
        rank: Option<&Expr>,
    ) -> Result<LogicalPlan> {
        let (stream, columns) = stream_of(&mut rows, top, rank)?;
        let slot = self.slot(Shape::Stream(stream.into()), rows)?;
        let columns = normalize_cols(columns, &slot)?;
        renamed(columns, Arc::new(slot), names)
    }

    /// Has the gateway run a step on the streamed rows of its input.
    pub(super) fn over_stream(
        &mut self,
        step: &LogicalPlan,
        rows: Rows,
        top: Option<Top>,
    ) -> Result<Part> {
        let input = self.streamed(rows, step.inputs()[0].schema(), top, None)?;
        self.over_results(step.clone(), input, None)
    }

    /// As [`Self::streamed`]. The rows of a key are like a group, in that a later filter on the key
    /// can move into the fragment.
    pub(super) fn first_of_each_key(
        &mut self,
        rows: Rows,
        names: &DFSchema,
        top: Top,
        rank: Option<&Expr>,
    ) -> Result<(LogicalPlan, Option<Groups>)> {
        let is_key = |column: &Expr| rows.order[..top.keys].iter().any(|key| key.expr == *column);
        let groups = rows.windows.is_empty().then(|| Groups {
            fragment: self.fragments.len(),
            columns: rows.columns.iter().map(|it| is_key(it).then(|| it.clone())).collect(),
            trail: None,
            are_concealed: false,
        });
        Ok((self.streamed(rows, names, Some(top), rank)?, groups))
    }

    /// A filter that bounds a rank, as in `WHERE row_number <= 3`.
    pub(super) fn filter_on_rank(
        &mut self,
        filter: &LogicalPlan,
        ranked: Ranked,
        rows: Rows,
    ) -> Result<Part> {
        let Ranked { earlier, order, top, rank, is_whole_filter } = ranked;
        let rows = Rows { windows: earlier, order, ..rows };
        let (first, groups) = self.first_of_each_key(rows, filter.schema(), top, Some(&rank))?;
        match is_whole_filter {
            true => Ok(Part::Results(first, groups)),
            false => self.over_results(filter.clone(), first, groups),
        }
    }

    pub(super) fn first_rows(
        &mut self,
        step: &LogicalPlan,
        limit: &Limit,
        mut rows: Rows,
    ) -> Result<Part> {
        let (SkipType::Literal(skip), FetchType::Literal(Some(fetch))) =
            (limit.get_skip_type()?, limit.get_fetch_type()?)
        else {
            return self.over_stream(step, rows, None);
        };
        let needed = skip.saturating_add(fetch);
        if rows.are_read_whole && rows.order.is_empty() {
            // Only rows without an order end a scan once there are enough.
            rows.order.push(lit(true).sort(true, false));
        }
        if skip == 0 && fetch >= NO_LIMIT {
            return Ok(Part::Results(self.streamed(rows, step.schema(), None, None)?, None));
        } else if needed > MOST_GATHERED_ROWS || !rows.windows.is_empty() {
            let top = Top { keys: 0, limit: needed, ranking: RankFunction::RowNumber };
            let top = (!rows.order.is_empty() || !rows.windows.is_empty()).then_some(top);
            return self.over_stream(step, rows, top);
        }
        let stored = DFSchema::try_from(rows.table.spec.arrow_schema())?;
        let mut columns = Vec::new();
        let positions: Vec<_> =
            rows.columns.drain(..).map(|column| position(&mut columns, column)).collect();
        let mut order = Vec::new();
        for key in rows.order.drain(..) {
            let at = position(&mut columns, Typer::of(&stored).comparable(key.expr)?);
            order.push((at, SortOptions::new(!key.asc, key.nulls_first)));
        }
        if columns.is_empty() {
            columns.push(lit(true));
        }
        let shape = Shape::Rows { columns, order: order.clone(), limit: needed };
        let mut first = LogicalPlanBuilder::from(self.slot(shape, rows)?);
        if !order.is_empty() {
            let slot = first.schema().columns();
            let key = |(at, by): (usize, SortOptions)| {
                Expr::Column(slot[at].clone()).sort(!by.descending, by.nulls_first)
            };
            first = first.sort(order.into_iter().map(key).collect::<Vec<_>>())?;
        }
        let first = first.limit(skip, Some(fetch))?.build()?;
        Ok(Part::Results(picked(first, &positions, limit.input.schema())?, None))
    }
}
