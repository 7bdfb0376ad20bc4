//! The states of a window's frames, which slide over some rows.
//!
//! Not every state can be subtracted from. So a frame is cut at a *pivot*: the rows after it are one running
//! state, and those before it have a state for each place at which a frame may start. When a frame starts
//! beyond the pivot, that moves to the frame's end. Each row is so added twice at most.

use std::{ops::Range, slice};

use arrow::buffer::NullBuffer;

use crate::{summary::Summary, value::Raw};

/// See [`crate::States::of_frames`].
pub fn summarise<S: Summary>(
    values: &[Raw<'_, S::Input>],
    skipped: Option<NullBuffer>,
    frames: &[Range<usize>],
) -> Vec<S> {
    let Some(skipped) = skipped.filter(|nulls| nulls.null_count() > 0) else {
        return slide(values, frames.iter().cloned());
    };
    let mut counted_before = vec![0];
    counted_before.extend(skipped.iter().scan(0, |count, is_valid| {
        *count += usize::from(is_valid);
        Some(*count)
    }));
    let counted = Vec::from_iter(skipped.valid_indices().map(|row| values[row]));
    slide(&counted, frames.iter().map(|it| counted_before[it.start]..counted_before[it.end]))
}

fn slide<S: Summary>(
    values: &[Raw<'_, S::Input>],
    frames: impl Iterator<Item = Range<usize>>,
) -> Vec<S> {
    // The nth of `before` has the n + 1 rows before the pivot, and `after` has those from it until `end`.
    let (mut before, mut after, mut pivot, mut end) = (Vec::<S>::new(), S::default(), 0, 0);
    Vec::from_iter(frames.map(|frame| {
        if frame.start > pivot {
            end = end.max(frame.start);
            before.clear();
            let mut running = S::default();
            for value in values[frame.start..end].iter().rev() {
                running.add(slice::from_ref(value));
                before.push(running.clone());
            }
            (pivot, after) = (end, S::default());
        }
        if end < frame.end {
            after.add(&values[end..frame.end]);
            end = frame.end;
        }
        let mut state = after.clone();
        if frame.start < pivot {
            state.merge(&before[pivot - 1 - frame.start]);
        }
        state
    }))
}
