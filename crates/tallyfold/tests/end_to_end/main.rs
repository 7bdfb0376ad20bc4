//! The binary as its users meet it: real processes, sockets and disks.

mod answers;
mod backup;
mod bad_input;
mod batches;
mod bench;
mod commands;
mod costly;
mod documents;
mod faults;
mod greed;
mod harness;
mod interruptions;
mod introspection;
mod load;
mod offsets;
mod operations;
mod postgres;
mod relay;
mod removals;
mod retention;
mod scopes;
mod sealing;
mod security;
mod shell;
mod upgrade;
mod verify;
