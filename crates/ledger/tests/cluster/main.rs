//! The ledger on several nodes, under a paused clock: every time here is simulated.

mod faults;
mod harness;
