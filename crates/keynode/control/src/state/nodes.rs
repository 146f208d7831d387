//! Starts, incarnations and leases (rule 11).

mod witnesses;

use std::collections::BTreeSet;
use std::time::Duration;

use keyfall_proto::catalog::Position;
use keyfall_proto::control::{ControlError, ControlResult, KeyReport, KmsUse};
use keyfall_proto::lease::{DiskMark, Place, Register, Registered, Renewal, StopCleanly};
use keyfall_proto::settings::Founder;
use keyfall_proto::standing::Standing;
use keyfall_proto::view::{Membership, Node, NodeKind};
use keyfall_types::{
    DiskCounter, FormatVersion, GroupId, Incarnation, NodeId, Revision, Start, TenantId, Timestamp,
};
use serde::{Deserialize, Serialize};

use super::disks::FormerDisks;
use super::health::crashes::Crashes;
use super::{About, CLUSTER_ACTOR, Departure, Misplaced, Outcome, State, check_name, invalid};

/// What control knows of a node beyond the view.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeRecord {
    /// The highest that the present incarnation has sent.
    pub counter: DiskCounter,
    /// Counts granted renewals, so that an expiry names the lease that it saw run out.
    pub renewals: u64,
    /// The nonce of the present start, and the answer that it got.
    pub(super) registration: Option<(u64, Registered)>,
    /// The present start gets no more leases.
    pub(super) closed: bool,
    pub(super) stopped_cleanly: bool,
    pub keys: KeyReport,
    pub departure: Option<Departure>,
    /// When it was evicted, until it has erased its disk.
    pub unerased_since: Option<Revision>,
    /// When its disk was last found empty in version 1, or was lost with control.
    pub disk_replaced: Option<Revision>,
    /// The start and generation of each range that had a voter here when this incarnation began.
    /// Only in version 1, whose ranges do not name their voters' disks.
    pub(super) ranges_to_mend: Vec<(Position, u64)>,
    /// An operator sent it away. Whoever holds its certificate can claim to have erased its disk,
    /// so that alone does not make it a member again.
    pub stays_out: bool,
    /// The start that last told a restored control which keys its disk knows.
    #[serde(default, with = "keyfall_types::since_v2")]
    pub(super) told_known_keys: Start,
    #[serde(default, with = "keyfall_types::since_v2")]
    pub former_disks: FormerDisks,
    /// Every group that its disk may have copies of, though it is no member. `None` if that is not known.
    #[serde(default, with = "keyfall_types::since_v2")]
    pub(super) former_groups: Option<BTreeSet<GroupId>>,
    /// From the last renewal, while that lease lasts.
    #[serde(default, with = "keyfall_types::since_v2")]
    pub standing: Option<Standing>,
    /// By control's uptime, like the next.
    #[serde(default, with = "keyfall_types::since_v2")]
    pub(super) unfit_since: Option<Duration>,
    #[serde(default, with = "keyfall_types::since_v2")]
    pub refilling_since: Duration,
    /// When it last started, or was down or sick.
    #[serde(default, with = "keyfall_types::since_v2")]
    pub(super) interrupted_at: Timestamp,
    /// Zero if that is not known.
    #[serde(default, with = "keyfall_types::since_v2")]
    pub capacity_bytes: u64,
    /// Unused. It keeps its place in stored records.
    #[serde(default, with = "keyfall_types::since_v2")]
    slower_by_percent: u8,
    #[serde(default, with = "keyfall_types::since_v3")]
    pub(super) tokens: super::tokens::UsedTokens,
    /// The format rose while it was evicted, and its present start is not known to read the new one.
    #[serde(default, with = "keyfall_types::since_v4")]
    pub(super) is_outdated: bool,
    /// The fences that this start had stored at its latest renewal.
    #[serde(default, with = "keyfall_types::since_v4")]
    pub fenced: (Start, Revision),
    /// The last revision at which a renewal found it down.
    #[serde(default, with = "keyfall_types::since_v5")]
    lapsed_at: Revision,
    /// As in its latest renewal.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub stored_view: Revision,
    /// Of its latest eviction.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub(super) evicted_at: Revision,
    /// That eviction ended a drain, so the operator has not said that the node is not to be trusted.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub(super) was_drained: bool,
    /// Its first start, and when that was.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub(super) joined: Option<(Start, Timestamp)>,
    /// The serial of the last certificate before the node got further disks, and this one a new name.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub(super) renamed_after: Option<u64>,
    #[serde(default, with = "keyfall_types::since_v6")]
    pub(super) crashes: Crashes,
    #[serde(default, with = "keyfall_types::since_v6")]
    pub(super) service: super::log_bounds::Service,
    /// It has had its root key wrapped, and has not been told to leave the KMS since.
    #[serde(default, with = "keyfall_types::since_v6")]
    pub needs_kms: bool,
    /// The first revision that names it. Zero for a founder, and for a node from before format 6.
    #[serde(default, with = "keyfall_types::since_v6")]
    pub added_at: Revision,
    /// Why its latest try to start was refused, and where that was.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub misplaced: Option<(Misplaced, Place)>,
    /// When it came with an empty disk and left its last one elsewhere, by control's uptime.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub(super) left_disk_behind: Option<Duration>,
}

