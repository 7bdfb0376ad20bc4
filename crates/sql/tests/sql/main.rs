//! SQL from text to answer, on a few rows and with a plain stand-in for the workers.

mod answers;
mod fragments;
mod gaps;
mod harness;
mod names;
mod renames;
mod reuse;
mod spills;
mod statements;
