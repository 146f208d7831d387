//! What the operator must know of backups.

use std::collections::BTreeSet;

use keyfall_proto::operator::{BackupHealth, BackupInfo, Blocker, KeptBackup, quoted};
use keyfall_types::{NodeId, TenantId};

use super::Reporter;
use crate::planner::can_wait;
use crate::state::BackupMaker;

const SLOW: &str = "backup-slow";

fn fault(backup: &BackupInfo) -> Option<&'static str> {
    match (backup.holds_destroyed_keys, backup.lacks_keys) {
        (true, true) => Some("holds a destroyed key, and lacks a live one"),
        (true, false) => Some("holds a destroyed key"),
        (false, true) => Some("lacks a live key"),
        (false, false) => None,
    }
}

impl Reporter {
    /// Those of the voters that are up.
    fn kept_backups(&self) -> impl Iterator<Item = (NodeId, &KeptBackup)> {
        let up = self.state.view.key_nodes().filter(|(_, node)| node.up);
        up.filter_map(|(id, _)| Some((id, self.loads.get(&id)?.backup.as_ref()?)))
    }

    /// The voter that will bring this backup up to date unasked.
    fn working_keeper(&self, backup: &BackupInfo) -> Option<NodeId> {
        let works =
            |it: &KeptBackup| it.place == backup.place && it.health == BackupHealth::Working;
        self.kept_backups().find_map(|(id, kept)| works(kept).then_some(id))
    }

    pub(super) fn backup_problems(&self) -> Vec<Blocker> {
        // No backup can be made until a restored control has heard the disks.
        if self.state.view.awaits_disks() {
            return Vec::new();
        }
        let failing = self.kept_backups().filter_map(|(id, kept)| {
            let why = match &kept.health {
                BackupHealth::Working => return None,
                BackupHealth::Slow => "its update takes too long; check that its volume answers",
                BackupHealth::Failing(cause) => cause.trim_end_matches('.'),
            };
            let place = quoted(&kept.place);
            let advice = format!(
                "The backup at {place} is not kept current: {why}. The node goes on trying."
            );
            Some(self.on_node(id, "backup-failing", advice))
        });
        let stale = self.state.backups.backup_infos(&self.state.keys, ).into_iter().filter_map(|backup| {
            let fault = fault(&backup).filter(|_| self.working_keeper(&backup).is_none())?;
            let place = quoted(&backup.place);
            if let Some(number) = self.state.backups.incident_of(&self.state.view, &backup.place) {
                let advice = format!(
                    "The backup at {place} {fault}, and is not updated, since its key counts as stolen \
                     in incident {number}. Once a backup under a new key is current, erase this one, and \
                     run `keyfall backup forget {place}`."
                );
                return Some(Blocker::new("backup-stale", advice));
            }
            Some(Blocker::new(
                "backup-stale",
                format!(
                    "The backup at {place} {fault}. If a voter keeps it, see to that node and its \
                 folder. Otherwise run `keyfall backup create` on it again, or if it is destroyed, \
                 `keyfall backup forget {place}`."
                ),
            ))
        });
        self.sweeps_held_for_backup().into_iter().chain(failing).chain(stale).collect()
    }

    /// For a tenant whose sweep is held. Only a wait for a voter ends by itself.
    pub(in crate::report) fn backup_wait(&self, tenant: TenantId) -> Blocker {
        let (backups, view) = (&self.state.backups, &self.state.view);
        let healths = Vec::from_iter(self.kept_backups().map(|(_, it)| &it.health));
        let is_slow =
            healths.contains(&&BackupHealth::Slow) && !healths.contains(&&BackupHealth::Working);
        let (kind, remedy) = match backups.backup_maker(view) {
            Some(BackupMaker::Voter) if is_slow => {
                (SLOW, "The voters' updates take long; check that their backups' volumes answer")
            }
            Some(BackupMaker::Voter) => {
                return Blocker::new(
                    "sweeping",
                    "The sweep begins once a voter's backup has the new key.",
                );
            }
            Some(BackupMaker::Operator) => (
                Blocker::BACKUP_NEEDED,
                "Run `keyfall backup create` on a backup from `keyfall backup list`",
            ),
            None => (
                Blocker::BACKUP_NEEDED,
                "No voter can update its backup; mend one, as `keyfall status` advises, or run \
                 `keyfall backup create`",
            ),
        };
        let name = quoted(&view.tenants[&tenant].name);
        let advice = format!(
            "No backup has the new key of {name}, so the sweep waits. {remedy}. To go on without one, \
             run `keyfall sweep resume {name} --without-backup`; losing every key node would then \
             lose the data."
        );
        Blocker::new(kind, advice)
    }

