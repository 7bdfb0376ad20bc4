//! A hash join that gives a row once for each of its matches.
//!
//! In a fragment it is a conjunct, [`Output::Pairs`]. The later conjuncts and the fragment's outputs are about
//! pairs, and read the side's half of each through [`Output::Paired`]. Pairs may be far more than either table's
//! rows, so they are handed on a batch at a time.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, AsArray, RecordBatch, UInt32Array},
    compute::{cast, filter_record_batch, take_arrays},
    datatypes::{DataType, Field, Schema, SchemaRef},
};
use datafusion::{
    common::tree_node::{Transformed, TransformedResult, TreeNode},
    logical_expr::{Expr, ident},
};
use tallyfold_model::Result;

use super::{
    Lookup, Output, failed,
    index::NONE,
    lookups_in,
    probe::{Probe, batch_of},
};
use crate::{Planner, Program, error_of, session::BATCH_ROWS, widest_bytes};

/// A batch of pairs takes about so much at most, unless it is a single one.
const BATCH_BYTES: usize = 4 << 20;

/// Is given the outputs of some pairs, and how many those are.
type Take<'a> = &'a mut dyn FnMut(Vec<ArrayRef>, usize) -> Result<()>;

/// All that a fragment does to its rows from its first such join on, or to the results of a window pass.
pub struct HashJoins {
    /// The positions of the input's columns that it must be given.
    pub reads: Vec<usize>,
    input: SchemaRef,
    steps: Vec<Step>,
    outputs: Program,
}

enum Step {
    Filter(Program),
    Join(Box<Join>),
}

struct Join {
    probe: Probe,
    keeps_unmatched: bool,
    /// The side's columns that each pair gains.
    columns: Vec<usize>,
    output: SchemaRef,
}

/// A filter's conjuncts that are about single rows, and those from its first [`HashJoins`] on.
pub fn split_at_pairs(filter: &[Expr]) -> (&[Expr], &[Expr]) {
    filter.split_at(filter.iter().position(makes_pairs).unwrap_or(filter.len()))
}

pub(crate) fn makes_pairs(conjunct: &Expr) -> bool {
    Lookup::of(conjunct).is_some_and(|(lookup, _)| matches!(lookup.output, Output::Pairs { .. }))
}

impl HashJoins {
    /// The conjuncts are applied in their order.
    pub fn compile(
        planner: &Planner,
        table: &Schema,
        conjuncts: &[Expr],
        outputs: &[Expr],
    ) -> Result<Self> {
        let all = || conjuncts.iter().chain(outputs);
        let named = Vec::from_iter(all().flat_map(Expr::column_refs));
        let is_read = |at: &usize| named.iter().any(|it| it.name == *table.field(*at).name());
        let reads = Vec::from_iter((0..table.fields().len()).filter(is_read));
        let mut fields =
            Vec::from_iter(reads.iter().map(|&at| table.field(at).clone().with_nullable(true)));
        let input = Arc::new(Schema::new(fields.clone()));
        let lookups = lookups_in(all()).into_iter().filter_map(Lookup::of);
        let wanted = Vec::from_iter(lookups.map(|(lookup, _)| lookup.output));

        let (mut schema, mut steps) = (input.clone(), Vec::new());
        for conjunct in over_pairs(conjuncts)? {
            let Some((
                lookup @ &Lookup { output: Output::Pairs { join, keeps_unmatched }, .. },
                arguments,
            )) = Lookup::of(&conjunct)
            else {
                steps.push(Step::Filter(planner.compile(&[conjunct], &schema)?));
                continue;
            };
            let probe = Probe::new(planner, lookup, planner.compile(arguments, &schema)?)?;
            let types = &lookup.side.types;
            let is_wanted = |&column: &usize| wanted.contains(&Output::Paired { join, column });
            let columns = Vec::from_iter((0..types.len()).filter(is_wanted));
            let field = |&at: &usize| Field::new(paired_name(join, at), types[at].clone(), true);
            fields.extend(columns.iter().map(field));
            schema = Arc::new(Schema::new(fields.clone()));
            let output = schema.clone();
            steps.push(Step::Join(Box::new(Join { probe, keeps_unmatched, columns, output })));
        }
        let outputs = planner.compile(&over_pairs(outputs)?, &schema)?;
        Ok(Self { reads, input, steps, outputs })
    }

