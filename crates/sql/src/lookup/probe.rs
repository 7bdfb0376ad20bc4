//! Evaluates the lookups in a program's expressions, before the rest of them.
//!
//! Each lookup's result becomes one more column of the batch. So what is left may run in a sandbox,
//! which has no small sides.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, BooleanArray, RecordBatch, RecordBatchOptions, UInt32Array},
    buffer::BooleanBuffer,
    compute::{take, take_arrays},
    datatypes::{Field, Schema, SchemaRef},
};
use datafusion::{
    common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion},
    logical_expr::{Expr, ident},
};
use tallyfold_host::job;
use tallyfold_model::{Code, Error, Result};

use super::{
    Lookup, Output, SideName, SideStore, SideVersion, SmallSide,
    distinct::{Numbered, Numbering},
    failed,
    index::NONE,
    ranges::Bounds,
    several_matches,
};
use crate::{Planner, Program, cut::position, error_of, program::abandoned, session::BATCH_ROWS};

/// Testing a row against so many candidates costs more than finding the rows that are like it.
const LONG_CHAIN: usize = 4;

/// The lookups of one program.
pub(crate) struct Probes {
    probes: Vec<Probe>,
    /// The program's input, and then a column for each probe.
    pub(crate) schema: SchemaRef,
}

pub(super) struct Probe {
    sides: Arc<SideStore>,
    version: SideVersion,
    lookup: Lookup,
    arguments: Program,
    residual: Option<Residual>,
}

struct Residual {
    test: Program,
    bounds: Option<Bounds>,
    /// The positions that it reads among the arguments and the side's columns.
    reads: Vec<usize>,
    schema: SchemaRef,
}

pub(super) fn batch_of(
    schema: &SchemaRef,
    columns: Vec<ArrayRef>,
    rows: usize,
) -> Result<RecordBatch> {
    let options = RecordBatchOptions::new().with_row_count(Some(rows));
    RecordBatch::try_new_with_options(schema.clone(), columns, &options).map_err(failed)
}

impl Probes {
    /// Takes the lookups out of some expressions, and leaves columns of [`Self::schema`] there.
    pub(crate) fn extract(
        planner: &Planner,
        exprs: &mut [Expr],
        input: &SchemaRef,
    ) -> Result<Option<Self>> {
        let name = |at: usize| format!("\0lookup {at}");
        let mut calls = Vec::new();
        for expr in exprs {
            let rest = std::mem::take(expr).transform_down(|node| {
                Ok(match Lookup::of(&node) {
                    Some(_) => Transformed::new(
                        ident(name(position(&mut calls, node))),
                        true,
                        TreeNodeRecursion::Jump,
                    ),
                    None => Transformed::no(node),
                })
            });
            *expr = rest.data().map_err(error_of)?;
        }
        if calls.is_empty() {
            return Ok(None);
        }
        let mut fields =
            Vec::from_iter(input.fields().iter().map(|it| (**it).clone().with_nullable(true)));
        let mut probes = Vec::new();
        for (lookup, arguments) in calls.iter().filter_map(Lookup::of) {
            fields.push(Field::new(name(probes.len()), lookup.result_type(), true));
            probes.push(Probe::new(planner, lookup, planner.compile(arguments, input)?)?);
        }
        Ok(Some(Self { probes, schema: Arc::new(Schema::new(fields)) }))
    }

    /// The batch with a column for each lookup.
    pub(crate) fn joined(&self, rows: &RecordBatch) -> Result<RecordBatch> {
        let mut columns = rows.columns().to_vec();
        for probe in &self.probes {
            let (side, matches) = probe.matches(rows)?;
            columns.push(probe.output(&side, &matches)?);
        }
        batch_of(&self.schema, columns, rows.num_rows())
    }

