//! The nodes, and the cluster as a whole.

mod disks;

use std::collections::BTreeMap;
use std::time::Duration;

use keyfall_proto::operator::{Blocker, ClusterStatus, NodeInfo, NodeState};
use keyfall_proto::view::{Membership, NodeKind, count_nodes};
use keyfall_types::NodeId;

use super::{Reporter, count};
use crate::state::{Gap, Reason, Without};

#[derive(Clone, Copy, Default)]
struct GroupCounts {
    all: u32,
    unfilled: u32,
}

impl Reporter {
    /// Each disk by itself.
    fn members(&self) -> Vec<NodeInfo> {
        let mut counts = BTreeMap::<_, GroupCounts>::new();
        for group in self.state.view.groups.values() {
            for member in group.members {
                let counts = counts.entry(member.node).or_default();
                counts.all += 1;
                counts.unfilled += u32::from(!member.filled);
            }
        }
        let mut gaps = BTreeMap::<_, Vec<_>>::new();
        for gap in self.state.gaps(Without::AnyDisk) {
            gaps.entry(gap.node()).or_default().push(gap);
        }
        let ids = self.state.view.nodes.keys();
        let gaps = |id: &NodeId| gaps.get(&Some(*id)).map_or(&[][..], Vec::as_slice);
        ids.map(|id| self.node(*id, counts.get(id).copied().unwrap_or_default(), gaps(id)))
            .collect()
    }

    fn node(&self, id: NodeId, groups: GroupCounts, gaps: &[Gap]) -> NodeInfo {
        let (node, state) = (self.state.view.nodes[&id].clone(), self.node_state(id));
        let load = self.loads.get(&id).cloned().unwrap_or_default();
        let is_leaving = matches!(state, NodeState::Draining | NodeState::Evicting);
        let votes =
            node.kind != NodeKind::KeyVoter || self.voters.contains(&(id, node.incarnation));
        let standing = self.state.members[&id].standing.clone().unwrap_or_default();
        // No gap names a learner, since nothing relies on its disk.
        let is_sick_learner =
            node.kind == NodeKind::KeyLearner && standing.is_sick(self.state.format());
        let mut blockers = match node.up {
            _ if is_leaving => self.departure_blockers(id),
            true => self.explain_gaps(gaps),
            false => Vec::from_iter(self.folder_wait(id)),
        };
        blockers.extend(self.trouble(id).filter(|trouble| !blockers.contains(trouble)));
        blockers.extend(self.limping(id).filter(|limp| !blockers.contains(limp)));
        NodeInfo {
            id,
            state,
            up: node.up,
            settled: !self.seems_down(id)
                && votes
                && gaps.is_empty()
                && !is_leaving
                && !is_sick_learner,
            silent_s: self
                .silence(id)
                .max(if node.up {
                    Duration::ZERO
                } else {
                    self.state.members.unfit_for(&self.state.clock, id)
                })
                .as_secs(),
            incarnation: node.incarnation.0,
            groups: groups.all,
            groups_unfilled: groups.unfilled,
            ranges: self.state.placement.directory().ranges_on(id),
            stored_bytes: load.stored_bytes,
            free_bytes: load.free_bytes,
            foreground_p99_us: load.foreground_p99_us,
            sweep_bytes_per_s: load.sweep_bytes_per_s,
            blockers,
            copies_missing: standing.copies_missing.values().sum(),
            troubles: standing.troubles,
            name: node.name,
            kind: node.kind,
            address: node.address,
            zone: node.zone,
            disks: Vec::new(),
        }
    }

    fn node_state(&self, id: NodeId) -> NodeState {
        let is_drained = || {
            self.state.is_safe(Without::Disk(id))
                && self.state.members.has_emptied_disk(&self.state.view, &self.state.recovery, id)
        };
        match self.state.members[&id].departure.as_ref().map(|leaving| leaving.reason) {
            Some(Reason::Drain) if is_drained() => NodeState::Drained,
            Some(Reason::Drain) => NodeState::Draining,
            Some(_) => NodeState::Evicting,
            None if self.state.view.has_left_drained(id) => NodeState::Drained,
            None if self.state.view.nodes[&id].membership == Membership::Evicted => {
                NodeState::Evicted
            }
            None if self.state.view.abandoned_voters().any(|voter| voter == id) => {
                NodeState::Evicting
            }
            None => NodeState::Member,
        }
    }

