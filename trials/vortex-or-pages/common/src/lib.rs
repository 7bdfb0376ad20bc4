//! What both sides of the trial share: the data, its layout as narrow integers, and the kernels.
//! Only the [`Format`] that keeps those integers differs. Every answer is checked.

pub mod meters;
pub mod web_log;

use std::ops::Range;

pub enum Column {
    U16(Vec<u16>),
    U32(Vec<u32>),
}

#[derive(Clone, Copy)]
pub enum Chunk<'a> {
    U16(&'a [u16]),
    U32(&'a [u32]),
}

impl<'a> Chunk<'a> {
    pub fn u16s(self) -> &'a [u16] {
        let Self::U16(values) = self else { panic!("the column is wider") };
        values
    }

    pub fn u32s(self) -> &'a [u32] {
        let Self::U32(values) = self else { panic!("the column is narrower") };
        values
    }
}

/// Takes the first row's number, and some rows of each column.
pub type Sink<'a> = &'a mut dyn FnMut(usize, &[Chunk]);

/// A way to keep columns of one length in a file, which is here in memory.
pub trait Format {
    type Bytes;
    type File;

    fn write(&self, columns: &[Column]) -> (Self::Bytes, usize);
    fn open(&self, bytes: &Self::Bytes) -> Self::File;
    fn scan(&self, file: &Self::File, columns: &[usize], rows: Range<usize>, sink: Sink);
}

/// The result of some work, and the median of the process's CPU time for it in nanoseconds.
pub fn timed<T>(runs: usize, mut work: impl FnMut() -> T) -> (T, f64) {
    fn cpu_ns() -> f64 {
        let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
        // SAFETY: `time` outlives the call.
        unsafe { libc::clock_gettime(libc::CLOCK_PROCESS_CPUTIME_ID, &mut time) };
        time.tv_sec as f64 * 1e9 + time.tv_nsec as f64
    }
    let mut result = None;
    let mut times = Vec::new();
    for _ in 0..runs {
        drop(result.take());
        let began = cpu_ns();
        result = Some(work());
        times.push(cpu_ns() - began);
    }
    times.sort_by(f64::total_cmp);
    (result.unwrap(), times[runs / 2])
}

pub fn show(form: &str, figure: &str, value: f64) {
    println!("{form}\t{figure}\t{value:.3}");
}

/// Times a scan of `rows`, and holds its answer to the truth.
pub fn scan<T: PartialEq>(form: &str, name: &str, rows: usize, truth: &T, work: impl FnMut() -> T) {
    let (answer, ns) = timed(7, work);
    assert!(answer == *truth, "{form} is wrong about {name}");
    show(form, &format!("{name}, ns a row"), ns / rows as f64);
}
