//! Stories of batches and their copies, on a paused clock.

mod alignment;
mod audits;
mod beats;
mod clock_gap;
mod cluster;
mod deltas;
mod disks;
mod erasures;
mod fences;
mod garbage;
mod give_ups;
mod homes;
mod keys;
mod layout;
mod quarantine;
mod repair;
mod resending;
mod saving;
mod shipping;
mod verification;
