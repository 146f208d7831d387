//! Deleting a tenant: the order, and the leader's chore that has its objects deleted.

use std::sync::Arc;
use std::time::Duration;

use keyfall_net::Peer;
use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::operator::{Blocker, DeleteTenant, Emptiness, EmptyTenant, IsBeingEmptied};
use keyfall_proto::view::Deletion;
use keyfall_types::TenantId;
use rand::seq::IteratorRandom;

use super::orders::audit_entry;
use super::questions::COUNT_WAIT;
use super::service::Service;
use crate::state::{Command, DeletionStep, State};

const EMPTY_TIMEOUT: Duration = Duration::from_secs(30);

fn being_emptied(state: &State) -> impl Iterator<Item = TenantId> {
    let tenants = state.view.tenants.iter();
    tenants.filter(|(_, tenant)| tenant.deletion == Some(Deletion::Emptying)).map(|(id, _)| *id)
}

impl Service {
    pub async fn delete_tenant(
        self: Arc<Self>,
        _: Peer,
        request: DeleteTenant,
    ) -> ControlResult<()> {
        let state = self.read().await?;
        let tenant = state.tenant_meant(&request.order, &request.tenant)?;
        if state.view.tenants[&tenant].deletion.is_none() {
            let (data, counted_all) = self.count(tenant, COUNT_WAIT).await?;
            let refuse = async |kind, why: &str, advice| {
                let actor = request.order.actor.clone();
                let entry = audit_entry(actor, "delete-tenant-refused", Some(tenant), why.into());
                self.commit(entry).await?;
                self.await_audit().await;
                Err(ControlError::Blocked(vec![Blocker::new(kind, advice)]))
            };
            if data.held_versions > 0 {
                let advice =
                    "Lift the holds and wait for the retention to end, or delete such versions";
                let advice = format!(
                    "{} object version(s) are held or retained. {advice}.",
                    data.held_versions
                );
                return refuse("held", "a version is locked", advice).await;
            } else if !counted_all {
                let advice = "Part of the catalog did not say whether anything is held. See `keyfall status`.";
                return refuse("surveying", "the count is incomplete", advice.into()).await;
            }
        }
        // Also if it changes nothing, so that a repeat of this order means the same tenant.
        self.commit(Command::DeleteTenant(DeletionStep::Begin(request.order, tenant))).await?;
        self.fence().await;
        Ok(())
    }

    pub async fn is_being_emptied(
        self: Arc<Self>,
        _: Peer,
        IsBeingEmptied(tenant): IsBeingEmptied,
    ) -> ControlResult<bool> {
        let state = self.read().await?;
        Ok(being_emptied(&state).any(|id| id == tenant)
            && state.keys.uncleared_deletion(tenant).is_none())
    }

    /// Tenants take turns at random, so that one that cannot go on holds up no other.
    pub async fn empty_tenants(&self) -> ControlResult<()> {
        let mut seen = Default::default();
        // Most commands change no tenant, and then need no walk over all of them.
        self.replica
            .wait_until(|state| {
                !std::mem::replace(&mut seen, state.view.tenants.clone())
                    .ptr_eq(&state.view.tenants)
                    && being_emptied(state).next().is_some()
            })
            .await;
        let state = self.replica.state();
        let Some(tenant) = being_emptied(&state).choose(&mut rand::rng()) else { return Ok(()) };
        let gateways = state.view.gateways().map(|(id, _)| *id);
        let fit = gateways.filter(|id| state.view.is_fit(*id) && !state.view.is_denied_keys(*id));
        let unavailable =
            |why| ControlError::Unavailable(format!("cannot empty tenant {tenant}: {why}"));
        let node = fit
            .choose(&mut rand::rng())
            .ok_or_else(|| unavailable("no storage node is up".into()))?;
        // No gateway may still take the tenant's access keys when its buckets are found to be gone.
        self.fence().await;
        // A client may have set a lock between the order's count and that fence.
        if let Some(order) = state.keys.uncleared_deletion(tenant) {
            let step = match self.count(tenant, COUNT_WAIT).await? {
                (data, _) if data.held_versions > 0 => DeletionStep::Cancel(tenant),
                (_, true) => DeletionStep::Cleared((tenant, order)),
                (_, false) => {
                    return Err(unavailable("part of the catalog was not counted".into()));
                }
            };
            return self.commit(Command::DeleteTenant(step)).await;
        }
        let reply = self.net.call(node, EmptyTenant(tenant), EMPTY_TIMEOUT).await;
        match reply.map_err(|error| error.to_string()).flatten().map_err(unavailable)? {
            Emptiness::MoreToDo => Ok(()),
            Emptiness::Locked => {
                self.commit(Command::DeleteTenant(DeletionStep::Cancel(tenant))).await
            }
            Emptiness::NoBucketLeft => {
                // An order for all tenants that has prepared a key for this one would be refused whole.
                let _turn = self.making_keys.lock().await;
                self.commit(Command::DeleteTenant(DeletionStep::Emptied(tenant))).await
            }
        }
    }
}
