//! Has the linker pack the binary's relocations, where the C library can unpack them. As a plain
//! list they take over 5 MiB, which every node reads once at its start and then keeps resident.

use std::{env, process::Command};

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    if env::var("HOST") == env::var("TARGET") && glibc_minor_version() >= Some(36) {
        println!("cargo::rustc-link-arg-bins=-Wl,-z,pack-relative-relocs");
    }
}

fn glibc_minor_version() -> Option<u32> {
    let output = Command::new("getconf").arg("GNU_LIBC_VERSION").output().ok()?;
    let version = String::from_utf8(output.stdout).ok()?;
    version.strip_prefix("glibc 2.")?.trim().split('.').next()?.parse().ok()
}