impl State {
    pub fn node_named(&self, name: &str) -> ControlResult<NodeId> {
        let found = self.view.nodes.iter().find(|(_, node)| node.goes_by(name));
        found.map(|(id, _)| *id).ok_or_else(|| {
            ControlError::NotFound(format!("no node is named {name:?}; see `keyfall node list`"))
        })
    }

    /// The storage nodes whose disks a proof must cover: all but the evicted.
    pub fn storage_members(&self) -> impl Iterator<Item = (NodeId, &Node)> {
        self.view.nodes.iter().map(|(id, node)| (*id, node)).filter(|(_, node)| {
            node.kind == NodeKind::Storage && node.membership != Membership::Evicted
        })
    }

    /// The storage nodes that may be given groups and ranges.
    pub fn staying_storage(&self) -> impl Iterator<Item = (NodeId, &Node)> {
        self.storage_members().filter(|(_, node)| node.membership == Membership::Member)
    }

    pub fn is_up(&self, node: NodeId) -> bool {
        self.view.is_up(node)
    }

    /// Whether a process with this nonce is the node's latest start.
    pub fn is_registered(&self, node: NodeId, nonce: u64) -> bool {
        let registration = self.nodes.get(&node).and_then(|record| record.registration);
        registration.is_some_and(|(registered, _)| registered == nonce)
    }

    pub fn would_start(&self, node: NodeId, request: &Register) -> bool {
        !self.is_registered(node, request.nonce)
            && self.check_registration(node, request).is_ok()
            && self.why_misplaced(node, request).is_none()
    }

    pub(super) fn add_node(&mut self, Founder { id, name, kind, address, zone }: Founder) {
        let (incarnation, start, membership) = (Incarnation::FIRST, Start(0), Membership::Member);
        let node = Node { name, kind, address, zone, incarnation, start, membership, up: false };
        self.view.nodes.insert(id, node);
        let is_noted = self.format() >= FormatVersion::V6 && self.view.revision > Revision(0);
        let added_at = if is_noted { self.next_revision() } else { Revision(0) };
        self.nodes.insert(id, NodeRecord { added_at, ..NodeRecord::default() });
        self.name_first_disk(id);
    }

    pub(super) fn register(&mut self, id: NodeId, request: Register) -> ControlResult<Registered> {
        let earlier = self.nodes.get(&id).and_then(|record| record.registration);
        if let Some((_, answer)) = earlier.filter(|(nonce, _)| *nonce == request.nonce) {
            return Ok(answer);
        }
        self.check_registration(id, &request)?;
        self.admit_place(id, &request)?;
        let is_unconfirmed = self.missed_confirmation(id, &request);
        let Register { nonce, name, kind, address, zone, disk, token, suspects_folder, .. } =
            request;
        if !self.nodes.contains_key(&id) {
            self.audit(CLUSTER_ACTOR, "node-join", About::Cluster, &name);
            self.add_node(Founder { id, name, kind, address: address.clone(), zone: zone.clone() });
        }
        self.note_end_of_start(id);
        if !self.is_same_disk(id, disk) {
            self.change_disk(id, disk, suspects_folder);
        } else if suspects_folder {
            self.distrust_folder(id);
        }
        if request.forgoes_folder && self.format() >= FormatVersion::V5 {
            self.note_former_folder(id, "its `segments` or `catalog`");
        }
        self.note_folder_wait(id, suspects_folder);
        self.end_writes_of_earlier_start(id);
        let counter = self.first_counter(id, disk);
        self.lapse_with_start(id, disk);
        self.change_condition(id, |condition| condition.has_emptied_disk = false);
        let (node, record) = (&mut self.view.nodes[&id], &mut self.nodes[&id]);
        record.tokens.note(token, self.now);
        if token.join_by.is_none() && token.host.is_none() && self.view.format >= FormatVersion::V4
        {
            record.tokens.note_unnumbered_host(self.now);
        }
        (node.address, node.zone, node.start) =
            (address, zone, node.start.max(self.least_start).next());
        if kind == NodeKind::Storage && self.view.format >= FormatVersion::V6 {
            let evict_after = self.view.settings.evict_after;
            // An eviction ends the node's run. If that counted, it would be evicted again as it rejoins.
            let was_meant = record.stopped_cleanly || node.membership == Membership::Evicted;
            record.crashes.note_start(self.uptime, was_meant, evict_after);
        }
        let answer = Registered {
            disk: DiskMark {
                cluster: self.cluster.unwrap_or_default(),
                incarnation: node.incarnation,
                counter,
                trusted: true,
                era: if self.view.format >= FormatVersion::V4 {
                    self.least_start
                } else {
                    Start(0)
                },
            },
            start: node.start,
            stopped_cleanly: std::mem::take(&mut record.stopped_cleanly),
            revision: Revision::default(),
            time: self.now,
        };
        if self.view.format >= FormatVersion::V2 {
            record.keys = KeyReport::default();
        }
        (record.registration, record.closed) = (Some((nonce, answer)), false);
        record.is_outdated = false;
        if !id.is_further_disk() {
            self.pin(id, token);
        }
        self.take_disks_along(id);
        if is_unconfirmed {
            self.bar_unconfirmed(id);
        }
        Ok(answer)
    }

