//! A shard's write-ahead log. Each record stands alone, so a damaged one costs only itself.

use std::collections::BTreeMap;

use bytes::Bytes;
use tallyfold_codec::Reader;
use tallyfold_host::Host;
use tallyfold_model::{Attempt, Error, Result, WriterId};
use tallyfold_store::import::{Framing, OVERHEAD_BYTES};
use xxhash_rust::xxh3::xxh3_128;

use super::{FORMER_ROOT, Listing};

const COPY: u8 = 1;
const LISTING: u8 = 2;
/// A copy that may be trimmed, with a hash of its bytes.
const HASHED_COPY: u8 = 3;

/// The frames of a log, and of a segment of release 0.1.
pub fn framing(name: &str) -> Framing {
    Framing::new(&format!("{FORMER_ROOT}/{name}"), 2)
}

/// All the sound records in a shard's logs.
#[derive(Default)]
pub struct Log {
    /// By their attempts, and the digests that they were put under.
    pub copies: BTreeMap<(Attempt, [u8; 16]), Bytes>,
    pub listings: Vec<Listing>,
}

impl Log {
    /// Takes in one file, and says whether all of it was sound. Blocks.
    pub fn include(&mut self, host: &Host, path: &str, name: &str) -> Result<bool> {
        let file = Bytes::from(tallyfold_store::import::read_whole(&*host.open(path)?)?.0);
        let (framing, mut at, mut is_whole) = (framing(name), 0, true);
        while at < file.len() {
            let payload =
                framing.payload(&file[at..], at as u64).map_err(|error| error.at(path))?;
            is_whole &= payload.is_some_and(|it| self.include_record(file.slice_ref(it)).is_ok());
            at += payload.map_or(1, |payload| OVERHEAD_BYTES + payload.len());
        }
        Ok(is_whole)
    }

    fn include_record(&mut self, record: Bytes) -> Result<()> {
        let mut input = Reader::new(&record);
        match input.u8()? {
            LISTING => self.listings.push(Listing::read(&mut input)?.with_seqs(&mut input)?),
            kind @ (COPY | HASHED_COPY) => {
                let attempt =
                    Attempt { writer: WriterId(input.varint()?), serial: input.varint()? };
                let digest = input.raw(16)?.as_chunks().0[0];
                let hash = (kind == HASHED_COPY).then(|| input.raw(16)).transpose()?;
                let copy = input.raw(input.remaining())?;
                if hash.is_some_and(|hash| hash != xxh3_128(copy).to_le_bytes()) {
                    return Err(Error::corrupt("a copy does not have its hash"));
                }
                self.copies.insert((attempt, digest), record.slice_ref(copy));
            }
            kind => return Err(Error::corrupt(format!("{kind} is no kind of record"))),
        }
        Ok(())
    }
}
