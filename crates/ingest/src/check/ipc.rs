//! An Arrow IPC stream.
//!
//! The library allocates whatever a message claims to need, and a failed allocation ends the
//! process. So the stream is walked once to pay for its claims before the library sees it.

use std::io::{self, Read};

use arrow::{array::ArrayRef, buffer::Buffer};
use arrow_ipc::{CompressionType, reader::StreamDecoder};
use bytes::Bytes;
use tallyfold_model::{Result, TableSpec};

use super::{Budget, arrays::Gatherer, bad};

pub(super) fn read(table: &TableSpec, body: &Bytes, budget: Budget) -> Result<Vec<ArrayRef>> {
    pay_for_claims(body, budget.clone())?;
    // The arrays share the body's memory wherever it is aligned for them.
    let mut rest = Buffer::from(body.clone());
    let mut decoder = StreamDecoder::new();
    let mut next = decoder.decode(&mut rest);
    let Some(schema) = decoder.schema() else {
        return Err(next.map_or_else(bad, |_| bad("the Arrow stream has no schema")));
    };
    let mut gatherer = Gatherer::new(table, &schema, budget)?;
    while let Some(batch) = next.map_err(|error| gatherer.unreadable(error))? {
        gatherer.push(&batch)?;
        next = decoder.decode(&mut rest);
    }
    gatherer.finish()
}

fn pay_for_claims(mut rest: &[u8], mut budget: Budget) -> Result<()> {
    const CONTINUATION: [u8; 4] = [0xff; 4];
    let mut rows = 0i64;
    loop {
        // Without the end marker, a stream cut between two batches would pass for a whole one.
        let cut_off = || bad(format_args!("the Arrow stream is cut off after row {rows}"));
        rest = rest.strip_prefix(&CONTINUATION).unwrap_or(rest);
        let (length, after) = rest.split_first_chunk().ok_or_else(cut_off)?;
        let header;
        (header, rest) =
            after.split_at_checked(u32::from_le_bytes(*length) as usize).ok_or_else(cut_off)?;
        match (header, rest) {
            ([], []) => return Ok(()),
            ([], _) => return Err(bad("bytes follow the end of the Arrow stream")),
            _ => {}
        }
        let message = arrow_ipc::root_as_message(header)
            .map_err(|_| bad(format_args!("the Arrow stream is malformed after row {rows}")))?;
        let data;
        (data, rest) = rest.split_at_checked(message.bodyLength() as usize).ok_or_else(cut_off)?;
        if let Some(batch) = message.header_as_record_batch() {
            pay_for_buffers(batch, data, &mut budget)?;
            rows = rows.saturating_add(batch.length());
        } else if let Some(values) = message.header_as_dictionary_batch().and_then(|it| it.data()) {
            pay_for_buffers(values, data, &mut budget)?;
        }
    }
}

fn pay_for_buffers(batch: arrow_ipc::RecordBatch, data: &[u8], budget: &mut Budget) -> Result<()> {
    const NOT_COMPRESSED: i64 = -1;
    let malformed = || bad("a buffer of the Arrow stream is not what its header says");
    for buffer in batch.buffers().into_iter().flatten() {
        let bytes = data.get(buffer.offset() as usize..);
        let bytes =
            bytes.and_then(|it| it.get(..buffer.length() as usize)).ok_or_else(malformed)?;
        let Some((compression, (claim, packed))) =
            batch.compression().zip(bytes.split_first_chunk())
        else {
            budget.spend(bytes.len())?;
            continue;
        };
        let claim = i64::from_le_bytes(*claim);
        budget.spend(if claim == NOT_COMPRESSED { packed.len() } else { claim as usize })?;
        if claim > 0
            && compression.codec() == CompressionType::LZ4_FRAME
            && !unpacks_to(lz4_flex::frame::FrameDecoder::new(packed), claim as u64)
        {
            return Err(malformed());
        }
    }
    Ok(())
}

/// Tries a claim in constant memory, for the codecs that the libraries unpack without a bound.
pub(super) fn unpacks_to(unpacker: impl Read, claim_bytes: u64) -> bool {
    io::copy(&mut unpacker.take(claim_bytes + 1), &mut io::sink()).is_ok_and(|it| it == claim_bytes)
}
