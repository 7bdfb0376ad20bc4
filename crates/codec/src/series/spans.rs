//! The numbers from 0 on, cut into consecutive spans.

use std::ops::Range;

pub(crate) struct Spans {
    /// Where each starts, and then where the last ends.
    starts: Vec<u32>,
}

impl Default for Spans {
    fn default() -> Self {
        Self { starts: vec![0] }
    }
}

impl Spans {
    pub fn len(&self) -> usize {
        self.starts.len() - 1
    }

    pub fn end(&self) -> u32 {
        self.starts[self.len()]
    }

    pub fn start(&self, span: usize) -> u32 {
        self.starts[span]
    }

    pub fn get(&self, span: usize) -> Option<Range<u32>> {
        self.starts.get(span..)?.first_chunk().map(|&[start, end]| start..end)
    }

    pub fn push(&mut self, length: usize) {
        self.starts.push(self.end() + length as u32);
    }

    /// The span that has a number, which must be below the end.
    #[inline(always)]
    pub fn find(&self, number: u32) -> usize {
        self.starts.partition_point(|&start| start <= number) - 1
    }

    /// The spans that have any of these numbers, in order.
    pub fn holding(&self, numbers: &[u32]) -> Vec<usize> {
        let (mut spans, mut last) = (Vec::new(), 0..0);
        let mut recent = [usize::MAX; 256];
        for number in numbers {
            if !last.contains(number) {
                let span = self.find(*number);
                last = self.starts[span]..self.starts[span + 1];
                if std::mem::replace(&mut recent[span % 256], span) != span {
                    spans.push(span);
                }
            }
        }
        spans.sort_unstable();
        spans.dedup();
        spans
    }

    /// Moves each number along with its span, to where `new_start` says that this starts.
    pub fn translate(&self, numbers: &mut [u32], new_start: impl Fn(usize) -> u32) {
        let (mut last, mut distance) = (0..0, 0);
        for number in numbers {
            if !last.contains(number) {
                let span = self.find(*number);
                last = self.starts[span]..self.starts[span + 1];
                distance = new_start(span).wrapping_sub(last.start);
            }
            *number = number.wrapping_add(distance);
        }
    }
}
