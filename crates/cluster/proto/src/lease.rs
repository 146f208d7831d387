//! How a node joins, keeps its lease and follows the view. These calls start in `keyfall-member`.

use std::collections::BTreeSet;
use std::sync::Arc;

use keyfall_net::pki::{HostKeyId, HostProof, Signature};
use keyfall_net::requests;
use keyfall_types::{
    DiskCounter, FormatVersion, Incarnation, KeyVersion, NodeId, Revision, Start, TenantId,
    Timestamp,
};
use serde::{Deserialize, Serialize};

use crate::control::{ControlResult, KeyReport, NodeLoad, SweepTotals};
use crate::standing::Standing;
use crate::view::{NodeKind, ViewUpdate};

/// Drawn when control is founded, so that no disk is ever taken into another cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterId(pub u64);

/// What a node last synced to its disk (rule 11).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskMark {
    pub cluster: ClusterId,
    pub incarnation: Incarnation,
    pub counter: DiskCounter,
    /// False once the node has found damage that may hide lost writes.
    pub trusted: bool,
    /// Grows with each restore of control, and is zero before the first (rule 14).
    #[serde(default, with = "keyfall_types::since_v4")]
    pub era: Start,
}

/// Where a node's folders lie, as `Disk::depth_of` and `Disk::site` tell it (rule 11). A key node has
/// neither folder, so both depths follow its data directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    pub segments_depth: u32,
    pub catalog_depth: u32,
    /// Of the data directory.
    pub site: u64,
}

impl Place {
    /// A new disk is mounted where the old one was. A bare mount point lies deeper.
    pub fn lies_deeper_than(&self, other: &Self) -> bool {
        self.segments_depth > other.segments_depth || self.catalog_depth > other.catalog_depth
    }
}

/// The first call of every start.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Register {
    /// Drawn at each start, so that a retry is not taken for another start.
    pub nonce: u64,
    pub name: String,
    pub kind: NodeKind,
    pub address: String,
    pub zone: String,
    /// `None` for an empty disk.
    pub disk: Option<DiskMark>,
    /// The latest format that the node's release reads.
    #[serde(default, with = "keyfall_types::since_v2")]
    pub reads: FormatVersion,
    /// The node's latest start, as control has named it to this process. So the call of a process
    /// that has died cannot unseat a later one.
    #[serde(default, with = "keyfall_types::since_v2")]
    pub follows: Option<Start>,
    /// The caller's signature of [`REGISTERS`], which shows control the terms of its identity.
    #[serde(default, with = "keyfall_types::since_v2")]
    pub identity: Option<Signature>,
    #[serde(default, with = "keyfall_types::since_v3")]
    pub token: TokenUse,
    /// The last reading of the steady clock that the disk has, for a control that was restored.
    #[serde(default, with = "keyfall_types::since_v4")]
    pub steady: Option<Timestamp>,
    /// One of its folders may be old or empty, so what the disk has proven no longer counts.
    #[serde(default, with = "keyfall_types::since_v4")]
    pub suspects_folder: bool,
    /// The host key's signature of [`host_challenge`] for `nonce`.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub host_proof: HostProof,
    /// The disk's incarnation has yet to stamp a suspect folder, and so takes whichever is there. Or
    /// a copy is in a folder's place.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub forgoes_folder: bool,
    /// `None` if the node cannot tell.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub place: Option<Place>,
}

/// Which host starts with the identity from which join token.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenUse {
    /// The token's deadline, which control reads from the identity. `None` if it is from no token.
    pub join_by: Option<Timestamp>,
    /// Drawn by `keyfall join`, and in no token. `None` if an earlier release installed the identity.
    pub host: Option<u64>,
    /// The host's own key, which control reads from the proof. `None` if the host has none.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub host_key: Option<HostKeyId>,
}

/// Has control pin the host of a node that runs. The proofs are as in [`Register`], with `start` for the nonce.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PinHost {
    pub start: Start,
    pub identity: Option<Signature>,
    pub token: TokenUse,
    pub host_proof: HostProof,
}

pub const REGISTERS: &[u8] = b"keyfall register";

pub fn host_challenge(nonce: u64) -> Vec<u8> {
    [REGISTERS, &nonce.to_le_bytes()].concat()
}

/// The nonce of the process that answers, unless that is about to end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WhichProcess;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registered {
    /// To be synced before the node does anything else.
    pub disk: DiskMark,
    pub start: Start,
    pub stopped_cleanly: bool,
    pub revision: Revision,
    pub time: Timestamp,
    /// No start has opened the catalog's log since a clean stop. This one must first send
    /// [`crate::control::SpendCleanStop`].
    #[serde(default, with = "keyfall_types::since_v8")]
    pub has_unspent_stop: bool,
    /// The last [`KeyReport::audit_ends`] from this disk.
    #[serde(default, with = "keyfall_types::since_v8")]
    pub audit_ends: std::collections::BTreeMap<String, u64>,
}

pub const RENEWALS_PER_LEASE: u32 = 5;

/// A walk of the node's files found nothing under `versions` (rule 4).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CleanReport {
    pub tenant: TenantId,
    pub versions: BTreeSet<KeyVersion>,
    /// The node has stored the fences of this revision.
    pub fenced: Revision,
    pub totals: SweepTotals,
}

