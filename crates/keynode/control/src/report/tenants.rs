//! Tenants, their keys and their jobs.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keyfall_proto::control::{NodeLoad, SweepProgress, SweepTotals};
use keyfall_proto::operator::{
    AccessKeyInfo, KeyChange, KeyInfo, NOTE_KEY_USE_EVERY, NodeSweep, Order, Phase, TenantStatus,
    TenantSummary,
};
use keyfall_proto::operator::{Overlap, Successor};
use keyfall_proto::view::{KeyState, Steering};
use keyfall_types::{DiskId, JobId, NodeId, TenantId, Timestamp};

use super::certificate::{name_to_ask_by, sum_totals};
use super::job_time::MeanShare;
use super::{Reporter, count};
use crate::state::{DiskReport, Stage, State, Without};

type Reports = Vec<(DiskId, DiskReport)>;
type Sweeps = Vec<(NodeId, Option<SweepProgress>)>;

pub fn keys(state: &State, id: TenantId) -> Vec<KeyInfo> {
    let versions = state.keys.tenants()[&id].versions.iter();
    let infos = versions.map(|(version, record)| KeyInfo {
        version: *version,
        state: state.view.tenants[&id].key_state(*version).unwrap_or(KeyState::Active),
        fingerprint: record.fingerprint.to_string(),
        created_at: record.created_at,
        revoked_at: record.revoked.as_ref().map(|act| act.time),
        destroy_at: record
            .destroy
            .as_ref()
            .map(|order| state.keys.earliest_destruction(&state.view, &state.clock, order)),
        destroyed_at: record.destroyed_at,
        revoked_by: record.revoked.as_ref().map(|act| act.actor.clone()),
        bytes: None,
        disks_unknown: 0,
        routine: record.revoked.as_ref().is_some_and(|act| act.is_routine),
    });
    infos.collect()
}

/// Oldest first.
pub fn access_keys(state: &State, id: TenantId) -> Vec<AccessKeyInfo> {
    let (restored_at, lost_at) = (
        state.recovery.restored_at(&state.clock),
        state.members.key_uses_lost_at(&state.view, &state.clock, &state.recovery),
    );
    let unknown_until = |access_key: &String, created_at: Timestamp| {
        let used_at = state.access.last_use(access_key);
        // A known use stands for those of the next hour.
        let known_until = used_at.map_or(created_at, |at| at.plus(NOTE_KEY_USE_EVERY * 2));
        let restore = restored_at.filter(|at| used_at.unwrap_or(created_at) < *at);
        restore.max(lost_at.filter(|at| known_until < *at))
    };
    let info = |(access_key, created_at): &(String, Timestamp)| AccessKeyInfo {
        access_key: access_key.clone(),
        rights: state.view.access_keys[access_key].rights.clone(),
        last_used_at: state.access.last_use(access_key),
        uses_unknown_until: unknown_until(access_key, *created_at),
        successor: state.view.succession_of(access_key).and_then(|it| it.successor.clone()),
        ends_at: state
            .view
            .succession_of(access_key)
            .map(|it| state.clock.end_of_overlap(&state.view, it)),
        created_at: *created_at,
        revision: state.view.revision,
    };
    state.access.keys_of(id).iter().map(info).collect()
}

/// Those that have not been revoked.
pub fn successors(state: &State, id: TenantId) -> impl Iterator<Item = Successor> {
    rotated_keys(state, id, |successor| successor)
}

/// The rotated keys that still work at `now`.
pub fn overlaps(state: &State, id: TenantId, now: Timestamp) -> impl Iterator<Item = Overlap> {
    rotated_keys(state, id, Some).filter(move |it| {
        state.view.access_keys.contains_key(&it.replaces)
            && !state.clock.has_access_key_expired(&state.view, &it.replaces, now)
    })
}

/// `pick` gets each key's successor if that exists, and leaves the key out by returning `None`.
fn rotated_keys<Key>(
    state: &State,
    id: TenantId,
    pick: fn(Option<String>) -> Option<Key>,
) -> impl Iterator<Item = Successor<Key>> {
    let (tenant, keys) = (&state.view.tenants[&id], &state.view.access_keys);
    tenant.successions.iter().filter_map(move |(old, it)| {
        let successor = it.successor.as_ref().filter(|new| keys.contains_key(*new));
        let terms = keys.get(successor.unwrap_or(old))?.rights.terms.as_ref();
        let last_used_at = state.access.last_use(old);
        Some(Successor {
            tenant: tenant.name.clone(),
            replaces: old.clone(),
            access_key: pick(successor.cloned())?,
            label: terms.and_then(|terms| terms.label.clone()),
            ends_at: state.clock.end_of_overlap(&state.view, it),
            in_use: last_used_at > Some(it.began_at),
            last_used_at,
            revision: state.view.revision,
        })
    })
}

