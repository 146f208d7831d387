//! The replicated state machine.
//!
//! The same commands give the same state on every replica. A command's time is recorded for people
//! and says when a schedule is due, but never makes anything safe.
//!
//! [`State`] is made of machines. Each keeps its fields private, has its own rules, and takes as
//! arguments what it needs of the others. The view is shared, since nodes copy it whole. Each
//! machine's module says which part of it that machine writes.
//!
//! | Machine | Owns |
//! |---|---|
//! | [`Members`] | Nodes and their disks: starts, leases, health and departures |
//! | [`Placement`] | Which nodes have each group and each range |
//! | [`Keys`] | Tenants, their key versions, and the orders to destroy those |
//! | [`Jobs`] | Each open job, with the proofs that it has gathered |
//! | [`Evidence`] | Certificates, their addenda and their lists of exposed objects |
//! | [`Access`] | Access keys, admin tokens, and what each token may order |
//! | [`Recovery`] | Eras, and what control waits for after a restore or a loss of its log's end |
//! | [`Orders`] | The outcome of each order, so that a repeat takes no effect |
//!
//! [`Clock`], [`Surveys`], [`Backups`], [`AuditQueue`], [`WebhookQueue`] and [`Timelines`] are small.
//!
//! [`State::apply`] routes each command. One that concerns several machines goes to a function in
//! `flows`, which calls them in turn. `safety` reads across them to say what is safe, and `stored` has
//! the layout of a snapshot.

mod access;
mod audit;
mod backups;
mod clock;
mod command;
mod context;
mod evidence;
mod flows;
mod incidents;
mod invariants;
mod jobs;
mod keys;
mod members;
mod orders;
mod placement;
mod recovery;
mod safety;
mod stored;
mod surveys;
mod timelines;
mod webhook;

use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::lease::ClusterId;
use keyfall_proto::operator::{Changes, Order};
use keyfall_proto::view::ClusterView;
use keyfall_types::{FormatVersion, Revision, Timestamp};
use serde::{Deserialize, Serialize};

use self::access::NewAccessKey;
pub use self::access::{Access, NewSuccessor, Rotation};
use self::audit::About;
pub use self::audit::AuditQueue;
pub use self::backups::{BackupMaker, Backups, KEEPER_ACTOR};
pub use self::clock::Clock;
pub use self::command::{Command, FreshKey, KeyCommand, KeyOrder, NewTenant, Outcome, Step};
use self::context::cx;
pub use self::evidence::{Destroyed, Evidence, Issued, Outstanding, SummedDisks, WhyOutstanding};
pub use self::flows::{Backup, Progress, RaiseFormat, check_genesis};
pub use self::jobs::{DiskReport, Excuses, JobRecord, Jobs, Proof, Stage};
pub use self::keys::{DeletionStep, DestroyOrder, Keys, TenantRecord, VersionRecord};
pub(crate) use self::members::refuse_token;
pub use self::members::{
    Departure, DepartureStage, Members, Misplaced, NodeRecord, Reason, node_is_up,
};
pub use self::orders::{ORDERS_KEPT, Orders};
pub use self::placement::{Directory, NextPairing, Placement};
pub use self::recovery::{BackupPiece, Era, MemoryPiece, Recovery};
pub use self::safety::{Gap, Without};
use self::stored::Stored;
pub use self::surveys::{SurveyPurpose, SurveyRecord, Surveys};
pub use self::timelines::{JobSample, SAMPLES_PER_JOB, SAMPLES_SHARED, Timeline, Timelines};
pub use self::webhook::{EVENTS_KEPT, Notice, WebhookQueue};
pub use keyfall_proto::audit::CLUSTER_ACTOR;

/// Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub struct State {
    /// The part that every node copies.
    pub view: ClusterView,
    /// `None` until the cluster is founded.
    pub cluster: Option<ClusterId>,
    /// Reads as format 1 if the cluster was founded before format 5.
    pub founded_in: FormatVersion,
    /// The last revision that changed a tenant or an access key. Nodes acknowledge those.
    pub fence_revision: Revision,
    pub members: Members,
    pub placement: Placement,
    pub keys: Keys,
    pub jobs: Jobs,
    pub evidence: Evidence,
    pub access: Access,
    pub recovery: Recovery,
    pub orders: Orders,
    pub clock: Clock,
    pub surveys: Surveys,
    pub backups: Backups,
    pub audit: AuditQueue,
    pub webhook: WebhookQueue,
    pub timelines: Timelines,
}

impl State {
    fn audit(&mut self, actor: &str, action: &str, about: About, detail: impl Into<String>) {
        cx!(self).audit(actor, action, about, detail);
    }
}

