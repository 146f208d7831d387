//! The replicated state machine.
//!
//! The same commands give the same state on every replica. A command's time is recorded for people
//! and says when a schedule is due, but never makes anything safe.

mod abandonment;
mod addenda;
mod administration;
mod backups;
mod certificate_limits;
mod clocks;
mod command;
mod deletion;
mod departures;
mod destruction;
mod directory;
mod disks;
mod events;
mod excuses;
mod exposure_lists;
mod format;
mod further_disks;
mod genesis;
mod groups;
mod health;
mod history;
mod incidents;
mod invariants;
mod jobs;
mod key_nodes;
mod key_orders;
mod known_keys;
mod later_keys;
mod later_view;
mod leaked_credentials;
mod log_bounds;
mod nodes;
mod orders;
mod orders_of_format_4;
mod pairings;
mod pins;
mod places;
mod recall;
mod restore;
mod rights;
mod routine_jobs;
mod safety;
mod successors;
mod surveys;
mod tenant_changes;
mod tenants;
mod timelines;
mod tokens;
mod write_offs;

use std::sync::Arc;
use std::time::Duration;

use imbl::{OrdMap, OrdSet, Vector};
pub use keyfall_proto::audit::CLUSTER_ACTOR;
use keyfall_proto::audit::{ChainHead, OperatorAction};
use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::lease::ClusterId;
use keyfall_proto::view::ClusterView;
use keyfall_types::{
    FormatVersion, GroupId, KeyVersion, NodeId, Revision, Start, SurveyId, TenantId, Timestamp,
};
use serde::{Deserialize, Serialize};

pub(crate) use self::tokens::refuse_token;
pub use abandonment::node_is_up;
pub use addenda::{Outstanding, WhyOutstanding};
pub use backups::{BackupMaker, KEEPER_ACTOR, Progress};
pub use certificate_limits::SummedDisks;
pub use command::{Command, FreshKey, KeyOrder, NewTenant, Outcome, Step};
pub use deletion::DeletionStep;
pub use departures::{Departure, DepartureStage, Reason};
pub use destruction::{Destroyed, Issued};
pub use directory::Directory;
pub use events::{EVENTS_KEPT, Notice};
pub use excuses::Excuses;
pub use format::RaiseFormat;
pub use genesis::check_genesis;
pub use jobs::{DiskReport, JobRecord, Proof, Stage};
pub use key_nodes::KeyCommand;
pub use nodes::NodeRecord;
pub use orders::ORDERS_KEPT;
pub use pairings::NextPairing;
pub use places::Misplaced;
pub use recall::{Era, MemoryPiece};
pub use restore::{Backup, BackupPiece};
pub use safety::{Gap, Without};
pub use successors::{NewSuccessor, Rotation};
pub use surveys::{SurveyPurpose, SurveyRecord};
pub use tenants::{DestroyOrder, TenantRecord, VersionRecord};
pub use timelines::{JobSample, SAMPLES_PER_JOB, SAMPLES_SHARED, Timeline};

use orders_of_format_4::{KeysUsed, Obeyed};

/// Past this many unrecorded actions, operators must wait for the audit.
const MAX_UNRECORDED_ACTIONS: usize = 200_000;

/// Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct State {
    /// The part that every node copies.
    pub view: ClusterView,
    /// `None` until the cluster is founded.
    pub cluster: Option<ClusterId>,
    /// The last revision that changed a tenant or an access key. Nodes acknowledge those.
    pub fence_revision: Revision,
    pub nodes: OrdMap<NodeId, NodeRecord>,
    /// The first group of each batch that was made at one time, and so holds like shares of data.
    pub cohorts: Vec<GroupId>,
    pub directory: Directory,
    pub tenants: OrdMap<TenantId, Arc<TenantRecord>>,
    pub tenant_names: OrdMap<String, TenantId>,
    pub jobs: OrdMap<TenantId, JobRecord>,
    pub surveys: OrdMap<SurveyId, SurveyRecord>,
    /// By certificate serial.
    pub destructions: OrdMap<u64, Arc<Destroyed>>,
    /// Destructions that wait for the key nodes to confirm their erasure.
    pub uncertified: OrdSet<u64>,
    /// The furthest head of each audit chain that any certificate names.
    pub certified_heads: OrdMap<String, ChainHead>,
    /// Actions that the audit may not have yet. They outlast a change of leader here.
    pub unrecorded: Vector<OperatorAction>,
    /// How many actions came before those in `unrecorded`.
    pub recorded: u64,
    obeyed: Obeyed,
    #[serde(default, with = "keyfall_types::since_v2")]
    keys_used: KeysUsed,
    /// By place.
    #[serde(default, with = "keyfall_types::since_v2")]
    backups: OrdMap<String, backups::BackupRecord>,
    #[serde(default, with = "keyfall_types::since_v2")]
    cluster_keys: key_nodes::ClusterKeyRecord,
    /// The audit's heads in certificates, by the first serial that they were issued with.
    #[serde(default, with = "keyfall_types::since_v2")]
    issued_heads: OrdMap<u64, Arc<Vec<ChainHead>>>,
    last_job: u64,
    last_survey: u64,
    last_serial: u64,
    /// The pieces of a backup, or of a disk's memory, that have arrived so far.
    restoring: Vec<u8>,
    /// After a restore, every start is above this.
    least_start: Start,
    /// The time of the latest command.
    pub now: Timestamp,
    /// Counts the time for which control has run, under all its leaders and on no wall clock.
    #[serde(default, with = "keyfall_types::since_v2")]
    pub uptime: Duration,
    /// As much of the time for which it has not run as some machine's boot clock has measured.
    #[serde(default, with = "keyfall_types::since_v4")]
    known_downtime: Duration,
    /// The survey of the groups whose fill was in doubt.
    #[serde(default, with = "keyfall_types::since_v2")]
    doubt: Option<SurveyId>,
    #[serde(default, with = "keyfall_types::since_v3")]
    ended_pairings: Vector<pairings::EndedPairing>,
    /// Present once control has been restored in format 4.
    #[serde(default, with = "keyfall_types::since_v4")]
    recall: Option<recall::Recall>,
    /// Raft's term of the latest command, from format 4.
    #[serde(default, with = "keyfall_types::since_v4")]
    pub term: u64,
    #[serde(default, with = "keyfall_types::since_v5")]
    orders: orders::Orders,
    /// Reads as format 1 if the cluster was founded before format 5.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub founded_in: FormatVersion,
    #[serde(default, with = "keyfall_types::since_v5")]
    lost_ends: Vec<recall::LostEnd>,
    /// About when each access key was last used.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub key_uses: OrdMap<String, Timestamp>,
    #[serde(default, with = "keyfall_types::since_v5")]
    addenda: addenda::Addenda,
    #[serde(default, with = "keyfall_types::since_v5")]
    timelines: OrdMap<TenantId, Arc<Timeline>>,
    #[serde(default, with = "keyfall_types::since_v5")]
    events: events::Events,
    /// How far the least time is behind the storage nodes' clocks, once control has compared them.
    #[serde(default, with = "keyfall_types::since_v6")]
    clock_lag: Option<Duration>,
    /// When control last went back to an earlier state.
    #[serde(default, with = "keyfall_types::since_v6")]
    went_back_at: Option<Timestamp>,
}