    fn check_registration(&self, id: NodeId, request: &Register) -> ControlResult<()> {
        check_name("node", &request.name)?;
        self.check_release(request.reads)?;
        if request.disk.is_some_and(|mark| Some(mark.cluster) != self.cluster) {
            return invalid(
                "this data directory belongs to another cluster; check `key_nodes`, or if the key \
                 nodes have lost their disks, restore them from a backup",
            );
        }
        self.check_era(request)?;
        self.check_confirmed(id, request)?;
        self.check_further_disk(id, request)?;
        let latest = self.view.nodes.get(&id).map(|node| node.start).unwrap_or_default();
        match self.view.nodes.get(&id) {
            None if self.node_named(&request.name).is_ok() => {
                invalid(format!("another node is named {:?}; choose a new name", request.name))
            }
            Some(node) if node.kind != request.kind || !node.goes_by(&request.name) => {
                let Node { name, kind, .. } = node;
                invalid(format!(
                    "this certificate belongs to {name:?} ({kind:?}); check the config"
                ))
            }
            Some(node)
                if node.kind != NodeKind::Storage && node.membership != Membership::Member =>
            {
                invalid("this key node was evicted; erase its disk, and add it as a new node")
            }
            Some(node) if node.kind != NodeKind::Storage && self.view.is_abandoned(id) => {
                invalid("this key node was abandoned; erase its disk, and add it as a new node")
            }
            _ if request.follows.is_some_and(|start| start != latest) => {
                Err(ControlError::StartedSince(latest))
            }
            _ => {
                // It may have moved to this host after the backup that control was restored from.
                // A voter has lost its disk with control.
                let may_have_moved = latest < self.least_start
                    && (self.recall.is_some() && request.disk.is_some()
                        || request.kind == NodeKind::KeyVoter && latest == Start(0));
                self.check_host(id.node(), request.token, may_have_moved)?;
                self.check_returning_disk(id, request.disk)
            }
        }
    }

    fn lapse_with_start(&mut self, id: NodeId, disk: Option<DiskMark>) {
        if self.format() >= FormatVersion::V2 {
            let record = &mut self.nodes[&id];
            (record.standing, record.interrupted_at) = (None, self.now);
            // A disk that has run may have joined after the backup that control was restored from.
            if self.view.nodes[&id].start == Start(0) && disk.is_none() {
                record.former_groups.get_or_insert_default();
                let is_noted = self.view.format >= FormatVersion::V5;
                record.joined = is_noted.then_some((self.least_start.next(), self.now));
            }
        }
    }

    pub(super) fn renew(&mut self, renewals: Vec<(NodeId, Renewal)>) -> Outcome {
        for (id, renewal) in &renewals {
            // Any other sender is refused, and shows its disk as it starts again.
            if self.has_forgotten(renewal.fenced) && self.is_present_start(*id, renewal.start) {
                self.recall_if_forgotten(renewal.fenced);
            }
        }
        let (mut reported, conditions) = (BTreeSet::new(), self.view.conditions.clone());
        let keys_reported = renewals.iter().any(|(_, renewal)| renewal.keys.is_some());
        let granted =
            renewals.into_iter().map(|(id, renewal)| self.renew_one(id, renewal, &mut reported));
        let granted = granted.collect();
        if keys_reported {
            self.identify_restored_keys();
        }
        // A voter that has fallen sick need not hold the new key (rule 5).
        if keys_reported || !self.view.conditions.ptr_eq(&conditions) {
            reported.extend(self.proven_jobs());
        }
        self.advance_jobs(reported);
        Outcome::Renewed { revision: Revision::default(), granted }
    }

