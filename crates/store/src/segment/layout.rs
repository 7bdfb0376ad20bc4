//! Which batches of a segment go together.
//!
//! Size wants a producer's batches side by side, since they repeat each other; a scan wants those
//! of one time side by side. Both can be had. A *block* takes all the batches of a few producers
//! with the same cluster key, and is cut into *pages* by time. Late batches then share the block's
//! roster like any other, and spoil the pruning only of its first page.

use bytes::Bytes;
use tallyfold_model::KeySet;

use crate::batch::Batch;

/// A block of wide rows ends once its copies take this much.
const BLOCK_BYTES: usize = 1 << 20;
/// A full block has at most this many pages.
const PAGES: usize = 16;

/// The blocks, each as its pages, each as the places of its batches, in the listing's order.
pub fn blocks(batches: &[Batch], copies: &[Bytes], block_rows: usize) -> Vec<Vec<Vec<usize>>> {
    let source = |&at: &usize| match &*batches[at].keys {
        KeySet::Only(keys) if keys.len() == 1 => (keys.first(), &batches[at].producer),
        _ => (None, &batches[at].producer),
    };
    let time = |&at: &usize| batches[at].times.map(|times| times.first);
    // A batch's share of a block, in rows.
    let weight = |&at: &usize| {
        (batches[at].rows as usize).max(copies[at].len().saturating_mul(block_rows) / BLOCK_BYTES)
    };
    // An empty batch does not say what its columns are, and cannot be coded with others.
    let (empty, mut order): (Vec<_>, Vec<_>) =
        (0..batches.len()).partition(|&at| batches[at].rows == 0);
    order.sort_by_key(|at| (source(at), time(at)));

    let (mut blocks, mut room) = (Vec::<Vec<usize>>::new(), 0);
    for run in order.chunk_by(|a, b| source(a) == source(b)) {
        // A producer that is split has its tuples in two rosters.
        if room < run.iter().map(weight).sum() && room < block_rows / 2 {
            room = 0;
        }
        for at in run {
            if room < weight(at).max(1) {
                blocks.push(Vec::new());
                room = block_rows;
            }
            room = room.saturating_sub(weight(at));
            blocks.last_mut().expect("a block has been begun").push(*at);
        }
    }
    blocks.iter_mut().for_each(|block| block.sort_by_key(time));
    let blocks = blocks.iter().map(|block| pages(batches, block, block_rows / PAGES));
    blocks.chain(empty.into_iter().map(|at| vec![vec![at]])).collect()
}

/// Cuts batches that are in order of time. Once a page has `least_rows` it ends where no time
/// straddles the cut, and at twice that many anywhere.
fn pages(batches: &[Batch], block: &[usize], least_rows: usize) -> Vec<Vec<usize>> {
    let mut left_rows: usize = block.iter().map(|&at| batches[at].rows as usize).sum();
    let (mut pages, mut page, mut rows, mut latest) = (Vec::new(), Vec::new(), 0, None);
    for &at in block {
        let Batch { times, rows: more, .. } = batches[at];
        let is_clean_cut = times.map(|times| times.first) > latest;
        let enough = if is_clean_cut { least_rows } else { 2 * least_rows };
        if rows >= enough.max(1) && left_rows >= least_rows {
            pages.push(std::mem::take(&mut page));
            (rows, latest) = (0, None);
        }
        page.push(at);
        (rows, left_rows) = (rows + more as usize, left_rows - more as usize);
        latest = latest.max(times.map(|times| times.last));
    }
    pages.push(page);
    pages.iter_mut().for_each(|page| page.sort_unstable());
    pages
}
