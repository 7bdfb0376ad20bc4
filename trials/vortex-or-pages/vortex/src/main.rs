//! The same narrow integers in Vortex files, under three settings; and the tables as they come.

mod tables;

use std::ops::Range;

use common::{Chunk, Column, Format, Sink, meters, web_log};
use vortex::VortexSessionDefault;
use vortex::array::arrays::struct_::StructArrayExt;
use vortex::array::arrays::{PrimitiveArray, StructArray};
use vortex::array::{ArrayRef, IntoArray, VortexSessionExecute};
use vortex::buffer::{Alignment, Buffer, ByteBuffer};
use vortex::compressor::BtrBlocksCompressorBuilder;
use vortex::dtype::PType;
use vortex::expr::{Expression, root, select};
use vortex::file::{
    OpenOptionsSessionExt, VortexFile, WriteOptionsSessionExt, WriteStrategyBuilder,
};
use vortex::io::runtime::BlockingRuntime;
use vortex::io::runtime::single::SingleThreadRuntime;
use vortex::io::session::RuntimeSessionExt;
use vortex::session::VortexSession;

#[derive(Clone, Copy)]
enum Setting {
    /// Chunks of about a megabyte before compression.
    Default,
    /// Chunks of 8,192 rows, as our pages have.
    Small,
    /// With pco and zstd.
    Compact,
}

struct Vortex {
    runtime: SingleThreadRuntime,
    session: VortexSession,
    setting: Setting,
}

impl Vortex {
    fn new(setting: Setting) -> Self {
        let runtime = SingleThreadRuntime::default();
        let session = VortexSession::default().with_handle(runtime.handle());
        Self { runtime, session, setting }
    }

    fn write_table(&self, table: &ArrayRef) -> (ByteBuffer, usize) {
        let strategy = WriteStrategyBuilder::from_session(&self.session);
        let strategy = match self.setting {
            Setting::Default => strategy,
            Setting::Small => strategy.with_data_block_target_bytes(None),
            Setting::Compact => strategy.with_btrblocks_builder(
                BtrBlocksCompressorBuilder::from_session(&self.session).with_compact(),
            ),
        };
        let mut bytes = Vec::new();
        let writer = self.session.write_options().with_strategy(strategy.build());
        writer.blocking(&self.runtime).write(&mut bytes, table.to_array_iterator()).unwrap();
        // A file that is aligned as a mapped one would be is read without a copy.
        (
            ByteBuffer::copy_from_aligned(&bytes, Alignment::new(4_096)).aligned(Alignment::none()),
            bytes.len(),
        )
    }

    /// Visits the fields of each chunk, which may still be encoded.
    fn read(
        &self,
        file: &VortexFile,
        names: &[&'static str],
        rows: Range<u64>,
        filter: Option<Expression>,
        mut visit: impl FnMut(Vec<ArrayRef>),
    ) {
        let bind = |it: Expression| it.bind(file.dtype()).unwrap().optimize_recursive().unwrap();
        let scan = file.scan().unwrap().with_projection(bind(select(names, root())));
        let scan = scan.with_some_filter(filter.map(bind)).with_row_range(rows);
        let mut context = self.session.create_execution_ctx();
        for chunk in scan.with_concurrency(1).into_array_iter(&self.runtime).unwrap() {
            let chunk = chunk.unwrap().execute::<StructArray>(&mut context).unwrap();
            visit(chunk.iter_unmasked_fields().cloned().collect());
        }
    }

    fn decode(&self, array: &ArrayRef) -> PrimitiveArray {
        array.clone().execute(&mut self.session.create_execution_ctx()).unwrap()
    }
}

const NAMES: [&str; 8] = ["a", "b", "c", "d", "e", "f", "g", "h"];

impl Format for Vortex {
    type Bytes = ByteBuffer;
    type File = VortexFile;

    fn write(&self, columns: &[Column]) -> (ByteBuffer, usize) {
        let arrays = columns.iter().map(|column| match column {
            Column::U16(values) => Buffer::copy_from(values).into_array(),
            Column::U32(values) => Buffer::copy_from(values).into_array(),
        });
        let table = StructArray::try_from_iter(NAMES.into_iter().zip(arrays)).unwrap();
        self.write_table(&table.into_array())
    }

    fn open(&self, bytes: &ByteBuffer) -> VortexFile {
        self.session.open_options().open_buffer(bytes.clone()).unwrap().with_caching()
    }

    fn scan(&self, file: &VortexFile, columns: &[usize], rows: Range<usize>, sink: Sink) {
        let names: Vec<_> = columns.iter().map(|&column| NAMES[column]).collect();
        let mut first = rows.start;
        self.read(file, &names, rows.start as u64..rows.end as u64, None, |fields| {
            let decoded: Vec<_> = fields.iter().map(|field| self.decode(field)).collect();
            let chunks = decoded.iter().map(|array| match array.ptype() {
                PType::U16 => Chunk::U16(array.as_slice()),
                _ => Chunk::U32(array.as_slice()),
            });
            sink(first, &chunks.collect::<Vec<_>>());
            first += fields[0].len();
        });
    }
}

fn main() {
    let data = meters::generate();
    let log = web_log::generate();
    for (form, setting) in [
        ("vortex", Setting::Default),
        ("vortex, small chunks", Setting::Small),
        ("vortex, compact", Setting::Compact),
    ] {
        meters::trial(form, &Vortex::new(setting), &data);
        web_log::trial(form, &Vortex::new(setting), &log);
    }
    tables::meters(&Vortex::new(Setting::Default), &data);
    tables::web_log(&Vortex::new(Setting::Default), &log);
}
