//! A fragment, compiled: what every node of the tree derives from the same few bytes.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use tallyfold_model::{Result, Table};
use tallyfold_sql::{Fragment, Planner, Shape};

use crate::{
    fold::{CellTypes, Grouping, RowLimit, Selection},
    region::Region,
};

/// The part of a question that runs where the rows are.
pub struct Plan {
    pub table: Arc<Table>,
    pub fragment: Fragment,
    /// The fragment as it travels.
    pub encoded: Bytes,
    /// No row outside it passes the filter.
    pub region: Region,
    /// From a table's rows to the input of `target`.
    pub selection: Selection,
    pub target: Target,
    /// The shape of the finished result.
    pub output: SchemaRef,
}

/// What rows are folded into.
pub enum Target {
    Groups(Grouping, CellTypes),
    Rows(RowLimit),
}

impl Plan {
    pub fn compile(planner: &Planner, table: Arc<Table>, fragment: Fragment) -> Result<Self> {
        let schema = table.spec.arrow_schema();
        let output = fragment.output_schema(&table)?;
        let select =
            |outputs: &[_]| Selection::compile(planner, &schema, &fragment.filter, outputs);
        let (selection, target) = match &fragment.shape {
            Shape::Groups { keys, measures } => {
                let grouping = Grouping::new(keys, measures);
                let selection = select(&grouping.inputs())?;
                let types = grouping.cell_types(&selection.types);
                (selection, Target::Groups(grouping, types))
            }
            Shape::Rows { columns, order, limit } => {
                let wanted =
                    RowLimit { schema: output.clone(), order: order.clone(), limit: *limit };
                (select(columns)?, Target::Rows(wanted))
            }
        };
        let region = Region::of(&fragment.filter, &table.spec);
        Ok(Self {
            encoded: fragment.encode(&table)?,
            table,
            fragment,
            region,
            selection,
            target,
            output,
        })
    }
}
