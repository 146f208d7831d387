//! The answer to a theft. The leader does the work, and this decides when each step has ended.

use std::sync::Arc;

use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::operator::{
    DiskOutcome, Order, StepWaiver, StolenKind, Tenants, TheftStatement,
};
use keyfall_proto::view::{Act, StepEnd, Stolen, Tenant, Theft, TheftStep};
use keyfall_types::{KeyVersion, NodeId, TenantId};

use super::{About, CLUSTER_ACTOR, State, WhyOutstanding, invalid};

/// Every node stores them with its view.
const MAX_INCIDENTS: usize = 1000;
const MAX_PLACE_BYTES: usize = 1024;

impl State {
    pub fn open_thefts(&self) -> impl Iterator<Item = (u64, &Theft)> {
        self.view.thefts.iter().filter(|(_, it)| it.is_open()).map(|(number, it)| (*number, &**it))
    }

    fn theft_mut(&mut self, number: u64) -> &mut Theft {
        Arc::make_mut(&mut self.view.thefts[&number])
    }

    /// What an operator means by `name`. A backup that control has forgotten can be stolen too.
    pub fn stolen_named(&self, kind: StolenKind, name: &str) -> ControlResult<Stolen> {
        if kind == StolenKind::Backup {
            if name.is_empty() || name.len() > MAX_PLACE_BYTES || name.contains(char::is_control) {
                return invalid("give the backup's place, as `keyfall backup list` shows it");
            }
            let has_path = |place: &&String| place.split_once(':').is_some_and(|it| it.1 == name);
            return Ok(Stolen::Backup(
                self.backups.keys().find(has_path).map_or(name, |it| it).into(),
            ));
        }
        let id = self.node_named(name)?;
        match (kind, self.view.is_storage(id)) {
            _ if self.view.nodes[&id].node_name() != name => invalid(
                "name the whole node; to record one stolen disk, use `keyfall certificate disk-stolen`",
            ),
            (StolenKind::StorageNode, true) => Ok(Stolen::StorageNode(id.with_disk(0))),
            (StolenKind::KeyNode, false) => Ok(Stolen::KeyNode(id)),
            (_, true) => invalid(format!("{name} is a storage node; give --storage-node")),
            (_, false) => invalid(format!("{name} is a key node; give --key-node")),
        }
    }

    pub fn name_of_stolen<'a>(&'a self, stolen: &'a Stolen) -> &'a str {
        match stolen {
            Stolen::Backup(place) => place,
            Stolen::KeyNode(id) | Stolen::StorageNode(id) => self
                .view
                .nodes
                .get(id)
                .map_or("a node that a restore has lost", |it| it.node_name()),
        }
    }

    pub fn stolen_disks(&self, theft: &Theft) -> Vec<NodeId> {
        theft.stolen().node().into_iter().flat_map(|id| self.view.disks_beside(id)).collect()
    }

    pub(super) fn open_incident(&mut self, order: &Order, stolen: Stolen) -> ControlResult<()> {
        if self.open_thefts().any(|(_, it)| *it.stolen() == stolen) {
            return Ok(());
        }
        if self.view.thefts.len() >= MAX_INCIDENTS {
            let closed =
                self.view.thefts.iter().find(|(_, it)| !it.is_open()).map(|(number, _)| *number);
            let Some(oldest) = closed else { return invalid("too many incidents are open") };
            self.view.thefts.remove(&oldest);
        }
        let number = self.next_incident();
        let cause = order.incident.as_ref().map(ToString::to_string).unwrap_or_default();
        let detail =
            format!("incident {number}: {} is stolen{cause}", self.name_of_stolen(&stolen));
        self.audit(&order.actor, "open-incident", About::Cluster, detail);
        let opened = Act { incident: order.incident.clone(), ..self.act(order) };
        let mut theft = Theft::new(stolen, opened, self.backups.keys().cloned().collect());
        theft.suspect_tokens(self.view.admins.values().flatten());
        self.view.thefts.insert(number, Arc::new(theft));
        let issued = self.destructions.keys().filter(|serial| !self.uncertified.contains(*serial));
        Vec::from_iter(issued.copied())
            .into_iter()
            .for_each(|serial| self.note_stolen_disks(serial));
        Ok(())
    }

