//! A certificate's contents, from the facts that the state machine kept.

use keyfall_proto::certificate::{
    Certificate, DestroyedVersion, NodeReport, OutstandingDisk, WriteOffRecord, cloned_key_volumes,
};
use keyfall_proto::control::SweepTotals;
use keyfall_proto::operator::{Addendum, CertificateSummary};
use keyfall_proto::view::Excuse;
use keyfall_proto::write_off::WrittenOff;
use keyfall_types::{KeyVersion, NodeId, TenantId};

use crate::state::{DiskReport, Outstanding, State, WhyOutstanding};

const FORMAT: u32 = 1;
const NEVER_SCANNED: [&str; 3] = [
    "Copies made outside the cluster, such as snapshots of disks or whatever an attacker took.",
    "Backups of key nodes: one made before the destruction still holds the destroyed key.",
    "Free blocks of file systems and spare cells of flash: segment files were unlinked, not overwritten.",
];
const UNCOUNTED: &str = "If a disk was lost or evicted during the job, the counts of what was rewritten may \
    leave out its work.";
const OLDER_KEY_FOLDERS: &str = "A key node's folder of keys that was replaced before format 4, which left \
    no trace. It still holds the keys of that time.";
const UNCOUNTED_IF_UPGRADED: &str = "The counts of what was rewritten may leave out the work of a disk that was lost or \
    evicted during the job, and a node's work before a restart in format 1, as in an upgrade from 0.1.0.";
const UNLISTED_NODES: &str = "Control was restored from a backup from before format 4. A node that joined \
    after that backup, and is not in `keyfall node list`, may still have keys or copies.";
const FORGOTTEN_DISKS: &str = "Control was restored from before format 6. A disk or volume that a node \
    left between the backup and the restore may not be listed here, and may still have keys or copies.";
const CLEAR_NAMES: &str =
    "Object names, sizes, digests and user metadata, which are not encrypted.";
const SEALED_NAMES: &str =
    "Object names, digests and user metadata, which storage nodes seal under keys of their own.";
const MOSTLY_SEALED_NAMES: &str = "Object names, digests and user metadata. Storage nodes seal them \
    under keys of their own, but a file from before format 3 shows them until it is rewritten.";

pub(super) fn sum_totals<'a>(reports: impl Iterator<Item = &'a DiskReport>) -> SweepTotals {
    reports.fold(SweepTotals::default(), |sum, DiskReport { totals, .. }| SweepTotals {
        bytes: sum.bytes + totals.bytes,
        copies: sum.copies + totals.copies,
        key_calls: sum.key_calls + totals.key_calls,
    })
}

fn is_routine(state: &State, facts: &crate::state::Destroyed) -> bool {
    facts.versions.iter().all(|it| state.keys.was_revoked_by_routine(facts.tenant, *it))
}

