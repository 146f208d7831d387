//! What control's log holds. Add variants only at the end: the log outlives a release.

use std::collections::BTreeMap;

use keyfall_proto::audit::{ChainHead, OperatorAction};
use keyfall_proto::catalog::RangeDescriptor;
use keyfall_proto::control::{GroupFilled, SurveyFinding};
use keyfall_proto::keys::{KeyHolder, KnownKeys};
use keyfall_proto::lease::{ClusterId, Register, Registered, Renewal, StopCleanly, TokenUse};
use keyfall_proto::operator::{
    Administer, ArchiveAudit, Destruction, NodeChange, Order, RecordBackup, Steer, TenantChange,
    VoterList,
};
use keyfall_proto::settings::Genesis;
use keyfall_proto::view::{Code, Move, Rights};
use keyfall_types::{
    Fingerprint, GroupEpoch, GroupId, Incarnation, KeyVersion, NodeId, Revision, Start, SurveyId,
    TenantId, Timestamp,
};
use serde::{Deserialize, Serialize};

use super::{
    BackupPiece, DeletionStep, Excuses, JobSample, MemoryPiece, NextPairing, Notice, RaiseFormat,
    Rotation,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    Nothing,
    Found {
        cluster: ClusterId,
        genesis: Genesis,
    },

    // From nodes.
    Register(NodeId, Register),
    Renew(Vec<(NodeId, Renewal)>),
    Stop(NodeId, StopCleanly),
    GroupFilled(NodeId, GroupFilled),
    DiskErased(NodeId, Incarnation),
    Ranges(Vec<RangeDescriptor>),
    Findings(Vec<SurveyFinding>),

    // From operators.
    CreateTenants {
        order: Order,
        credential_key: Option<Fingerprint>,
        tenants: Vec<NewTenant>,
    },
    AddAccessKey {
        order: Order,
        tenant: TenantId,
        access_key: String,
        rights: Rights,
        salt: [u8; 16],
    },
    RevokeAccessKey {
        order: Order,
        tenant: TenantId,
        access_key: String,
    },
    ChangeKeys {
        order: Order,
        change: KeyOrder,
        tenants: Vec<(TenantId, Option<FreshKey>)>,
    },
    ScheduleRotation {
        order: Order,
        tenants: Vec<TenantId>,
        every_s: Option<u64>,
    },
    Steer {
        order: Order,
        tenants: Vec<TenantId>,
        steer: Steer,
    },
    Destroy {
        order: Order,
        tenant: TenantId,
        versions: Vec<KeyVersion>,
        when: Destruction,
    },
    ChangeNode {
        order: Order,
        node: NodeId,
        change: NodeChange,
    },
    /// Has the catalog count a tenant's data, for a dry run.
    Count(TenantId),
    EndCount(SurveyId),

    // From the leader.
    /// These nodes' leases ran out after this many renewals.
    Expire(Vec<(NodeId, u64)>),
    Plan(Vec<Step>),
    /// Every node has stored the fences of `revision`, or lost its lease.
    Fenced {
        tenants: Vec<TenantId>,
        revision: Revision,
    },
    /// These tenants' jobs can take a step, such as a destruction that has come due.
    Advance(Vec<TenantId>),
    Certify {
        serials: Vec<u64>,
        heads: Vec<ChainHead>,
    },
    Audit(OperatorAction),
    /// The audit holds this many of all actions so far.
    Recorded(u64),

    /// Founds control from a backup, in place of `Found`.
    Restore(BackupPiece),

    /// This is the last command that is encoded as in format 1. Only nodes that know it get to see
    /// it.
    RaiseFormat(RaiseFormat),
    #[serde(with = "keyfall_types::only_v2")]
    Administer(Administer),
    #[serde(with = "keyfall_types::only_v2")]
    Keys(KeyCommand),
    #[serde(with = "keyfall_types::only_v2")]
    DeleteTenant(DeletionStep),
    #[serde(with = "keyfall_types::only_v4")]
    Recall(MemoryPiece),
    /// Starts the job's early survey, unless one has begun after that revision.
    #[serde(with = "keyfall_types::only_v4")]
    SurveyEarly((TenantId, Revision)),
    /// The era of the disk that a restored control is about to read, and its last steady reading.
    #[serde(with = "keyfall_types::only_v4")]
    ResumeClock((Start, Timestamp)),
    #[serde(with = "keyfall_types::only_v5")]
    CatalogsErased((NodeId, Start)),
    #[serde(with = "keyfall_types::only_v5")]
    PinHost((NodeId, Start, TokenUse)),
    /// A node that asks to start has stored the view of this revision.
    #[serde(with = "keyfall_types::only_v5")]
    ShowRevision(Revision),
    /// Gateways have accepted these access keys.
    #[serde(with = "keyfall_types::only_v5")]
    KeysUsed(Vec<String>),
    #[serde(with = "keyfall_types::only_v5")]
    Samples(Vec<JobSample>),
    #[serde(with = "keyfall_types::only_v5")]
    Notices(Vec<Notice>),
    /// An order without `again` meant these tenants, and has left out those that had an open job.
    #[serde(with = "keyfall_types::only_v6")]
    RefuseReprotection((Order, Vec<TenantId>)),
    /// How far the least time is ahead of the wall clocks.
    #[serde(with = "keyfall_types::only_v6")]
    ClockLead(std::time::Duration),
    /// How far the least time is behind the storage nodes' median wall clock.
    #[serde(with = "keyfall_types::only_v6")]
    ClockLag(std::time::Duration),
    #[serde(with = "keyfall_types::only_v6")]
    ClockStep(keyfall_proto::view::ClockStep),
    /// The order of this id named something that did not exist, and was refused with these words.
    #[serde(with = "keyfall_types::only_v6")]
    Refuse((u64, String)),
    /// How far the least time is ahead of the wall clocks of most of all storage nodes.
    #[serde(with = "keyfall_types::only_v6")]
    LeadOfRules(std::time::Duration),
    #[serde(with = "keyfall_types::only_v7")]
    ChangeTenants((Order, Vec<TenantId>, TenantChange)),
    #[serde(with = "keyfall_types::only_v7")]
    RotateAccessKeys(Rotation),
    /// Revokes those of these access keys whose overlap has ended.
    #[serde(with = "keyfall_types::only_v7")]
    EndOverlaps(Vec<String>),
    /// The leader has seen that this step of that incident is done.
    #[serde(with = "keyfall_types::only_v7")]
    FinishStep((u64, keyfall_proto::view::TheftStep)),
    #[serde(with = "keyfall_types::only_v8")]
    SpendCleanStop((NodeId, Start)),
}

