//! What makes clients' requests fail, for the cluster's status.

mod quorums;

use std::collections::BTreeSet;
use std::time::Duration;

use keyfall_proto::operator::{Blocker, abandon_command, quoted};
use keyfall_proto::view::Membership;
use keyfall_types::NodeId;

use super::Reporter;
use crate::state::Misplaced;

/// A failed request is shown for this long.
const RECENT: Duration = Duration::from_mins(1);
/// A voter that has lost nothing has compared its audit this long after its start.
const AUDIT_COMPARED_IN: Duration = Duration::from_secs(5);

impl Reporter {
    pub(super) fn service_problems(&self) -> Vec<Blocker> {
        // Control itself holds the storage nodes back, and `awaited_disks` says for whom.
        if self.state.recovery.is_gathering() {
            let voters = self.state.view.key_voters().filter(|node| self.state.view.is_up(*node));
            let faults = voters.flat_map(|node| [self.trouble(node), self.wrong_clock(node)]);
            return self.too_few_key_voters().into_iter().chain(faults.flatten()).collect();
        }
        let nodes = self.state.view.nodes.iter();
        let up = nodes.filter(|(_, node)| node.up && node.membership != Membership::Evicted);
        let up: Vec<_> = up.map(|(id, _)| *id).collect();
        let members = self.state.view.nodes.keys();
        let members =
            members.filter(|id| !self.state.view.is_evicted(**id) || self.is_shut_out(**id));
        let troubles = up.iter().filter_map(|node| self.own_trouble(*node));
        let limps = up.iter().filter_map(|node| self.limping(*node));
        let stand_ins = up.iter().filter_map(|node| self.other_disk(*node));
        let failures = up.iter().filter_map(|node| self.failing_requests(*node));
        let clocks = up.iter().filter_map(|node| self.wrong_clock(*node));
        let unconfirmed = self.state.view.unconfirmed_key_nodes();
        self.ranges_without_quorum()
            .into_iter()
            .chain(unconfirmed.map(|node| self.unconfirmed_key_node(node)))
            .chain(self.too_few_key_voters())
            .chain(self.waiting_audits())
            .chain(self.needed_full_voters())
            .chain(self.needed_returners())
            .chain(members.filter_map(|id| self.folder_wait(*id)))
            .chain(self.eviction_problems())
            .chain(stand_ins)
            .chain(troubles)
            .chain(limps)
            .chain(clocks)
            .chain(failures)
            .collect()
    }

    fn unconfirmed_key_node(&self, node: NodeId) -> Blocker {
        let name = keyfall_proto::operator::quoted(self.name(node));
        let advice = format!(
            "Control was restored without it, and a disk that was given up may know of its eviction. \
             If it is still a member, run `keyfall node resume {name}`. Otherwise evict it again."
        );
        self.on_node(node, "key-node-unconfirmed", advice)
    }

    /// A storage node that was evicted only for silence would come back, were it not refused.
    fn is_shut_out(&self, id: NodeId) -> bool {
        let record = &self.state.members[&id];
        record.misplaced.is_some() && !record.stays_out && self.state.view.is_storage(id)
    }

    /// Nodes that were given up and run again, while too few others are left to take writes.
    fn needed_returners(&self) -> Vec<Blocker> {
        let state = &self.state;
        let is_short = state.view.count_staying_nodes(&[]) < state.view.most_seats();
        let is_back = |id: &NodeId| {
            is_short && state.view.is_up(*id) && state.members[id].departure.is_some()
        };
        // If the whole node was given up, it is named once, and one order covers all its disks.
        let name = |id: NodeId| {
            let mut disks = state.view.disks_of(id.node()).map(|disk| &state.view.nodes[&disk]);
            let has_member = disks.any(|disk| disk.membership == Membership::Member);
            if has_member { self.name(id) } else { state.view.node_name(id.node()) }
        };
        let blocker = |name: &str| {
            let advice = format!(
                "This node was given up, and runs again. Too few others are left. If you trust it, \
                 run `keyfall node resume {}`. Otherwise add nodes.",
                quoted(name)
            );
            Blocker::new("too-few-nodes", advice).on(name)
        };
        let names = state.view.storage_members().map(|(id, _)| id).filter(is_back).map(name);
        BTreeSet::from_iter(names).into_iter().map(blocker).collect()
    }

    /// Control has a leader without most of them if one voter has founded it alone after a restore.
    fn too_few_key_voters(&self) -> Option<Blocker> {
        let (up, down): (Vec<_>, Vec<_>) =
            self.state.view.key_voters().partition(|node| self.state.view.is_up(*node));
        let names = Vec::from_iter(down.iter().map(|node| self.name(*node))).join(", ");
        let advice = format!(
            "Most voting key nodes are down ({names}), so no key can be made or revoked, and the \
             audit takes no entries. Start them, on empty disks if their own are gone, or add \
             voters with `keyfall node add --role key`."
        );
        (down.len() >= up.len()).then(|| Blocker::new("no-quorum", advice))
    }

