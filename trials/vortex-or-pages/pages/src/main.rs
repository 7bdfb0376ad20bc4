//! Our own pages over `fastlanes`.
//!
//! A page holds 8,192 values of one column as eight blocks, each with a frame of reference and a
//! width, and has a CRC that is checked at every read. A file is these 32-bit words:
//!
//! ```text
//! columns, pages; whether each column is wide; the offset of each page of each column; the pages
//! a page: CRC; for each block, its least value and its width; the packed blocks
//! ```

use std::ops::Range;
use std::rc::Rc;

use bytemuck::{Pod, cast_slice, cast_slice_mut};
use common::{Chunk, Column, Format, Sink, meters, web_log};
use fastlanes::{BitPacking, FoR};

const BLOCK: usize = 1_024;
const BLOCKS: usize = 8;
const PAGE: usize = BLOCK * BLOCKS;
const HEAD_WORDS: usize = 1 + 2 * BLOCKS;

trait Lane: BitPacking + FoR + Pod + Into<u32> + TryFrom<u32> {}
impl Lane for u16 {}
impl Lane for u32 {}

fn write_page<T: Lane>(values: &[T], file: &mut Vec<u32>) {
    let head = file.len();
    file.resize(head + HEAD_WORDS, 0);
    for (nth, block) in values.chunks(BLOCK).enumerate() {
        let least = block.iter().fold(block[0], |least, &value| least.min(value));
        let mut offsets = [T::zero(); BLOCK];
        offsets.iter_mut().zip(block).for_each(|(offset, &value)| *offset = value - least);
        let bits = offsets.iter().fold(T::zero(), |bits, &offset| bits | offset);
        let width = T::T - bits.leading_zeros() as usize;
        file[head + 1 + 2 * nth] = least.into();
        file[head + 2 + 2 * nth] = width as u32;
        let start = file.len();
        file.resize(start + 32 * width, 0);
        // SAFETY: the input has 1,024 values, and the output 1,024 times `width` bits.
        unsafe { T::unchecked_pack(width, &offsets, cast_slice_mut(&mut file[start..])) };
    }
    file[head] = crc32c::crc32c(cast_slice(&file[head + 1..]));
}

fn read_page<T: Lane>(page: &[u32], values: &mut [T]) {
    assert_eq!(page[0], crc32c::crc32c(cast_slice(&page[1..])), "a page is corrupt");
    let mut packed = &page[HEAD_WORDS..];
    for (head, block) in page[1..HEAD_WORDS].chunks(2).zip(values.chunks_exact_mut(BLOCK)) {
        let least = T::try_from(head[0]).ok().expect("the least value fits");
        let width = head[1] as usize;
        let (words, rest) = packed.split_at(32 * width);
        // SAFETY: the input has 1,024 times `width` bits, and the output 1,024 values.
        unsafe { T::unchecked_unfor_pack(width, cast_slice(words), least, block) };
        packed = rest;
    }
}

struct Pages;

impl Format for Pages {
    type Bytes = Rc<Vec<u32>>;
    type File = Rc<Vec<u32>>;

    fn write(&self, columns: &[Column]) -> (Self::Bytes, usize) {
        let pages = match &columns[0] {
            Column::U16(values) => values.len().div_ceil(PAGE),
            Column::U32(values) => values.len().div_ceil(PAGE),
        };
        let mut file = vec![columns.len() as u32, pages as u32];
        file.extend(columns.iter().map(|column| u32::from(matches!(column, Column::U32(_)))));
        let offsets = file.len();
        file.resize(offsets + columns.len() * pages + 1, 0);
        for nth in 0..columns.len() * pages {
            file[offsets + nth] = file.len() as u32;
            match &columns[nth / pages] {
                Column::U16(all) => {
                    write_page(all.chunks(PAGE).nth(nth % pages).unwrap(), &mut file)
                }
                Column::U32(all) => {
                    write_page(all.chunks(PAGE).nth(nth % pages).unwrap(), &mut file)
                }
            }
        }
        file[offsets + columns.len() * pages] = file.len() as u32;
        let length = 4 * file.len();
        (Rc::new(file), length)
    }

    fn open(&self, bytes: &Self::Bytes) -> Self::File {
        bytes.clone()
    }

    fn scan(&self, file: &Self::File, columns: &[usize], rows: Range<usize>, sink: Sink) {
        let pages = file[1] as usize;
        let (is_wide, offsets) = file[2..].split_at(file[0] as usize);
        let mut buffers = vec![vec![0u32; PAGE]; columns.len()];
        for page in rows.start / PAGE..rows.end.div_ceil(PAGE) {
            let first = page * PAGE;
            let wanted = rows.start.saturating_sub(first)..PAGE.min(rows.end - first);
            let mut chunks = Vec::with_capacity(columns.len());
            for (&column, buffer) in columns.iter().zip(&mut buffers) {
                let nth = column * pages + page;
                let words = &file[offsets[nth] as usize..offsets[nth + 1] as usize];
                if is_wide[column] == 1 {
                    read_page(words, buffer);
                    chunks.push(Chunk::U32(&buffer[wanted.clone()]));
                } else {
                    let narrow: &mut [u16] = cast_slice_mut(buffer);
                    read_page(words, narrow);
                    chunks.push(Chunk::U16(&narrow[wanted.clone()]));
                }
            }
            sink(first + wanted.start, &chunks);
        }
    }
}

fn main() {
    meters::trial("pages", &Pages, &meters::generate());
    web_log::trial("pages", &Pages, &web_log::generate());
}