    fn next_incident(&self) -> u64 {
        self.view.thefts.get_max().map_or(1, |(last, _)| last + 1)
    }

    /// The live versions of the tenant's key that the thief may have.
    fn stolen_versions(&self, theft: &Theft, id: TenantId) -> impl Iterator<Item = KeyVersion> {
        let live = self.view.tenants[&id].live_keys.keys().copied();
        live.filter(move |it| {
            theft.may_have_key_from(self.tenants[&id].versions[it].made_no_earlier())
        })
    }

    pub fn tenants_with_stolen_keys(&self, theft: &Theft) -> Vec<TenantId> {
        let has_one = |id: &TenantId| self.stolen_versions(theft, *id).next().is_some();
        self.view.tenants.keys().copied().filter(has_one).collect()
    }

    /// Whether the step was done, and a restore has brought back the stolen secrets that it replaced.
    pub fn is_step_undone(&self, theft: &Theft, step: TheftStep) -> bool {
        let has_stolen_key = |(id, tenant): (&TenantId, &Arc<Tenant>)| {
            let mut live = tenant.live_keys.keys().map(|it| &self.tenants[id].versions[it]);
            live.any(|it| theft.may_have_key_from(it.created_revision))
        };
        self.was_restored()
            && theft.end_of(step).is_some_and(|end| end.waiver.is_none())
            && match step {
                TheftStep::TenantKeys => self.view.tenants.iter().any(has_stolen_key),
                TheftStep::Webhook => {
                    self.webhook_credential().is_some_and(|it| theft.may_have_secrets_of(it))
                }
                // The storage nodes' views bring back the results of the other steps.
                _ => false,
            }
    }

    /// The steps that have not ended, and those that a restore has undone.
    pub fn steps_left(&self, theft: &Theft) -> Vec<TheftStep> {
        let is_left = |step: &TheftStep| theft.awaits(*step) || self.is_step_undone(theft, *step);
        theft.steps().iter().copied().filter(is_left).collect()
    }

    /// Those for which the leader should begin a job now. A routine job lists no exposure, so it does not do.
    pub fn tenants_to_reprotect(&self, theft: &Theft) -> Vec<TenantId> {
        if !theft.is_contained() || !theft.awaits(TheftStep::TenantKeys) {
            return Vec::new();
        }
        let needs_job = |id: &TenantId| {
            let tenant = &self.view.tenants[id];
            let is_unanswered = |it| !tenant.is_fenced(it) || self.was_revoked_by_routine(*id, it);
            !tenant.is_emptied() && self.stolen_versions(theft, *id).any(is_unanswered)
        };
        self.view.tenants.keys().copied().filter(needs_job).collect()
    }

    fn stolen_tokens(&self, theft: &Theft) -> impl Iterator<Item = &str> {
        let admins = self.view.admins.iter();
        admins
            .filter(|(_, entry)| entry.as_ref().is_some_and(|it| theft.may_have_token(it)))
            .map(|it| &**it.0)
    }

    pub fn token_names(&self) -> impl Iterator<Item = &str> {
        self.view.admins.iter().filter(|(_, entry)| entry.is_some()).map(|it| &**it.0)
    }

    /// The thief's last token may have gone just now. It could show every secret that was made so far.
    pub(super) fn note_token_removal(&mut self) {
        let step = TheftStep::AdminTokens;
        let ending =
            self.open_thefts().filter(|(_, it)| it.awaits(step) && self.is_step_met(it, step));
        for number in Vec::from_iter(ending.map(|(number, _)| number)) {
            let version = self.leak_credential_key();
            self.theft_mut(number).suspect_secrets_of(version);
        }
    }

