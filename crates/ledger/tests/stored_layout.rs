//! The state and the commands are stored as they were released.
//!
//! `stored_layout.txt` has a line for each struct and variant of the positional layout, and one for each field
//! that only the tagged layout has. A line may never go. `PIN=1` adds the new ones, which is done before a release.

use std::{collections::BTreeSet, fs};

use serde_reflection::{
    ContainerFormat, Format, FormatHolder, Named, Registry, Tracer, TracerConfig, VariantFormat,
};
use tallyfold_ledger::rules::*;
use tallyfold_model::*;

const PINNED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stored_layout.txt");

fn is_pinning() -> bool {
    std::env::var_os("PIN").is_some()
}

fn registry(is_tagged: bool) -> Registry {
    let tagged_command = b"\x81\xa6Unlock\x00";
    let config = TracerConfig::default()
        .default_u64_value(1)
        .default_u32_value(1)
        .default_borrowed_bytes_value(tagged_command);
    let mut tracer = Tracer::new(config.is_human_readable(is_tagged));
    macro_rules! trace {
        ($($type:ty),*) => { $(tracer.trace_simple_type::<$type>().unwrap();)* };
    }
    // The tracer finds all the variants only of an enum that it is given.
    trace!(
        ClusterKey,
        Code, ColumnDefault, ColumnType, Expiry, OnCommit, Placement, Priority, Right, Space
    );
    // The enum in which rights are stored is private.
    while tracer.trace_simple_type::<Rights>().is_ok()
        && tracer.check_incomplete_enum("Grant").is_some()
    {}
    trace!(Declaration, HiddenReason, Loss, Note, ViewChange, KeySet, Outcome, Done, Result<Done>);
    trace!(Appeal, Clause, ErasureStep, KeyChange, MembershipChange, TokenChange, Step, Change);
    trace!(CompactParts, Command, State, Extension, GapDetail);
    if is_pinning() { tracer.registry().unwrap() } else { tracer.registry_unchecked() }
}

fn spelled(format: &Format) -> String {
    let none_is_ambiguous = |it: &Format| matches!(it, Format::Option(some) if matches!(**some, Format::Option(_) | Format::Unit));
    let check = &mut |it: &Format| {
        assert!(!none_is_ambiguous(it), "MessagePack cannot hold {it:?}");
        Ok(())
    };
    format.visit(check).ok();
    format!("{format:?}").replace("TypeName(\"", "").replace("\")", "")
}

/// The fields of each struct and variant, by its name. A variant has its number too, if that counts.
fn fields(is_tagged: bool) -> Vec<(String, Vec<String>)> {
    let named = |fields: &[Named<Format>]| {
        let stored = fields.iter().filter(|it| it.value != Format::Unit);
        Vec::from_iter(stored.map(|it| format!("{}: {}", it.name, spelled(&it.value))))
    };
    let unnamed = |all: &[Format]| vec![Vec::from_iter(all.iter().map(spelled)).join(", ")];
    let mut all = Vec::new();
    for (name, container) in registry(is_tagged) {
        match container {
            ContainerFormat::UnitStruct => {}
            ContainerFormat::NewTypeStruct(it) => all.push((name, unnamed(&[*it]))),
            ContainerFormat::TupleStruct(it) => all.push((name, unnamed(&it))),
            ContainerFormat::Struct(it) => all.push((name, named(&it))),
            ContainerFormat::Enum(variants) => {
                for (number, Named { name: variant, value }) in variants {
                    let number = if is_tagged { String::new() } else { format!(" = {number}") };
                    let fields = match value {
                        VariantFormat::NewType(it) => unnamed(&[*it]),
                        VariantFormat::Tuple(it) => unnamed(&it),
                        VariantFormat::Struct(it) => named(&it),
                        VariantFormat::Unit | VariantFormat::Variable(_) => unnamed(&[]),
                    };
                    all.push((format!("{name}::{variant}{number}"), fields));
                }
            }
        }
    }
    all
}

#[test]
fn no_stored_name_changes_and_no_position_moves() {
    let (mut lines, mut by_position) = (BTreeSet::new(), BTreeSet::new());
    for (name, fields) in fields(false) {
        lines.insert(format!("{name} ({})", fields.join(", ")));
        let name = name.split(" = ").next().unwrap();
        by_position.extend(fields.iter().map(|field| format!("{name} tagged ({field})")));
    }
    let mut tagged = BTreeSet::new();
    for (name, fields) in fields(true) {
        tagged.extend(fields.iter().map(|field| format!("{name} tagged ({field})")));
    }
    lines.extend(tagged.difference(&by_position).cloned());

    let pinned = fs::read_to_string(PINNED).unwrap();
    let gone = Vec::from_iter(pinned.lines().filter(|it| !lines.contains(*it)));
    assert!(gone.is_empty(), "these are no longer stored as they were: {gone:#?}");
    if is_pinning() {
        fs::write(PINNED, String::from_iter(lines.iter().map(|it| format!("{it}\n")))).unwrap();
    }
}
