//! How many values differ: exactly, by keeping them all, or within 2%, by a sketch.

mod coupon;
mod entropy;
mod registers;
mod sample;
mod sketch;
mod values;

pub use sample::SampleRate;
pub use sketch::{DistinctSketch, expected_bits};
pub use values::DistinctValues;