    fn waiting_audits(&self) -> Vec<Blocker> {
        let (state, view) = (&self.state, &self.state.view);
        let down = view.key_voters().filter(|id| !state.view.is_up(*id) && !view.is_abandoned(*id));
        let down = Vec::from_iter(down.map(|id| self.name(id)));
        let left = view.key_voters().filter(|id| state.view.is_up(*id) && !view.is_abandoned(*id));
        // Voters can be abandoned only if most remain.
        let lacking = (view.key_voters().count() + 1).saturating_sub(left.count() * 2);
        let blocker = |id| {
            let order = abandon_command(down.clone());
            let step = match down.is_empty() {
                true => format!(
                    "If that lasts, check its disk and network, and run `keyfall audit verify`. If \
                     `keyfall audit list` names entries that no voter has, `keyfall node \
                     skip-recovery {}` gives them up.",
                    quoted(self.name(id))
                ),
                false if lacking > 0 => format!(
                    "Start {}. If that cannot be done, add {lacking} voter(s) with `keyfall node \
                     add --role key`, and then see `keyfall status`.",
                    down.join(", ")
                ),
                false => format!(
                    "Start {}. If that cannot be done, `{order}` gives up the entries that no \
                     running voter has.",
                    down.join(", ")
                ),
            };
            let advice = format!(
                "It may lack audit entries, so it counts for no listing, certificate or eviction \
                 until it has fetched them from the other voters. {step}"
            );
            self.on_node(id, "audit-waits", advice)
        };
        let is_late = |id: &NodeId| {
            state.members.time_since_interruption(&state.clock, *id) > AUDIT_COMPARED_IN
        };
        state.members.voters_refilling_audit(&state.view).filter(is_late).map(blocker).collect()
    }

    /// One of the node's groups waits for its earlier disk.
    pub(super) fn other_disk(&self, node: NodeId) -> Option<Blocker> {
        let advice = || {
            format!(
                "It runs on another disk than before, which may be a bare mount point. One of its \
                 groups has too few other copies, and takes no writes while it waits for the earlier \
                 disk. Mount that disk. If it is lost, end the wait with `keyfall node resume {}`.",
                quoted(self.name(node))
            )
        };
        self.lost_group(node).or_else(|| {
            self.state
                .members
                .is_held_as_stand_in(
                    &self.state.view,
                    &self.state.clock,
                    &self.state.placement,
                    node,
                )
                .then(|| self.on_node(node, "other-disk", advice()))
        })
    }

    pub(super) fn unmounted_disks(&self) -> impl Iterator<Item = Blocker> {
        let members = self.state.view.storage_members().map(|(id, _)| id);
        members.filter(|id| self.state.view.condition(*id).is_unmounted()).map(|id| {
            let advice = format!(
                "It seems to run on a bare mount point, so each write also needs a copy on another \
                 node's proper disk. Stop it, mount its disk, and start it. If it is meant to run \
                 there, run `keyfall node resume {}`.",
                quoted(self.name(id))
            );
            self.on_node(id, "mount-missing", advice)
        })
    }

    /// The node keeps a group of which too few members have the disks that they had.
    fn lost_group(&self, node: NodeId) -> Option<Blocker> {
        let advice = || {
            format!(
                "Too many members of one of its groups run on other disks than before. Start them on their own. \
             If those are lost, give up that group's data with `keyfall node resume {}`.",
                quoted(self.name(node))
            )
        };
        self.state
            .members
            .awaits_disk_for_group(&self.state.view, node)
            .then(|| self.on_node(node, "other-disk", advice()))
    }

    /// The node runs only once its disk or folder is back, or is given up.
    pub(super) fn folder_wait(&self, node: NodeId) -> Option<Blocker> {
        if let Some((why, _)) = self.state.members[&node].misplaced {
            let kind = match why {
                Misplaced::BareMountPoint => "mount-missing",
                Misplaced::SecondEmptyDisk(_) => "other-disk",
            };
            return Some(self.on_node(
                node,
                kind,
                self.state.members.advice_for_misplaced(&self.state.view, node, why),
            ));
        }
        let advice = || {
            format!(
                "It started with an empty or old `segments` or `catalog`, and waits while other \
                 nodes may need what that held; its log says which. Mount the right volume, and start \
                 the node if it has stopped. If that volume is gone for good, run \
                 `keyfall node resume {}`, which gives up whatever only that volume has.",
                quoted(self.name(node))
            )
        };
        self.state
            .members
            .waits_for_folder(&self.state.view, node)
            .then(|| self.on_node(node, "folder-waits", advice()))
    }

    pub(super) fn unfollowed_mounts(&self) -> Vec<Blocker> {
        let of_node = |id: &NodeId| {
            let warning = self.state.members[id].standing.as_ref()?.mount_warning.clone()?;
            self.state.view.is_up(*id).then(|| self.on_node(*id, "mount-not-followed", warning))
        };
        self.state.view.nodes.keys().filter_map(of_node).collect()
    }

    fn wrong_clock(&self, node: NodeId) -> Option<Blocker> {
        let cause = self.loads.get(&node)?.wrong_clock.as_ref()?;
        let advice = format!("It has the wrong time: {cause}. Set its clock.");
        Some(self.on_node(node, "wrong-clock", advice))
    }

    fn failing_requests(&self, node: NodeId) -> Option<Blocker> {
        let load = self.loads.get(&node)?;
        let (_, answer) =
            load.last_failure.as_ref().filter(|(at, _)| load.time.since(*at) < RECENT)?;
        let advice = format!(
            "S3 requests failed here in the last minute, with: {answer} See the node's log, and `keyfall node list`."
        );
        Some(self.on_node(node, "requests-failing", advice))
    }
}
