//! The node's handle on a window pass, which runs in a sandbox since its cost has no bound.

use std::sync::Arc;

use arrow::datatypes::Schema;
use bytes::Bytes;
use tallyfold_model::Result;

use super::{
    Sandboxed, call,
    messages::{Request, write_rows},
    rows::{Input, Rows, rows_of},
};
use crate::{WindowPass, stream::wire::encode_pass};

/// A window pass, ready to be sent to a sandbox.
pub struct SandboxedPass {
    sandboxed: Arc<Sandboxed>,
    pass: Bytes,
    input: Bytes,
}

impl SandboxedPass {
    /// `input` is the schema of the rows that it will be given.
    pub fn new(sandboxed: &Arc<Sandboxed>, pass: &WindowPass, input: &Schema) -> Result<Self> {
        Ok(Self {
            sandboxed: sandboxed.clone(),
            pass: encode_pass(pass, input)?,
            input: write_rows(input, &[])?.into(),
        })
    }

    /// Its output, in any order. The rows must come in the order that the pass names.
    pub async fn run(&self, sorted: Rows) -> Result<Rows> {
        let mut sandbox = self.sandboxed.pool.lease(None).await?;
        let request = Request::Window { pass: self.pass.clone(), input: self.input.clone() };
        let reply = call(&mut sandbox, &request).await?;
        rows_of(sandbox, vec![Input::new(sorted)], reply)
    }
}