    /// The types of its outputs.
    pub fn types(&self) -> &[DataType] {
        &self.outputs.types
    }

    /// Joins so many rows, of which it is given the columns that it [reads](Self::reads).
    pub fn apply(&self, columns: Vec<ArrayRef>, rows: usize, take: Take) -> Result<()> {
        self.apply_steps(&self.steps, &batch_of(&self.input, columns, rows)?, take)
    }

    #[recursive::recursive]
    fn apply_steps(&self, steps: &[Step], rows: &RecordBatch, take: Take) -> Result<()> {
        match steps.split_first() {
            _ if rows.num_rows() == 0 => Ok(()),
            None => take(self.outputs.evaluate(rows)?, rows.num_rows()),
            Some((Step::Filter(test), later)) => {
                // A bare NULL has a type of its own.
                let truths = cast(&test.evaluate(rows)?[0], &DataType::Boolean).map_err(failed)?;
                let passed = filter_record_batch(rows, truths.as_boolean()).map_err(failed)?;
                self.apply_steps(later, &passed, take)
            }
            Some((Step::Join(join), later)) => {
                join.apply(rows, |pairs| self.apply_steps(later, &pairs, take))
            }
        }
    }
}

impl Join {
    fn apply(
        &self,
        rows: &RecordBatch,
        mut take: impl FnMut(RecordBatch) -> Result<()>,
    ) -> Result<()> {
        let side = self.probe.side()?;
        let (arguments, heads) = self.probe.candidates(&side, rows)?;
        let own = rows.columns().iter().map(|column| widest_bytes(column));
        let gained = self.columns.iter().map(|&at| side.columns[at].widest_bytes);
        let most_pairs =
            (BATCH_BYTES / own.chain(gained).sum::<usize>().max(1)).clamp(1, BATCH_ROWS);
        let mut give = |own: Vec<u32>, others: &[u32]| {
            let own = UInt32Array::from(own);
            let mut columns = take_arrays(rows.columns(), &own, None).map_err(failed)?;
            for &at in &self.columns {
                columns.push(side.columns[at].take(others)?);
            }
            take(batch_of(&self.output, columns, own.len())?)
        };
        let mut are_matched = vec![false; heads.len()];
        self.probe.for_each_match(&side, (&arguments, &heads), most_pairs, |own, others| {
            own.iter().for_each(|&row| are_matched[row as usize] = true);
            give(own, &others)
        })?;
        if !self.keeps_unmatched {
            return Ok(());
        }
        let unmatched = (0..heads.len() as u32).filter(|&row| !are_matched[row as usize]);
        Vec::from_iter(unmatched)
            .chunks(most_pairs)
            .try_for_each(|own| give(own.to_vec(), &vec![NONE; own.len()]))
    }
}

fn paired_name(join: usize, column: usize) -> String {
    format!("\0join {join} column {column}")
}

/// Has some expressions read the sides' halves of a pair as columns.
fn over_pairs(exprs: &[Expr]) -> Result<Vec<Expr>> {
    let rewritten = exprs.iter().map(|expr| {
        expr.clone().transform_down(|node| {
            Ok(match Lookup::of(&node).map(|(lookup, _)| lookup.output) {
                Some(Output::Paired { join, column }) => {
                    Transformed::yes(ident(paired_name(join, column)))
                }
                _ => Transformed::no(node),
            })
        })
    });
    rewritten.map(|expr| expr.data().map_err(error_of)).collect()
}
