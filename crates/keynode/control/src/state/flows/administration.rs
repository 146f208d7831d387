//! The operators' orders about the cluster's settings and its admins.

use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::operator::{Administer, Administration, Order, Tenants};
use keyfall_proto::settings::SettingsChange;

use crate::state::audit::About;
use crate::state::context::cx;
use crate::state::{State, access, clock, incidents, invalid, placement};

impl State {
    pub(in crate::state) fn administer(
        &mut self,
        Administer { order, change }: Administer,
    ) -> ControlResult<()> {
        let (action, detail) = match change {
            Administration::Settings(change) => {
                self.change_settings(&change)?;
                ("change-settings".into(), change.to_string())
            }
            Administration::AdoptAdmin { name, token_hash } => {
                return access::adopt_token(cx!(self), &order.actor, &name, token_hash);
            }
            Administration::SetAdmin { name, token_hash } => {
                let is_removal = token_hash.is_none();
                access::change_token(cx!(self), &order.actor, &name, token_hash)?;
                if is_removal {
                    incidents::note_token_removal(&mut self.view);
                }
                return Ok(());
            }
            Administration::GiveUpDisks { nodes, detail } => {
                for node in nodes {
                    self.members.give_up_former_disks(node);
                    placement::give_up_pairs_of(&mut self.view, node);
                }
                ("rebuild-ranges".into(), detail)
            }
            Administration::SetQuota { tenant, quota } => {
                return self.keys.set_quota(cx!(self), &order.actor, &tenant, quota);
            }
            Administration::NoteUsage { tenant, usage } => {
                return self.keys.note_usage(cx!(self), &order.actor, &tenant, usage);
            }
            Administration::ConfirmAccessKeys(()) => {
                self.confirm();
                ("confirm-access-keys".into(), "and the nodes and admin tokens".into())
            }
            Administration::Abandon(nodes) => return self.abandon(&order.actor, &nodes),
            Administration::WriteOff(search) => return self.write_off(&order.actor, search),
            Administration::DestroyedDisk(word) => {
                return self.evidence.record_destroyed_disk(
                    cx!(self),
                    &self.members,
                    &self.keys,
                    &order.actor,
                    &word,
                );
            }
            Administration::Webhook(change) => {
                return self.webhook.change_webhook(cx!(self), &order.actor, change);
            }
            Administration::SkipRecovery(name) => ("skip-recovery".into(), name),
            Administration::WaiveAccessKeys((tenants, reason)) => {
                return self.waive_access_keys(&order, &tenants, &reason);
            }
            Administration::OpenIncident(stolen) => return self.open_incident(&order, stolen),
            Administration::DropList(tenant) => return self.drop_list(&order, &tenant),
            Administration::ConfirmClocks(()) => {
                let delay = keyfall_types::duration::format(self.view.delay_of_rules());
                clock::end_delay_of_rules(&mut self.view);
                ("confirm-clocks".into(), format!("lifecycle rules were late by {delay}"))
            }
            Administration::WaiveSteps(waiver) => return self.waive_steps(&order, waiver),
            Administration::WithdrawNode(node) => return self.withdraw_node(&order.actor, node),
            Administration::PkiStep((step, bundle)) => {
                incidents::note_pki_step_in_incidents(&mut self.view, &step);
                self.view.ca_bundle = Some(bundle.clone());
                (format!("pki-{step}"), format!("CA bundle {bundle}"))
            }
            Administration::Note { action, detail } => (action, detail),
        };
        self.audit(&order.actor, &action, About::Cluster, detail);
        Ok(())
    }

    fn change_settings(&mut self, change: &SettingsChange) -> ControlResult<()> {
        let settings = self.view.settings.with(change);
        if change.to_string().is_empty() {
            return invalid("name a setting to change");
        }
        settings.check_logged().map_err(ControlError::Invalid)?;
        if change.job_deadline.is_some() {
            self.jobs.reset_deadlines(&mut self.view, &self.keys, settings.job_deadline);
        }
        self.view.settings = settings;
        Ok(())
    }

    pub(super) fn waive_access_keys(
        &mut self,
        order: &Order,
        tenants: &Tenants,
        reason: &str,
    ) -> ControlResult<()> {
        let meant = match tenants {
            Tenants::All => self.orders.all_tenants_meant(&self.view, &self.keys, order),
            Tenants::Named(names) => {
                let ids = names
                    .iter()
                    .map(|name| self.orders.tenant_meant(&self.view, &self.keys, order, name));
                ids.collect::<ControlResult<_>>()?
            }
        };
        self.access.waive(cx!(self), order, meant, reason);
        Ok(())
    }
}