/// The command's order, through a shared or a mutable reference alike.
macro_rules! order_of {
    ($command:expr) => {
        match $command {
            Command::CreateTenants { order, .. }
            | Command::AddAccessKey { order, .. }
            | Command::RevokeAccessKey { order, .. }
            | Command::ChangeKeys { order, .. }
            | Command::ScheduleRotation { order, .. }
            | Command::Steer { order, .. }
            | Command::Destroy { order, .. }
            | Command::ChangeNode { order, .. }
            | Command::ChangeTenants((order, ..))
            | Command::RotateAccessKeys(Rotation { order, .. })
            | Command::DeleteTenant(DeletionStep::Begin(order, _))
            | Command::Administer(Administer { order, .. }) => Some(order),
            _ => None,
        }
    };
}

impl Command {
    pub(super) fn order(&self) -> Option<&Order> {
        order_of!(self)
    }

    /// The id of the command's order, also if `WithNewKeys` wraps that.
    pub(crate) fn order_id(&self) -> Option<u64> {
        match self {
            Self::Keys(KeyCommand::WithNewKeys(_, command)) => command.order_id(),
            _ => self.order().map(|order| order.id),
        }
    }

    pub(super) fn order_mut(&mut self) -> Option<&mut Order> {
        order_of!(self)
    }

