//! What one read has heard of its chunk, and when it may give up. Decisions only: no sockets and no clock.

use std::time::Duration;

use keyfall_proto::view::Group;
use keyfall_types::{GroupEpoch, NodeId};
use tokio::time::Instant;

use crate::{ReplicaError, unavailable};

/// All members may lack a chunk for a moment, to a gateway whose view of the group is behind, or
/// while a former member hands it over.
const MISSING_FOR_SURE: Duration = Duration::from_secs(2);
/// A member that has yet to answer gets this long before control is asked for the former ones.
const BETWEEN_LOOKUPS: Duration = Duration::from_secs(1);

/// Answers count only in the epoch of the group in which they were asked for.
pub struct Search {
    epoch: Option<GroupEpoch>,
    /// When the chunk may last have been on its way to the members.
    since: Instant,
    lacking: Vec<NodeId>,
    /// These have given a sound shard, and so have nothing more to give in any epoch.
    givers: Vec<NodeId>,
    /// These have a copy, but its key is lost.
    keyless: Vec<NodeId>,
    /// The former members that have not said that they lack it. `None` until control has named them.
    former: Option<Vec<NodeId>>,
    looked_up_at: Option<Instant>,
    verdict: Option<ReplicaError>,
}

impl Search {
    pub fn new(now: Instant) -> Self {
        let (epoch, lacking, givers, keyless, former, looked_up_at, verdict) = Default::default();
        Self { epoch, since: now, lacking, givers, keyless, former, looked_up_at, verdict }
    }

    /// Returns the epoch in which the answer will count.
    pub fn ask(&mut self, node: NodeId) -> Option<GroupEpoch> {
        self.lacking.retain(|other| *other != node);
        self.epoch
    }

    pub fn note_lack(&mut self, node: NodeId, asked_in: Option<GroupEpoch>, now: Instant) {
        if self.epoch != asked_in {
            return;
        }
        self.lacking.push(node);
        if let Some(former) = self.former.as_mut().filter(|former| former.contains(&node)) {
            former.retain(|other| *other != node);
            // It may have handed the chunk over since the members answered.
            self.since = now;
        }
    }

    pub fn note_given(&mut self, node: NodeId) {
        self.givers.push(node);
        self.former.iter_mut().for_each(|former| former.retain(|other| *other != node));
    }

    pub fn note_lost_key(&mut self, node: NodeId) {
        self.keyless.push(node);
    }

    /// Whether to ask control for the former members now.
    pub fn begin_lookup(&mut self, group: &Group, now: Instant) -> bool {
        let has_waited = now >= self.looked_up_at.unwrap_or(self.since) + BETWEEN_LOOKUPS;
        let is_due = self.former.is_none()
            && (has_waited || self.looked_up_at.is_none() && self.all_have_answered(group));
        if is_due {
            self.looked_up_at = Some(now);
        }
        is_due
    }

    pub fn note_holders(&mut self, group: &Group, mut holders: Vec<NodeId>) {
        if self.epoch == Some(group.epoch) {
            holders.retain(|node| !group.has_member(*node) && !self.givers.contains(node));
            self.former.get_or_insert(holders);
        }
    }

    /// Those that may still have the chunk.
    pub fn former_members(&self) -> impl Iterator<Item = NodeId> {
        self.former.iter().flatten().copied()
    }

    /// Whether nobody is left to ask. The search begins again with each epoch of the group.
    pub fn is_over(
        &mut self,
        group: &Group,
        now: Instant,
        is_silent: impl Fn(NodeId) -> bool,
        is_up: impl Fn(NodeId) -> bool,
    ) -> bool {
        if self.epoch != Some(group.epoch) {
            let givers = std::mem::take(&mut self.givers);
            *self = Self { epoch: Some(group.epoch), givers, ..Self::new(now) };
        }
        let is_exhausted = now >= self.since + MISSING_FOR_SURE
            && self.all_have_answered(group)
            && !self.former_members().any(is_up);
        self.verdict = self.former.as_ref().filter(|_| is_exhausted).map(|down| {
            let awaited = |node| unavailable(format!("node {node} may have a copy, and is down"));
            down.first().map_or(ReplicaError::Missing, awaited)
        });
        let is_done =
            |node| self.has_answered(node) || self.keyless.contains(&node) || is_silent(node);
        self.verdict.is_some() || !self.keyless.is_empty() && group.nodes().all(is_done)
    }

    /// Why the read has failed, unless its time ran out.
    pub fn verdict(&self) -> Option<ReplicaError> {
        if self.keyless.is_empty() { self.verdict.clone() } else { Some(ReplicaError::KeyLost) }
    }

    fn all_have_answered(&self, group: &Group) -> bool {
        group.nodes().all(|node| self.has_answered(node))
    }

    fn has_answered(&self, node: NodeId) -> bool {
        self.lacking.contains(&node) || self.givers.contains(&node)
    }
}
