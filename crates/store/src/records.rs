//! Writes records of a few words each as columns, which compress.

use tallyfold_codec::{Reader, Writer};
use tallyfold_model::Result;

pub fn write<const N: usize>(out: &mut Writer, records: impl Iterator<Item = [u64; N]> + Clone) {
    out.varint(records.clone().count() as u64);
    (0..N).for_each(|at| out.ints(&Vec::from_iter(records.clone().map(|it| it[at] as i64))));
}

pub fn read<const N: usize>(input: &mut Reader) -> Result<impl Iterator<Item = [u64; N]> + use<N>> {
    let count = input.varint()? as usize;
    let columns = (0..N).map(|_| input.ints(count)).collect::<Result<Vec<_>>>()?;
    Ok((0..count).map(move |row| std::array::from_fn(|at| columns[at][row] as u64)))
}
