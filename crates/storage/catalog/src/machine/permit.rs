//! A range's log or rows may still hold a permit, with which a leader of format 3 answered reads alone.
//!
//! Nobody takes such answers now, so any leader may end a permit at once. But replicas have skipped the
//! entries of later terms while one stood, and every replica must skip the same ones.

use keyfall_types::{Incarnation, NodeId, Revision};
use serde::{Deserialize, Serialize};

use super::{RangeOrder, Shape};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Permit {
    pub leader: NodeId,
    pub incarnation: Incarnation,
    pub term: u64,
    pub pairing: Revision,
}

impl Shape {
    /// Whether an entry of `term` is applied. A leader may lose its term and win another while its
    /// order is on the way to the log, so only the entry can tell.
    pub fn admits(&self, term: u64, order: &RangeOrder) -> bool {
        match order {
            RangeOrder::Permit((ordered_in, _)) => *ordered_in == term,
            _ => self.permit.is_none_or(|permit| permit.term == term),
        }
    }
}
