//! The layout of the state in snapshots and backups.
//!
//! Postcard has no field names, so the fields keep the order in which releases added them, whichever
//! machine owns each. A new field goes last, and its machine's `load` and `store` name it.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use imbl::{OrdMap, OrdSet, Vector};
use keyfall_proto::audit::{ChainHead, OperatorAction};
use keyfall_proto::lease::ClusterId;
use keyfall_proto::operator::Order;
use keyfall_proto::view::ClusterView;
use keyfall_types::{
    FormatVersion, GroupId, KeyVersion, NodeId, Revision, Start, SurveyId, TenantId, Timestamp,
};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::access::TenantAccess;
use super::backups::BackupRecord;
use super::evidence::Addenda;
use super::keys::ClusterKeyRecord;
use super::orders::{KeysUsed, Obeyed, Table};
use super::placement::EndedPairing;
use super::recovery::{LostEnd, Recall};
use super::{
    Access, AuditQueue, Backups, Clock, Destroyed, Directory, Evidence, JobRecord, Jobs, Keys,
    Members, NodeRecord, Orders, Placement, Recovery, State, SurveyRecord, Surveys, TenantRecord,
    Timeline, Timelines, VersionRecord, WebhookQueue,
};

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Stored {
    pub view: ClusterView,
    pub cluster: Option<ClusterId>,
    pub fence_revision: Revision,
    pub nodes: OrdMap<NodeId, NodeRecord>,
    pub cohorts: Vec<GroupId>,
    pub directory: Directory,
    pub tenants: StoredTenants,
    pub tenant_names: OrdMap<String, TenantId>,
    pub jobs: OrdMap<TenantId, JobRecord>,
    pub surveys: OrdMap<SurveyId, SurveyRecord>,
    pub destructions: OrdMap<u64, Arc<Destroyed>>,
    pub uncertified: OrdSet<u64>,
    pub certified_heads: OrdMap<String, ChainHead>,
    pub unrecorded: Vector<OperatorAction>,
    pub recorded: u64,
    pub obeyed: Obeyed,
    #[serde(default, with = "keyfall_types::since_v2")]
    pub keys_used: KeysUsed,
    #[serde(default, with = "keyfall_types::since_v2")]
    pub backups: OrdMap<String, BackupRecord>,
    #[serde(default, with = "keyfall_types::since_v2")]
    pub cluster_keys: ClusterKeyRecord,
    #[serde(default, with = "keyfall_types::since_v2")]
    pub issued_heads: OrdMap<u64, Arc<Vec<ChainHead>>>,
    pub last_job: u64,
    pub last_survey: u64,
    pub last_serial: u64,
    pub restoring: Vec<u8>,
    pub least_start: Start,
    pub now: Timestamp,
    #[serde(default, with = "keyfall_types::since_v2")]
    pub uptime: Duration,
    #[serde(default, with = "keyfall_types::since_v4")]
    pub known_downtime: Duration,
    #[serde(default, with = "keyfall_types::since_v2")]
    pub doubt: Option<SurveyId>,
    #[serde(default, with = "keyfall_types::since_v3")]
    pub ended_pairings: Vector<EndedPairing>,
    #[serde(default, with = "keyfall_types::since_v4")]
    pub recall: Option<Recall>,
    #[serde(default, with = "keyfall_types::since_v4")]
    pub term: u64,
    #[serde(default, with = "keyfall_types::since_v5")]
    pub orders: Table,
    #[serde(default, with = "keyfall_types::since_v5")]
    pub founded_in: FormatVersion,
    #[serde(default, with = "keyfall_types::since_v5")]
    pub lost_ends: Vec<LostEnd>,
    #[serde(default, with = "keyfall_types::since_v5")]
    pub key_uses: OrdMap<String, Timestamp>,
    #[serde(default, with = "keyfall_types::since_v5")]
    pub addenda: Addenda,
    #[serde(default, with = "keyfall_types::since_v5")]
    pub timelines: OrdMap<TenantId, Arc<Timeline>>,
    #[serde(default, with = "keyfall_types::since_v5")]
    pub events: WebhookQueue,
    #[serde(default, with = "keyfall_types::since_v6")]
    pub clock_lag: Option<Duration>,
    #[serde(default, with = "keyfall_types::since_v6")]
    pub went_back_at: Option<Timestamp>,
    #[serde(default, with = "keyfall_types::since_v8")]
    pub former_backup_keys: OrdSet<(String, keyfall_types::Fingerprint)>,
    #[serde(default, with = "keyfall_types::since_v8")]
    pub measured_downtime: Option<(Duration, Duration)>,
    /// Its bytes are inside `recall`. Only a control that has one sets its clock back.
    #[serde(skip)]
    pub clock_setback: Duration,
}

