//! The life of a sandbox's process.
//!
//! Its standard input is a socket for requests and replies, each a length of eight bytes and a body.
//! Its standard output is a socket on which the [allocator](crate::allocator) asks for memory.

use std::{
    io::{self, BufReader, BufWriter, Read, Write},
    os::{fd::AsFd, unix::net::UnixStream},
    panic::{AssertUnwindSafe, catch_unwind},
    process, thread,
};

use crate::{Service, allocator, os};

/// The exit code after a panic, as in any Rust program.
const PANICKED: i32 = 101;

/// Answers the node's requests on a thread with this much stack. Returns as soon as the node is
/// gone, however it died and whatever the service is doing; the caller must then end the process.
pub fn serve(service: impl Service, stack_bytes: usize) -> io::Result<()> {
    let requests = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    let grants = UnixStream::from(io::stdout().as_fd().try_clone_to_owned()?);
    os::prepare_to_be_killed();
    allocator::start_metering(grants);
    thread::Builder::new().name("sandbox".into()).stack_size(stack_bytes).spawn(move || {
        let outcome = catch_unwind(AssertUnwindSafe(|| answer(service, &requests)));
        process::exit(if outcome.is_ok() { 0 } else { PANICKED })
    })?;
    allocator::follow_grants();
    Ok(())
}

fn answer(mut service: impl Service, socket: &UnixStream) -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().max_blocking_threads(2).build()?;
    let mut input = BufReader::new(socket);
    let mut output = BufWriter::with_capacity(64 << 10, socket);
    loop {
        let mut length = [0; 8];
        input.read_exact(&mut length)?;
        let mut request = vec![0; u64::from_be_bytes(length) as usize];
        input.read_exact(&mut request)?;
        let reply = runtime.block_on(service.handle(request.into()));
        output.write_all(&(reply.len() as u64).to_be_bytes())?;
        output.write_all(&reply)?;
        output.flush()?;
    }
}
