//! Counts the bytes that a node sends.

use std::{collections::BTreeMap, sync::Arc};

use crate::Purpose;

/// What has been sent so far. Each site is the receiver's.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    /// Bytes of messages with their framing.
    pub sent_bytes: BTreeMap<(Purpose, Arc<str>), u64>,
    /// The kernel's own counts, on sockets open and closed. Only for TCP on Linux.
    pub kernel: BTreeMap<Arc<str>, KernelCounts>,
}

/// What has passed through some sockets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct KernelCounts {
    /// Payload, with retransmissions.
    pub sent_bytes: u64,
    /// Packets, with those that only acknowledge. Each has 52 bytes of headers over IPv4.
    pub sent_segments: u64,
    /// Payload the other way.
    pub received_bytes: u64,
}

impl Traffic {
    /// The bytes sent for one purpose, to all sites.
    pub fn bytes_for(&self, purpose: Purpose) -> u64 {
        self.sent_bytes.iter().filter(|((p, _), _)| *p == purpose).map(|(_, bytes)| bytes).sum()
    }

    /// The bytes sent for all purposes, to all sites.
    pub fn total_bytes(&self) -> u64 {
        self.sent_bytes.values().sum()
    }

    pub(crate) fn count(&mut self, purpose: Purpose, site: &Arc<str>, bytes: usize) {
        *self.sent_bytes.entry((purpose, site.clone())).or_default() += bytes as u64;
    }

    pub(crate) fn count_kernel(&mut self, site: &Arc<str>, more: KernelCounts) {
        let counts = self.kernel.entry(site.clone()).or_default();
        counts.sent_bytes += more.sent_bytes;
        counts.sent_segments += more.sent_segments;
        counts.received_bytes += more.received_bytes;
    }
}
