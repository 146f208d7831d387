//! Backups, the audit's archives, and finding a key. Changes need format 2.

use std::collections::BTreeMap;

use keyfall_net::requests;
use keyfall_types::{Fingerprint, Revision, Timestamp};
use serde::{Deserialize, Serialize};

use super::{KeyInfo, Order};
use crate::audit::ChainHead;
use crate::control::ControlResult;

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
    pub tenants: BTreeMap<keyfall_types::TenantId, String>,
    pub nodes: BTreeMap<keyfall_types::NodeId, String>,
}

impl Names {
    pub fn of(view: &crate::view::ClusterView) -> Self {
        Self {
            tenants: view.tenants.iter().map(|(id, tenant)| (*id, tenant.name.clone())).collect(),
            nodes: view.nodes.iter().map(|(id, node)| (*id, node.name.clone())).collect(),
        }
    }
}

requests! {
    ReadControlState => ControlResult<StatePiece>, "operator.read-state", Background, [Key];
    RecordBackup => ControlResult<()>, "operator.record-backup", Background, [Key];
    ListBackups => ControlResult<Vec<BackupInfo>>, "operator.backups", Background, [Key];
    ArchiveAudit => ControlResult<()>, "operator.archive-audit", Background, [Key];
    ListArchived => ControlResult<Vec<ChainHead>>, "operator.archived", Background, [Key];
    FindKey => ControlResult<FoundKey>, "operator.find-key", Background, [Key];
}