/// `None` until it is issued.
pub fn certificate(state: &State, serial: u64) -> Option<Certificate> {
    let facts = state.evidence.destructions().get(&serial)?;
    let issued = facts.issued.as_ref()?;
    let names = match (issued.with_sealing, issued.excepts_older_files) {
        (false, _) => CLEAR_NAMES,
        (true, true) if state.may_have_run_old_formats() => MOSTLY_SEALED_NAMES,
        (true, _) => SEALED_NAMES,
    };
    let uncounted =
        if state.may_have_run_old_formats() { UNCOUNTED_IF_UPGRADED } else { UNCOUNTED };
    let name = |node: &NodeId| state.members.name_in_certificate(&state.view, *node, serial);
    let reports = || facts.reports.iter().map(|(_, report)| report);
    let nodes = facts.reports.iter().enumerate().map(|(nth, (disk, report))| NodeReport {
        node: if facts.sums_all_nodes() {
            crate::state::SummedDisks::ALL_NODES.into()
        } else if facts.summed.is_some() {
            state.view.nodes[&disk.member()].node_name().into()
        } else {
            name(&disk.member())
        },
        disks: facts.summed.as_ref().map(|summed| summed.counts[nth]),
        incarnation: report.incarnation.0,
        reported_at: report.time,
        bytes_rewritten: report.totals.bytes,
        copies_rewritten: report.totals.copies,
    });
    let former_disks = facts.disks_replaced.iter().map(|node| {
        format!("The disk that {} had before it came back with an empty one.", name(node))
    });
    let former_disks =
        former_disks.chain(facts.former_disks.iter().map(|node| {
            format!("The disk that {} had before it came back with another.", name(node))
        }));
    let stolen_backups = facts.stolen_backups.iter().map(|(incident, place)| {
        format!(
            "The backup at {place}, which was STOLEN with its key (incident {incident}): the thief \
             may have a destroyed key from it, for good."
        )
    });
    let is_stolen = |place: &&String| facts.stolen_backups.iter().any(|it| it.1 == **place);
    let backups = facts.backups.iter().filter(|it| !is_stolen(it)).map(|place| {
        format!("The backup at {place}: it holds a destroyed key until it is brought up to date.")
    });
    let versions =
        facts.versions.iter().map(|it| &state.keys.tenants()[&facts.tenant].versions[it]);
    let incidents = versions.filter_map(|record| record.revoked.as_ref()?.incident.as_ref());
    let mut reasons = Vec::from_iter(incidents.clone().filter_map(|it| it.reason.as_deref()));
    reasons.dedup();
    Some(Certificate {
        reason: (!reasons.is_empty()).then(|| reasons.join("; ")),
        leaked_at: incidents.filter_map(|it| it.leaked_at).min(),
        routine: is_routine(state, facts),
        format: FORMAT,
        serial,
        cluster: format!("{:016x}", state.cluster?.0),
        tenant: state.view.tenants[&facts.tenant].name.clone(),
        job: facts.job,
        versions: facts
            .versions
            .iter()
            .map(|v| destroyed_version(state, facts.tenant, *v))
            .collect(),
        fenced_at: facts.fenced_at,
        swept_at: reports().map(|report| report.time).chain(facts.swept_at).max()?,
        verified_at: facts.proof.verified_at,
        destroyed_at: facts.destroyed_at,
        issued_at: issued.time,
        active_version: facts.active,
        rewritten: sum_totals(reports()),
        verified: facts.proof.counts,
        ranges_scanned: facts.proof.ranges,
        nodes: nodes.collect(),
        key_nodes_erased: issued.erased_on.iter().map(name).collect(),
        disks_outstanding: facts
            .outstanding()
            .map(|disk| outstanding(state, serial, disk))
            .collect(),
        written_off: facts
            .written_off
            .iter()
            .map(|it| write_off_record(state, serial, it))
            .collect(),
        exposure_list: facts.list.as_ref().and_then(|list| list.parts.clone()),
        audit_heads: state.evidence.heads_of(issued).to_vec(),
        not_scanned: former_disks
            .chain(stolen_backups)
            .chain(backups)
            .chain(facts.versions.iter().filter_map(|it| undated(state, facts.tenant, *it)))
            .chain(facts.versions.iter().flat_map(|it| unlisted_reads(state, facts.tenant, *it)))
            .chain(state.recovery.may_lack_nodes_at(serial).then(|| UNLISTED_NODES.into()))
            .chain(issued.excepts_forgotten_disks.then(|| FORGOTTEN_DISKS.into()))
            .chain(NEVER_SCANNED.map(String::from))
            .chain(
                issued.excepts_clones.then(|| cloned_key_volumes(issued.excepts_older_key_folders)),
            )
            .chain(issued.excepts_older_key_folders.then(|| OLDER_KEY_FOLDERS.into()))
            .chain(issued.excepts_older_files.then(|| uncounted.into()))
            .chain([names.into()])
            .collect(),
    })
}

fn write_off_record(state: &State, serial: u64, order: &WrittenOff) -> WriteOffRecord {
    let mut disks_outstanding = state.members.describe_unsearched(&state.view, &order.unsearched);
    for (disk, (id, _)) in disks_outstanding.iter_mut().zip(&order.unsearched) {
        disk.node = state.members.name_in_certificate(&state.view, *id, serial);
    }
    WriteOffRecord {
        chunks: order.chunks.iter().map(ToString::to_string).collect(),
        ordered_at: order.ordered.time,
        ordered_by: order.ordered.actor.clone(),
        disks_outstanding,
    }
}

fn destroyed_version(state: &State, tenant: TenantId, version: KeyVersion) -> DestroyedVersion {
    let record = state.keys.tenants()[&tenant].versions[&version].clone();
    let revoked = record.revoked.unwrap_or_default();
    let ordered = record.destroy.unwrap_or_default().ordered;
    DestroyedVersion {
        version,
        fingerprint: record.fingerprint.to_string(),
        created_at: record.created_at,
        revoked_at: revoked.time,
        revoked_by: revoked.actor,
        destruction_ordered_at: ordered.time,
        destruction_ordered_by: ordered.actor,
    }
}

fn unlisted_reads(state: &State, tenant: TenantId, version: KeyVersion) -> Vec<String> {
    let record = &state.keys.tenants()[&tenant].versions[&version];
    let worded = record.unlisted_reads.iter().map(|&(from, to)| {
        let to = record.destroyed_at.filter(|at| (from..to).contains(at)).unwrap_or(to);
        format!(
            "Clients' reads under version {version} from {from} until {to} at the latest. The audit \
             could not be written, and may not list them singly. See the access log."
        )
    });
    worded.collect()
}

