//! Stories of batches and their copies, on a paused clock.

mod cluster;
mod layout;
mod repair;
mod saving;
mod shipping;
mod short_copies;