    fn leak_credential_key(&mut self) -> KeyVersion {
        let version = self.view.credential_version();
        self.view.leaked_credential_version =
            self.view.leaked_credential_version.max(Some(version));
        version
    }

    /// The places at which voters may go on putting new keys under a stolen backup's key.
    pub fn backups_under_stolen_key(&self, theft: &Theft) -> Vec<String> {
        let kept = self.backup_infos().into_iter().filter(|it| it.has_keeper);
        kept.map(|it| it.place).filter(|place| theft.may_open_backup(place)).collect()
    }

    /// As far as the state can tell. Only the leader hears which CAs the nodes trust.
    pub fn is_step_met(&self, theft: &Theft, step: TheftStep) -> bool {
        let is_out = |id: &NodeId| {
            self.view.is_denied_keys(*id)
                && (self.nodes[id].stays_out || !self.view.is_storage(*id))
        };
        match step {
            TheftStep::ShutOut => self.stolen_disks(theft).iter().all(is_out),
            TheftStep::BackupKey => self.backups_under_stolen_key(theft).is_empty(),
            _ if !theft.is_contained() => false,
            TheftStep::TenantKeys => {
                self.tenants_with_stolen_keys(theft).is_empty() && self.uncertified.is_empty()
            }
            // A stolen token can add others, so only a sole one is known to be the operator's.
            TheftStep::AdminTokens => {
                self.stolen_tokens(theft).next().is_none() && self.token_names().nth(1).is_none()
            }
            TheftStep::Ca => theft.has_dropped_old_ca(),
            TheftStep::AccessKeys => {
                !self.is_credential_key_leaked() && self.access_keys_at_risk(self.now).is_empty()
            }
            TheftStep::Webhook => {
                !self.is_credential_key_leaked()
                    && self.webhook_credential().is_none_or(|it| !theft.may_have_secrets_of(it))
            }
            // The cluster cannot see what clients trust, and cannot replace a sealing key.
            TheftStep::S3Ca | TheftStep::SealingKeys => false,
        }
    }

    pub(super) fn finish_step(&mut self, number: u64, step: TheftStep) {
        let Some(theft) = self.view.thefts.get(&number) else { return };
        if !theft.awaits(step) || !self.is_step_met(theft, step) {
            return;
        }
        let keeps_stolen_secrets = step == TheftStep::AccessKeys
            && self.view.access_keys.iter().any(|(id, key)| {
                theft.may_have_secrets_of(key.credential_version.unwrap_or(KeyVersion::FIRST))
                    && !self.has_access_key_expired(id, self.now)
            });
        let waiver =
            keeps_stolen_secrets.then(|| "`keyfall access-key waive` has kept some".into());
        self.end_step(
            &Order { actor: CLUSTER_ACTOR.into(), ..Order::default() },
            number,
            step,
            waiver,
        );
    }

    pub(super) fn waive_steps(&mut self, order: &Order, waiver: StepWaiver) -> ControlResult<()> {
        let StepWaiver { incident: number, steps, reason } = waiver;
        let unknown = || ControlError::NotFound(format!("there is no incident {number}"));
        let theft = self.view.thefts.get(&number).ok_or_else(unknown)?.clone();
        if let Some(step) = steps.iter().find(|step| !theft.steps().contains(step)) {
            return invalid(format!("incident {number} has no step {step}"));
        }
        for step in self.steps_left(&theft).into_iter().filter(|step| steps.contains(step)) {
            if step == TheftStep::AccessKeys {
                self.waive_access_keys(order, &Tenants::All, &reason)?;
            }
            self.end_step(order, number, step, Some(reason.clone()));
        }
        Ok(())
    }

