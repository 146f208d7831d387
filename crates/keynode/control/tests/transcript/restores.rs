//! A restored control is at least as strict as the one that was lost (rule 14).
//!
//! A random run goes on, and now and then each of its earlier states is restored beside it, with the
//! run's present view on the disks. Whatever the run's control forbids or records, so must that one.

use std::collections::BTreeSet;
use std::time::Duration;

use keyfall_control::state::{Backup, BackupPiece, Command, MemoryPiece, State};
use keyfall_disk::Format;
use keyfall_member::Memory;
use keyfall_proto::operator::{DiskOutcome, NodeChange, Order};
use keyfall_proto::view::ClusterView;
use keyfall_types::{FormatVersion, NodeId, Start, TenantId, Timestamp};

use crate::nodes::founder;
use crate::run::Run;

const STEPS: usize = 240;
const COMPARE_EVERY: usize = 20;
/// Only an operator gives these orders.
const ORDERS: [&str; 4] = ["node-resume", "resume-tenant", "add-access-key", "add-admin-token"];

type Facts = BTreeSet<String>;

/// What a control refuses. Even a disk that turns up after the restore has ended must bring these
/// back. `backup` has the credentials that a restore could revive.
fn refusals(state: &State, backup: &State) -> Facts {
    let (view, mut facts) = (&state.view, Facts::new());
    for (&id, record) in state.members.iter() {
        let is_storage = view.is_storage(id);
        facts.insert(format!("node {id} is known"));
        facts.extend((is_storage && record.stays_out).then(|| format!("node {id} stays out")));
        let is_barred = is_storage && record.stays_out && view.is_denied_keys(id);
        facts.extend(is_barred.then(|| format!("node {id} gets no key")));
        facts.extend(view.is_with_thief(id).then(|| format!("node {id} is stolen")));
    }
    let revoked = backup.view.access_keys.keys().filter(|id| !view.access_keys.contains_key(*id));
    facts.extend(revoked.map(|id| format!("access key {id} is refused")));
    for (name, token) in backup.view.admins.iter().filter(|(_, token)| token.is_some()) {
        let is_gone = view.admins.get(name) != Some(token);
        facts.extend(is_gone.then(|| format!("the token of {name} is refused")));
    }
    for (id, tenant) in &view.tenants {
        let versions = state.keys.tenants()[id].versions.keys();
        let fenced = versions.filter(|it| tenant.is_fenced(**it) && is_in(backup, *id, it.0));
        facts.extend(fenced.map(|version| format!("version {version} of {id} is revoked")));
        facts.extend(tenant.is_suspended.then(|| format!("tenant {id} is suspended")));
        facts.extend(tenant.max_retention.map(|_| format!("tenant {id} has a cap")));
        facts.extend(tenant.rekey_after.map(|_| format!("tenant {id} has a standing order")));
    }
    for id in backup.view.access_keys.keys() {
        let ends = !view.access_keys.contains_key(id) || view.succession_of(id).is_some();
        facts.extend(ends.then(|| format!("access key {id} ends")));
    }
    for &serial in backup.evidence.destructions().keys() {
        for it in state.evidence.addenda_of(serial) {
            let (node, _) = it.disk;
            // An operator's own word on a disk is in no view.
            let is_of_incident = matches!(&it.outcome,
                DiskOutcome::Stolen(word) if word.statement.starts_with("incident "));
            let is_issued = !backup.evidence.uncertified().contains(&serial);
            if is_of_incident && is_issued && view.is_with_thief(node) {
                facts.insert(format!("certificate {serial} calls node {node} stolen"));
            }
        }
    }
    facts
}

fn is_in(state: &State, tenant: TenantId, version: u32) -> bool {
    state.view.tenants.get(&tenant).is_some_and(|it| version <= it.active.0)
}

/// What a control's next certificates and lists would say. `gone` has the nodes whose present disks
/// are about to be replaced.
fn evidence(state: &State, gone: &[NodeId]) -> Facts {
    let (view, mut facts) = (&state.view, Facts::new());
    // Earlier views have no place for a node's KMS, or for the age of a key that was recalled.
    let is_newest = view.format >= FormatVersion::V8;
    for (&id, record) in state.members.iter() {
        let is_out = !view.is_storage(id)
            && (view.is_evicted(id) || view.is_abandoned(id) || record.stays_out);
        facts.extend(is_out.then(|| format!("key node {id} is out")));
        let needs_kms = record.needs_kms && !view.is_evicted(id) && is_newest;
        facts.extend(needs_kms.then(|| format!("node {id} needs its KMS")));
    }
    for (id, tenant) in &view.tenants {
        for version in tenant.live_keys.keys() {
            let record = &state.keys.tenants()[id].versions[version];
            let made = if is_newest { record.made_no_earlier() } else { record.created_revision };
            let listed = state.members.iter().filter(|(node, it)| {
                it.unerased_since.max(it.disk_replaced) >= Some(made)
                    || it.former_disks.any_unerased_since(made)
                    || gone.contains(node)
            });
            facts.extend(listed.map(|(node, _)| format!("a disk of {node} has {id}/{version}")));
            let has_leaked = record.revoked.as_ref().is_some_and(|it| !it.is_routine);
            facts.extend(has_leaked.then(|| format!("{id}/{version} has leaked")));
        }
        facts.extend(tenant.job.map(|job| format!("the open job of {id} is {}", job.id)));
        facts.extend(tenant.exposure.as_ref().map(|it| format!("the list of {id} is {}", it.job)));
    }
    facts
}