impl State {
    /// A refused command changes nothing, except that the refusal may be audited.
    pub fn apply(&mut self, time: Timestamp, command: Command) -> ControlResult<Outcome> {
        self.now = time;
        let before = self.view.clone();
        let decided = self.lost_orders_decided_by(&command);
        let outcome = self.dispatch_once(command);
        if outcome.is_ok() {
            self.forget_lost_orders(decided);
        }
        if !self.view.nodes.ptr_eq(&before.nodes)
            || !self.view.groups.ptr_eq(&before.groups)
            || !self.view.conditions.ptr_eq(&before.conditions)
        {
            self.end_lapsed_excuses();
        }
        self.time_credentials_since(&before);
        self.note_changes_since(&before);
        let view = &mut self.view;
        // Founding sets the settings, which is no order.
        let fences_changed = before.revision != Revision::default()
            && view.has_orders_since(&before)
            || !view.tenants.ptr_eq(&before.tenants);
        if fences_changed
            || view.format != before.format
            || view.restoration != before.restoration
            || !view.nodes.ptr_eq(&before.nodes)
            || !view.groups.ptr_eq(&before.groups)
            || !view.cluster_keys.ptr_eq(&before.cluster_keys)
            || !view.archived_chains.ptr_eq(&before.archived_chains)
            || !view.surveys.ptr_eq(&before.surveys)
            || !view.conditions.ptr_eq(&before.conditions)
            || !view.pins.ptr_eq(&before.pins)
            || view.format >= FormatVersion::V5 && *view != before
            // Otherwise key nodes would take new orders at a revision that is too old.
            || self.orders.floor > Revision(0) && self.orders.floor >= view.revision
        {
            view.revision = view.revision.next();
        }
        if fences_changed {
            self.fence_revision = view.revision;
        }
        if cfg!(debug_assertions) && self.view.revision != before.revision {
            self.assert_invariants();
        }
        outcome.map(|outcome| outcome.at(self.view.revision))
    }

    fn dispatch(&mut self, command: Command) -> ControlResult<Outcome> {
        if command.order().is_some() && self.unrecorded.len() > MAX_UNRECORDED_ACTIONS {
            let why = "the audit is not being written; check the key nodes' disks and logs";
            return Err(ControlError::Unavailable(why.into()));
        }
        self.check_rights(&command)?;
        if self.screen_after_restore(&command)? {
            return Ok(Outcome::Done);
        }
        match command {
            Command::Nothing => {}
            Command::Found { cluster, genesis } => self.found(cluster, &genesis)?,
            Command::Restore(piece) => self.restore(piece)?,
            _ if self.cluster.is_none() => return Err(ControlError::NotLeader(None)),
            Command::Register(node, request) => {
                return self.register(node, request).map(Outcome::Registered);
            }
            Command::PinHost((node, start, token)) => self.pin_running(node, start, token)?,
            Command::Renew(renewals) => return Ok(self.renew(renewals)),
            Command::Stop(node, stop) => self.stop(node, &stop),
            Command::Expire(nodes) => self.expire(&nodes),
            Command::GroupFilled(node, filled) => self.group_filled(node, &filled)?,
            Command::DiskErased(node, incarnation) => self.disk_erased(node, incarnation)?,
            Command::CatalogsErased((node, start)) => self.catalogs_erased(node, start)?,
            Command::Ranges(ranges) => self.report_ranges(ranges),
            Command::Findings(findings) => self.report_findings(findings),
            Command::Plan(steps) => steps.into_iter().for_each(|step| self.take_step(step)),
            Command::CreateTenants { order, credential_key, tenants } => {
                self.create_tenants(&order, credential_key, tenants)?;
            }
            Command::AddAccessKey { order, tenant, access_key, rights, salt } => {
                self.add_access_key(&order, tenant, access_key, rights, salt)?;
            }
            Command::RevokeAccessKey { order, tenant, access_key } => {
                self.revoke_access_key(&order, tenant, &access_key)?;
            }
            Command::ChangeKeys { order, change, tenants } => {
                self.change_keys(&order, &change, &tenants)?;
            }
            Command::RefuseReprotection((order, tenants)) => {
                self.refuse_reprotection(&order, &tenants)
            }
            Command::ScheduleRotation { order, tenants, every_s } => {
                self.schedule_rotation(&order, &tenants, every_s)?;
            }
            Command::Steer { order, tenants, steer } => self.steer(&order, &tenants, steer)?,
            Command::Destroy { order, tenant, versions, when } => {
                self.order_destruction(&order, tenant, &versions, when)?;
            }
            Command::ChangeNode { order, node, change } => {
                self.change_node(&order, node, change)?
            }
            Command::DeleteTenant(step) => self.delete_tenant(step)?,
            Command::Administer(order) => self.administer(order)?,
            Command::Fenced { tenants, revision } => self.fenced(&tenants, revision),
            Command::Advance(tenants) => self.advance_jobs(tenants),
            Command::Certify { serials, heads } => self.certify(&serials, heads),
            Command::Count(tenant) => return Ok(Outcome::Counting(self.start_count(tenant))),
            Command::EndCount(survey) => self.end_count(survey),
            Command::ResumeClock((era, reading)) => self.resume_clock(era, reading),
            Command::SurveyEarly((tenant, after)) => self.survey_early(tenant, after),
            Command::Audit(action) => self.unrecorded.push_back(action),
            Command::Recorded(count) => self.forget_recorded(count),
            Command::Keys(command) => return self.key_command(command),
            Command::Recall(piece) => self.recall_from(piece)?,
            Command::ShowRevision(revision) => self.recall_if_forgotten(revision),
            Command::KeysUsed(ids) => self.note_key_uses(ids),
            Command::Samples(samples) => self.add_samples(samples),
            Command::Notices(notices) => notices.into_iter().for_each(|it| self.take_notice(it)),
            Command::Refuse((order, why)) => self.log_refusal(order, why)?,
            Command::ClockLag(lag) => self.clock_lag = Some(lag),
            Command::ClockStep(step) => self.note_clock_step(step),
            Command::ClockLead(lead) => self.note_clock_lead(lead),
            Command::LeadOfRules(lead) => self.raise_lead_of_rules(lead),
            Command::RaiseFormat(raise) => self.raise_format(&raise),
            Command::FinishStep((number, step)) => self.finish_step(number, step),
            Command::RotateAccessKeys(rotation) => self.rotate_access_keys(&rotation)?,
            Command::EndOverlaps(ids) => self.end_overlaps(&ids),
            Command::ChangeTenants((order, tenants, change)) => {
                self.change_tenants(&order, &tenants, change)?;
            }
        }
        Ok(Outcome::Done)
    }