    fn renew_one(
        &mut self,
        id: NodeId,
        mut renewal: Renewal,
        reported: &mut BTreeSet<TenantId>,
    ) -> bool {
        if !self.is_present_start(id, renewal.start) || self.is_ahead(renewal.fenced) {
            return false;
        }
        let record = &mut self.nodes[&id];
        // Nobody waits for a renewal that was overtaken. So a sender that does was rolled back
        // together with its memory, and must start again (rule 11).
        if record.closed || renewal.counter < record.counter {
            return false;
        }
        record.counter = renewal.counter;
        record.renewals += 1;
        if self.view.format >= FormatVersion::V4 {
            record.fenced = record.fenced.max((renewal.start, renewal.fenced));
        }
        record.stored_view = renewal.stored_view;
        if self.is_outdated_renewal(id, &renewal)
            && let Some(standing) = &mut renewal.standing
        {
            standing.groups_uncompared = standing.groups_uncompared.max(1);
        }
        self.note_folder_wait(id, false);
        // Such a report comes from another cluster's roster, and would vouch for every destruction.
        let (latest, checks) = (self.view.revision, self.format() >= FormatVersion::V5);
        let record = &mut self.nodes[&id];
        match renewal.keys.filter(|report| !checks || report.revision() <= latest) {
            Some(report) if self.view.format >= FormatVersion::V2 => record.keys = report,
            Some(KeyReport { held, erased, .. }) => {
                record.keys.held = record.keys.held.max(held);
                record.keys.erased = record.keys.erased.max(erased);
            }
            None => {}
        }
        match record.keys.kms_use.filter(|_| self.view.format >= FormatVersion::V6) {
            Some(KmsUse::Wraps) => record.needs_kms = true,
            Some(KmsUse::Leaves) => record.needs_kms = false,
            Some(KmsUse::None) | None => {}
        }
        self.note_root_at_upgrade(id);
        self.note_erased_keys(id);
        if !self.is_up(id) {
            self.view.nodes[&id].up = true;
        }
        renewal.least_time.into_iter().for_each(|time| self.note_least_time(time));
        renewal.standing.into_iter().for_each(|standing| self.note_standing(id, standing));
        self.note_fitness(id);
        for report in renewal.clean {
            if self.accept_disk_report(id, &report) {
                reported.insert(report.tenant);
            }
        }
        true
    }

    /// The network may deliver a renewal after its lease, when the node has missed writes. A node uses
    /// its next lease only with a later view, so what it compared under an earlier one has lapsed.
    fn is_outdated_renewal(&mut self, id: NodeId, renewal: &Renewal) -> bool {
        if self.format() < FormatVersion::V5 {
            return false;
        }
        if !self.is_up(id) {
            self.nodes[&id].lapsed_at = self.view.revision;
        }
        // A new leader may get it before it has committed the lease's end.
        let age = renewal.least_time.zip(self.least_time()).map(|(sent, now)| now.since(sent));
        renewal.fenced < self.nodes[&id].lapsed_at || age > Some(self.longest_silence())
    }

    /// With 2% added, for clocks that run at different rates.
    pub fn longest_lease(&self) -> Duration {
        self.view.settings.lease * 51 / 50
    }

    /// What a node said longer ago than this no longer shows it as settled.
    pub fn longest_silence(&self) -> Duration {
        self.view.settings.lease * 3 / 5
    }

    pub(super) fn is_present_start(&self, id: NodeId, start: Start) -> bool {
        self.view.nodes.get(&id).is_some_and(|node| node.start == start)
    }

    pub(super) fn stop(&mut self, id: NodeId, stop: &StopCleanly) {
        if self.is_present_start(id, stop.start) {
            let record = &mut self.nodes[&id];
            record.counter = record.counter.max(stop.counter);
            (record.closed, record.stopped_cleanly) = (true, true);
            let renewals = record.renewals;
            self.expire(&[(id, renewals)]);
        }
    }

    pub(super) fn expire(&mut self, leases: &[(NodeId, u64)]) {
        for (id, renewals) in leases {
            if self.is_up(*id) && self.nodes[id].renewals == *renewals {
                self.view.nodes[id].up = false;
                self.note_end_of_lease(*id);
                if !self.view.is_storage(*id) {
                    self.end_waits_for_backup();
                }
                self.note_fitness(*id);
            }
        }
        self.advance_departures();
        for (id, _) in leases.iter().filter(|(id, _)| !self.view.is_up(*id)) {
            self.nodes[id].standing = None;
        }
        // A key node that is no longer reachable need not hold the new key (rule 5).
        self.advance_jobs(self.proven_jobs());
    }
}
