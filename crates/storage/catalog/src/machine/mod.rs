//! What a log entry does to a range. Every replica computes the same from the same entries.

pub mod changes;
pub mod ledger;
pub mod merge;
mod permit;
#[cfg(test)]
mod tests;
pub mod unreconciled;

use std::sync::Arc;

use keyfall_disk::Format;
use keyfall_objects::{Clock, Command, RowsMut, extents};
use keyfall_proto::catalog::{Position, RangeDescriptor, Span};
use keyfall_proto::chunk::Owner;
use keyfall_raft::ReplicaId;
use keyfall_types::{JobId, NodeId, RangeId, Revision, Start, TenantId, Timestamp};
use serde::{Deserialize, Serialize};

use self::ledger::{Ledger, Seen};
use self::merge::Offer;
pub use self::permit::Permit;
use self::unreconciled::Unreconciled;
use crate::wire::{Commit, Outcome, Progress, Submission, Target, decode, encode};

const NEIGHBOURS_KEPT: usize = 8;

/// A log entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RangeOrder {
    /// One outcome for each commit.
    Commit {
        from: NodeId,
        progress: Progress,
        stamp: Stamp,
        commits: Vec<Commit>,
    },
    /// Raises the floors, then forgets the released extents that are below them (rule 7). Each
    /// owner's outcome is `Done` if its chunks are now condemned.
    Condemn {
        floors: Vec<(NodeId, Progress)>,
        released: Vec<Owner>,
    },
    Split(Split),
    /// The leader weighed the rows, and found that `Shape::bytes` was this much too high.
    Weighed {
        excess_bytes: u64,
    },
    /// What a follower passed on from several gateways, each applied as a `RangeOrder::Commit`.
    Relayed {
        stamp: Stamp,
        submissions: Vec<Submission>,
    },
    /// The surveys of this view are about to read the rows, and will not see later commits.
    #[serde(with = "keyfall_types::only_v2")]
    Surveying(Revision),
    /// The range is to become part of this one, and changes no more unless it thaws.
    #[serde(with = "keyfall_types::only_v2")]
    Freeze(Target),
    #[serde(with = "keyfall_types::only_v2")]
    Thaw(Target),
    #[serde(with = "keyfall_types::only_v2")]
    Absorb(Box<Offer>),
    /// Forgets these removed versions, if jobs before this one exposed them.
    #[serde(with = "keyfall_types::only_v2")]
    ForgetExposed((JobId, Vec<bytes::Bytes>)),
    /// From the leader of this term. Only old logs have one that is not `None`.
    #[serde(with = "keyfall_types::only_v3")]
    Permit((u64, Option<Permit>)),
    /// In this [`Unreconciled::round`], the range has learned the present state of the tenant's buckets.
    #[serde(with = "keyfall_types::only_v6")]
    Reconciled((TenantId, u64)),
}

impl RangeOrder {
    /// `stamp` has the leader's clocks. Retention goes by the gateway's, where that is earlier.
    pub fn of(mut submissions: Vec<Submission>, stamp: Stamp) -> Self {
        match submissions.len() {
            1 => Self::of_one(submissions.remove(0), stamp),
            _ => Self::Relayed { stamp, submissions },
        }
    }

    pub fn is_from_clients(&self) -> bool {
        matches!(self, Self::Commit { .. } | Self::Relayed { .. })
    }

    fn of_one(submission: Submission, mut stamp: Stamp) -> Self {
        let Submission { from, progress, retention_now, commits, steady } = submission;
        stamp.steady = stamp.steady.max(steady);
        stamp.retention_now = stamp.retention_now.min(retention_now);
        Self::Commit { from, progress, stamp, commits }
    }
}

impl Format for RangeOrder {
    const MAGIC: [u8; 4] = *b"KFCO";
    const VERSION: u16 = 1;
}

/// The leader's clocks, so that all replicas use the same.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Stamp {
    pub now: Timestamp,
    pub retention_now: Timestamp,
    /// It may lag on any node, and is never ahead.
    #[serde(default, with = "keyfall_types::since_v2")]
    pub steady: Option<Timestamp>,
}