pub fn key_change(state: &State, order: &Order, id: TenantId) -> KeyChange {
    let tenant = &state.view.tenants[&id];
    let due = state.keys.due_versions(&state.view, &state.clock, id, state.clock.now());
    KeyChange {
        tenant: tenant.name.clone(),
        active_version: tenant.shown_active(),
        revoked_versions: tenant.revoked_versions().collect(),
        kept_versions: tenant.revoked_versions().filter(|version| !due.contains(version)).collect(),
        job: latest_job(state, id).map(|(job, _)| job),
        attached: !state.keys.tenants()[&id].has_version_from(order),
        tenant_id: state.keys.lasting_name(&state.view, id).map(|_| id),
        routine: tenant.has_routine_job(),
        needs_backup: state.backups.is_operator_awaited(&state.view, id),
    }
}

pub(super) fn latest_job(state: &State, id: TenantId) -> Option<(JobId, Timestamp)> {
    let open = state.jobs.get(&id).map(|job| (job.id, job.started_at));
    open.or_else(|| state.evidence.last_destruction(id).map(|facts| (facts.job, facts.started_at)))
}

fn newest_certificate(state: &State, id: TenantId) -> Option<u64> {
    state
        .evidence
        .serials_of(id)
        .iter()
        .rfind(|serial| !state.evidence.uncertified().contains(*serial))
        .copied()
}

fn phase(state: &State, id: TenantId) -> Phase {
    match (state.jobs.get(&id).map(|job| job.stage), state.evidence.last_destruction(id)) {
        (Some(Stage::Sweeping), _) => Phase::Sweeping,
        (Some(Stage::Proven(_)), _) if state.is_safe(Without::RevokedKeys(id)) => Phase::Proven,
        (Some(_), _) => Phase::Verifying,
        (None, Some(facts)) if facts.issued.is_some() => Phase::Done,
        (None, Some(_)) => Phase::Erasing,
        // It was made and deleted after the backup that control was restored from.
        (None, None) if state.view.tenants[&id].is_emptied() => Phase::Done,
        (None, None) => Phase::Idle,
    }
}

pub(super) fn rate(bytes: u64, elapsed: Duration) -> u64 {
    (bytes as f64 / elapsed.max(Duration::from_millis(1)).as_secs_f64()) as u64
}

fn seconds_for(bytes: u64, bytes_per_s: u64) -> Option<u64> {
    (bytes_per_s > 0).then(|| bytes.div_ceil(bytes_per_s))
}

fn mean_rate(report: &DiskReport, started_at: Timestamp) -> u64 {
    rate(report.totals.bytes, report.time.since(started_at))
}

impl Reporter {
    pub fn tenants(&self) -> Vec<TenantSummary> {
        let left = self.work_left();
        let members = count(self.state.view.storage_members());
        let gone: Vec<_> =
            self.state.members.keys().filter(|node| self.state.view.is_evicted(**node)).collect();
        // A node reports only so many sweeps. Counting saves a walk over all nodes for each job.
        let nodes_unknown = |id: &TenantId| {
            let Some(job) = self.state.jobs.get(id) else { return 0 };
            let void = gone.iter().filter(|node| job.reports.contains_key(&node.disk())).count();
            let known = job.reports.len() + job.excused.len() - void
                + left.get(id).map_or(0, |left| left.nodes);
            members.saturating_sub(known as u32)
        };
        let summary = |(name, id): (&String, &TenantId)| {
            let tenant = &self.state.view.tenants[id];
            TenantSummary {
                tenant: name.clone(),
                phase: phase(&self.state, *id),
                active_version: tenant.shown_active(),
                revoked_versions: tenant.revoked_versions().collect(),
                suspended: tenant.is_suspended && !tenant.is_emptied(),
                paused: tenant.steering.paused,
                bytes_left: left.get(id).map_or(0, |left| left.bytes),
                certificate: newest_certificate(&self.state, *id),
                nodes_unknown: nodes_unknown(id),
                deletion: tenant.deletion,
                tenant_id: Some(*id),
            }
        };
        self.state
            .keys
            .tenant_names()
            .iter()
            .filter(|(_, id)| !self.state.is_deleted(**id))
            .map(summary)
            .collect()
    }

