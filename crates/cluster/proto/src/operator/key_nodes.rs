//! Backups, the audit's archives, and finding a key.

use std::collections::BTreeMap;

use keyfall_net::requests;
use keyfall_types::{Fingerprint, Revision, TenantId, Timestamp};
use serde::{Deserialize, Serialize};

use super::{KeyInfo, Order};
use crate::audit::ChainHead;
use crate::control::ControlResult;
use crate::view::{ClusterView, Tenant};

/// Part of control's encoded state, which may be too large for one message. The call with offset
/// zero takes the copy that later calls with its `id` read from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadControlState {
    pub id: u64,
    pub offset: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StatePiece {
    pub bytes: bytes::Bytes,
    pub total_bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordBackup {
    pub order: Order,
    /// `NODE:FOLDER`.
    pub place: String,
    pub step: BackupStep,
    /// That of the backup key, with `Begin`.
    #[serde(default, with = "keyfall_types::since_v8")]
    pub key: Option<Fingerprint>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum BackupStep {
    /// Before any key is copied, so that an interrupted backup is known too.
    Begin,
    /// It holds the keys that were live at this revision, and none that were destroyed by then.
    Finish(Revision),
    /// The operator has destroyed it, or its backup key.
    Forget,
    /// Whether the voter that the place names keeps it current by itself, and is not failing at that.
    #[serde(with = "keyfall_types::only_v6")]
    Keep(bool),
    /// As `Finish`, but the destroyed keys may remain in the free blocks of its file system.
    #[serde(with = "keyfall_types::only_v6")]
    FinishCopyOnWrite(Revision),
    /// It holds the keys that were live at this revision, but for those that no voter has.
    #[serde(with = "keyfall_types::only_v7")]
    FinishWithoutLostKeys(Revision),
    /// The voter that kept it has no `[backup]` table any more.
    #[serde(with = "keyfall_types::only_v7")]
    LeaveToOperator(()),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListBackups;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupInfo {
    pub place: String,
    /// `None` if no run has finished.
    pub finished_at: Option<Timestamp>,
    pub lacks_keys: bool,
    pub holds_destroyed_keys: bool,
    /// A voter keeps it current, and is not failing at that.
    #[serde(default, with = "keyfall_types::since_v6")]
    pub automatic: bool,
    /// A voter tries to keep it current. Otherwise it is made by hand.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub has_keeper: bool,
}

/// A backup that a voter keeps current by itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptBackup {
    pub place: String,
    pub health: BackupHealth,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BackupHealth {
    Working,
    /// An update has run for long, so its folder may hang.
    Slow,
    Failing(String),
}

/// Differs between two states of control if a backup of the earlier one should soon be updated.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Changes {
    pub newest_key: Revision,
    /// Each order and each destruction is one.
    pub actions: u64,
    /// How many destructions await their certificate.
    pub uncertified: usize,
}

/// These chains are safe in `place`, as far as their heads, so key nodes may erase them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ArchiveAudit {
    pub order: Order,
    pub place: String,
    pub heads: Vec<ChainHead>,
}

/// How far each chain has been archived.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListArchived;

/// Refused, with the way on, while a restored control has yet to learn what came after its backup.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckCurrent;

/// Destroyed keys are found too.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindKey {
    pub fingerprint: Fingerprint,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FoundKey {
    pub tenant: String,
    pub key: KeyInfo,
}

/// By id, the names that audit entries are shown with.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Names {
    pub tenants: BTreeMap<TenantId, String>,
    pub nodes: BTreeMap<keyfall_types::NodeId, String>,
}

impl Names {
    pub fn of(view: &ClusterView) -> Self {
        // A name is free only once its holder's last job has ended, so the next one's jobs are later.
        let age = |it: &Tenant| (!it.is_emptied(), it.exposure.as_ref().map(|newest| newest.job));
        let mut tenants: Vec<_> = view.tenants.iter().collect();
        tenants.sort_by_key(|(_, tenant)| age(tenant));
        let holders: BTreeMap<_, _> = tenants.iter().map(|(id, it)| (&it.name, **id)).collect();
        let name = |id, tenant: &Tenant| match holders[&tenant.name] == id {
            true => tenant.name.clone(),
            false => tenant.name_once_taken(id),
        };
        Self {
            tenants: tenants.iter().map(|(id, tenant)| (**id, name(**id, tenant))).collect(),
            nodes: view.nodes.iter().map(|(id, node)| (*id, node.name.clone())).collect(),
        }
    }

    /// What a tenant that is called `name` is called once another has taken that.
    pub fn once_taken(name: &str, id: TenantId) -> String {
        format!("{name} (deleted {id})")
    }

    /// Several only in an archive that an earlier release or another control has named.
    pub fn tenants_called(&self, name: &str) -> Vec<TenantId> {
        let is_it = |(id, known): &(&TenantId, &String)| {
            *known == name || Self::once_taken(known, **id) == name
        };
        self.tenants.iter().filter(is_it).map(|(id, _)| *id).collect()
    }
}

requests! {
    ReadControlState => ControlResult<StatePiece>, "operator.read-state", Background, [Key];
    RecordBackup => ControlResult<()>, "operator.record-backup", Background, [Key];
    ListBackups => ControlResult<Vec<BackupInfo>>, "operator.backups", Background, [Key];
    ArchiveAudit => ControlResult<()>, "operator.archive-audit", Background, [Key];
    ListArchived => ControlResult<Vec<ChainHead>>, "operator.archived", Background, [Key];
    CheckCurrent => ControlResult<()>, "operator.check-current", Background, [Key];
    FindKey => ControlResult<FoundKey>, "operator.find-key", Background, [Key];
}
