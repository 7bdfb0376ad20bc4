//! The ledger on several nodes. Apart from `on_disk`, the clock is paused and every time is simulated.

mod absent_site;
mod bare_majority;
mod catalog;
mod clocks;
mod damage;
mod failover;
mod faults;
mod feed;
mod forgetting;
mod harness;
mod lineage;
mod load;
mod members;
mod on_disk;
mod reads;
mod reconfiguration;
mod retention;
mod sealing;
mod sole_voter;
mod starved;
mod succession;
mod transfers;
mod upgrades;
mod write_order;
