//! The nodes and their disks: who is a member, on which disk, under which lease, and who is leaving.
//!
//! This machine writes the view's `nodes`, `conditions` and `pins`.

mod abandonment;
mod crashes;
mod departures;
mod disks;
mod further_disks;
mod health;
mod join_tokens;
mod leases;
mod pins;
mod places;
mod recall;
mod searches;
mod service;
mod stand_ins;
mod used_disks;
mod witnesses;

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::ops::Deref;
use std::time::Duration;

use imbl::OrdMap;
use keyfall_proto::catalog::Position;
use keyfall_proto::control::KeyReport;
use keyfall_proto::lease::{Place, Registered};
use keyfall_proto::settings::Founder;
use keyfall_proto::standing::Standing;
use keyfall_proto::view::{ClusterView, Membership, Node};
use keyfall_types::{
    DiskCounter, FormatVersion, GroupId, Incarnation, NodeId, Revision, Start, Timestamp,
};
use serde::{Deserialize, Serialize};

pub use self::abandonment::node_is_up;
use self::crashes::Crashes;
pub use self::departures::{Departure, DepartureStage, Reason};
use self::disks::FormerDisks;
pub(super) use self::disks::note_folder_wait;
use self::join_tokens::UsedTokens;
pub use self::join_tokens::refuse_token;
pub use self::places::Misplaced;
pub(super) use self::recall::take_condition;
use self::service::Service;
pub(super) use self::used_disks::UsedDisk;
use super::stored::Stored;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Members {
    /// One for each entry of `view.nodes`.
    records: OrdMap<NodeId, NodeRecord>,
}

/// Anyone may read the table. Only this module can change it.
impl Deref for Members {
    type Target = OrdMap<NodeId, NodeRecord>;

    fn deref(&self) -> &Self::Target {
        &self.records
    }
}

impl Members {
    pub(super) fn load(stored: &mut Stored) -> Self {
        Self { records: take(&mut stored.nodes) }
    }

    pub(super) fn store(self, stored: &mut Stored) {
        let Self { records } = self;
        stored.nodes = records;
    }
}

/// What control knows of a node beyond the view. [`Members::take_record`] says what a restore does
/// with each field.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeRecord {
    /// The highest counter that the present incarnation has sent.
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
    /// An operator sent the node away. Whoever holds its certificate can claim to have erased its
    /// disk, so an erasure alone does not make it a member again.
    pub stays_out: bool,
    /// The start that last told a restored control which keys its disk knows.
    #[serde(default, with = "keyfall_types::since_v2")]
    pub(super) told_known_keys: Start,
    #[serde(default, with = "keyfall_types::since_v2")]
    pub former_disks: FormerDisks,
    /// Every group that its disk may have copies of, though it is no member. `None` if that is not known.
    #[serde(default, with = "keyfall_types::since_v2")]
    pub(super) former_groups: Option<BTreeSet<GroupId>>,
    /// What the node said of itself in its last renewal, while that lease lasts.
    #[serde(default, with = "keyfall_types::since_v2")]
    pub standing: Option<Standing>,
    /// Since when the node has been down or sick. This and `refilling_since` are in control's
    /// uptime.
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
    pub(super) tokens: UsedTokens,
    /// The format rose while it was evicted, and its present start is not known to read the new one.
    #[serde(default, with = "keyfall_types::since_v4")]
    pub(super) is_outdated: bool,
    /// The fences that this start had stored at its latest renewal.
    #[serde(default, with = "keyfall_types::since_v4")]
    pub fenced: (Start, Revision),
    /// The last revision at which a renewal found it down.
    #[serde(default, with = "keyfall_types::since_v5")]
    lapsed_at: Revision,
    /// The latest view that the node has stored, by its last renewal.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub stored_view: Revision,
    /// The revision of its latest eviction.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub evicted_at: Revision,
    /// That eviction ended a drain, so the operator has not said that the node is not to be trusted.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub(super) was_drained: bool,
    /// Its first start, and when that was.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub(super) joined: Option<(Start, Timestamp)>,
    /// The serial of the last certificate before the node got further disks, which gave this disk a
    /// new name.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub(super) renamed_after: Option<u64>,
    #[serde(default, with = "keyfall_types::since_v6")]
    pub(super) crashes: Crashes,
    #[serde(default, with = "keyfall_types::since_v6")]
    pub(super) service: Service,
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
    /// It has stopped cleanly, and no start since has opened its catalog's log.
    #[serde(default, with = "keyfall_types::since_v8")]
    pub(super) has_unspent_stop: bool,
    /// When an operator last ended `stays_out`. A disk that remembers an earlier view cannot undo that.
    #[serde(default, with = "keyfall_types::since_v8")]
    pub(super) let_back_at: Revision,
}

impl Members {
    /// Ends the start of each evicted node that is not among `readers`. Such a node does not hold
    /// the format back, and control checks its release when it starts again.
    pub(super) fn close_starts_except(
        &mut self,
        view: &ClusterView,
        readers: &BTreeMap<NodeId, Start>,
    ) {
        for (id, node) in &view.nodes {
            if node.membership == Membership::Evicted && readers.get(id) != Some(&node.start) {
                let record = &mut self.records[id];
                (record.closed, record.is_outdated) = (true, true);
            }
        }
    }

    /// `last_serial` is that of the latest certificate, which must keep the names that it has.
    pub(super) fn add(
        &mut self,
        view: &mut ClusterView,
        Founder { id, name, kind, address, zone }: Founder,
        last_serial: u64,
    ) {
        let (incarnation, start, membership) = (Incarnation::FIRST, Start(0), Membership::Member);
        let node = Node { name, kind, address, zone, incarnation, start, membership, up: false };
        view.nodes.insert(id, node);
        let is_noted = view.format >= FormatVersion::V6 && view.revision > Revision(0);
        let added_at = if is_noted { view.next_revision() } else { Revision(0) };
        self.records.insert(id, NodeRecord { added_at, ..NodeRecord::default() });
        self.name_first_disk(view, id.node(), last_serial);
    }

    /// For tests that need a state from before a node was added.
    #[cfg(feature = "inspect")]
    pub fn forget(&mut self, view: &mut ClusterView, id: NodeId) {
        view.nodes.remove(&id);
        self.records.remove(&id);
    }
}
