//! A block gives back any batches exactly, a scan gives just the rows that pass, and no bytes make
//! either of them panic.

mod damage;
mod extremes;
mod layout;
mod masks;
mod points;
mod readings;
mod scans;