/// The voters have started, as the manual says, and no disk has been read.
pub fn restore(lost: &Run, backup: &State, seed: u64) -> Run {
    let mut run = Run::on(State::default(), lost.now.plus(Duration::from_hours(1)), seed);
    let bytes = Backup(backup.clone().in_newest_format()).encode();
    run.apply(Command::Restore(BackupPiece { is_first: true, is_last: true, bytes })).unwrap();
    for id in lost.state.view.key_voters() {
        run.start(id);
    }
    run
}

pub fn answer(run: &mut Run, lost: &Run, id: NodeId, view: &ClusterView) {
    let bytes = run.state.news_in(Memory::of(view.clone())).encode();
    let piece = BackupPiece { is_first: true, is_last: true, bytes };
    let (nonce, disk) = (run.below(u64::MAX), lost.disks.get(&id).copied());
    run.apply(Command::Recall(MemoryPiece { node: founder(id), nonce, disk, piece })).unwrap();
}

/// The disks on which a restored control takes a view.
pub fn believed(lost: &Run, backup: &State) -> Vec<NodeId> {
    let is_believed = |id: &NodeId| backup.members.get(id).is_none_or(|it| !it.stays_out);
    let members = lost.state.view.storage_members().map(|(id, _)| id);
    members.filter(|id| lost.disks.contains_key(id)).filter(is_believed).collect()
}

fn missing(wanted: Facts, found: &Facts) -> Vec<String> {
    wanted.difference(found).map(|fact| format!("lacks: {fact}")).collect()
}

fn faults_of_a_restore(lost: &Run, backup: &State, seed: u64) -> Vec<String> {
    let (mut run, state) = (restore(lost, backup, seed), &lost.state);
    let earlier_actions = run.state.audit.unrecorded().len();
    believed(lost, backup).into_iter().for_each(|id| answer(&mut run, lost, id, &state.view));
    let has_run = |id: &NodeId| state.view.nodes[id].start > Start(0);
    let gone = Vec::from_iter(state.view.key_voters().filter(has_run));
    let mut faults = missing(refusals(state, backup), &refusals(&run.state, backup));
    faults.extend(missing(evidence(state, &gone), &evidence(&run.state, &[])));
    for (&id, tenant) in &state.view.tenants {
        // A control that does not know the time counts every read, and a disk may know better.
        let since = state.keys.exposed_since(id);
        let is_later = since > Timestamp(0) && run.state.keys.exposed_since(id) > since;
        faults.extend((tenant.exposure.is_some() && is_later).then(|| format!("{id} hides reads")));
    }
    let audited = run.state.audit.unrecorded().iter().skip(earlier_actions);
    let orders = audited.filter(|it| ORDERS.contains(&&*it.action));
    faults.extend(orders.map(|it| format!("nobody ordered {} {}", it.action, it.detail)));
    faults
}

/// An operator gives up the only disk that has the last view, and that disk then turns up.
fn faults_with_a_late_disk(lost: &Run, backup: &State, seed: u64) -> Vec<String> {
    let mut run = restore(lost, backup, seed);
    let [late, first, ..] = believed(lost, backup)[..] else { return Vec::new() };
    answer(&mut run, lost, first, &backup.view);
    let others = backup.view.storage_members().map(|(id, _)| id).filter(|id| *id != first);
    for node in others.filter(|id| !backup.members[id].stays_out) {
        let (order, change) = (Order::by("olga"), NodeChange::Resume);
        run.apply(Command::ChangeNode { order, node, change });
    }
    if run.state.recovery.is_gathering() {
        return Vec::new();
    }
    answer(&mut run, lost, late, &lost.state.view);
    let faults = missing(refusals(&lost.state, backup), &refusals(&run.state, backup));
    faults.iter().map(|fault| format!("with a late disk, {fault}")).collect()
}

fn restores_are_as_strict(format: FormatVersion) {
    let seeds = std::env::var("SEEDS").map_or(30, |seeds| seeds.parse().unwrap());
    let (mut faults, mut compared) = (Vec::new(), 0);
    for seed in 0..seeds {
        let (mut run, mut backups) = (Run::found(format, seed), Vec::<State>::new());
        for step in 0..STEPS {
            let history = (run.term, run.state.progress().era);
            run.step();
            // An earlier state is then no longer one that the present one comes from.
            if history != (run.term, run.state.progress().era) || run.state.view.awaits_disks() {
                backups.clear();
                // The last release's own restores were not exact, so their results set no standard.
                if run.state.format() < FormatVersion::V8 {
                    break;
                }
            } else if step % COMPARE_EVERY == 0 {
                for backup in backups.iter().filter(|it| !believed(&run, it).is_empty()) {
                    let found = [faults_of_a_restore, faults_with_a_late_disk];
                    let found = found.into_iter().flat_map(|find| find(&run, backup, seed));
                    let from = backup.view.revision;
                    faults
                        .extend(found.map(|it| format!("seed {seed}, step {step}, {from}: {it}")));
                    compared += 1;
                }
                backups.push(run.state.clone());
            }
        }
    }
    assert!(faults.is_empty(), "{}", faults.join("\n"));
    assert!(compared >= seeds * 5, "only {compared} restores were compared");
}

#[test]
fn rule_14_a_restore_is_as_strict_as_the_lost_control() {
    restores_are_as_strict(FormatVersion::NEWEST);
}

#[test]
fn rule_14_a_restore_is_as_strict_as_a_lost_control_of_the_last_release() {
    restores_are_as_strict(FormatVersion::V7);
}
