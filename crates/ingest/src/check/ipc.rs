//! An Arrow IPC stream.
//!
//! The library allocates whatever a message claims to need, and a failed allocation ends the
//! process. So the stream is split into its messages here, and each is paid for before the library
//! sees it.

use std::{
    collections::HashMap,
    io::{self, Read},
    sync::Arc,
};

use arrow::{
    array::ArrayRef,
    buffer::Buffer,
    datatypes::{DataType, FieldRef, Schema},
};
use arrow_ipc::{
    CompressionType, Endianness, Message, MessageHeader,
    convert::fb_to_schema,
    reader::{read_dictionary, read_record_batch},
};
use bytes::Bytes;
use flatbuffers::VerifierOptions;
use tallyfold_model::{Error, Result, TableSpec};

use super::{
    Budget,
    arrays::{Gatherer, Values},
    bad,
    ipc_layout::{check_buffers, is_plain},
    text::quoted,
};

/// The parts of a header may share their bytes. Counted once for each use, they may take this many
/// times the header's size.
const MOST_SHARING: usize = 8;
/// What the library makes of a schema takes at most this many times the size of its header.
const SCHEMA_GROWTH: usize = 3 * MOST_SHARING;
/// A dictionary is copied whenever it grows. That takes time and no memory, and so is cheaper.
const COPIED_BYTES_PER_BYTE_PAID: usize = 64;

pub(super) fn read(
    table: &TableSpec,
    body: &Bytes,
    budget: Budget,
    values: Values,
) -> Result<Vec<ArrayRef>> {
    let mut claims = budget.clone();
    let mut stream = Stream { body, rest: body };
    let (schema, dictionary_types) = stream.schema(&mut claims)?;
    let mut gatherer = Gatherer::new(table, &schema, budget)?;
    gatherer.values = values;
    let mut dictionaries = HashMap::<i64, ArrayRef>::new();
    while let Some((message, data)) = stream.next().map_err(|error| gatherer.unreadable(error))? {
        let version = message.version();
        if let Some(batch) = message.header_as_record_batch() {
            let types = schema.fields().iter().map(|field| field.data_type());
            pay_for_buffers(batch, types, &data, &mut claims)?;
            let rows =
                read_record_batch(&data, batch, schema.clone(), &dictionaries, None, &version);
            gatherer.push(&rows.map_err(|error| gatherer.unreadable(error))?)?;
        } else if let Some(dictionary) = message.header_as_dictionary_batch() {
            // The library searches all the fields for the dictionary's.
            claims.spend(schema.fields().len())?;
            let (values, data_type) = dictionary
                .data()
                .zip(dictionary_types.get(&dictionary.id()))
                .ok_or_else(malformed)?;
            pay_for_buffers(values, [data_type].into_iter(), &data, &mut claims)?;
            if let Some(earlier) =
                dictionaries.get(&dictionary.id()).filter(|_| dictionary.isDelta())
            {
                let copied_bytes = earlier.to_data().get_slice_memory_size().map_err(bad)?;
                claims.spend(copied_bytes / COPIED_BYTES_PER_BYTE_PAID)?;
            }
            read_dictionary(&data, dictionary, &schema, &mut dictionaries, &version)
                .map_err(|error| gatherer.unreadable(error))?;
        } else if message.header_type() != MessageHeader::NONE {
            return Err(gatherer.unreadable("the Arrow stream has a message that is not of rows"));
        }
    }
    gatherer.finish()
}

struct Stream<'a> {
    body: &'a Bytes,
    rest: &'a [u8],
}

impl<'a> Stream<'a> {
    /// Beside the schema, it gives the type of each dictionary's values.
    fn schema(&mut self, claims: &mut Budget) -> Result<(Arc<Schema>, HashMap<i64, DataType>)> {
        let first = self.next()?.and_then(|(message, _)| message.header_as_schema());
        let schema = first.ok_or_else(|| bad("the Arrow stream has no schema"))?;
        if schema.endianness() != Endianness::Little {
            return Err(bad("the Arrow stream is big-endian; send it little-endian"));
        }
        claims.spend((self.body.len() - self.rest.len()).saturating_mul(SCHEMA_GROWTH))?;
        let stated = schema.fields().ok_or_else(malformed)?;
        if let Some(field) = stated.iter().find(|&field| !is_plain(field)) {
            let (name, kind) = (quoted(field.name().unwrap_or_default()), field.type_type());
            return Err(bad(format_args!(
                "column {name}: values of type {kind:?} do not fit any column"
            )));
        }
        let retyped = |field: &FieldRef| {
            field.as_ref().clone().with_data_type(with_views_as_bytes(field.data_type()))
        };
        let schema = Schema::new(Vec::from_iter(fb_to_schema(schema).fields().iter().map(retyped)));
        let mut dictionaries = HashMap::new();
        for (stated, field) in stated.iter().zip(schema.fields()) {
            if let (Some(it), DataType::Dictionary(_, values)) =
                (stated.dictionary(), field.data_type())
            {
                dictionaries.entry(it.id()).or_insert(DataType::clone(values));
            }
        }
        Ok((schema.into(), dictionaries))
    }