/// The part of a renewal that control commits.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Renewal {
    pub start: Start,
    /// Synced after everything that the reports describe. A node whose disk stands still repeats
    /// its last one, and uses the grant only for its gateway.
    pub counter: DiskCounter,
    pub clean: Vec<CleanReport>,
    pub keys: Option<KeyReport>,
    #[serde(default, with = "keyfall_types::since_v2")]
    pub standing: Option<Standing>,
    /// As in [`Acknowledge`], for a later leader.
    #[serde(default, with = "keyfall_types::since_v4")]
    pub fenced: Revision,
    /// The `least_time` of an earlier lease, plus the time since by the machine's boot clock.
    #[serde(default, with = "keyfall_types::since_v4")]
    pub least_time: Option<Timestamp>,
    /// As in [`Acknowledge`].
    #[serde(default, with = "keyfall_types::since_v5")]
    pub stored_view: Revision,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Renew {
    pub renewal: Renewal,
    /// No lease of this start can be used without the fences of this revision. They need not be
    /// stored: the store's lease may have lapsed, and the gateway has them in memory.
    pub fences_in_force: Revision,
    pub load: NodeLoad,
    /// As in [`Register`], for a leader that missed it.
    pub reads: FormatVersion,
}

/// The renewals of several of the caller's disks, by their numbers. The replies come in the same order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RenewDisks(pub Vec<(u8, Renew)>);

/// Asks a voter to pass a renewal on, for a node that cannot reach the leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RelayRenewal(pub Renew);

/// That voter's call to the leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RenewFor(pub NodeId, pub Renew);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Grant {
    /// Runs from when it was asked for. Usable once the fences of `revision` are stored.
    Lease {
        revision: Revision,
        time: Timestamp,
        steady: Option<Timestamp>,
        /// What the wall clocks of most storage nodes show, if they agree.
        common_time: Option<Timestamp>,
        /// A time that has surely come: the steady clock, plus the downtime that nodes have measured.
        least_time: Option<Timestamp>,
        /// Unused. A node of 0.3.0 would keep its sweep to this rate.
        #[serde(default, with = "keyfall_types::since_v5")]
        sweep_bytes_per_s: Option<u64>,
        /// The most requests that its gateway may work on, while the cluster is congested.
        #[serde(default, with = "keyfall_types::since_v5")]
        most_at_work: Option<u32>,
        /// Unused. A node of 0.3.0 would hold no tenant's surge back.
        #[serde(default, with = "keyfall_types::since_v5")]
        needs_no_curbs: bool,
    },
    /// The node was evicted, has started again since, or is behind its own counter.
    Superseded,
}

/// The node has stored the fences of `fenced`, and dropped the keys that they revoke.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Acknowledge {
    pub start: Start,
    pub fenced: Revision,
    /// A restored control could learn every order up to this revision from the node's disk. It is
    /// behind `fenced` if the disk is too full for the view, and zero on a key node.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub stored_view: Revision,
}

/// The node has synced everything and given up its lease.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StopCleanly {
    pub start: Start,
    pub counter: DiskCounter,
}

/// A long poll that any voting key node answers: with `None` if nothing changes for a while.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WatchView {
    pub have: Revision,
}

/// For an update that is too large for the reply to [`WatchView`]. The first piece may be of one that
/// leads past `to`, and later calls must name that revision. `None` if the transfer must begin again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadViewPiece {
    pub have: Revision,
    pub to: Revision,
    pub offset: u64,
}

/// Of a [`ViewUpdate`], as [`keyfall_types::to_marked`] writes it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ViewPiece {
    pub to: Revision,
    pub bytes: bytes::Bytes,
    pub is_last: bool,
}

/// The voters and their addresses, as far as the one that is asked knows. Needs no leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListVoters;

/// Does some control give the node that is asked a lease?
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HasLease;

requests! {
    HasLease => bool, "member.has-lease", Consensus, [Key], OPEN_TO_ANY_HOST;
    WhichProcess => Option<u64>, "member.which-process", Consensus, [Key, Storage], OPEN_TO_ANY_HOST;
    ListVoters => Vec<(NodeId, String)>, "control.voters", Consensus, [Storage, Key], OPEN_TO_ANY_HOST;
    Register => ControlResult<Registered>, "control.register", Consensus, [Storage, Key], OPEN_TO_ANY_HOST;
    PinHost => ControlResult<()>, "control.pin-host", Consensus, [Storage, Key], OPEN_TO_EVICTED;
    Renew => ControlResult<Grant>, "control.renew", Consensus, [Storage, Key], OPEN_TO_EVICTED;
    RenewDisks => ControlResult<Vec<Grant>>, "control.renew-disks", Consensus, [Storage], OPEN_TO_EVICTED;
    RelayRenewal => ControlResult<Grant>, "control.relay-renewal", Consensus, [Storage, Key];
    RenewFor => ControlResult<Grant>, "control.renew-for", Consensus, [Key];
    Acknowledge => ControlResult<()>, "control.acknowledge", Consensus, [Storage, Key], OPEN_TO_EVICTED;
    StopCleanly => ControlResult<()>, "control.stop", Consensus, [Storage, Key], OPEN_TO_EVICTED;
    ReadViewPiece => Option<ViewPiece>, "control.view-piece", Consensus, [Storage, Key], OPEN_TO_EVICTED;
    WatchView => Option<Arc<ViewUpdate>>, "control.watch", Consensus, [Storage, Key], OPEN_TO_EVICTED;
}