    pub fn tenant_status(&self, id: TenantId) -> TenantStatus {
        let (state, tenant) = (&self.state, &self.state.view.tenants[&id]);
        let (job, started_at) = latest_job(state, id).unzip();
        let (mut reports, sweeping) = self.disks(id);
        let finished = sum_totals(reports.iter().map(|(_, report)| report));
        // An evicted node may report too, but a job waits only for members.
        reports.retain(|(disk, _)| {
            !state.jobs.contains_key(&id) || !state.view.is_evicted(disk.member())
        });
        let mut nodes = self.node_sweeps(
            id,
            &reports,
            &sweeping,
            started_at.unwrap_or_default(),
            tenant.pace(),
        );
        let ended = state.evidence.last_destruction(id).filter(|_| !state.jobs.contains_key(&id));
        if ended.is_some_and(|facts| facts.sums_all_nodes()) {
            nodes.iter_mut().for_each(|it| it.node = crate::state::SummedDisks::ALL_NODES.into());
        } else if ended.is_some_and(|facts| facts.summed.is_some()) {
            // Each figure is of a whole node.
            nodes
                .iter_mut()
                .for_each(|it| it.node.truncate(it.node.find('/').unwrap_or(it.node.len())));
        }
        let sum = |figure: fn(&SweepProgress) -> u64| {
            sweeping.iter().flat_map(|(_, progress)| progress).map(figure).sum::<u64>()
        };
        let seconds_left = self.seconds_left(id, &nodes, &sweeping, finished);
        let seconds_left = seconds_left.filter(|_| !tenant.pace().paused);
        let times = nodes.iter().filter_map(|node| seconds_for(node.bytes_left, node.bytes_per_s));
        let end = self.now.plus(Duration::from_secs(times.max().unwrap_or(0)));
        let revoked = keys(state, id).into_iter().filter(|key| key.state == KeyState::Revoked);
        let phase = phase(state, id);
        let never_ends = phase == Phase::Sweeping
            && (tenant.steering.paused || state.backups.is_operator_awaited(&state.view, id));
        // A new leader has yet to hear what the nodes have done.
        let lacks_nodes = nodes.iter().any(|node| node.unknown);
        let timeline =
            job.filter(|_| lacks_nodes).and_then(|job| state.timelines.timeline(id, job));
        let least_done: u64 = timeline.iter().flat_map(|it| &it.samples).map(|it| it.bytes).sum();
        TenantStatus {
            tenant: name_to_ask_by(state, id),
            lasting_name: state.keys.lasting_name(&state.view, id),
            phase,
            job,
            active_version: tenant.shown_active(),
            revoked_versions: tenant.revoked_versions().collect(),
            steering: tenant.steering,
            rotate_every_s: state.keys.tenants()[&id].rotate_every_s,
            started_at,
            deadline: tenant.job.map(|job| job.deadline),
            routine: tenant.has_routine_job(),
            rekey_after_s: tenant.rekey_after.map(|age| age.as_secs()),
            suspended: tenant.is_suspended && !tenant.is_emptied(),
            max_retention_s: tenant.max_retention.map(|most| most.as_secs()),
            urgent: tenant.job.is_some_and(|job| job.time_allowed.is_some()),
            destroy_at: revoked.filter_map(|key| key.destroy_at).min(),
            bytes_left: sum(|progress| progress.bytes_left),
            copies_left: sum(|progress| progress.copies_left),
            bytes_done: least_done.max(finished.bytes + sum(|progress| progress.bytes_done)),
            copies_done: finished.copies + sum(|progress| progress.copies_done),
            key_calls: finished.key_calls + sum(|progress| progress.key_calls),
            bytes_per_s: nodes.iter().filter(|node| !node.clean).map(|node| node.bytes_per_s).sum(),
            seconds_left,
            deadline_at_risk: phase < Phase::Proven
                && tenant.job.is_some_and(|job| never_ends || end > job.deadline),
            foreground_p99_us: self.worst_p99_us(),
            nodes_clean: count(reports.iter()),
            nodes_total: count(nodes.iter()),
            nodes_unknown: count(nodes.iter().filter(|node| node.unknown)),
            deletion: tenant.deletion,
            nodes,
            blockers: self.destruction_blockers(id),
            certificate: newest_certificate(state, id),
            latency: Default::default(),
        }
    }

