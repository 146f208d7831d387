//! The one question behind "settled", a drain, an eviction and a destruction: is everything safe
//! without this?
//!
//! | Evidence | Given by | Lapses |
//! |---|---|---|
//! | A filled group, a clean walk, a range's voter | One disk | With that disk |
//! | Keys, the audit | One start | With that start |
//! | Compared copies, replicas that vote | One start, under one unbroken lease | With that lease |
//! | A survey, of what is committed or still being written | All witnesses | With any one's disk, or a fill in doubt |
//! | A survey without a dead disk | Its deputies too | Also with any one's term, or that disk's next lease |
//!
//! What has not been shown counts as lacking.

use std::collections::BTreeSet;

use keyfall_proto::catalog::{Position, RangeDescriptor};
use keyfall_proto::standing::Work;
use keyfall_proto::view::{Membership, NodeKind};
use keyfall_types::{
    FormatVersion, Incarnation, KeyVersion, NodeId, Revision, Start, SurveyId, TenantId,
};

use super::{DepartureStage, Stage, State};
use crate::planner;

#[derive(Clone, Copy, Debug)]
pub enum Without {
    /// Any one disk, lost unannounced. A node is settled if no gap names it.
    AnyDisk,
    /// A member, once its share has been made again from the others. Then it may begin to leave.
    Member(NodeId),
    /// A leaving node's disk, as things are now. Then it is drained, or may be evicted.
    Disk(NodeId),
    /// The tenant's revoked keys. If all is safe without them, they may be destroyed (rules 4 and
    /// 5).
    RevokedKeys(TenantId),
}

/// Why it is not safe yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Gap {
    DiskUnreported(NodeId),
    Unverified(SurveyId),
    KeyNotHeld(NodeId),
    /// Too few would remain without this one.
    TooFewNodes(NodeId),
    /// Without this one, more replicas would share a zone.
    TooFewZones(NodeId),
    /// A group cannot be rebuilt while this member is down or unfilled.
    NeededAsSource(NodeId),
    Down(NodeId),
    /// It would have to take a drained node's place, but is down or sick.
    Unfit(NodeId),
    /// It has yet to fill a group, or to give one up.
    GroupsToMove(NodeId),
    /// It has not shown that it has every copy that its groups' other members have.
    CopiesMissing(NodeId),
    /// A fill of one of its groups may have left a chunk behind, which this survey looks for.
    InDoubt(NodeId, SurveyId),
    /// A range has yet to get a voter on its present disk, or to give one up.
    RangesToMove(NodeId),
    AuditBehind(NodeId),
    /// It has yet to give its files of the access log to their new holders.
    LogToHandOver(NodeId),
    /// It has not shown that each of its Raft replicas has all that it ever acknowledged.
    CannotVote(NodeId),
    /// It has yet to get its files of the access log.
    LogToFetch(NodeId),
    /// This incident names a key of a routine job as stolen, and its own job has yet to join that one.
    StolenInIncident(u64),
}

impl Gap {
    pub fn node(self) -> Option<NodeId> {
        match self {
            Self::Unverified(_) | Self::StolenInIncident(_) => None,
            Self::DiskUnreported(node)
            | Self::KeyNotHeld(node)
            | Self::TooFewNodes(node)
            | Self::TooFewZones(node)
            | Self::NeededAsSource(node)
            | Self::Down(node)
            | Self::Unfit(node)
            | Self::GroupsToMove(node)
            | Self::CopiesMissing(node)
            | Self::InDoubt(node, _)
            | Self::RangesToMove(node)
            | Self::CannotVote(node)
            | Self::LogToHandOver(node)
            | Self::LogToFetch(node)
            | Self::AuditBehind(node) => Some(node),
        }
    }
}

