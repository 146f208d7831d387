//! The part of the view that outlasts control, because storage nodes store it (rule 14).
//!
//! Every field belongs to it, and so is stored and restored, unless this file names it as passing.
//! A passing field is one that nodes report again, or work that control can redo.

use std::time::Duration;

use keyfall_types::{Fingerprint, JobId, NodeId, Revision, Start, Timestamp};
use serde::{Deserialize, Serialize};

use super::{ClusterView, Condition, Group, Node, changes};

/// Who did something, and when.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Act {
    pub actor: String,
    pub time: Timestamp,
    #[serde(default, with = "keyfall_types::since_v5")]
    pub incident: Option<std::sync::Arc<crate::operator::Incident>>,
    /// Of a revocation: it answers no leak, and none has been reported since.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub is_routine: bool,
    /// Of a revocation that was routine: when a leak of the version was reported.
    #[serde(default, with = "keyfall_types::since_v8")]
    pub leak_reported_at: Option<Timestamp>,
    /// Of a revocation, or else of that report: its [stamp](ClusterView::stamp).
    #[serde(default, with = "keyfall_types::since_v8")]
    pub stamp: Option<Timestamp>,
}

/// What a certificate says of a key version's past. A field is `None` if a restore has lost it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyHistory {
    pub created_at: Option<Timestamp>,
    /// Also `None` until the version is revoked.
    pub revoked: Option<Act>,
    /// Also `None` until the version is destroyed.
    #[serde(default, with = "keyfall_types::since_v6")]
    pub destroyed: Option<KeyEnd>,
    /// The job that revoked it. For a version that is still revoked, `None` stands for the open job.
    #[serde(default, with = "keyfall_types::since_v6")]
    pub job: Option<JobId>,
    /// A revision from before the version was made, if control learned of it only from a disk.
    #[serde(default, with = "keyfall_types::since_v8")]
    pub made_after: Option<Revision>,
    /// Its revocation counts for the time from which the tenant's newest list marks reads.
    #[serde(default, with = "keyfall_types::since_v8")]
    pub is_exposing: bool,
    /// From when to when the audit may not list each read under it.
    #[serde(default, with = "keyfall_types::since_v8")]
    pub unlisted_reads: Vec<(Timestamp, Timestamp)>,
}

/// What is left of a destroyed key version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyEnd {
    pub fingerprint: Fingerprint,
    pub time: Timestamp,
}

/// The control of `era` carried on the steady clock of era `from`, and knew of no era in between.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resumption {
    pub from: Start,
    pub era: Start,
    /// The reading that it began with, less every setback since.
    pub reading: Timestamp,
    /// How far it set the clock back while nodes ran.
    pub setback: Duration,
}

impl Node {
    /// Of its starts, only whether there was one lasts.
    #[must_use]
    pub fn lasting(&self) -> Self {
        Self { up: false, start: self.start.min(Start(1)), ..self.clone() }
    }
}

impl KeyHistory {
    /// The view keeps this many of a tenant's destroyed versions that some backup lacks.
    pub const MOST_UNSAVED: usize = 256;
}

impl Condition {
    #[must_use]
    pub fn lasting(&self) -> Self {
        let (sick, full, behind, ahead, groups_short, groups_due_back, folder_wait) =
            Default::default();
        Self {
            sick,
            full,
            behind,
            ahead,
            groups_short,
            groups_due_back,
            folder_wait,
            limp: None,
            restlessness: 0,
            ..self.clone()
        }
    }
}

impl ClusterView {
    pub(super) fn has_lasting_conditions_since(&self, old: &Self) -> bool {
        changes(&old.conditions, &self.conditions)
            .any(|(id, _)| self.condition(*id).lasting() != old.condition(*id).lasting())
    }

    /// Whether `node` must store this view, if `old` is the last that it stored. Each group's own
    /// nodes store its moves, so the newest view on any disk has them all.
    pub fn is_news_to(&self, node: NodeId, old: &Self) -> bool {
        let is_its = |group: &Group| group.is_held_on(node);
        let rest = Self {
            revision: old.revision,
            surveys: old.surveys.clone(),
            nodes: old.nodes.clone(),
            conditions: old.conditions.clone(),
            groups: old.groups.clone(),
            ..self.clone()
        };
        rest != *old
            || self.has_lasting_conditions_since(old)
            || changes(&old.nodes, &self.nodes)
                .any(|(id, node)| old.nodes.get(id).map(Node::lasting) != node.map(Node::lasting))
            || changes(&old.groups, &self.groups)
                .any(|(id, group)| old.groups.get(id).into_iter().chain(group).any(is_its))
    }
}