/// Gives everything from `at` onward to a new range.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Split {
    pub at: Position,
    pub child: RangeId,
    /// The first is to lead.
    pub founders: Vec<ReplicaId>,
    /// How much of `Shape::bytes` surely belongs to the one half, and so not to the other.
    pub left_bytes: u64,
    pub right_bytes: u64,
    /// The split is to shed load, so the child should move to other nodes.
    pub scatter: bool,
}

/// A range, apart from its rows and its ledger.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Shape {
    pub descriptor: RangeDescriptor,
    /// The nearest ranges to the right, as they were at birth, for callers that missed a split.
    pub neighbours: Arc<[RangeDescriptor]>,
    /// At least the size of the rows: deletes and overwrites are not subtracted.
    pub bytes: u64,
    /// The range is still on the nodes of its overloaded parent.
    pub scatter: bool,
    /// The generation is this plus the log index of the latest change. All replicas agree on this.
    first_generation: u64,
    /// No chunks are adopted that were stored before this view and not confirmed since (rule 4).
    #[serde(default, with = "keyfall_types::since_v2")]
    pub surveyed: Revision,
    /// It has offered its rows to this range, which may already serve them.
    #[serde(default, with = "keyfall_types::since_v2")]
    pub frozen_for: Option<Target>,
    #[serde(default, with = "keyfall_types::since_v3")]
    pub permit: Option<Permit>,
    #[serde(default, with = "keyfall_types::since_v6")]
    pub unreconciled: Unreconciled,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Range {
    pub shape: Shape,
    pub ledger: Ledger,
}

/// The right half of a split.
pub struct Child {
    pub range: Range,
    pub founders: Vec<ReplicaId>,
    pub split_index: u64,
}

impl Range {
    pub fn new(descriptor: RangeDescriptor) -> Self {
        let first_generation = descriptor.generation;
        let shape = Shape {
            descriptor,
            neighbours: Arc::default(),
            bytes: 0,
            scatter: false,
            first_generation,
            surveyed: Revision::default(),
            frozen_for: None,
            permit: None,
            unreconciled: Unreconciled::default(),
        };
        Self { shape, ledger: Ledger::default() }
    }

    fn span(&self) -> &Span {
        &self.shape.descriptor.span
    }

    pub fn apply(
        &mut self,
        rows: &mut dyn RowsMut,
        index: u64,
        order: RangeOrder,
    ) -> (Vec<Outcome>, Option<Child>) {
        let is_frozen = self.shape.is_frozen();
        let outcomes = match order {
            RangeOrder::Commit { commits, .. } if is_frozen => {
                vec![Outcome::Elsewhere; commits.len()]
            }
            RangeOrder::Commit { from, progress, stamp, commits } => {
                let start = progress.start;
                self.ledger.advance(from, progress);
                commits.iter().map(|one| self.commit(rows, from, start, stamp, one)).collect()
            }
            RangeOrder::Relayed { stamp, submissions } => (submissions.into_iter())
                .flat_map(|one| self.apply(rows, index, RangeOrder::of_one(one, stamp)).0)
                .collect(),
            RangeOrder::Absorb(offer) => vec![self.absorb(rows, index, *offer)],
            RangeOrder::Thaw(left) => {
                self.thaw(index, left);
                Vec::new()
            }
            // A frozen range may thaw before the survey reads it.
            RangeOrder::Surveying(revision) => {
                self.shape.surveyed = self.shape.surveyed.max(revision);
                Vec::new()
            }
            RangeOrder::Permit((_, permit)) => {
                self.shape.permit = permit;
                Vec::new()
            }
            _ if is_frozen => Vec::new(),
            RangeOrder::ForgetExposed((newest, keys)) => {
                let mine = keys.into_iter().map(Position).filter(|key| self.span().contains(key));
                mine.for_each(|key| keyfall_objects::exposed::forget(rows, &key.0, newest));
                Vec::new()
            }
            RangeOrder::Reconciled((tenant, round)) => {
                self.shape.unreconciled.note_reconciled(tenant, round);
                Vec::new()
            }
            RangeOrder::Freeze(left) => {
                self.freeze(index, left);
                Vec::new()
            }
            RangeOrder::Condemn { floors, released } => {
                floors.into_iter().for_each(|(node, progress)| self.ledger.advance(node, progress));
                released.iter().map(|owner| self.forget(rows, owner)).collect()
            }
            RangeOrder::Split(split) => return (Vec::new(), self.split(rows, index, split)),
            RangeOrder::Weighed { excess_bytes } => {
                self.shape.bytes = self.shape.bytes.saturating_sub(excess_bytes);
                Vec::new()
            }
        };
        (outcomes, None)
    }

