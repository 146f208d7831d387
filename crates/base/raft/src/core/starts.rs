//! Tells a process from a later one on a copy of its disk (rule 11).
//!
//! Both have the same replicas, so each could complete a quorum. But those who answer the later one's
//! recovery overlap every quorum. They take no more calls from the earlier one, and it takes none of
//! theirs. Anybody else must be cleared again before they help it, and is then told of the later start.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};

use keyfall_types::{NodeId, Start};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

/// The starts of a call's two ends, as its sender knows them. Zero if one is not known.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Ends {
    from: Start,
    to: Start,
}

/// The latest start of each node that this host has heard of.
pub struct Starts {
    own: Start,
    latest: RwLock<BTreeMap<NodeId, Start>>,
    changes: AtomicU64,
}

impl Starts {
    pub fn new(me: NodeId, latest: BTreeMap<NodeId, Start>) -> Self {
        let own = latest.get(&me).copied().unwrap_or_default();
        Self { own, latest: RwLock::new(latest), changes: AtomicU64::new(0) }
    }

    pub fn are_numbered(&self) -> bool {
        self.own != Start::default()
    }

    pub fn of(&self, node: NodeId) -> Start {
        self.latest.read().get(&node).copied().unwrap_or_default()
    }

    pub fn ends_of_call_to(&self, node: NodeId) -> Ends {
        Ends { from: self.own, to: self.of(node) }
    }

    /// Whether neither end of a call from `node` is known to have been replaced.
    pub fn admit(&self, node: NodeId, Ends { from, to }: Ends) -> bool {
        self.learn(node, from);
        !self.are_numbered()
            || to <= self.own && (from == Start::default() || from == self.of(node))
    }

    pub fn learn(&self, node: NodeId, start: Start) {
        if start > self.of(node) {
            let mut latest = self.latest.write();
            let known = latest.entry(node).or_default();
            *known = start.max(*known);
            self.changes.fetch_add(1, Ordering::SeqCst);
        }
    }

    /// Answers from before a change may be those of a process that has been replaced.
    pub fn changes(&self) -> u64 {
        self.changes.load(Ordering::SeqCst)
    }
}
