//! The store against a plain model of the ledger, on a disk that fails in every way it may.

mod crashes;
mod damage;
mod expiry;
mod forgery;
mod stories;
mod world;