    /// Notes that the voters, in order, changed at `index`.
    pub fn change_voters(&mut self, index: u64, voters: &[ReplicaId]) {
        // While a node's new disk takes over from its old one, the node has two voters.
        if voters.windows(2).any(|pair| pair[0].node == pair[1].node) {
            return;
        }
        self.shape.descriptor.voters = voters.iter().map(|voter| voter.node).collect();
        // A frozen range must stay below the one that takes it in.
        if !self.shape.is_frozen() {
            self.shape.raise_generation(index, 0);
        }
        self.shape.scatter = false;
    }

    fn commit(
        &mut self,
        rows: &mut dyn RowsMut,
        from: NodeId,
        start: Start,
        stamp: Stamp,
        commit: &Commit,
    ) -> Outcome {
        match self.ledger.seen(from, start, commit.sequence) {
            Seen::Replied(reply) => return Outcome::Done(reply),
            Seen::Forgotten => return Outcome::Closed,
            Seen::Never => {}
        }
        let Ok(command) = decode::<Command>(&commit.command) else {
            return Outcome::Malformed;
        };
        if !self.span().contains(&command.position()) {
            return Outcome::Elsewhere;
        }
        if command.write_id().is_some_and(|write| self.ledger.is_closed(write)) {
            return Outcome::Closed;
        }
        let has_chunks = command.written().is_some_and(|written| !written.chunks.is_empty());
        if has_chunks && commit.stored_as_of < self.shape.surveyed {
            return Outcome::Unsurveyed(self.shape.surveyed);
        }
        let Stamp { now, retention_now, steady } = stamp;
        let clock = Clock { now, retention_now, steady };
        let surveyed = self.shape.surveyed;
        let reply = encode(&keyfall_objects::apply(rows, self.span(), clock, surveyed, command));
        self.ledger.remember(from, commit.sequence, reply.clone());
        Outcome::Done(reply)
    }

    fn forget(&self, rows: &mut dyn RowsMut, owner: &Owner) -> Outcome {
        if !self.span().contains(&owner.object.position()) {
            return Outcome::Elsewhere;
        }
        if !self.ledger.is_closed(owner.write) {
            return Outcome::Again;
        }
        extents::forget(rows, owner);
        match extents::find(rows, owner) {
            None => Outcome::Done(bytes::Bytes::new()),
            Some(_still_live) => Outcome::Again,
        }
    }

    fn split(&mut self, rows: &mut dyn RowsMut, index: u64, split: Split) -> Option<Child> {
        if !self.span().contains(&split.at) || split.at == self.span().start {
            return None;
        }
        keyfall_objects::prepare_split(rows, self.span(), &split.at);
        let shape = &mut self.shape;
        shape.raise_generation(index, 0);
        let end = shape.descriptor.span.end.replace(split.at.clone());
        let mut range = Self::new(RangeDescriptor {
            id: split.child,
            span: Span { start: split.at, end },
            generation: shape.descriptor.generation + 1,
            voters: split.founders.iter().map(|founder| founder.node).collect(),
            incarnations: Vec::new(),
        });
        range.ledger = self.ledger.duplicate();
        range.shape.neighbours.clone_from(&shape.neighbours);
        range.shape.bytes = shape.bytes.saturating_sub(split.left_bytes);
        range.shape.surveyed = shape.surveyed;
        range.shape.unreconciled.clone_from(&shape.unreconciled);
        range.shape.scatter = split.scatter;
        shape.bytes = shape.bytes.saturating_sub(split.right_bytes);
        let neighbours = [&range.shape.descriptor].into_iter().chain(&*shape.neighbours);
        shape.neighbours = neighbours.take(NEIGHBOURS_KEPT).cloned().collect();
        Some(Child { range, founders: split.founders, split_index: index })
    }
}
