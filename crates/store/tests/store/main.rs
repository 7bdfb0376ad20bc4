//! The store against a plain model of the ledger, on a disk that fails in every way it may.

mod agreement;
mod blocks;
mod bursts;
mod crashes;
mod damage;
mod density;
mod doubts;
mod erasure;
mod expiry;
mod forgery;
mod indexes;
mod keyed;
mod losses;
mod memory;
mod meters;
mod open_files;
mod parity;
mod shipping;
mod stories;
mod verification;
mod world;