    pub fn cluster_status(&self) -> ClusterStatus {
        let (state, view) = (&self.state, &self.state.view);
        let nodes = |storage: bool, must_be_up: bool| {
            let members = view.nodes.keys().copied().filter(|id| !view.is_evicted(*id));
            let alike = members.filter(|id| view.is_storage(*id) == storage);
            count_nodes(alike.filter(|id| view.is_up(*id) || !must_be_up)) as u32
        };
        let deadlines =
            state.jobs.keys().filter_map(|id| view.tenants[id].job).map(|job| job.deadline);
        ClusterStatus {
            time: self.now,
            leader: self.name(self.leader).into(),
            storage_nodes: nodes(true, false),
            storage_nodes_up: nodes(true, true),
            key_nodes: nodes(false, false),
            key_nodes_up: nodes(false, true),
            groups: view.groups.len() as u32,
            groups_moving: count(view.groups.values().filter(|group| group.moving.is_some())),
            groups_degraded: count(view.degraded_groups()),
            ranges: state.placement.directory().range_count() as u32,
            tenants: count(view.tenants.keys().filter(|id| !state.is_deleted(**id))),
            jobs_open: (state.jobs.len() + state.evidence.uncertified().len()) as u32,
            jobs_past_deadline: count(deadlines.filter(|deadline| *deadline < self.now)),
            bytes_left: self.work_left().values().map(|left| left.bytes).sum(),
            sweep_bytes_per_s: self.live_loads().map(|load| load.sweep_bytes_per_s).sum(),
            foreground_p99_us: self.worst_p99_us(),
            read_p99_us: self.waits.read_p99_us,
            write_p99_us: self.waits.write_p99_us,
            stall_us: self.waits.stall_us,
            format: view.format,
            coding: self.coding(),
            problems: [
                Vec::from_iter(self.lost_ranges()),
                self.service_problems(),
                self.disks_down(),
                self.unfollowed_mounts(),
                self.repair_problems(),
                self.key_problems(),
                self.open_incidents(),
                Vec::from_iter(self.access_keys_at_risk()),
                Vec::from_iter(self.webhook_at_risk()),
                Vec::from_iter(self.overdue_rekeys()),
            ]
            .concat(),
            warnings: self
                .missing_backup()
                .into_iter()
                .chain(self.unmounted_disks())
                .chain(self.crowded_voters())
                .chain(self.small_zones())
                .chain(self.too_small_for_code())
                .chain(self.unfinished_ca_replacement())
                .chain(self.suspended_tenants())
                .chain(self.paused_rules())
                .chain(self.late_rules())
                .chain(self.certificates_at_limit())
                .collect(),
        }
    }

    fn late_rules(&self) -> Option<Blocker> {
        /// Rules count in days, so a smaller delay is of no account.
        const NOTICEABLE: std::time::Duration = std::time::Duration::from_hours(1);
        let delay = Some(self.state.view.delay_of_rules()).filter(|it| *it >= NOTICEABLE)?;
        let advice = format!(
            "The clocks were once {} further behind, so lifecycle rules reach each date that much \
             late. If the clocks are right now, run `keyfall node confirm-clocks`.",
            keyfall_types::duration::format(delay)
        );
        Some(Blocker::new("rules-late", advice))
    }

    fn certificates_at_limit(&self) -> Option<Blocker> {
        let advice = "Control has no room for another certificate of every tenant. Once it is full, \
                      each job drops its tenant's oldest routine certificate, or else gets one that \
                      sums all nodes' reports. Save them with `keyfall evidence export`.";
        self.state
            .evidence
            .may_soon_drop_certificates(&self.state.view, &self.state.keys)
            .then(|| Blocker::new("certificates-full", advice))
    }

    fn lost_ranges(&self) -> Option<Blocker> {
        let lost = crate::rebuilds::ranges_without_majority(&self.state, &self.loads);
        let nodes: std::collections::BTreeSet<_> = lost.values().flatten().collect();
        let names: Vec<_> = nodes.into_iter().map(|node| self.name(*node)).collect();
        let advice = format!(
            "{} catalog range(s) cannot serve, since {} are abandoned, or have other disks than when those ranges last ran. \
             Start the nodes on the disks that they had then, one at a time. If those are \
             gone for good, see what may be lost with `keyfall node rebuild-ranges --dry-run`.",
            lost.len(),
            names.join(", "),
        );
        (!lost.is_empty()).then(|| Blocker::new("range-lost", advice))
    }
}
