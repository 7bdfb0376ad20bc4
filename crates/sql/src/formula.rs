//! An expression over named texts, by which a tool computes a column from the fields of a record.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, RecordBatch, RecordBatchOptions},
    datatypes::SchemaRef,
};
use datafusion::sql::sqlparser::ast;
use tallyfold_model::{Catalog, Column, ColumnType, Result, Snapshot, Table, TableId, TableSpec};

use crate::{
    Fragment, Planner, Program, Shape,
    cut::position,
    declare::rules::{require_plain, visit_columns},
    error::unsupported,
    error_of,
    names::Names,
    planner::guarded,
    syntax,
    walk::walk_expressions_mut,
};

/// A compiled expression. It has no clock, so a record gives the same value whenever it is read.
pub struct Formula {
    /// The names of the texts that it reads. Unlike those of columns, they keep their letter case.
    pub inputs: Vec<String>,
    schema: SchemaRef,
    program: Program,
}

impl Formula {
    /// One whose value is cast to the type with this name, unless it is a text. The rules for a batch read that, since a
    /// cast would drop the offset of a time.
    pub fn new(planner: &Planner, sql: &str, type_name: &str) -> Result<Self> {
        let mut inputs = Vec::new();
        let (spec, fragments) = guarded(sql, || {
            let mut value = syntax::parse_whole_expr(sql)?;
            require_plain(&mut value)?;
            let _ = walk_expressions_mut(&mut value, |expr| {
                if let ast::Expr::CompoundIdentifier(parts) = expr {
                    let path = Vec::from_iter(parts.iter().map(|it| &*it.value)).join(".");
                    *expr = ast::Expr::Identifier(ast::Ident::new(path));
                }
                std::ops::ControlFlow::<()>::Continue(())
            });
            visit_columns(&mut value, |name| {
                *name = ast::Ident::new(input_name(position(&mut inputs, name.value.clone())));
            });
            let text =
                |at| Column { name: input_name(at), column_type: ColumnType::Text, nullable: true };
            let spec = TableSpec::plain("t", (0..inputs.len()).map(text).collect());
            let table = Arc::new(Table::new(TableId(0), Snapshot::EMPTY, spec.clone()));
            let catalog = Catalog { tables: [(table.id, table)].into(), ..Catalog::default() };
            let plan = |cast: &str| {
                let select = format!("SELECT ({}){cast} FROM t LIMIT 1", syntax::sql_of(&value));
                planner.query(syntax::parse_query(&select)?, &Names::of_view(&catalog, None))
            };
            let mut query = plan("")?;
            if query.columns[0].type_name() != ColumnType::Text.to_string() {
                query = plan(&format!("::{type_name}"))?;
            }
            Ok((spec, query.fragments))
        })?;
        let [Fragment { shape: Shape::Rows { columns, .. }, .. }] = &fragments[..] else {
            return Err(error_of(unsupported("it is no expression of one row")));
        };
        let schema = spec.arrow_schema();
        Ok(Self { inputs, program: planner.compile(columns, &schema)?, schema })
    }

    /// Its values for so many rows, from a column for each of its inputs.
    pub fn evaluate(&self, inputs: Vec<ArrayRef>, rows: usize) -> Result<ArrayRef> {
        let options = RecordBatchOptions::new().with_row_count(Some(rows));
        let inputs = RecordBatch::try_new_with_options(self.schema.clone(), inputs, &options);
        Ok(self.program.evaluate(&inputs.map_err(|error| error_of(error.into()))?)?.remove(0))
    }
}

fn input_name(at: usize) -> String {
    format!("input_{at}")
}