    /// An eviction seals the node's copies under the new key. Two leave every chunk readable with a
    /// backup's keys, so a third waits, unless the node's copies are of no use or a thief has it.
    pub fn eviction_that_needs_backup(&self, node: NodeId) -> Option<Blocker> {
        let (state, view) = (&self.state, &self.state.view);
        if !view.is_storage(node) || !can_wait(state, node) || view.is_with_thief(node) {
            return None;
        }
        let has_lost_two = |since| {
            let has_left = |id: &&NodeId| {
                view.condition(**id).barred || state.members[*id].evicted_at >= since
            };
            let left = view.nodes.keys().filter(|id| view.is_storage(**id)).filter(has_left);
            left.map(|id| id.node()).filter(|it| *it != node.node()).collect::<BTreeSet<_>>().len()
                >= 2
        };
        let is_at_risk = |id: &&TenantId| {
            view.tenants[*id].is_held_for_backup()
                && state.backups.unsaved_since(&state.keys, **id).is_some_and(has_lost_two)
        };
        let wait = self.backup_wait(*state.jobs.keys().find(is_at_risk)?);
        let advice =
            format!("The node may have the last copies that a backup's keys open. {}", wait.advice);
        Some(Blocker::new(Blocker::BACKUP_NEEDED, advice))
    }

    /// One problem for all jobs, with an alert of its own, since a leaked key still opens the data.
    fn sweeps_held_for_backup(&self) -> Option<Blocker> {
        let sweeps = self.live_loads().flat_map(|load| &load.sweeps).map(|(tenant, _)| *tenant);
        let is_held = |id: &TenantId| {
            self.state.view.tenants.get(id).is_some_and(|it| it.is_held_for_backup())
        };
        let wait = self.backup_wait(sweeps.filter(is_held).min()?);
        (wait.kind != "sweeping").then(|| Blocker::new(Blocker::BACKUP_NEEDED, wait.advice))
    }

    /// The warnings.
    pub(in crate::report) fn missing_backup(&self) -> Vec<Blocker> {
        if self.state.view.awaits_disks() {
            return Vec::new();
        }
        let backups = self.state.backups.backup_infos(&self.state.keys);
        let behind = backups.iter().filter_map(|backup| {
            let (place, fault) = (quoted(&backup.place), fault(backup)?);
            let advice = format!("The backup at {place} {fault}. The node is updating it.");
            Some(self.on_node(self.working_keeper(backup)?, "backup-behind", advice))
        });
        self.keys_in_no_backup(&backups).into_iter().chain(behind).collect()
    }

    fn keys_in_no_backup(&self, backups: &[BackupInfo]) -> Option<Blocker> {
        let is_usable = |it: &&BackupInfo| {
            self.state.backups.incident_of(&self.state.view, &it.place).is_none()
        };
        let (fault, folder) = match backups.iter().filter(is_usable).max_by_key(|it| it.finished_at)
        {
            Some(BackupInfo { place, finished_at: Some(_), .. }) => (
                "No backup has the newest keys",
                format!("To update {} by hand, run", quoted(place)),
            ),
            _ => ("The keys have no backup", "To make one by hand, run".into()),
        };
        let mut advice = format!(
            "{fault}, so the data under them is lost if the key nodes' disks or root keys are."
        );
        if self.kept_backups().next().is_none() {
            advice += &format!(
                " Give each voter's config a [backup] table, and it keeps a backup current by itself. \
                 {folder} `keyfall backup create FOLDER --node CONFIG --backup-key FILE` on a voter's host."
            );
        }
        self.state
            .backups
            .has_keys_without_backup(&self.state.keys)
            .then(|| Blocker::new("no-backup", advice))
    }
}