impl State {
    /// Empty exactly when everything is safe.
    pub fn gaps(&self, without: Without) -> Vec<Gap> {
        let mut gaps = BTreeSet::new();
        match without {
            Without::AnyDisk => {
                let members = self.view.nodes.keys().filter(|id| !self.view.is_evicted(**id));
                gaps.extend(members.filter(|id| !self.view.is_up(**id)).map(|id| Gap::Down(*id)));
                gaps.extend(self.chunk_gaps().chain(self.range_gaps()));
                let lacks_log =
                    |id: &NodeId| self.members[id].standing.as_ref().is_some_and(|it| it.lacks_log);
                let holders = self.view.staying_storage().map(|(id, _)| id);
                gaps.extend(holders.filter(lacks_log).map(Gap::LogToFetch));
                let newest_key = self.keys.newest_key_revision();
                gaps.extend(self.view.key_voters().flat_map(|id| self.voter_gaps(id, newest_key)));
            }
            Without::Member(id) => match self.view.nodes[&id].kind {
                NodeKind::Storage => gaps.extend(self.rebuild_gaps(id)),
                NodeKind::KeyVoter => gaps.extend(self.remaining_voter_gaps(id)),
                // An evicted learner is about to erase its keys, so the voters must have them.
                NodeKind::KeyLearner if self.view.is_evicted(id) => {
                    gaps.extend(self.remaining_voter_gaps(id));
                }
                NodeKind::KeyLearner => {}
            },
            Without::Disk(id) => {
                match self.members[&id].departure.as_ref().map(|leaving| leaving.stage) {
                    Some(DepartureStage::Verified) => {}
                    Some(DepartureStage::Verifying(id)) => _ = gaps.insert(Gap::Unverified(id)),
                    _ => _ = gaps.insert(Gap::GroupsToMove(id)),
                }
                gaps.extend(
                    (self.placement.directory().ranges_on(id) > 0).then_some(Gap::RangesToMove(id)),
                );
                gaps.extend(self.members.handing_log_over(&self.view, id).map(Gap::LogToHandOver));
            }
            Without::RevokedKeys(tenant) => {
                let Some(job) = self.jobs.get(&tenant) else { return Vec::new() };
                gaps.extend(self.jobs.unreported(&self.view, job).map(Gap::DiskUnreported));
                // The command that ends an excuse may also complete the proof.
                if !self.jobs.are_valid(&self.view, &self.recovery, &self.members, &job.excused) {
                    gaps.extend(job.excused.keys().copied().map(Gap::DiskUnreported));
                }
                if let Stage::Verifying(survey) = job.stage {
                    gaps.insert(Gap::Unverified(survey));
                }
                gaps.extend(self.new_key_gaps(tenant));
                let thefts = self.view.watched_thefts().filter(|(_, theft)| {
                    self.keys.has_stolen_key_in_routine_job(&self.view, theft, tenant)
                });
                gaps.extend(thefts.map(|(number, _)| Gap::StolenInIncident(number)));
                // A node that is unheard since a gap in the log may know of a cancellation, or of a
                // node that the certificate must name.
                gaps.extend(
                    self.recovery
                        .unheard_since_gap(&self.view, &self.members)
                        .map(Gap::DiskUnreported),
                );
            }
        }
        gaps.into_iter().collect()
    }

    pub fn is_safe(&self, without: Without) -> bool {
        self.gaps(without).is_empty()
    }

    pub fn destruction_gaps(&self, tenant: TenantId) -> Vec<Gap> {
        self.gaps(Without::RevokedKeys(tenant))
    }

    pub fn departure_gaps(&self, node: NodeId) -> Vec<Gap> {
        self.gaps(Without::Member(node))
    }

    /// Whether a node must have sent a standing to count as settled. Nodes of format 1 sent none.
    fn asks_for_standing(&self) -> bool {
        self.format() >= FormatVersion::V2
    }

    fn chunk_gaps(&self) -> impl Iterator<Item = Gap> {
        let unfinished = self.view.groups.values().flat_map(|group| {
            let unfilled = group.members.iter().filter(|m| !m.filled).map(|m| m.node);
            unfilled.chain(group.moving.iter().flat_map(|step| [step.from, step.to]))
        });
        let short = self.view.storage_members().map(|(id, _)| id).filter(|id| {
            self.members[id].standing.as_ref().map_or(self.asks_for_standing(), |standing| {
                standing.groups_uncompared > 0 || !standing.copies_missing.is_empty()
            })
        });
        let doubted = self.surveys.doubt().into_iter().flat_map(|survey| {
            let groups = self.view.surveys[&survey].groups.iter().flatten();
            let groups = groups.flat_map(|id| self.view.groups_overlapping(*id));
            let nodes = groups.flat_map(|(_, group)| group.nodes());
            nodes.map(move |node| Gap::InDoubt(node, survey))
        });
        unfinished.map(Gap::GroupsToMove).chain(short.map(Gap::CopiesMissing)).chain(doubted)
    }

