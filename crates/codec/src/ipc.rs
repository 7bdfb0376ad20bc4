//! Columns of the types that no table has (lists, structs, intervals), as compressed Arrow IPC.

use std::panic::catch_unwind;

use arrow::{
    array::{Array, ArrayRef, RecordBatch, make_array},
    buffer::Buffer,
    datatypes::DataType,
    error::ArrowError,
    ipc::{reader::StreamDecoder, writer::StreamWriter},
};
use tallyfold_model::Result;

use crate::{Reader, Writer, corrupt, unwritable};

impl Writer {
    pub(crate) fn ipc(&mut self, column: &dyn Array) -> Result<()> {
        let stream = to_stream(column).map_err(unwritable)?;
        crate::column::check_size(stream.len())?;
        self.varint(stream.len() as u64);
        self.varint(crc32c::crc32c(&stream).into());
        self.squeezed(&stream);
        Ok(())
    }
}

fn to_stream(column: &dyn Array) -> Result<Vec<u8>, ArrowError> {
    let rows = RecordBatch::try_from_iter([("", make_array(column.to_data()))])?;
    let mut writer = StreamWriter::try_new(Vec::new(), &rows.schema())?;
    writer.write(&rows)?;
    writer.into_inner()
}

impl Reader<'_> {
    pub(crate) fn ipc(&mut self, data_type: &DataType, rows: usize) -> Result<ArrayRef> {
        let (length, checksum) = (self.varint()? as usize, self.varint()?);
        let stream = self.squeezed(length)?;
        // Arrow's decoder panics on some malformed input. The checksum keeps accidents from it,
        // and what is crafted to pass the checksum is caught.
        if u64::from(crc32c::crc32c(&stream)) != checksum {
            return Err(corrupt("it fails its checksum"));
        }
        let decoded = catch_unwind(|| StreamDecoder::new().decode(&mut Buffer::from(&*stream)));
        let batch = decoded.map_err(|_| corrupt("it is malformed"))?.map_err(corrupt)?;
        let column = batch.and_then(|batch| batch.columns().first().cloned());
        let expected = |column: &ArrayRef| column.len() == rows && column.data_type() == data_type;
        column.filter(expected).ok_or_else(|| corrupt("it has another type or length"))
    }
}