    /// The revision that the running command makes, if it changes the view.
    fn next_revision(&self) -> Revision {
        self.view.revision.next()
    }

    fn audit(&mut self, actor: &str, action: &str, about: About, detail: impl Into<String>) {
        let (tenant, version) = match about {
            About::Cluster => (None, None),
            About::Tenant(tenant) => (Some(tenant), None),
            About::Key(tenant, version) => (Some(tenant), Some(version)),
        };
        let (actor, action, detail) = (actor.into(), action.into(), detail.into());
        let time = self.now;
        self.unrecorded.push_back(OperatorAction { time, actor, action, tenant, version, detail });
    }

    fn forget_recorded(&mut self, count: u64) {
        while self.recorded < count && self.unrecorded.pop_front().is_some() {
            self.recorded += 1;
        }
    }
}

#[derive(Clone, Copy)]
enum About {
    Cluster,
    Tenant(TenantId),
    Key(TenantId, KeyVersion),
}

fn invalid<T>(why: impl Into<String>) -> ControlResult<T> {
    Err(ControlError::Invalid(why.into()))
}

/// Names go into logs, pages and command lines.
fn check_name(what: &str, name: &str) -> ControlResult<()> {
    const MAX_NAME_BYTES: usize = 128;
    if name.is_empty()
        || name.len() > MAX_NAME_BYTES
        || name.starts_with('-')
        || name.chars().any(char::is_control)
    {
        return invalid(format!(
            "a {what} name needs 1 to {MAX_NAME_BYTES} bytes, no control character and no \
             leading dash; choose another"
        ));
    }
    Ok(())
}
