//! `tallyfold backup` and `tallyfold restore`. The crate `tallyfold-backup` explains the format.

mod admin;
mod check;
mod declarations;
mod kept_taken;
mod keyed;
mod marker;
mod progress;
pub mod restore;
pub mod save;
mod spread;
mod states;
