//! A leader's permit to answer reads without asking its followers (rule 13). This release takes none,
//! but logs of format 3 have them, and so do the leaders that an upgrade has not reached.
//!
//! Its holder may go on answering after it has been replaced. So the range stands still in every later
//! term, until that term's leader has made sure that nobody listens, and replaces the permit.

use keyfall_types::{Incarnation, NodeId, Revision};
use serde::{Deserialize, Serialize};

use super::{RangeOrder, Shape};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Permit {
    pub leader: NodeId,
    pub incarnation: Incarnation,
    pub term: u64,
    /// It is good only for gateways in this pairing.
    pub pairing: Revision,
}

impl Shape {
    /// A permit that keeps the range from changing, and from being read, in `term`.
    pub fn foreign_permit(&self, term: u64) -> Option<Permit> {
        self.permit.filter(|permit| permit.term != term)
    }

    /// Whether an entry of `term` is applied. A leader may lose its term and win another while its
    /// order is on the way to the log, so only the entry can tell.
    pub fn admits(&self, term: u64, order: &RangeOrder) -> bool {
        match order {
            RangeOrder::Permit((ordered_in, _)) => *ordered_in == term,
            _ => self.foreign_permit(term).is_none(),
        }
    }
}
