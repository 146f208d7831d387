//! How a small range becomes part of its small neighbour to the left.
//!
//! The right one freezes, naming the left one and a generation, and sends it all its rows. The left
//! one takes them only up to that generation, and passes it whether it takes them or not. So the offer
//! is decided once, however often and late it arrives, and a refusal lets the right one thaw.

use bytes::Bytes;
use keyfall_objects::{Rows, RowsMut, Table};
use keyfall_proto::catalog::RangeDescriptor;
use serde::{Deserialize, Serialize};

use super::ledger::Ledger;
use super::{Range, RangeOrder, Shape};
use crate::wire::{Outcome, Target};

/// Of each range's rows, and of the right one's ledger. The offer must fit in one log entry.
pub const MAX_MERGED_BYTES: u64 = 1 << 20;

/// A frozen range, whole.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Offer {
    pub shape: Shape,
    pub ledger: Vec<(Bytes, Bytes)>,
    pub rows: Vec<(Table, Bytes, Bytes)>,
    /// The leader that logged it logs no client's commit until it is committed.
    #[serde(default, with = "keyfall_types::since_v8")]
    pub holds_up_commits: bool,
}

/// The last merge that the orders behind it prove to be committed. Each comes with its index and term.
///
/// A rebuild that was planned without that merge would lose the writes to the absorbed half. A new
/// leader commits its whole log before it logs an order, so a later term is a proof too.
pub fn last_proven(log: impl Iterator<Item = (u64, u64, RangeOrder)>) -> Option<u64> {
    let (mut open, mut proven) = (Vec::new(), None);
    for (index, term, order) in log {
        let is_shown = |(_, its_term, holds_up_commits): &&(u64, u64, bool)| {
            *its_term < term || *holds_up_commits && order.is_from_clients()
        };
        proven = proven.max(open.iter().rfind(is_shown).map(|(index, ..)| *index));
        if let RangeOrder::Absorb(offer) = order {
            open.push((index, term, offer.holds_up_commits));
        }
    }
    proven
}

impl Offer {
    pub fn of(shape: Shape, ledger: &Ledger, rows: &dyn Rows) -> Self {
        let span = &shape.descriptor.span;
        let of_table = |table| {
            let scan = rows.scan(table, &span.start.0, span.end.as_ref().map(|end| &end.0[..]));
            scan.map(move |(key, value)| (table, key, value))
        };
        let ledger = ledger.rows().map(|(key, value)| (key.into(), value)).collect();
        let rows = Table::ALL.into_iter().flat_map(of_table).collect();
        Self { rows, shape, ledger, holds_up_commits: false }
    }
}

impl Shape {
    /// What the next range may freeze for, once the entry at `index` is applied here. Format 1 left
    /// replicas with different generations, but none is above this one until a later change.
    pub fn target_as_of(&self, index: u64) -> Target {
        Target { range: self.descriptor.id, generation: self.first_generation + index }
    }

    fn is_unchanged_since(&self, target: Target) -> bool {
        self.descriptor.id == target.range
            && self.descriptor.generation <= target.generation
            && !self.is_frozen()
    }

    pub fn is_frozen(&self) -> bool {
        self.frozen_for.is_some()
    }

    /// Whether `right` is the very range that comes next, and not an earlier one that began there.
    pub fn borders(&self, right: &RangeDescriptor) -> bool {
        self.descriptor.span.end.as_ref() == Some(&right.span.start)
            && self.neighbours.first().is_some_and(|next| next.id == right.id)
    }

    pub fn takes(&self, offer: &Offer) -> bool {
        offer.shape.frozen_for.is_some_and(|left| self.is_unchanged_since(left))
            && self.borders(&offer.shape.descriptor)
            && self.bytes <= MAX_MERGED_BYTES
    }

    /// Whether no range has taken the offer, or ever will. Generations only grow along the ranges that
    /// have ended at this border, so the shape of any replica shows that, however old it is.
    pub fn has_refused(&self, offer: &Offer) -> bool {
        self.borders(&offer.shape.descriptor)
            && offer
                .shape
                .frozen_for
                .is_some_and(|left| self.descriptor.generation > left.generation)
    }

    /// Moves to a later generation that is also above `floor`, for the entry at `index`.
    pub fn raise_generation(&mut self, index: u64, floor: u64) {
        let least = floor.max(self.descriptor.generation) + 1;
        self.first_generation = self.first_generation.max(least.saturating_sub(index));
        self.descriptor.generation = self.first_generation + index;
    }
}

impl Range {
    pub(super) fn freeze(&mut self, index: u64, left: Target) {
        let ledger_bytes: usize =
            self.ledger.rows().map(|(key, value)| key.len() + value.len()).sum();
        if self.shape.bytes.max(ledger_bytes as u64) <= MAX_MERGED_BYTES {
            self.shape.frozen_for = Some(left);
            self.shape.raise_generation(index, 0);
        }
    }

    pub(super) fn thaw(&mut self, index: u64, left: Target) {
        if self.shape.frozen_for.take_if(|frozen_for| *frozen_for == left).is_some() {
            self.shape.raise_generation(index, 0);
        }
    }

    /// `Closed` if no range has taken the offer, or ever will.
    pub(super) fn absorb(&mut self, rows: &mut dyn RowsMut, index: u64, offer: Offer) -> Outcome {
        let ledger = Ledger::from_rows(offer.ledger.iter().cloned());
        let (Some(left), Some(ledger)) = (offer.shape.frozen_for, ledger) else {
            return Outcome::Malformed;
        };
        let (shape, right) = (&mut self.shape, &offer.shape.descriptor);
        if !shape.takes(&offer) {
            if shape.is_unchanged_since(left) {
                shape.raise_generation(index, 0);
            }
            return if shape.has_refused(&offer) { Outcome::Closed } else { Outcome::Elsewhere };
        }
        offer
            .rows
            .iter()
            .for_each(|(table, key, value)| rows.put(*table, key.to_vec(), value.to_vec()));
        shape.descriptor.span.end.clone_from(&right.span.end);
        keyfall_objects::finish_merge(rows, &shape.descriptor.span, &right.span.start);
        shape.raise_generation(index, right.generation);
        shape.neighbours = offer.shape.neighbours;
        shape.surveyed = shape.surveyed.max(offer.shape.surveyed);
        shape.unreconciled.absorb(offer.shape.unreconciled);
        self.ledger.absorb(ledger);
        Outcome::Done(Bytes::new())
    }
}