    /// The result of the first lookup, with a code for each row if it comes as a dictionary.
    pub(crate) fn first_coded(&self, rows: &RecordBatch) -> Result<(ArrayRef, Option<Vec<u32>>)> {
        let probe = &self.probes[0];
        let (side, matches) = probe.matches(rows)?;
        if let Output::Column(column) = probe.lookup.output
            && let Some((values, codes)) = side.columns[column].take_coded(&matches)
        {
            return Ok((values, Some(codes)));
        }
        Ok((probe.output(&side, &matches)?, None))
    }
}

impl Probe {
    pub(super) fn new(planner: &Planner, lookup: &Lookup, arguments: Program) -> Result<Self> {
        let SideName::Known(version) = lookup.side.name else { return Err(Error::met_a_bug()) };
        let pair = lookup.pair_schema(&arguments.types);
        let residual = lookup.residual.as_ref().map(|test| -> Result<_> {
            let read = test.column_refs();
            let is_read =
                |at: &usize| read.iter().any(|column| column.name == *pair.field(*at).name());
            let reads = Vec::from_iter((0..pair.fields().len()).filter(is_read));
            let schema = Arc::new(pair.project(&reads).map_err(failed)?);
            Ok(Residual {
                test: planner.compile(std::slice::from_ref(test), &schema)?,
                bounds: Bounds::of(test, &pair, arguments.types.len()),
                reads,
                schema,
            })
        });
        let residual = residual.transpose()?;
        Ok(Self {
            sides: planner.sides().clone(),
            version,
            lookup: lookup.clone(),
            arguments,
            residual,
        })
    }

    pub(super) fn side(&self) -> Result<Arc<SmallSide>> {
        let side = self.sides.get(self.version);
        let side =
            side.ok_or_else(|| Error::unavailable("a node has dropped a join's small side"))?;
        let types = side.columns.iter().map(|column| column.data_type());
        if side.keys().len() != self.lookup.keys || !types.eq(self.lookup.side.types.iter()) {
            return Err(Error::corrupt("a lookup does not fit its side"));
        }
        Ok(side)
    }

    /// The arguments of some rows, and for each the first of the side's rows that has its keys.
    pub(super) fn candidates(
        &self,
        side: &SmallSide,
        rows: &RecordBatch,
    ) -> Result<(Vec<ArrayRef>, Vec<u32>)> {
        let arguments = self.arguments.evaluate(rows)?;
        let heads = side.heads(&arguments[..self.lookup.keys], rows.num_rows())?;
        Ok((arguments, heads))
    }

    /// The side, and for each row one of its matches there, or [`NONE`].
    fn matches(&self, rows: &RecordBatch) -> Result<(Arc<SmallSide>, Vec<u32>)> {
        if self.lookup.output.join().is_some() {
            let message = "a join of many rows to many is not supported in this place";
            return Err(Error::new(Code::Unsupported, message));
        }
        let side = self.side()?;
        let (arguments, heads) = self.candidates(&side, rows)?;
        let matches = match &self.residual {
            Some(_) if side.index.mean_chain() >= LONG_CHAIN => {
                self.once_for_each_value(&side, &arguments, heads)?
            }
            Some(_) => self.tested(&side, &arguments, &heads)?,
            None => {
                let has_more = |&head: &u32| side.index.next(head) != NONE;
                if self.needs_one() && side.has_duplicates() && heads.iter().any(has_more) {
                    return Err(several_matches());
                }
                heads
            }
        };
        Ok((side, matches))
    }

    fn needs_one(&self) -> bool {
        self.lookup.output != Output::Exists
    }

    /// Where a row has many candidates, rows with the same arguments share the work of testing them.
    fn once_for_each_value(
        &self,
        side: &SmallSide,
        arguments: &[ArrayRef],
        heads: Vec<u32>,
    ) -> Result<Vec<u32>> {
        // The head of its chain stands for a row's keys.
        let mut columns = arguments[self.lookup.keys..].to_vec();
        columns.push(Arc::new(UInt32Array::from(heads.clone())));
        let mut numbering = Numbering::new(columns.iter().map(|it| it.data_type().clone()))?;
        let Numbered { numbers, new_rows } = numbering.number(&columns)?;
        let heads = Vec::from_iter(new_rows.iter().map(|&row| heads[row as usize]));
        let arguments =
            take_arrays(arguments, &UInt32Array::from(new_rows), None).map_err(failed)?;
        let matches = self.tested(side, &arguments, &heads)?;
        Ok(numbers.into_iter().map(|number| matches[number as usize]).collect())
    }

