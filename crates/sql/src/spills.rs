//! The files into which DataFusion spills sorts and groups.
//!
//! It writes them as plain Arrow streams, in which a flipped bit is another value and a cut is an early end.
//! So the length and the checksum of each block stay in memory, and no byte is read back unverified.

use std::{
    io::{self, Write},
    path::{Path, PathBuf},
    sync::Arc,
};

use bytes::{Bytes, BytesMut};
use datafusion::{
    error::{DataFusionError, Result},
    execution::{
        disk_manager::{DiskManager, DiskManagerMode},
        spill_file::{SpillFile, SpillWriter, TempFileFactory},
    },
};
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use parking_lot::Mutex;
use tallyfold_model::Error;
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use crate::error::carry;

const BLOCK_BYTES: usize = 128 << 10;

/// Has DataFusion spill into a folder, with checksums.
pub(crate) fn within(folder: PathBuf) -> Result<DiskManagerMode> {
    std::fs::create_dir_all(&folder)?;
    let plain = DiskManager::builder().with_mode(DiskManagerMode::Directories(vec![folder]));
    Ok(DiskManagerMode::Custom(Arc::new(Folder(plain.build()?.into()))))
}

struct Folder(Arc<DiskManager>);

impl TempFileFactory for Folder {
    fn create_temp_file(&self, description: &str) -> Result<Arc<dyn SpillFile>> {
        Ok(Arc::new(File { plain: self.0.create_tmp_file(description)?, blocks: Arc::default() }))
    }
}

#[derive(Clone, Copy)]
struct Block {
    bytes: usize,
    checksum: u64,
}

struct File {
    plain: Arc<dyn SpillFile>,
    blocks: Arc<Mutex<Vec<Block>>>,
}

impl SpillFile for File {
    fn path(&self) -> Option<&Path> {
        self.plain.path()
    }

    fn size(&self) -> Option<u64> {
        self.plain.size()
    }

    fn read_stream(&self) -> Result<BoxStream<'static, Result<Bytes>>> {
        let (plain, blocks) = (self.plain.read_stream()?, self.blocks.clone());
        let reader = Reader { plain, blocks, next: 0, unverified: BytesMut::new() };
        let blocks = stream::try_unfold(reader, |mut reader| async move {
            Ok::<_, DataFusionError>(reader.next_block().await?.map(|block| (block, reader)))
        });
        Ok(blocks.boxed())
    }

    fn open_writer(&self) -> Result<Box<dyn SpillWriter>> {
        let (plain, blocks) = (self.plain.open_writer()?, self.blocks.clone());
        Ok(Box::new(Writer { plain, blocks, hasher: Xxh3Default::new(), open_bytes: 0 }))
    }
}

struct Reader {
    plain: BoxStream<'static, Result<Bytes>>,
    blocks: Arc<Mutex<Vec<Block>>>,
    next: usize,
    unverified: BytesMut,
}

impl Reader {
    async fn next_block(&mut self) -> Result<Option<Bytes>> {
        let damaged = || carry(Error::corrupt("a file that this query has spilled is damaged"));
        let Some(block) = self.blocks.lock().get(self.next).copied() else { return Ok(None) };
        while self.unverified.len() < block.bytes {
            self.unverified.extend_from_slice(&self.plain.try_next().await?.ok_or_else(damaged)?);
        }
        self.next += 1;
        let bytes = self.unverified.split_to(block.bytes).freeze();
        if xxh3_64(&bytes) == block.checksum { Ok(Some(bytes)) } else { Err(damaged()) }
    }
}

struct Writer {
    plain: Box<dyn SpillWriter>,
    blocks: Arc<Mutex<Vec<Block>>>,
    /// These two are of the block that has been begun.
    hasher: Xxh3Default,
    open_bytes: usize,
}

impl Writer {
    fn end_block(&mut self) {
        if self.open_bytes > 0 {
            let bytes = std::mem::take(&mut self.open_bytes);
            self.blocks.lock().push(Block { bytes, checksum: self.hasher.digest() });
            self.hasher.reset();
        }
    }
}

impl Write for Writer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let written = self.plain.write(&bytes[..bytes.len().min(BLOCK_BYTES - self.open_bytes)])?;
        self.hasher.update(&bytes[..written]);
        self.open_bytes += written;
        if self.open_bytes == BLOCK_BYTES {
            self.end_block();
        }
        Ok(written)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.end_block();
        self.plain.flush()
    }
}

impl SpillWriter for Writer {
    fn finish(&mut self) -> Result<()> {
        self.end_block();
        self.plain.finish()
    }
}
