//! Bit packing with a width for each sixteen values, so that a few large values widen only their neighbours.
//!
//! Readings and their totals have long tails. This saves a fifth of them, and decodes nearly as fast as one
//! width for all does.

use tallyfold_model::Result;

use crate::{
    Reader, Writer, corrupt,
    packing::{self, Bits, Stretch},
    unpacked::bounds,
};

pub const GROUP_VALUES: usize = 16;

/// The width that a group needs for its distances from `base`.
pub fn width(group: &[i64], base: i64) -> u8 {
    packing::width(group.iter().fold(0, |bits, value| bits | value.wrapping_sub(base) as u64))
}

/// Writes some values, unless they would take over `most_bytes`.
pub fn write(values: &[i64], most_bytes: usize) -> Option<Writer> {
    let (base, _) = bounds(values);
    let groups = || values.chunks(GROUP_VALUES);
    let widths = Vec::from_iter(groups().map(|group| i64::from(width(group, base))));
    let mut out = Writer::for_scans();
    out.signed(base);
    out.inner_ints(&widths);
    let bytes = widths.iter().map(|&width| packing::packed_bytes(GROUP_VALUES, width as u8));
    (out.len() + bytes.sum::<usize>() <= most_bytes).then_some(())?;
    groups()
        .zip(widths)
        .for_each(|(group, width)| packing::pack(group, base, width as u8, &mut out.out));
    Some(out)
}

pub struct Grouped {
    bits: Bits,
    count: usize,
    base: i64,
    /// Each group's offset and width.
    groups: Vec<(u32, u8)>,
}

impl Grouped {
    /// `read_widths` decodes so many integers.
    pub fn read(
        input: &mut Reader,
        count: usize,
        read_widths: impl FnOnce(&mut Reader, usize) -> Result<Vec<i64>>,
    ) -> Result<Self> {
        let base = input.signed()?;
        let widths = read_widths(input, count.div_ceil(GROUP_VALUES))?;
        if !widths.iter().all(|width| matches!(width, 0..=56 | 64)) {
            return Err(corrupt("a group has no known width"));
        }
        let mut end = 0;
        let groups = Vec::from_iter(widths.iter().zip((0..).step_by(GROUP_VALUES)).map(
            |(&width, first)| {
                let offset = end as u32;
                end += packing::packed_bytes(GROUP_VALUES.min(count - first), width as u8);
                (offset, width as u8)
            },
        ));
        Ok(Self { bits: Bits::new(input.raw(end)?), count, base, groups })
    }

    pub fn len(&self) -> usize {
        self.count
    }

    #[inline(always)]
    pub fn get(&self, row: usize) -> i64 {
        let Stretch { bit, width, .. } = self.stretch(row, 1);
        self.base.wrapping_add((self.bits.from(bit) & packing::mask(width)) as i64)
    }

    /// So many values from the `first` on.
    pub fn range(&self, first: usize, count: usize) -> Vec<i64> {
        let end = first + count;
        let stretches = (first / GROUP_VALUES..end.div_ceil(GROUP_VALUES)).map(|group| {
            let start = first.max(group * GROUP_VALUES);
            self.stretch(start, end.min((group + 1) * GROUP_VALUES) - start)
        });
        self.bits.unpack(&Vec::from_iter(stretches))
    }

    #[inline(always)]
    fn stretch(&self, row: usize, count: usize) -> Stretch {
        let (offset, width) = self.groups[row / GROUP_VALUES];
        let bit = offset as usize * 8 + row % GROUP_VALUES * usize::from(width);
        Stretch { bit, count, width, base: self.base, unit: 1 }
    }
}
