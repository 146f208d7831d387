//! The cluster's settings, and its admins.

use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::operator::{Administer, Administration};
use keyfall_proto::quota::Usage;
use keyfall_proto::settings::SettingsChange;
use keyfall_types::{FormatVersion, TenantId};

use super::{About, State, check_name, invalid};

impl State {
    /// Earlier formats have no place for it.
    pub fn reaches_object_quota(&self, tenant: TenantId, usage: Usage) -> bool {
        self.view.format >= FormatVersion::V4
            && self.view.tenants[&tenant].quota.are_objects_reached_by(usage)
    }

    pub(super) fn administer(
        &mut self,
        Administer { order, change }: Administer,
    ) -> ControlResult<()> {
        let (action, detail) = match change {
            Administration::Settings(change) => {
                self.change_settings(&change)?;
                ("change-settings".into(), change.to_string())
            }
            Administration::AdoptAdmin { name, .. } if self.view.admins.contains_key(&name) => {
                return Ok(());
            }
            Administration::AdoptAdmin { name, token_hash } => {
                if self.view.restoration.rules_out_token(&name, &token_hash) {
                    return invalid(format!("that token of {name} has been replaced"));
                }
                // The previous release audits only the name.
                let entry = if self.format() >= FormatVersion::V5 { &*token_hash } else { "" };
                let detail = with_limits(&name, entry);
                self.set_admin(&name, Some(token_hash));
                ("adopt-admin-token".into(), detail)
            }
            Administration::SetAdmin { name, token_hash } => {
                check_name("token", &name)?;
                let action = if token_hash.is_some() { "add" } else { "remove" };
                let detail = with_limits(&name, token_hash.as_deref().unwrap_or_default());
                let is_removal = token_hash.is_none();
                self.set_admin(&name, token_hash);
                if is_removal {
                    self.note_token_removal();
                }
                (format!("{action}-admin-token"), detail)
            }
            Administration::GiveUpDisks { nodes, detail } => {
                for node in nodes {
                    self.nodes
                        .get_mut(&node)
                        .into_iter()
                        .for_each(|it| it.former_disks.forbid_resuming());
                    self.give_up_pairs_of(node);
                }
                ("rebuild-ranges".into(), detail)
            }
            Administration::SetQuota { tenant, quota } => {
                let id = self.tenant_named(&tenant)?;
                self.tenant_mut(id).quota = quota;
                self.tenant_mut(id).is_at_quota &= quota.limits_storage();
                self.tenant_mut(id).is_at_object_quota &= quota.objects.is_some();
                let limit = |most: Option<u64>| most.map_or("any".into(), |most| most.to_string());
                let mut detail =
                    format!("{} bytes, {} objects", limit(quota.bytes), limit(quota.objects));
                detail
                    .extend(quota.requests_per_s.map(|most| format!(", {most} requests a second")));
                detail.extend(quota.bytes_per_s.map(|most| format!(", {most} bytes a second")));
                self.audit(&order.actor, "set-quota", About::Tenant(id), detail);
                return Ok(());
            }
            Administration::NoteUsage { tenant, usage } => {
                let id = self.tenant_named(&tenant)?;
                let is_reached = self.view.tenants[&id].quota.is_reached_by(usage);
                self.tenant_mut(id).is_at_quota = is_reached;
                self.tenant_mut(id).is_at_object_quota = self.reaches_object_quota(id, usage);
                let action = if is_reached { "quota-reached" } else { "quota-cleared" };
                let detail = format!("{} bytes, {} objects", usage.bytes, usage.objects);
                self.audit(&order.actor, action, About::Tenant(id), detail);
                return Ok(());
            }
            Administration::ConfirmAccessKeys(()) => {
                self.confirm();
                ("confirm-access-keys".into(), "and the nodes and admin tokens".into())
            }
            Administration::Abandon(nodes) => return self.abandon(&order.actor, &nodes),
            Administration::WriteOff(search) => return self.write_off(&order.actor, search),
            Administration::DestroyedDisk(word) => {
                return self.record_destroyed_disk(&order.actor, &word);
            }
            Administration::Webhook(change) => return self.change_webhook(&order.actor, change),
            Administration::SkipRecovery(name) => ("skip-recovery".into(), name),
            Administration::WaiveAccessKeys((tenants, reason)) => {
                return self.waive_access_keys(&order, &tenants, &reason);
            }
            Administration::OpenIncident(stolen) => return self.open_incident(&order, stolen),
            Administration::WaiveSteps(waiver) => return self.waive_steps(&order, waiver),
            Administration::PkiStep((step, bundle)) => {
                self.note_pki_step_in_incidents(&step);
                self.view.ca_bundle = Some(bundle.clone());
                (format!("pki-{step}"), format!("CA bundle {bundle}"))
            }
            Administration::Note { action, detail } => (action, detail),
        };
        self.audit(&order.actor, &action, About::Cluster, detail);
        Ok(())
    }

    pub(super) fn set_admin(&mut self, name: &str, token_hash: Option<String>) {
        self.view.restoration.later_admins.remove(name);
        self.view.admins.insert(name.into(), token_hash);
    }

    fn change_settings(&mut self, change: &SettingsChange) -> ControlResult<()> {
        let settings = self.view.settings.with(change);
        if change.to_string().is_empty() {
            return invalid("name a setting to change");
        }
        settings.check_logged().map_err(ControlError::Invalid)?;
        for tenant in self.jobs.clone().keys().filter(|_| change.job_deadline.is_some()) {
            let deadline = self.job_timed_from(*tenant).plus(settings.job_deadline);
            if let Some(open) = &mut self.tenant_mut(*tenant).job
                && open.time_allowed.is_none()
                && !open.is_routine
            {
                open.deadline = deadline;
            }
        }
        self.view.settings = settings;
        Ok(())
    }
}

/// The name, and the role and other limits that follow the hash in a token's entry.
fn with_limits(name: &str, entry: &str) -> String {
    format!("{name}{}", entry.find(' ').map_or("", |end| &entry[end..]))
}