    fn end_step(&mut self, order: &Order, number: u64, step: TheftStep, waiver: Option<String>) {
        let (action, why) = match &waiver {
            Some(reason) => ("waive-incident-step", format!("; reason: {reason}")),
            None => ("finish-incident-step", String::new()),
        };
        self.audit(&order.actor, action, About::Cluster, format!("incident {number}: {step}{why}"));
        let end = StepEnd { act: self.act(order), waiver };
        self.theft_mut(number).end(step, end);
        if step == self.view.thefts[&number].steps()[0] {
            self.contain(number);
        }
        if self.steps_left(&self.view.thefts[&number]).is_empty() {
            self.audit(
                &order.actor,
                "close-incident",
                About::Cluster,
                format!("incident {number}"),
            );
        }
    }

    /// Whatever was made until now counts as stolen, and so is replaced from now on.
    fn contain(&mut self, number: u64) {
        let (revision, version) = (self.next_revision(), self.leak_credential_key());
        let admins = self.view.admins.clone();
        let theft = self.theft_mut(number);
        theft.suspect_tokens(admins.values().flatten());
        theft.contain(revision, version);
    }

    pub(super) fn note_pki_step_in_incidents(&mut self, step: &str) {
        for number in Vec::from_iter(self.open_thefts().map(|(number, _)| number)) {
            self.theft_mut(number).note_pki_step(step);
        }
    }

    /// Closed ones too, since the disk stays with the thief.
    fn thefts_of_node(&self, disk: NodeId) -> impl Iterator<Item = (u64, &Theft)> {
        let all = self.view.thefts.iter().map(|(number, it)| (*number, &**it));
        all.filter(move |(_, it)| it.missing_node() == Some(disk.with_disk(0)))
    }

    pub(super) fn note_return_of_stolen(&mut self, disk: NodeId) {
        let closed = self.thefts_of_node(disk).filter(|(_, it)| !it.is_open());
        for number in Vec::from_iter(closed.map(|(number, _)| number)) {
            self.theft_mut(number).note_return();
        }
    }

    pub(super) fn is_reported_stolen(&self, disk: NodeId) -> bool {
        self.thefts_of_node(disk).any(|(_, it)| it.is_open())
    }

    /// A voter goes on with the key in its config, even if the place is forgotten or the incident closed.
    pub(super) fn refuse_stolen_backup(&self, place: &str, is_by_voter: bool) -> ControlResult<()> {
        let is_it = |theft: &Theft| {
            (theft.may_be_stolen_backup(place) || is_by_voter && theft.may_open_backup(place))
                && !theft.is_waived(TheftStep::BackupKey)
        };
        match self.view.thefts.iter().find(|(_, theft)| is_it(theft)) {
            Some((number, _)) => invalid(format!(
                "that backup may be under the key that is reported as stolen in incident {number}, so \
                 it gets no new key; make a backup in another folder, with a new backup key"
            )),
            None => Ok(()),
        }
    }

    /// Gives an issued certificate an addendum for each stolen disk that it lists as outstanding.
    pub(super) fn note_stolen_disks(&mut self, serial: u64) {
        for disk @ (id, why) in Vec::from_iter(self.destructions[&serial].outstanding()) {
            let word = self.thefts_of_node(id).next().map(|(number, theft)| TheftStatement {
                attested_by: theft.opened().actor.clone(),
                statement: format!("incident {number}"),
            });
            if let Some(word) = word.filter(|_| why != WhyOutstanding::FormerDisk) {
                self.add_word_once(serial, disk, DiskOutcome::Stolen(word));
            }
        }
    }

    /// A disk that is heard late may know of a theft whose number has been used again.
    pub(super) fn recall_theft(&mut self, number: u64, theirs: &Arc<Theft>) {
        for (known, mine) in self.view.thefts.clone() {
            let mut merged = Theft::clone(&mine);
            if merged.merge(theirs) {
                if merged != *mine {
                    self.view.thefts.insert(known, Arc::new(merged));
                }
                return;
            }
        }
        self.view.thefts.insert(number.max(self.next_incident()), theirs.clone());
    }
}
