//! `COPY` between a client and a table, in PostgreSQL's three formats.
//!
//! `split` cuts incoming bytes into fields, `read` makes columns of them, and `write` encodes rows.
//! This module has the messages that carry those bytes. A `COPY … FROM STDIN` adds its rows to the
//! session's transaction as they arrive, so it takes little memory however long it is.

mod read;
mod split;
mod write;

use arrow::array::RecordBatch;
use futures::{Stream, TryFutureExt, TryStreamExt, stream};
use pgwire::messages::{
    PgWireBackendMessage as Backend,
    copy::{CopyDone, CopyInResponse, CopyOutResponse},
};
use tallyfold_host::aside;
use tallyfold_model::{Code, Column, Error, TableSpec, time::SessionZone};
use tallyfold_query::Answer;
use tallyfold_sql::{CopyFormat, CopyOptions};

pub use self::read::RowReader;
use self::write::RowWriter;
use crate::{
    link::{CopyInput, Link},
    report::{Report, Result},
    rows::Cancel,
};

/// What a binary `COPY` begins with.
const SIGNATURE: &[u8] = b"PGCOPY\n\xff\r\n\0";
/// Reading more than this is no work for a socket's thread.
const QUICK_BYTES: usize = 64 << 10;

/// The format of the whole, the number of columns, and the format of each.
fn formats(options: &CopyOptions, columns: usize) -> (i8, i16, Vec<i16>) {
    let is_binary = options.format == CopyFormat::Binary;
    (is_binary.into(), columns as i16, vec![is_binary.into(); columns])
}

/// Tells the client to send rows with these columns.
pub async fn begin_in(
    link: &mut Link,
    options: CopyOptions,
    table: &TableSpec,
    columns: Vec<Column>,
    zone: SessionZone,
) -> Result<RowReader> {
    let (format, count, formats) = formats(&options, columns.len());
    let reader = RowReader::new(options, columns)?.for_table(table, zone.rules());
    link.send(Backend::CopyInResponse(CopyInResponse::new(format, count, formats))).await?;
    link.flush().await.map(|()| reader)
}

/// The rows that the client sends. If it gives up or goes away, the reason is left in `failure`.
pub fn incoming<'a>(
    link: &'a mut Link,
    reader: RowReader,
    failure: &'a mut Option<Report>,
) -> impl Stream<Item = Result<RecordBatch, Error>> + 'a {
    stream::try_unfold(Some((link, reader, failure)), |state| async {
        let Some((link, mut reader, failure)) = state else { return Ok(None) };
        let mut is_last = false;
        while !is_last && !reader.has_enough() {
            let charged = link.allowance.work_on_rows(2 * reader.waiting_bytes());
            match async { charged }.and_then(|()| link.copy_input()).await {
                Ok(CopyInput::Data(bytes)) => reader.push(&bytes)?,
                Ok(CopyInput::Done) => is_last = true,
                Err(report) => {
                    *failure = Some(report);
                    return Err(Error::new(Code::BadRequest, "the client has broken off the COPY"));
                }
            }
        }
        let rows =
            aside(reader.waiting_bytes() > QUICK_BYTES, async { reader.take(is_last) }).await?;
        Ok(Some((rows, (!is_last).then_some((link, reader, failure)))))
    })
}

/// Sends all the rows of an answer, and says how many they were.
pub async fn send(
    link: &mut Link,
    cancel: &Cancel,
    answer: Answer,
    options: CopyOptions,
    zone: SessionZone,
) -> Result<usize> {
    let (format, count, formats) = formats(&options, answer.columns.len());
    let writer = RowWriter::new(options.clone(), &answer.columns, zone.rules())?;
    let cache_key = format!("copy {options:?} {:?} {zone}", writer.forms).into();
    link.send(Backend::CopyOutResponse(CopyOutResponse::new(format, count, formats))).await?;
    link.send_encoded(&writer.header_line()?).await?;

    let mut preamble = writer.preamble();
    let trailer = writer.trailer();
    let encode = move |rows: &RecordBatch| writer.rows(rows);
    let mut pieces = tallyfold_node::encoded(answer.rows, answer.cached, cache_key, encode);
    let mut sent = 0;
    while let Some(piece) = cancel.or(link, pieces.try_next()).await?? {
        let count = piece.count();
        // Drivers look for the binary format's preamble in the same message as the first row.
        let first = usize::from(count > 0 && !preamble.is_empty());
        if first > 0 {
            link.send_encoded(&write::prefixed(&preamble, piece.some(0..1))?).await?;
            preamble.clear();
        }
        link.send_encoded(piece.some(first..count)).await?;
        sent += count;
    }
    if !trailer.is_empty() {
        link.send_encoded(&write::prefixed(&preamble, &trailer)?).await?;
    }
    link.send(Backend::CopyDone(CopyDone::new())).await.map(|()| sent)
}