    /// Until the proof has ended.
    fn seconds_left(
        &self,
        id: TenantId,
        nodes: &[NodeSweep],
        sweeping: &Sweeps,
        finished: SweepTotals,
    ) -> Option<u64> {
        let Some(job) = self.state.jobs.get(&id) else {
            return self.seconds_of_sweeps(nodes.iter());
        };
        let dead = Vec::from_iter(sweeping.iter().map(|it| it.0).filter(|it| self.seems_down(*it)));
        let names = BTreeSet::from_iter(dead.iter().map(|disk| self.name(*disk)));
        let sweep_s =
            self.seconds_of_sweeps(nodes.iter().filter(|it| !names.contains(&*it.node)))?;
        let known = || sweeping.iter().flat_map(|(_, progress)| progress);
        let disks = (job.reports.len() + known().count()).max(1) as u64;
        let share = MeanShare {
            bytes: known().fold(finished.bytes, |sum, it| sum + it.bytes_done + it.bytes_left)
                / disks,
            copies: known().fold(finished.copies, |sum, it| sum + it.copies_done + it.copies_left)
                / disks,
        };
        self.seconds_of_job(id, sweep_s, &dead, share)
    }

    /// Until the last node has swept its copies or handed them over. `nodes` has the slowest first.
    fn seconds_of_sweeps<'a>(
        &self,
        nodes: impl Iterator<Item = &'a NodeSweep> + Clone,
    ) -> Option<u64> {
        let reliefs = BTreeMap::from_iter(self.reliefs.iter().filter_map(|(id, left)| {
            Some((&self.state.view.nodes.get(id)?.name, left.as_secs() + 1))
        }));
        let left = |node: &NodeSweep| {
            Some(node.seconds_left?.min(*reliefs.get(&node.node).unwrap_or(&u64::MAX)))
        };
        nodes.clone().next()?.seconds_left.and(nodes.filter_map(left).max())
    }

    /// The nodes that have reported a clean disk, and those that have not.
    fn disks(&self, id: TenantId) -> (Reports, Sweeps) {
        let Some(job) = self.state.jobs.get(&id) else {
            let reports =
                self.state.evidence.last_destruction(id).map(|facts| facts.reports.clone());
            return (reports.unwrap_or_default(), Vec::new());
        };
        let progress = |node| (node, self.progress(node, id).cloned());
        let reports = job.reports.iter().map(|(disk, report)| (*disk, *report));
        (
            reports.collect(),
            self.state.jobs.unreported(&self.state.view, job).map(progress).collect(),
        )
    }

    fn node_sweeps(
        &self,
        id: TenantId,
        reports: &Reports,
        sweeping: &Sweeps,
        started_at: Timestamp,
        steering: Steering,
    ) -> Vec<NodeSweep> {
        let clean = reports.iter().map(|(disk, report)| NodeSweep {
            node: self.name(disk.member()).into(),
            clean: true,
            bytes_left: 0,
            bytes_done: report.totals.bytes,
            bytes_per_s: mean_rate(report, started_at),
            seconds_left: Some(0),
            unknown: false,
        });
        let unclean = sweeping.iter().map(|(node, progress)| {
            let (unknown, progress) = (progress.is_none(), progress.clone().unwrap_or_default());
            let works = !(unknown || steering.paused || self.seems_down(*node));
            let load = self.loads.get(node).filter(|_| works);
            let mean = rate(progress.bytes_done, self.now.since(started_at));
            // The node's rate is that of all its sweeps together.
            let own_rate = |load: &NodeLoad| {
                (load.sweep_bytes_per_s as f64 * self.part_of_disk(id, load)).ceil() as u64
            };
            let bytes_per_s = match load.map(|load| own_rate(load)) {
                // The node's latest measurement may lie between two bursts.
                Some(0) => mean,
                // It also counts tries that came to nothing.
                Some(present) if progress.is_held_up() => present.min(mean),
                present => present.unwrap_or(0),
            };
            let bytes_per_s = bytes_per_s.min(steering.limit_bytes_per_s.unwrap_or(u64::MAX));
            NodeSweep {
                node: self.name(*node).into(),
                clean: false,
                bytes_left: progress.bytes_left,
                bytes_done: progress.bytes_done,
                bytes_per_s,
                seconds_left: seconds_for(progress.bytes_left, bytes_per_s)
                    .filter(|_| !progress.is_held_up()),
                unknown,
            }
        });
        let mut nodes: Vec<_> = unclean.chain(clean).collect();
        let left = |node: &NodeSweep| Reverse(node.seconds_left.unwrap_or(u64::MAX));
        nodes.sort_by_key(|node| (node.clean, left(node), node.bytes_per_s));
        nodes
    }
}