    /// The tenants that an operator named, or meant by "all".
    pub(super) fn tenants(&self) -> Vec<TenantId> {
        match self {
            Self::AddAccessKey { tenant, .. }
            | Self::RevokeAccessKey { tenant, .. }
            | Self::Destroy { tenant, .. }
            | Self::DeleteTenant(DeletionStep::Begin(_, tenant)) => vec![*tenant],
            Self::ChangeKeys { tenants, .. } => tenants.iter().map(|(id, _)| *id).collect(),
            Self::ScheduleRotation { tenants, .. } | Self::Steer { tenants, .. } => tenants.clone(),
            Self::ChangeTenants((_, tenants, _)) => tenants.clone(),
            Self::RotateAccessKeys(rotation) => rotation.tenants.clone(),
            _ => Vec::new(),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NewTenant {
    pub id: TenantId,
    pub name: String,
    pub fingerprint: Fingerprint,
    pub access_key: String,
    pub salt: [u8; 16],
}

/// A key that a majority of voters already holds (rule 5).
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FreshKey {
    pub version: KeyVersion,
    pub fingerprint: Fingerprint,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyOrder {
    Rotate,
    /// Revokes these versions, or with an empty list, every version so far.
    Revoke(Vec<KeyVersion>),
    /// Only release 0.1.0 logs this without `again`, which then joins any earlier job.
    Reprotect {
        again: bool,
    },
    /// Revokes those of these versions that are retired, and has them destroyed on proof. Leaves a
    /// tenant with an open job as it is.
    #[serde(with = "keyfall_types::only_v4")]
    Prune(Vec<KeyVersion>),
    /// Revokes every version by routine, and has them destroyed on proof. Leaves a tenant with an
    /// open job as it is.
    #[serde(with = "keyfall_types::only_v7")]
    Rekey(()),
}

/// What the planner proposes. A step that no longer fits the state is skipped.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    AddGroups {
        first: GroupId,
        members: Vec<[NodeId; Code::Copies.seats()]>,
    },
    StartMove(GroupId, GroupEpoch, Move),
    AbortMove(GroupId, GroupEpoch),
    EvictSilent(NodeId),
    /// The nodes that would finish their sweeps well after the others.
    #[serde(with = "keyfall_types::only_v2")]
    SetBehind(std::collections::BTreeSet<NodeId>),
    #[serde(with = "keyfall_types::only_v3")]
    Pair(NextPairing),
    /// The nodes that would finish their sweeps well before the others.
    #[serde(with = "keyfall_types::only_v3")]
    SetAhead(std::collections::BTreeSet<NodeId>),
    /// All the nodes that limp.
    #[serde(with = "keyfall_types::only_v5")]
    SetLimping(std::collections::BTreeMap<NodeId, keyfall_proto::limping::Limp>),
    /// Only a leader of release 0.3.0 takes this step. Its log must still replay to the same state.
    #[serde(with = "keyfall_types::only_v5")]
    SetRestless(std::collections::BTreeMap<NodeId, u8>),
    #[serde(with = "keyfall_types::only_v5")]
    SplitGroups(Vec<GroupId>),
    /// `AddGroups` for any code, which `first` names. Each list is in the order of the seats.
    #[serde(with = "keyfall_types::only_v7")]
    AddCodedGroups((GroupId, Vec<Vec<NodeId>>)),
    /// Gives the member a deputy, in the place of any that it has.
    #[serde(with = "keyfall_types::only_v7")]
    AppointDeputy((GroupId, Move)),
    /// Releases the deputy of this member.
    #[serde(with = "keyfall_types::only_v7")]
    ReleaseDeputy((GroupId, GroupEpoch, NodeId)),
    /// Begins the job's survey with deputies in place of these disks, which need not have reported.
    #[serde(with = "keyfall_types::only_v7")]
    SurveyWithout((TenantId, Excuses)),
    /// Makes an evicted node a member again, with the copies that it could not hand over.
    #[serde(with = "keyfall_types::only_v8")]
    Readmit(NodeId),
    /// Starts a survey of the tenant for the node's present start, unless one is running.
    #[serde(with = "keyfall_types::only_v8")]
    SurveyUnread((NodeId, TenantId)),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Done,
    Registered(Registered),
    /// Whether each renewal was granted.
    Renewed {
        revision: Revision,
        granted: Vec<bool>,
    },
    Counting(SurveyId),
}

impl Outcome {
    /// Fills in the revision, which is known only once the command has run.
    pub(super) fn at(mut self, now: Revision) -> Self {
        if let Self::Registered(Registered { revision, .. }) | Self::Renewed { revision, .. } =
            &mut self
        {
            *revision = now;
        }
        self
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum KeyCommand {
    /// The command's new keys were spread to these disks.
    WithNewKeys(Vec<KeyHolder>, Box<Command>),
    AddClusterKey((TenantId, KeyVersion), Fingerprint),
    KnownKeys(NodeId, Start, BTreeMap<TenantId, KnownKeys>),
    Backup(RecordBackup),
    ArchiveAudit(ArchiveAudit),
    #[serde(with = "keyfall_types::only_v4")]
    ListVoters(VoterList),
    #[serde(with = "keyfall_types::only_v4")]
    OtherKeysFolder(NodeId),
    /// A first part of a report that is too large for one command. The node counts as heard only
    /// with the `KnownKeys` that follows.
    #[serde(with = "keyfall_types::only_v6")]
    SomeKnownKeys((NodeId, Start, BTreeMap<TenantId, KnownKeys>)),
    #[serde(with = "keyfall_types::only_v8")]
    UnlistedReads((TenantId, KeyVersion)),
}

impl KeyCommand {
    /// A node's report, in commands that the log can hold. Before format 6 it cannot be cut up.
    pub fn for_known_keys(
        node: NodeId,
        start: Start,
        known: BTreeMap<TenantId, KnownKeys>,
        format: keyfall_types::FormatVersion,
    ) -> Vec<Self> {
        const PIECE_BYTES: usize = 1 << 20;
        let most =
            if format >= keyfall_types::FormatVersion::V6 { PIECE_BYTES } else { usize::MAX };
        let (mut left, mut commands) = (known.into_iter().peekable(), Vec::new());
        loop {
            let piece = keyfall_types::until_bytes(&mut left, most).collect();
            if left.peek().is_none() {
                commands.push(Self::KnownKeys(node, start, piece));
                return commands;
            }
            commands.push(Self::SomeKnownKeys((node, start, piece)));
        }
    }
}
