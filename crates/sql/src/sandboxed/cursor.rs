//! A query that is being finished in a sandbox, one reply at a time.
//!
//! DataFusion pulls rows from its inputs, but a sandbox can only reply. So an input that runs dry
//! posts its need here and waits, the cursor replies with that need, and the next request fills it.

use arrow::{array::RecordBatch, datatypes::SchemaRef};
use datafusion::{
    execution::SendableRecordBatchStream, physical_plan::stream::RecordBatchStreamAdapter,
};
use futures::{StreamExt, TryStreamExt, stream};
use tallyfold_model::{Error, Result};
use tokio::sync::{mpsc, oneshot};

use super::messages::{Next, PIECE_BYTES, Piece, read_batch};
use crate::{
    error::carry,
    error_of,
    session::BATCH_ROWS,
    size::{batch_bytes, take_piece},
};

/// Fewer rows wait for what follows them, so that a short answer and its end make one reply.
const HELD_BACK_BYTES: usize = 16 << 10;

/// An input's position, and where its next piece goes.
type Need = (usize, oneshot::Sender<Piece>);

pub(super) struct Cursor {
    rows: SendableRecordBatchStream,
    /// Rows that did not fit the last reply.
    left_over: Option<RecordBatch>,
    needs: mpsc::UnboundedReceiver<Need>,
    /// The input whose need the last reply named.
    waiting: Option<oneshot::Sender<Piece>>,
}

impl Cursor {
    /// `inputs` has the schema and the first piece of each input, and `run` makes the rows of them.
    pub(super) async fn open<Running: Future<Output = Result<SendableRecordBatchStream>>>(
        inputs: Vec<(SchemaRef, Piece)>,
        run: impl FnOnce(Vec<SendableRecordBatchStream>) -> Running,
    ) -> Result<Self> {
        let (post, needs) = mpsc::unbounded_channel();
        let inputs = inputs.into_iter().enumerate();
        let inputs = inputs.map(|(at, (schema, first))| input(at, schema, first, post.clone()));
        let rows = run(inputs.collect()).await?;
        Ok(Self { rows, left_over: None, needs, waiting: None })
    }

    pub(super) fn schema(&self) -> SchemaRef {
        self.rows.schema()
    }

    /// Runs until it has a reply's worth of rows, needs input, or ends.
    pub(super) async fn advance(&mut self, piece: Option<Piece>) -> (Vec<RecordBatch>, Next) {
        if let Some((waiting, piece)) = self.waiting.take().zip(piece) {
            waiting.send(piece).ok();
        }
        let mut pieces = Vec::new();
        let mut bytes = 0;
        while bytes < HELD_BACK_BYTES {
            let Some(rows) = self.left_over.as_mut().filter(|rows| rows.num_rows() > 0) else {
                match self.next_batch().await {
                    Ok(batch) => self.left_over = Some(batch),
                    Err(next) => return (pieces, next),
                }
                continue;
            };
            let piece = take_piece(rows, BATCH_ROWS, PIECE_BYTES);
            // Each batch has a header, which in a stream of single rows is most of the reply.
            bytes += batch_bytes(&piece) + 64 * (1 + piece.num_columns());
            pieces.push(piece);
        }
        (pieces, Next::More)
    }

    async fn next_batch(&mut self) -> Result<RecordBatch, Next> {
        tokio::select! {
            biased;
            batch = self.rows.next() => {
                batch.ok_or(Next::End)?.map_err(|error| Next::Failed(error_of(error).into()))
            }
            Some((at, waiting)) = self.needs.recv() => {
                self.waiting = Some(waiting);
                Err(Next::Input(at))
            }
        }
    }
}

impl Next {
    pub(super) fn goes_on(&self) -> bool {
        matches!(self, Self::More | Self::Input(_))
    }
}

fn input(
    at: usize,
    schema: SchemaRef,
    first: Piece,
    post: mpsc::UnboundedSender<Need>,
) -> SendableRecordBatchStream {
    let later = stream::try_unfold(first.is_last, move |has_ended| {
        let post = post.clone();
        async move {
            if has_ended {
                return Ok(None);
            }
            let (fill, filled) = oneshot::channel();
            post.send((at, fill)).ok();
            let Piece { rows, is_last } = filled.await.map_err(|_| Error::met_a_bug())?;
            Ok(Some((rows, is_last)))
        }
    });
    let pieces = stream::iter([Ok(first.rows)]).chain(later);
    let batches =
        pieces.try_filter_map(|rows| std::future::ready(rows.map(read_batch).transpose()));
    Box::pin(RecordBatchStreamAdapter::new(schema, batches.map_err(carry)))
}