/// An order that control gives itself.
fn by_cluster() -> Order {
    Order { actor: CLUSTER_ACTOR.into(), ..Order::default() }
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

impl State {
    pub fn changes(&self) -> Changes {
        let (newest_key, actions) = (self.keys.newest_key_revision(), self.progress().actions);
        Changes { newest_key, actions, uncertified: self.evidence.uncertified().len() }
    }

    pub fn progress(&self) -> Progress {
        let actions = self.audit.action_count();
        Progress {
            era: self.recovery.least_start(),
            term: self.recovery.term(),
            revision: self.view.revision,
            actions,
        }
    }

    pub fn is_later_than(&self, other: &Self) -> bool {
        self.progress() > other.progress()
    }

    /// A refused command changes nothing, except that the refusal may be audited.
    pub fn apply(&mut self, time: Timestamp, command: Command) -> ControlResult<Outcome> {
        self.clock.begin_command(time);
        let before = self.view.clone();
        let decided = self.recovery.lost_orders_decided_by(&self.view, &self.keys, &command);
        let outcome = self.dispatch_once(command);
        if outcome.is_ok() {
            self.recovery.forget_lost_orders(decided);
        }
        if !self.view.nodes.ptr_eq(&before.nodes)
            || !self.view.groups.ptr_eq(&before.groups)
            || !self.view.conditions.ptr_eq(&before.conditions)
        {
            self.jobs.end_lapsed_excuses(
                &mut self.view,
                &self.recovery,
                &self.members,
                &mut self.surveys,
            );
        }
        self.clock.time_credentials_since(&mut self.view, &before);
        self.recovery.note_changes_since(&self.view, &before);
        let (floor, view) = (self.orders.floor(), &mut self.view);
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
            || floor > Revision(0) && floor >= view.revision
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
        if command.order().is_some() && self.audit.is_full() {
            let why = "the audit is not being written; check the key nodes' disks and logs";
            return Err(ControlError::Unavailable(why.into()));
        }
        access::check_rights(&self.view, &command)?;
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
            Command::PinHost((node, start, token)) => {
                self.members.pin_running(cx!(self), &self.recovery, node, start, token)?
            }
            Command::Renew(renewals) => return Ok(self.renew(renewals)),
            Command::Stop(node, stop) => self.stop(node, &stop),
            Command::Expire(nodes) => self.expire(&nodes),
            Command::GroupFilled(node, filled) => self.group_filled(node, &filled)?,
            Command::DiskErased(node, incarnation) => self.disk_erased(node, incarnation)?,
            Command::CatalogsErased((node, start)) => {
                self.members.catalogs_erased(cx!(self), node, start)?
            }
            Command::SpendCleanStop((node, start)) => {
                self.members.spend_clean_stop(&self.view, node, start)?
            }
            Command::Ranges(ranges) => self.report_ranges(ranges),
            Command::Findings(findings) => self.report_findings(findings),
            Command::Plan(steps) => steps.into_iter().for_each(|step| self.take_step(step)),
            Command::CreateTenants { order, credential_key, tenants } => {
                self.create_tenants(&order, credential_key, tenants)?;
            }
            Command::AddAccessKey { order, tenant, access_key, rights, salt } => {
                let key = NewAccessKey { tenant, id: access_key, rights, salt };
                self.access.add_access_key(cx!(self), &order, key)?;
            }
            Command::RevokeAccessKey { order, tenant, access_key } => {
                self.access.revoke_access_key(cx!(self), &order, tenant, &access_key)?;
            }
            Command::ChangeKeys { order, change, tenants } => {
                self.change_keys(&order, &change, &tenants)?;
            }
            Command::RefuseReprotection((order, tenants)) => {
                self.refuse_reprotection(&order, &tenants)
            }
            Command::ScheduleRotation { order, tenants, every_s } => {
                self.keys.schedule_rotation(cx!(self), &order, &tenants, every_s)?;
            }
            Command::Steer { order, tenants, steer } => {
                self.jobs.steer(cx!(self), &order, &tenants, steer)?
            }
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
            Command::Count(tenant) => {
                return Ok(Outcome::Counting(self.surveys.start_count(cx!(self), tenant)));
            }
            Command::EndCount(survey) => self.surveys.end_count(&mut self.view, survey),
            Command::ResumeClock((era, reading)) => self.resume_clock(era, reading),
            Command::SurveyEarly((tenant, after)) => {
                self.jobs.survey_early(cx!(self), &mut self.surveys, tenant, after)
            }
            Command::Audit(action) => self.audit.push(action),
            Command::Recorded(count) => self.audit.forget_recorded(count),
            Command::Keys(command) => return self.key_command(command),
            Command::Recall(piece) => self.recall_from(piece)?,
            Command::ShowRevision(revision) => self.recall_if_forgotten(revision),
            Command::KeysUsed(ids) => self.access.note_key_uses(&mut self.view, &self.clock, ids),
            Command::Samples(samples) => self.timelines.add_samples(&self.jobs, samples),
            Command::Notices(notices) => notices.into_iter().for_each(|it| self.take_notice(it)),
            Command::Refuse((order, why)) => self.orders.log_refusal(&self.view, order, why)?,
            Command::ClockLag(lag) => self.clock.note_lag(lag),
            Command::ClockStep(step) => clock::note_clock_step(&mut self.view, step),
            Command::ClockLead(lead) => self.clock.note_clock_lead(&mut self.view, lead),
            Command::LeadOfRules(lead) => clock::raise_lead_of_rules(&mut self.view, lead),
            Command::RaiseFormat(raise) => self.raise_format(&raise),
            Command::FinishStep((number, step)) => self.finish_step(number, step),
            Command::RotateAccessKeys(rotation) => {
                self.access.rotate_access_keys(cx!(self), &rotation)?
            }
            Command::EndOverlaps(ids) => self.access.end_overlaps(cx!(self), &ids),
            Command::ChangeTenants((order, tenants, change)) => {
                keys::change_tenants(cx!(self), &order, &tenants, change)?;
            }
        }
        Ok(Outcome::Done)
    }
}