    /// For each row, a candidate that passes the residual.
    fn tested(&self, side: &SmallSide, arguments: &[ArrayRef], heads: &[u32]) -> Result<Vec<u32>> {
        let mut matches = vec![NONE; heads.len()];
        self.for_each_match(side, (arguments, heads), BATCH_ROWS, |rows, others| {
            for (row, other) in rows.into_iter().zip(others) {
                if std::mem::replace(&mut matches[row as usize], other) != NONE && self.needs_one()
                {
                    return Err(several_matches());
                }
            }
            Ok(())
        })?;
        Ok(matches)
    }

    /// Tests each row against its candidates, so many pairs at a time. `found` is given the
    /// positions of those that match: among the rows, and in the side.
    pub(super) fn for_each_match(
        &self,
        side: &SmallSide,
        (arguments, heads): (&[ArrayRef], &[u32]),
        most_pairs: usize,
        mut found: impl FnMut(Vec<u32>, Vec<u32>) -> Result<()>,
    ) -> Result<()> {
        let bounds =
            self.residual.as_ref().and_then(|it| it.bounds).filter(|_| side.has_duplicates());
        let ranges = bounds.map(|it| side.ranges(it.edges())).transpose()?;
        let ranges = ranges.filter(|it| !it.is_empty()).zip(bounds);
        let search = ranges.map(|(index, it)| it.sought(arguments).map(|sought| (index, sought)));
        let search = search.transpose()?;
        let mut pairs = (0..).zip(heads).flat_map(|(row, &head)| {
            let (head, searched) =
                match search.as_ref().map(|(index, it)| (index, it[row as usize])) {
                    Some((_, None)) => (NONE, None),
                    Some((index, Some(limits))) => (head, index.search(head, limits)),
                    None => (head, None),
                };
            let chain = side.index.chain(if searched.is_some() { NONE } else { head });
            searched.into_iter().flatten().chain(chain).map(move |other| (row, other))
        });
        loop {
            let (rows, others): (Vec<u32>, Vec<u32>) = pairs.by_ref().take(most_pairs).unzip();
            if rows.is_empty() {
                return Ok(());
            } else if job::is_abandoned() {
                return Err(abandoned());
            }
            let Some(residual) = &self.residual else {
                found(rows, others)?;
                continue;
            };
            let rows = UInt32Array::from(rows);
            let columns = residual.reads.iter().map(|&at| match arguments.get(at) {
                Some(argument) => take(argument, &rows, None).map_err(failed),
                None => side.columns[at - arguments.len()].take(&others),
            });
            let batch = batch_of(&residual.schema, columns.collect::<Result<_>>()?, rows.len())?;
            let truths = residual.test.evaluate(&batch)?.remove(0);
            let truths = truths
                .as_boolean_opt()
                .ok_or_else(|| Error::corrupt("a join's condition is no boolean"))?;
            let passed = truths.values().set_indices().filter(|&pair| truths.is_valid(pair));
            let (rows, others) = passed.map(|pair| (rows.value(pair), others[pair])).unzip();
            found(rows, others)?;
        }
    }

    fn output(&self, side: &SmallSide, matches: &[u32]) -> Result<ArrayRef> {
        let truths = match self.lookup.output {
            Output::Column(column) => return side.columns[column].take(matches),
            Output::AtMostOne => BooleanBuffer::new_set(matches.len()),
            _ => BooleanBuffer::collect_bool(matches.len(), |row| matches[row] != NONE),
        };
        Ok(Arc::new(BooleanArray::new(truths, None)))
    }
}