fn undated(state: &State, tenant: TenantId, version: KeyVersion) -> Option<String> {
    let record = &state.keys.tenants()[&tenant].versions[&version];
    let lost = match (record.is_creation_undated, record.is_revocation_undated) {
        (true, true) => "made and revoked",
        (true, false) => "made",
        (false, true) => "revoked",
        (false, false) => return None,
    };
    Some(format!(
        "Control was restored, and does not know when version {version} was {lost}. That was \
         before the time that is given here, which is when control learned of it."
    ))
}

fn outstanding(state: &State, serial: u64, (id, why): Outstanding) -> OutstandingDisk {
    let issued = state.evidence.destructions().get(&serial).and_then(|facts| facts.issued.as_ref());
    let reason = match why {
        WhyOutstanding::Evicted => "evicted, and has not confirmed its erasure",
        WhyOutstanding::Unconfirmed => "has not confirmed that the key file is erased",
        WhyOutstanding::CopyOnWrite if issued.is_some_and(|it| it.doubts_other_file_systems) => {
            "had the key file on a file system that may keep erased data, as copy-on-write ones do"
        }
        WhyOutstanding::CopyOnWrite => {
            "had the key file on a copy-on-write file system, which cannot erase it"
        }
        WhyOutstanding::Excused(Excuse::AllCopies) => {
            "down and being evicted; every copy that it held of the tenant was made again elsewhere"
        }
        WhyOutstanding::Excused(Excuse::SafeCopies) => {
            "abandoned while no node had space for its copies of the tenant; each of those chunks \
             was verified on enough other nodes to be safe, but lacked this copy"
        }
        WhyOutstanding::Stolen(()) => "reported as stolen, so its own report proves nothing",
        WhyOutstanding::FormerDisk => "ran on another disk, which has not come back",
    };
    let (node, kind) =
        (state.members.name_in_certificate(&state.view, id, serial), state.view.nodes[&id].kind);
    OutstandingDisk { node, kind, reason: reason.into() }
}

impl State {
    /// Empty until the certificate is issued.
    pub fn worded_addenda(&self, serial: u64) -> Vec<Addendum> {
        let all = self.evidence.addenda_of(serial);
        let Some(original) = all.first().and_then(|_| certificate(self, serial)) else {
            return Vec::new();
        };
        let digest = keyfall_evidence::certificate::digest(&original);
        let worded = (1..).zip(all).map(|(addendum, facts)| Addendum {
            addendum,
            cluster: original.cluster.clone(),
            tenant: original.tenant.clone(),
            certificate_serial: serial,
            certificate_digest: digest.clone(),
            disk: outstanding(self, serial, facts.disk),
            recorded_at: facts.time,
            outcome: facts.outcome.clone(),
        });
        worded.collect()
    }
}

/// Newest first.
pub fn certificate_summaries(state: &State, tenants: &[TenantId]) -> Vec<CertificateSummary> {
    let summary = |serial: &u64| {
        let facts = &state.evidence.destructions()[serial];
        facts.issued.as_ref()?;
        let has_addendum =
            |disk: &_| state.evidence.addenda_of(*serial).iter().any(|it| it.disk == *disk);
        let addenda = state.evidence.addenda_of(*serial).iter();
        let thefts = addenda
            .filter(|it| matches!(it.outcome, keyfall_proto::operator::DiskOutcome::Stolen(_)));
        Some(CertificateSummary {
            serial: *serial,
            tenant: name_to_ask_by(state, facts.tenant),
            versions: facts.versions.clone(),
            destroyed_at: facts.destroyed_at,
            disks_outstanding: facts.outstanding().count() as u32,
            disks_accounted_for: facts.outstanding().filter(has_addendum).count() as u32,
            disks_stolen: thefts.count() as u32,
            routine: is_routine(state, facts),
            has_list: facts.list.is_some(),
        })
    };
    let serials = tenants.iter().flat_map(|tenant| state.evidence.serials_of(*tenant));
    let mut summaries: Vec<_> = serials.filter_map(summary).collect();
    summaries.sort_by_key(|summary| std::cmp::Reverse(summary.serial));
    summaries
}

pub(super) fn name_to_ask_by(state: &State, id: TenantId) -> String {
    let tenant = &state.view.tenants[&id];
    let is_own = state.keys.tenant_names().get(&tenant.name) == Some(&id);
    if is_own { tenant.name.clone() } else { tenant.name_once_taken(id) }
}
