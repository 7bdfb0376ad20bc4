//! Stories of batches and their copies, on a paused clock.

mod cluster;
mod deltas;
mod homes;
mod layout;
mod proofs;
mod repair;
mod saving;
mod shipping;
