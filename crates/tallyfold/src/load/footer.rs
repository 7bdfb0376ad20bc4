//! Leaves out the lines below a table, such as its totals.

use std::{
    collections::VecDeque,
    io::{self, BufRead, Read},
};

/// A longer line is passed on in parts, so that one without an end is not drawn into memory.
const LONGEST_LINE_BYTES: u64 = 16 << 20;

/// A text without so many of its last lines. Blank lines are not counted.
pub struct WithoutFooter<R> {
    text: R,
    footer_lines: usize,
    /// What has been read and not passed on.
    held: VecDeque<u8>,
    /// How much of that is known to stand above the footer.
    free_bytes: usize,
    /// The length of each of the other lines, with the blank ones after it.
    lengths: VecDeque<usize>,
    line: Vec<u8>,
}

impl<R> WithoutFooter<R> {
    pub fn new(text: R, footer_lines: usize) -> Self {
        let (held, lengths, line) = Default::default();
        Self { text, footer_lines, held, free_bytes: 0, lengths, line }
    }
}

impl<R: BufRead> Read for WithoutFooter<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.free_bytes == 0 {
            self.line.clear();
            if (&mut self.text).take(LONGEST_LINE_BYTES).read_until(b'\n', &mut self.line)? == 0 {
                return Ok(0);
            }
            self.held.extend(&self.line);
            match self.lengths.back_mut().filter(|_| self.line.trim_ascii().is_empty()) {
                Some(length) => *length += self.line.len(),
                None => self.lengths.push_back(self.line.len()),
            }
            if self.lengths.len() > self.footer_lines {
                self.free_bytes = self.lengths.pop_front().unwrap_or(0);
            }
        }
        let length = (&mut self.held).take(self.free_bytes as u64).read(buffer)?;
        self.free_bytes -= length;
        Ok(length)
    }
}
