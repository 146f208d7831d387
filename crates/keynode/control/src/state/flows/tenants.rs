//! Creating and deleting tenants.

use std::collections::BTreeSet;

use keyfall_proto::access_log::LogBounds;
use keyfall_proto::control::ControlResult;
use keyfall_proto::exposure::Exposure;
use keyfall_proto::operator::Order;
use keyfall_proto::view::{Deletion, Rights};
use keyfall_types::{Fingerprint, FormatVersion, KeyVersion, Start, TenantId};

use crate::state::access::NewAccessKey;
use crate::state::audit::About;
use crate::state::context::cx;
use crate::state::{DeletionStep, FreshKey, NewTenant, State, check_name, invalid, keys};

impl State {
    pub(in crate::state) fn delete_tenant(&mut self, step: DeletionStep) -> ControlResult<()> {
        let (DeletionStep::Begin(_, id)
        | DeletionStep::Emptied(id)
        | DeletionStep::Cancel(id)
        | DeletionStep::Cleared((id, _))) = step;
        let deletion = self.view.tenants.get(&id).and_then(|tenant| tenant.deletion);
        let deleted_by = self.keys.tenants().get(&id).and_then(|record| record.deleted_by.clone());
        match (step, deletion, deleted_by) {
            (DeletionStep::Begin(order, _), None, _) => {
                keys::check_tenant(&self.view, id)?;
                self.audit(&order.actor, "delete-tenant", About::Tenant(id), "");
                // From format 4 the access keys are only out of use, until the deletion is sure to
                // go on.
                if self.format() < FormatVersion::V4 {
                    self.access.revoke_access_keys(cx!(self), &order, id)?;
                }
                self.keys.begin_deletion(&mut self.view, order, id);
            }
            (DeletionStep::Cleared((_, counted_for)), Some(Deletion::Emptying), Some(order))
                if order.id == counted_for =>
            {
                self.access.revoke_access_keys(cx!(self), &order, id)?;
                self.keys.note_clear_of_locks(id);
            }
            (DeletionStep::Cancel(_), Some(Deletion::Emptying), Some(order)) => {
                self.keys.cancel_deletion(cx!(self), &order.actor, id);
            }
            (DeletionStep::Emptied(_), Some(Deletion::Emptying), Some(order)) => {
                self.access.revoke_access_keys(cx!(self), &order, id)?;
                self.give_up_keys(&order, id)
            }
            _ => {}
        }
        Ok(())
    }

    pub(super) fn give_up_keys(&mut self, order: &Order, id: TenantId) {
        self.keys.revoke_last_keys(cx!(self), &self.backups, order, id);
        self.open_job(id);
    }

    /// Whether the tenant's keys are all destroyed, and their certificates are issued.
    pub fn is_deleted(&self, id: TenantId) -> bool {
        self.view.tenants[&id].is_emptied()
            && !self.jobs.contains_key(&id)
            && self.evidence.has_certified_all(id)
    }

    /// A deletion that joins a leak's job leaves that job's list, so that it can be exported with its
    /// certificate. No later job would end it.
    pub(super) fn drop_list(&mut self, order: &Order, name: &str) -> ControlResult<()> {
        let id = self.tenant_meant(order, name)?;
        if !self.is_deleted(id) {
            return invalid(
                "only a deleted tenant's list can be dropped, once it has its certificate",
            );
        }
        if self.view.exposure_to_note(id).is_some_and(|it| !it.is_dropped()) {
            self.view.tenant_mut(id).exposure.iter_mut().for_each(Exposure::drop_lists);
            self.audit(&order.actor, "drop-exposure-list", About::Tenant(id), "");
        }
        Ok(())
    }

    /// A deleted tenant's name may be taken again. Its evidence then moves to a name of its own.
    fn free_name(&mut self, name: &str) {
        if let Some(id) =
            self.keys.tenant_names().get(name).copied().filter(|id| self.is_deleted(*id))
        {
            self.keys.release_name(&mut self.view, name, id);
        }
    }

    pub fn log_bounds(&self, tenant: TenantId) -> LogBounds {
        let started = self.view.gateways().filter(|(_, node)| node.start > Start(0));
        LogBounds {
            gateways: started
                .map(|(id, _)| self.members.life_of(&self.view, &self.clock, &self.recovery, *id))
                .collect(),
            former_keys: self.access.former_keys(&self.view, tenant),
            leaks: self.evidence.starts_of_lists(&self.view, &self.keys, tenant),
        }
    }

    /// Those of `names` that no tenant has yet.
    pub fn new_tenant_names<'a>(&self, names: &'a [String]) -> ControlResult<BTreeSet<&'a String>> {
        names.iter().try_for_each(|name| check_name("tenant", name))?;
        let holder =
            |name: &String| self.keys.tenant_names().get(name).filter(|id| !self.is_deleted(**id));
        names
            .iter()
            .filter_map(holder)
            .try_for_each(|id| keys::refuse_if_deleting(&self.view, *id))?;
        let new: BTreeSet<_> = names.iter().filter(|name| holder(name).is_none()).collect();
        // This check is not in `check_name`, since an old log may have made such a tenant.
        if let Some(name) =
            new.iter().find(|it| self.keys.tenant_with_lasting_name(&self.view, it).is_some())
        {
            return invalid(format!("another tenant answers to {name:?}; choose another name"));
        }
        match new.iter().find(|name| matches!(name.as_str(), "." | "..")) {
            Some(name) => {
                invalid(format!("browsers drop {name:?} from a URL; choose another name"))
            }
            None => Ok(new),
        }
    }

    pub(in crate::state) fn create_tenants(
        &mut self,
        order: &Order,
        credential_key: Option<Fingerprint>,
        tenants: Vec<NewTenant>,
    ) -> ControlResult<()> {
        tenants.iter().try_for_each(|tenant| check_name("tenant", &tenant.name))?;
        for NewTenant { id, name, fingerprint, access_key, salt } in tenants {
            if !self.keys.tenants().contains_key(&id) {
                self.free_name(&name);
            }
            if self.keys.tenant_names().contains_key(&name) || self.keys.tenants().contains_key(&id)
            {
                continue;
            }
            self.view.credential_key = self.view.credential_key.or(credential_key);
            self.audit(&order.actor, "create-tenant", About::Key(id, KeyVersion::FIRST), "");
            self.keys.insert_tenant(&mut self.view, id, name);
            self.add_version(order, id, FreshKey { version: KeyVersion::FIRST, fingerprint });
            let rights = Rights { write: true, release_locks: true, terms: None };
            let key = NewAccessKey { tenant: id, id: access_key, rights, salt };
            self.access.add_access_key(cx!(self), order, key)?;
        }
        Ok(())
    }

    pub fn tenant_named(&self, name: &str) -> ControlResult<TenantId> {
        self.keys.tenant_named(&self.view, name)
    }

    /// The tenant that `order` means by `name`, which for a repeat is the one that it meant at first.
    pub fn tenant_meant(&self, order: &Order, name: &str) -> ControlResult<TenantId> {
        self.orders.tenant_meant(&self.view, &self.keys, order, name)
    }
}
