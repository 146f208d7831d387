//! Opening an incident, and judging across all machines whether each of its steps is done.

use std::collections::BTreeSet;
use std::sync::Arc;

use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::operator::{Incident, Order, StepWaiver, StolenKind, Tenants};
use keyfall_proto::view::{StepEnd, Stolen, Tenant, Theft, TheftStep};
use keyfall_types::{FormatVersion, KeyVersion, NodeId, TenantId};

use crate::state::audit::About;
use crate::state::context::cx;
use crate::state::{State, by_cluster, incidents, invalid};

const MAX_PLACE_BYTES: usize = 1024;

impl State {
    /// What an operator means by `name`. A backup that control has forgotten can be stolen too.
    pub fn stolen_named(&self, kind: StolenKind, name: &str) -> ControlResult<Stolen> {
        if kind == StolenKind::Backup {
            if name.is_empty() || name.len() > MAX_PLACE_BYTES || name.contains(char::is_control) {
                return invalid("give the backup's place, as `keyfall backup list` shows it");
            }
            let has_path = |place: &&String| place.split_once(':').is_some_and(|it| it.1 == name);
            // The same path on two hosts may be under two keys.
            return Ok(Stolen::Backup(
                match Vec::from_iter(self.backups.places().filter(has_path))[..] {
                    [only] => only.clone(),
                    _ => name.into(),
                },
            ));
        }
        let id = self.view.node_named(name)?;
        match (kind, self.view.is_storage(id)) {
            _ if self.view.nodes[&id].node_name() != name => invalid(
                "name the whole node; to record one stolen disk, use `keyfall certificate disk-stolen`",
            ),
            (StolenKind::StorageNode, true) => Ok(Stolen::StorageNode(id.node().first_disk())),
            (StolenKind::KeyNode, false) => Ok(Stolen::KeyNode(id)),
            (_, true) => invalid(format!("{name} is a storage node; give --storage-node")),
            (_, false) => invalid(format!("{name} is a key node; give --key-node")),
        }
    }

    pub(super) fn open_incident(&mut self, order: &Order, stolen: Stolen) -> ControlResult<()> {
        let backup_keys = self.backups.keys_stolen_with(&self.view, &stolen, self.founded_in);
        let is_new_key = self.backups.is_under_new_key(&self.view, &stolen);
        if let Some(number) = incidents::answer_to(&self.view, &stolen).filter(|_| !is_new_key) {
            incidents::amend_incident(cx!(self), order, number);
        } else {
            incidents::add_incident(
                cx!(self),
                order,
                stolen,
                self.backups.places().cloned().collect(),
            )?;
            let newest = self.view.thefts.get_max().expect("one was added").0;
            incidents::theft_mut(&mut self.view, newest).backup_keys = backup_keys;
            self.evidence.note_theft(cx!(self));
            if self.format() >= FormatVersion::V8 {
                // Whoever shared names with the node did not know of this theft.
                for id in self.view.stolen_disks(&self.view.thefts[&newest]) {
                    cx!(self).change_condition(id, |it| it.gets_names = false);
                }
            }
        }
        Ok(())
    }

    /// A stolen key node has joined a restored control that had not yet heard of its eviction. It may
    /// have got the keys that replaced the stolen ones, so the whole answer begins again.
    pub(super) fn note_return_of_thief(&mut self, id: NodeId) {
        if incidents::thefts_of_node(&self.view, id).all(|it| it.1.is_contained()) {
            let reason = Some("the stolen node rejoined after a restore".into());
            let incident = Some(Arc::new(Incident { reason, ..Incident::default() }));
            let order = Order { incident, ..by_cluster() };
            _ = incidents::add_incident(cx!(self), &order, Stolen::KeyNode(id), BTreeSet::new());
        }
    }

    /// Whether the step was done, and a restore has brought back the stolen secrets that it replaced.
    fn is_step_undone(&self, theft: &Theft, step: TheftStep) -> bool {
        let has_stolen_key = |(id, tenant): (&TenantId, &Arc<Tenant>)| {
            let mut live = tenant.live_keys.keys().map(|it| &self.keys.tenants()[id].versions[it]);
            live.any(|it| theft.may_have_key_from(it.created_revision))
        };
        self.recovery.was_restored()
            && theft.end_of(step).is_some_and(|end| end.waiver.is_none())
            && match step {
                TheftStep::TenantKeys | TheftStep::DataKeys => {
                    self.view.tenants.iter().any(has_stolen_key)
                }
                TheftStep::Webhook => self
                    .webhook
                    .webhook_credential()
                    .is_some_and(|it| theft.may_have_secrets_of(it)),
                // The storage nodes' views bring back the results of the other steps.
                _ => false,
            }
    }

