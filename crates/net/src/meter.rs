//! Counts the bytes that a node sends.

use std::{collections::BTreeMap, sync::Arc};

use crate::Purpose;

/// What has been sent so far. Each site is the receiver's.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    /// Bytes of messages with their framing.
    pub sent_bytes: BTreeMap<(Purpose, Arc<str>), u64>,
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
}