impl From<State> for Stored {
    fn from(state: State) -> Self {
        let State {
            view,
            cluster,
            founded_in,
            fence_revision,
            webhook: events,
            members,
            placement,
            keys,
            jobs,
            evidence,
            access,
            recovery,
            orders,
            clock,
            surveys,
            backups,
            audit,
            timelines,
        } = state;
        let mut stored =
            Self { view, cluster, founded_in, fence_revision, events, ..Self::default() };
        members.store(&mut stored);
        placement.store(&mut stored);
        keys.store(&mut stored);
        jobs.store(&mut stored);
        evidence.store(&mut stored);
        access.store(&mut stored);
        recovery.store(&mut stored);
        orders.store(&mut stored);
        clock.store(&mut stored);
        surveys.store(&mut stored);
        backups.store(&mut stored);
        audit.store(&mut stored);
        timelines.store(&mut stored);
        if let Some(recall) = &mut stored.recall {
            recall.clock_setback = stored.clock_setback;
        }
        stored
    }
}

impl From<Stored> for State {
    fn from(mut stored: Stored) -> Self {
        if let Some(recall) = &mut stored.recall {
            stored.clock_setback = take(&mut recall.clock_setback);
        }
        Self {
            members: Members::load(&mut stored),
            placement: Placement::load(&mut stored),
            keys: Keys::load(&mut stored),
            jobs: Jobs::load(&mut stored),
            evidence: Evidence::load(&mut stored),
            access: Access::load(&mut stored),
            recovery: Recovery::load(&mut stored),
            orders: Orders::load(&mut stored),
            clock: Clock::load(&mut stored),
            surveys: Surveys::load(&mut stored),
            backups: Backups::load(&mut stored),
            audit: AuditQueue::load(&mut stored),
            timelines: Timelines::load(&mut stored),
            webhook: stored.events,
            view: stored.view,
            cluster: stored.cluster,
            founded_in: stored.founded_in,
            fence_revision: stored.fence_revision,
        }
    }
}

/// What four machines know of each tenant. It is stored as one map of [`StoredTenant`].
#[derive(Default)]
pub(super) struct StoredTenants {
    pub records: OrdMap<TenantId, Arc<TenantRecord>>,
    pub access: OrdMap<TenantId, TenantAccess>,
    pub serials: OrdMap<TenantId, Vec<u64>>,
    pub orders: OrdMap<TenantId, Vec<u64>>,
}

#[derive(Serialize, Deserialize)]
struct StoredTenant {
    versions: OrdMap<KeyVersion, VersionRecord>,
    access: TenantAccess,
    rotate_every_s: Option<u64>,
    clean_start: Option<KeyVersion>,
    reprotected: bool,
    serials: Vec<u64>,
    #[serde(default, with = "keyfall_types::since_v2")]
    deleted_by: Option<Order>,
    #[serde(default, with = "keyfall_types::since_v4")]
    is_clear_of_locks: bool,
    #[serde(default, with = "keyfall_types::since_v3")]
    orders: Vec<u64>,
    #[serde(default, with = "keyfall_types::since_v5")]
    exposing_versions: BTreeSet<KeyVersion>,
}

impl Serialize for StoredTenants {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.records.iter().map(|(id, record)| {
            let TenantRecord {
                versions,
                rotate_every_s,
                clean_start,
                reprotected,
                deleted_by,
                is_clear_of_locks,
                exposing_versions,
            } = TenantRecord::clone(record);
            let tenant = StoredTenant {
                access: self.access.get(id).cloned().unwrap_or_default(),
                serials: self.serials.get(id).cloned().unwrap_or_default(),
                orders: self.orders.get(id).cloned().unwrap_or_default(),
                versions,
                rotate_every_s,
                clean_start,
                reprotected,
                deleted_by,
                is_clear_of_locks,
                exposing_versions,
            };
            (id, tenant)
        }))
    }
}

impl<'de> Deserialize<'de> for StoredTenants {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut all = Self::default();
        for (id, tenant) in BTreeMap::<TenantId, StoredTenant>::deserialize(deserializer)? {
            insert_unless_empty(&mut all.access, id, tenant.access);
            insert_unless_empty(&mut all.serials, id, tenant.serials);
            insert_unless_empty(&mut all.orders, id, tenant.orders);
            let record = TenantRecord {
                versions: tenant.versions,
                rotate_every_s: tenant.rotate_every_s,
                clean_start: tenant.clean_start,
                reprotected: tenant.reprotected,
                deleted_by: tenant.deleted_by,
                is_clear_of_locks: tenant.is_clear_of_locks,
                exposing_versions: tenant.exposing_versions,
            };
            all.records.insert(id, Arc::new(record));
        }
        Ok(all)
    }
}

/// The machines keep no empty entries, and a decoded state must equal the one that was encoded.
fn insert_unless_empty<T: Clone + Default + PartialEq>(
    map: &mut OrdMap<TenantId, T>,
    id: TenantId,
    value: T,
) {
    if value != T::default() {
        map.insert(id, value);
    }
}