    /// The steps that have not ended, and those that a restore has undone.
    pub fn steps_left(&self, theft: &Theft) -> Vec<TheftStep> {
        let is_left = |step: &TheftStep| theft.awaits(*step) || self.is_step_undone(theft, *step);
        theft.steps().iter().copied().filter(is_left).collect()
    }

    /// Whether the step is done, as far as the state can tell. Only the leader hears which CAs the
    /// nodes trust.
    pub fn is_step_met(&self, theft: &Theft, step: TheftStep) -> bool {
        let is_out = |id: &NodeId| {
            self.view.is_denied_keys(*id)
                && (self.members[id].stays_out || !self.view.is_storage(*id))
        };
        match step {
            TheftStep::ShutOut => self.view.stolen_disks(theft).iter().all(is_out),
            TheftStep::BackupKey => {
                self.backups.backups_under_stolen_key(&self.view, theft).is_empty()
            }
            _ if !theft.is_contained() => false,
            // A data key goes only with the tenant's key that wraps it.
            TheftStep::TenantKeys | TheftStep::DataKeys => {
                self.keys.tenants_with_stolen_keys(&self.view, theft).is_empty()
                    && self.evidence.uncertified().is_empty()
            }
            TheftStep::AdminTokens => incidents::has_only_own_token(&self.view, theft),
            TheftStep::Ca => theft.has_dropped_old_ca(),
            TheftStep::AccessKeys => {
                !self.view.is_credential_key_leaked()
                    && self
                        .access
                        .access_keys_at_risk(&self.view, &self.clock, self.clock.now())
                        .is_empty()
            }
            TheftStep::Webhook => {
                !self.view.is_credential_key_leaked()
                    && self
                        .webhook
                        .webhook_credential()
                        .is_none_or(|it| !theft.may_have_secrets_of(it))
            }
            // The cluster cannot see what clients trust, and cannot replace a sealing key.
            TheftStep::S3Ca | TheftStep::SealingKeys => false,
        }
    }

    pub(in crate::state) fn finish_step(&mut self, number: u64, step: TheftStep) {
        let Some(theft) = self.view.thefts.get(&number) else { return };
        if !theft.awaits(step) || !self.is_step_met(theft, step) {
            return;
        }
        let keeps_stolen_secrets = step == TheftStep::AccessKeys
            && self.view.access_keys.iter().any(|(id, key)| {
                theft.may_have_secrets_of(key.credential_version.unwrap_or(KeyVersion::FIRST))
                    && !self.clock.has_access_key_expired(&self.view, id, self.clock.now())
            });
        let waiver =
            keeps_stolen_secrets.then(|| "`keyfall access-key waive` has kept some".into());
        if step == TheftStep::AdminTokens {
            incidents::note_end_of_stolen_tokens(&mut self.view, number);
        }
        self.end_step(&by_cluster(), number, step, waiver);
    }

    pub(super) fn waive_steps(&mut self, order: &Order, waiver: StepWaiver) -> ControlResult<()> {
        let StepWaiver { incident: number, steps, reason } = waiver;
        let unknown = || ControlError::NotFound(format!("there is no incident {number}"));
        let theft = self.view.thefts.get(&number).ok_or_else(unknown)?.clone();
        if let Some(step) = steps.iter().find(|step| !theft.steps().contains(step)) {
            return invalid(format!("incident {number} has no step {step}"));
        }
        for step in self.steps_left(&theft).into_iter().filter(|step| steps.contains(step)) {
            // The keys stay at risk, since another theft or leak may have exposed them too.
            if step == TheftStep::AccessKeys && self.format() < FormatVersion::V8 {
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
        let end = StepEnd { act: self.clock.act(order), waiver };
        incidents::theft_mut(&mut self.view, number).end(step, end);
        if step == self.view.thefts[&number].steps()[0] {
            incidents::contain(&mut self.view, number);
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
}
