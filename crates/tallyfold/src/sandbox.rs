//! A node's sandboxes, which are this same program with a hidden command.

use std::{path::PathBuf, sync::Arc};

use anyhow::Result;
use tallyfold_sandbox::{Config, Pool};
use tallyfold_sql::SqlService;

use crate::{
    serve::STACK_BYTES,
    settings::{Role, Settings},
};

/// Where sorts over a large result spill.
pub const SPILL_FOLDER: &str = "sorts";
/// The sandboxes that hold a slot are spared when memory runs out, so a small node has few slots.
const MEMORY_FOR_A_SLOT_BYTES: usize = 128 << 20;

#[derive(clap::Args)]
pub struct Args {
    /// What a query's sorts and aggregates may hold before they spill
    spill_after_bytes: usize,
    /// Where they spill
    spill_dir: PathBuf,
}

/// The life of a sandbox's process.
pub fn run(args: Args) -> Result<()> {
    crate::log::keep_values_out_of_panics();
    let service = SqlService::new(args.spill_after_bytes, Some(args.spill_dir));
    Ok(tallyfold_sandbox::serve(service, STACK_BYTES)?)
}

pub fn pool(settings: &Settings) -> Result<Arc<Pool>> {
    // Linux's name stays true when the file is replaced by a newer version.
    let program = match cfg!(target_os = "linux") {
        true => "/proc/self/exe".into(),
        false => std::env::current_exe()?,
    };
    Ok(Pool::of_processes(Config {
        program,
        arguments: vec!["sandbox".into(), (settings.memory_bytes / 8).to_string().into()],
        scratch_dir: std::path::absolute(settings.data_dir.join(SPILL_FOLDER))?,
        memory_bytes: settings.memory_bytes,
        slots: settings.cores.min(settings.memory_bytes / MEMORY_FOR_A_SLOT_BYTES),
        keeps_one: settings.roles.contains(&Role::Gateway),
        trim: crate::memory::trim,
    }))
}
