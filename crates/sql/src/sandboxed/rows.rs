//! Streams of rows into a sandbox and out of it, a piece at a time.

use std::ops::Range;

use arrow::array::RecordBatch;
use bytes::Bytes;
use futures::{
    Stream, StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use tallyfold_model::{Error, Result};
use tallyfold_sandbox::Sandbox;

use super::{
    call,
    messages::{Next, PIECE_BYTES, Piece, Reply, Request, read_rows, write_batch},
};
use crate::{session::BATCH_ROWS, size::take_piece};

pub(super) type Rows = BoxStream<'static, Result<RecordBatch>>;

/// The rows of a sandbox's first reply and of all later ones, for which it is fed from `inputs`.
pub(super) fn rows_of(sandbox: Sandbox, inputs: Vec<Input>, reply: (Reply, Bytes)) -> Result<Rows> {
    let (rows, rest) = Finishing { sandbox, inputs, wanted: None }.receive(reply)?;
    let later = stream::try_unfold(rest, |rest| async move {
        match rest {
            Some(rest) => rest?.resume().await.map(Some),
            None => Ok(None),
        }
    });
    let batches = stream::iter([Ok(rows)]).chain(later);
    Ok(batches.map_ok(|batches| stream::iter(batches).map(Ok)).try_flatten().boxed())
}

/// The rows at some positions. The work on the others ends as soon as the last of these has come.
pub fn rows_within(rows: Rows, wanted: Range<usize>) -> Rows {
    let next = async |(rows, wanted): (Option<Rows>, Range<usize>)| {
        let Some(mut rows) = rows else { return Ok(None) };
        let Some(batch) = rows.try_next().await? else { return Ok(None) };
        let count = batch.num_rows();
        let start = wanted.start.min(count);
        let batch = batch.slice(start, wanted.end.min(count) - start);
        let left = wanted.start - start..wanted.end.saturating_sub(count);
        Ok(Some((batch, ((!left.is_empty()).then_some(rows), left))))
    };
    let batches = stream::try_unfold((Some(rows), wanted), next);
    batches.try_filter(|batch| std::future::ready(batch.num_rows() > 0)).boxed()
}

pub(super) fn is_in_memory(rows: &Rows) -> bool {
    rows.size_hint().1.is_some()
}

/// A stage whose rows have not all come.
struct Finishing {
    sandbox: Sandbox,
    inputs: Vec<Input>,
    /// The input whose next piece the sandbox waits for.
    wanted: Option<usize>,
}

/// Some rows, and unless they are the last, what follows them.
type Progress = (Vec<RecordBatch>, Option<Result<Finishing>>);

impl Finishing {
    fn receive(mut self, (reply, rows): (Reply, Bytes)) -> Result<Progress> {
        let Reply::Rows(next) = reply else { return Err(Error::met_a_bug()) };
        let (_, rows) = read_rows(rows)?;
        self.wanted = match next {
            Next::End => return Ok((rows, None)),
            Next::Failed(error) => return Ok((rows, Some(Err(error.into())))),
            Next::More => None,
            Next::Input(at) => Some(at),
        };
        // The client and the workers may now take their time.
        self.sandbox.detach();
        Ok((rows, Some(Ok(self))))
    }

    async fn resume(mut self) -> Result<Progress> {
        let piece = match self.wanted {
            Some(at) => Some(self.inputs[at].next().await?),
            None => None,
        };
        let reply = call(&mut self.sandbox, &Request::Resume(piece)).await?;
        self.receive(reply)
    }
}

/// A fragment's result, on its way to the sandbox.
pub(super) struct Input {
    rows: Rows,
    /// Rows that did not fit the last piece.
    left_over: Option<RecordBatch>,
}

impl Input {
    pub(super) fn new(rows: Rows) -> Self {
        Self { rows, left_over: None }
    }

    /// The next piece, if it is in memory. Reading from a shuffle sets work going, which must wait until its rows are wanted.
    pub(super) async fn at_hand(&mut self) -> Result<Piece> {
        if is_in_memory(&self.rows) { self.next().await } else { Ok(Piece::default()) }
    }

    async fn next(&mut self) -> Result<Piece> {
        let mut batch = match self.left_over.take() {
            Some(batch) => batch,
            None => match self.rows.try_next().await? {
                Some(batch) => batch,
                None => return Ok(Piece { rows: None, is_last: true }),
            },
        };
        let piece = take_piece(&mut batch, BATCH_ROWS, PIECE_BYTES);
        self.left_over = (batch.num_rows() > 0).then_some(batch);
        let is_last = self.left_over.is_none() && self.rows.size_hint().1 == Some(0);
        Ok(Piece { rows: Some(write_batch(&piece)?.into()), is_last })
    }
}