    fn range_gaps(&self) -> impl Iterator<Item = Gap> {
        let ranges = self.placement.directory().onward_from(&Position::default());
        let wanted = planner::voters_wanted(self);
        let has_zones = planner::has_zones_for_a_range(self, |id| self.view.has_space(id));
        let absent = ranges.flat_map(move |range| {
            // A range that is short of voters, or of zones, needs all of those that it has.
            let is_short = range.voters.len() < wanted
                || has_zones && !self.view.outlast_a_zone(&range.voters);
            let voters = range.voters.iter().copied();
            voters.filter(move |id| is_short || !self.votes_with_present_disk(*id, range))
        });
        let waiting =
            self.view.storage_members().map(|(id, _)| id).filter(|id| self.cannot_vote(*id));
        // A voter with no space falls behind, and its ranges then need both of their other voters.
        let full = self.view.storage_members().map(|(id, _)| id).filter(|id| {
            let standing = self.members[id].standing.as_ref();
            standing.is_some_and(|it| it.troubles.contains_key(&Work::CatalogSpace))
        });
        absent
            .map(Gap::RangesToMove)
            .chain(waiting.map(Gap::CannotVote))
            .chain(full.map(Gap::Unfit))
    }

    fn cannot_vote(&self, id: NodeId) -> bool {
        let standing = self.members[&id].standing.as_ref();
        standing.map_or(self.asks_for_standing(), |standing| standing.replicas_waiting)
    }

    fn votes_with_present_disk(&self, id: NodeId, range: &RangeDescriptor) -> bool {
        let (Some(node), Some(record)) = (self.view.nodes.get(&id), self.members.get(&id)) else {
            return false;
        };
        match range.voters.iter().zip(&range.incarnations).find(|(voter, _)| **voter == id) {
            Some((_, incarnation)) => *incarnation == node.incarnation,
            None if self.asks_for_standing() => {
                node.incarnation == Incarnation::FIRST
                    && !record.former_disks.any_since(Revision(0))
            }
            None => record.ranges_to_mend.iter().all(|(start, generation)| {
                !range.span.contains(start) || range.generation > *generation
            }),
        }
    }

    /// What a voter lacks of the keys, its vote, and the entries that the others which are up can give it.
    fn voter_gaps(&self, id: NodeId, newest_key: Revision) -> impl Iterator<Item = Gap> + use<> {
        let report = &self.members[&id].keys;
        let mut others =
            self.view.key_voters().filter(|other| *other != id && self.view.is_up(*other));
        let is_behind = self.asks_for_standing()
            && others.any(|other| !report.audit_level_with.contains(&other));
        let keys = (!self.holds_all_but_lost_keys(id, newest_key)).then_some(Gap::KeyNotHeld(id));
        let vote = self.cannot_vote(id).then_some(Gap::CannotVote(id));
        [keys, is_behind.then_some(Gap::AuditBehind(id)), vote].into_iter().flatten()
    }

    /// Whether the voter has every key but those that all others have looked for in vain too. To wait
    /// for those would not bring them back, and would put every other tenant at risk (rule 5).
    pub fn holds_all_but_lost_keys(&self, id: NodeId, newest_key: Revision) -> bool {
        let report = &self.members[&id].keys;
        let is_lost = |tenant: TenantId, version: KeyVersion| {
            let mut voters = self.view.key_voters().filter(|id| !self.view.is_abandoned(*id));
            // One that has never started under this control has been given no key.
            voters.all(|voter| {
                self.view.nodes[&voter].start == Start(0)
                    || self.members[&voter].keys.lacks(tenant, version)
            })
        };
        let gaps = report.gaps.as_ref().filter(|gaps| gaps.revision >= newest_key);
        report.holds_all(newest_key)
            || gaps.filter(|_| self.format() >= FormatVersion::V4).is_some_and(|gaps| {
                gaps.lacking
                    .iter()
                    .all(|(id, versions)| versions.iter().all(|it| is_lost(*id, *it)))
            })
    }

    /// Whether a key node that has left may erase its keys. Until the voters have them all, it may
    /// have the last file of one.
    pub fn may_erase_keys(&self, id: NodeId) -> bool {
        let newest_key = self.keys.newest_key_revision();
        let (holding, lacking): (Vec<_>, Vec<_>) =
            self.view.key_voters().partition(|id| self.members[id].keys.holds_all(newest_key));
        holding.len() > lacking.len()
            && self.is_safe(Without::Member(id))
            && !self.recovery.may_have_forgotten_keys(&self.view, &self.members)
    }

