//! The messages by which rows are streamed from a worker, page by page.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyfold_model::Span;

use super::{Piece, Task, Ticket};

/// Sort your copy of some rows, keep a cursor on them, and send the page that begins at an offset.
#[derive(Clone, Serialize, Deserialize)]
pub struct OpenRows {
    pub ticket: Ticket,
    pub task: Task,
    pub piece: Piece,
    /// The part of the piece whose batches are read.
    pub span: Span,
    pub share: Share,
    /// How many of these rows the caller has had already, perhaps from another replica.
    pub offset: u64,
    pub page_bytes: u32,
    pub consumer: Consumer,
}

/// Who reads a cursor.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub enum Consumer {
    Gateway,
    /// A worker that joins its own rows to these. It wants those whose first column has one of these
    /// fingerprints, or else all.
    Join(Option<Bytes>),
}

/// Which of a partition's rows a cursor has.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Share {
    /// Those that need no other partition's, after any window functions.
    Private,
    /// Those whose window partition may have rows elsewhere, before the window functions.
    Strays,
}

/// Send a cursor's next page, which must begin at this offset.
#[derive(Clone, Serialize, Deserialize)]
pub struct NextRows {
    pub ticket: Ticket,
    pub offset: u64,
}

/// Some rows of a cursor. After the last, the cursor is gone.
#[derive(Serialize, Deserialize)]
pub struct RowPage {
    pub rows: Bytes,
    pub is_last: bool,
    pub rows_scanned: u64,
}