    /// The next message and its data, which shares the body's memory.
    fn next(&mut self) -> Result<Option<(Message<'a>, Buffer)>> {
        const CONTINUATION: [u8; 4] = [0xff; 4];
        // Without the end marker, a stream cut between two batches would pass for a whole one.
        let cut_off = || bad("the Arrow stream is cut off");
        let rest = self.rest.strip_prefix(&CONTINUATION).unwrap_or(self.rest);
        let (length, rest) = rest.split_first_chunk().ok_or_else(cut_off)?;
        let length = u32::from_le_bytes(*length) as usize;
        let (header, rest) = rest.split_at_checked(length).ok_or_else(cut_off)?;
        match (header, rest) {
            ([], []) => return Ok(None),
            ([], _) => return Err(bad("bytes follow the end of the Arrow stream")),
            _ => {}
        }
        let bounds = VerifierOptions {
            max_apparent_size: length.saturating_mul(MOST_SHARING),
            // A table takes four bytes, and so does the offset that leads to it.
            max_tables: length / 8,
            ..VerifierOptions::default()
        };
        let message =
            arrow_ipc::root_as_message_with_opts(&bounds, header).map_err(|_| malformed())?;
        let data;
        (data, self.rest) =
            rest.split_at_checked(message.bodyLength() as usize).ok_or_else(cut_off)?;
        Ok(Some((message, self.body.slice_ref(data).into())))
    }
}

/// Any number of views may point to one long value, and the library would check each for UTF-8
/// before it is paid for. Bytes are checked later, as they are read.
fn with_views_as_bytes(data_type: &DataType) -> DataType {
    match data_type {
        DataType::Utf8View => DataType::BinaryView,
        DataType::Dictionary(keys, values) => {
            DataType::Dictionary(keys.clone(), with_views_as_bytes(values).into())
        }
        other => other.clone(),
    }
}

fn malformed() -> Error {
    bad("the Arrow stream is malformed")
}

fn pay_for_buffers<'a>(
    batch: arrow_ipc::RecordBatch,
    types: impl Iterator<Item = &'a DataType>,
    data: &[u8],
    budget: &mut Budget,
) -> Result<()> {
    const NOT_COMPRESSED: i64 = -1;
    let malformed = || bad("a buffer of the Arrow stream is not what its header says");
    let mut lengths = Vec::new();
    for buffer in batch.buffers().into_iter().flatten() {
        let bytes = data.get(buffer.offset() as usize..);
        let bytes =
            bytes.and_then(|it| it.get(..buffer.length() as usize)).ok_or_else(malformed)?;
        let Some((compression, (claim, packed))) =
            batch.compression().zip(bytes.split_first_chunk())
        else {
            budget.spend(bytes.len())?;
            lengths.push(bytes.len());
            continue;
        };
        let claim = i64::from_le_bytes(*claim);
        let length = if claim == NOT_COMPRESSED { packed.len() } else { claim as usize };
        budget.spend(length)?;
        lengths.push(length);
        if claim > 0
            && compression.codec() == CompressionType::LZ4_FRAME
            && !unpacks_to(lz4_flex::frame::FrameDecoder::new(packed), claim as u64)
        {
            return Err(malformed());
        }
    }
    check_buffers(batch, &lengths, types).ok_or_else(malformed)
}

/// Tries a claim in constant memory, for the codecs that the libraries unpack without a bound.
pub(super) fn unpacks_to(unpacker: impl Read, claim_bytes: u64) -> bool {
    io::copy(&mut unpacker.take(claim_bytes + 1), &mut io::sink()).is_ok_and(|it| it == claim_bytes)
}