    /// Most of the remaining voters must be up and lack nothing (rule 5).
    fn remaining_voter_gaps(&self, id: NodeId) -> Vec<Gap> {
        let newest_key = self.keys.newest_key_revision();
        let gap_of = |voter| match self.view.is_up(voter) {
            true => self.voter_gaps(voter, newest_key).next(),
            false => Some(Gap::Down(voter)),
        };
        let remaining: Vec<_> = self.view.key_voters().filter(|voter| *voter != id).collect();
        let lagging: Vec<_> = remaining.iter().copied().filter_map(gap_of).collect();
        match remaining.len() {
            0 | 1 => vec![Gap::TooFewNodes(id)],
            count if lagging.len() * 2 >= count => lagging,
            _ => Vec::new(),
        }
    }

    /// The keys that the tenant's data is now under must be on a majority of voters, and on every
    /// one that is fit (rule 5).
    pub(super) fn new_key_gaps(&self, tenant: TenantId) -> impl Iterator<Item = Gap> {
        let made = self.keys.tenants()[&tenant].active().created_revision;
        let holds = |voter: &NodeId| {
            let mut keys = self.view.tenants[&tenant].live_keys.iter();
            keys.all(|(v, key)| key.revoked || self.members[voter].keys.holds(tenant, *v, made))
        };
        let (holding, lacking): (Vec<_>, Vec<_>) = self.view.key_voters().partition(holds);
        let on_majority = holding.len() > lacking.len();
        let awaited = lacking.into_iter().filter(move |id| !on_majority || self.view.is_fit(*id));
        awaited.map(Gap::KeyNotHeld)
    }

    /// What keeps these disks of one node from being drained, beyond each one's `departure_gaps`.
    /// Members that are down or sick are about to be evicted, so a drain must not count on them.
    /// An eviction may, since it cannot wait: it also takes the node's keys away.
    pub fn drain_gaps(&self, disks: &[NodeId]) -> Vec<Gap> {
        let staying = self.view.staying_storage().map(|(id, _)| id);
        let (mut leaving, unfit): (Vec<_>, Vec<_>) = staying.partition(|id| self.view.is_fit(*id));
        leaving.retain(|id| disks.contains(id) && !self.recovery.may_have_retired(&self.view, *id));
        let is_judged = self.format() >= FormatVersion::V6 && !self.recovery.awaits_confirmation();
        if !is_judged || leaving.is_empty() || unfit.is_empty() {
            return Vec::new();
        }
        let left = self.view.count_staying_nodes(&[&unfit[..], &leaving].concat());
        let gap = if left < self.view.count_staying_nodes(&unfit).min(self.view.most_seats()) {
            Gap::TooFewNodes(leaving[0])
        } else if planner::crowds_zones_without(self, &unfit, &leaving) {
            Gap::TooFewZones(leaving[0])
        } else {
            return Vec::new();
        };
        [gap].into_iter().chain(unfit.into_iter().map(Gap::Unfit)).collect()
    }

    fn rebuild_gaps(&self, id: NodeId) -> Vec<Gap> {
        // The backup's groups may be long out of date. The node still leaves only after a survey.
        if self.recovery.awaits_confirmation() || self.recovery.may_have_retired(&self.view, id) {
            return Vec::new();
        }
        if self.view.count_staying_nodes(&[id]) < self.view.most_seats() {
            return vec![Gap::TooFewNodes(id)];
        }
        // The copies of a node that is unfit are lost to its zone already.
        let is_of_use =
            self.view.is_fit(id) && self.view.nodes[&id].membership == Membership::Member;
        if self.asks_for_standing() && is_of_use && planner::crowds_zones_without(self, &[], &[id])
        {
            return vec![Gap::TooFewZones(id)];
        }
        let mut gaps = Vec::new();
        for (_, group) in self.view.groups_kept_on(id).filter(|(_, group)| group.has_member(id)) {
            let ready: Vec<_> = self.view.witnesses_up(group).collect();
            if ready.len() < group.code().majority() {
                let missing = group.nodes().filter(|node| *node != id && !ready.contains(node));
                gaps.extend(missing.map(Gap::NeededAsSource));
            }
        }
        gaps
    }
}
