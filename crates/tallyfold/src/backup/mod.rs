//! `tallyfold backup` and `tallyfold restore`. The crate `tallyfold-backup` explains the format.

mod admin;
mod batch;
mod declarations;
mod keyed;
mod progress;
pub mod restore;
pub mod save;
mod states;
