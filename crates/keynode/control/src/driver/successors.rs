//! Serving the rotation of access keys, and ending their overlaps.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keyfall_net::Peer;
use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::grant::Role;
use keyfall_proto::operator::{
    ListOverlaps, MAX_TENANTS_PER_CALL, Order, RotateAccessKeys, ShowSuccessors, Successor, Tenants,
};
use keyfall_types::{TenantId, Timestamp};
use tokio::time::{sleep, timeout};

use super::orders::{access_key_id, audit_entry, tenant_ids};
use super::service::Service;
use crate::allowance::Author;
use crate::report;
use crate::state::{Command, NewSuccessor, Rotation, State};

/// A tenant may have a hundred keys, and one command must hold the successors of all.
const TENANTS_PER_PART: usize = 200;
const CREDENTIAL_KEY_WAIT: Duration = Duration::from_secs(5);
const CHECK_EVERY: Duration = Duration::from_secs(1);

fn draw_successors(state: &State, tenants: &[TenantId]) -> BTreeMap<String, NewSuccessor> {
    let of_tenant = |&tenant: &TenantId| {
        let old = state.access.access_keys_to_replace(&state.view, &state.clock, tenant);
        old.into_iter().map(move |(old, _)| {
            let access_key = access_key_id(tenant, rand::random());
            (old, NewSuccessor { access_key, salt: rand::random() })
        })
    };
    tenants.iter().flat_map(of_tenant).collect()
}

impl Service {
    pub fn serve_successors(self: &Arc<Self>) {
        self.handle_order(Self::rotate_access_keys);
        self.handle(|service, _, ShowSuccessors { order, tenants }| async move {
            let tenants = tenant_ids(&service.read().await?, Some(&order), &tenants)?;
            service.show_successors(&order, &tenants).await
        });
        self.handle(|service, _, ListOverlaps(tenants)| async move {
            let state = service.read().await?;
            let (ids, now) = (tenant_ids(&state, None, &tenants)?, Timestamp::now());
            Ok(ids.into_iter().flat_map(|id| report::overlaps(&state, id, now)).collect())
        });
    }

    async fn rotate_access_keys(
        self: Arc<Self>,
        _: Peer,
        request: RotateAccessKeys,
    ) -> ControlResult<Vec<Successor>> {
        let RotateAccessKeys { order, tenants, overlap, is_for_tenant } = request;
        let (state, is_all) = (self.read().await?, tenants == Tenants::All);
        let ids = tenant_ids(&state, Some(&order), &tenants)?;
        let is_replaced = self.replica.wait_until(|state| !state.view.is_credential_key_leaked());
        _ = timeout(CREDENTIAL_KEY_WAIT, is_replaced).await;
        let parts = (0..).zip(state.keys.parts_of(&ids, TENANTS_PER_PART));
        let mut is_repeat = false;
        for (part, mut tenants) in parts.filter(|(_, tenants)| !tenants.is_empty()) {
            let (state, order) = (self.replica.state(), Order { part, ..order.clone() });
            tenants.retain(|id| !(is_all && state.view.tenants[id].is_emptied()));
            if state.orders.is_done(&order) {
                is_repeat = true;
                continue;
            }
            let successors = draw_successors(&state, &tenants);
            let rotation = Rotation { order, tenants, overlap, is_for_tenant, successors };
            self.commit(Command::RotateAccessKeys(rotation)).await?;
        }
        tokio::join!(self.fence(), self.await_audit());
        if is_repeat {
            return self.show_successors(&order, &ids).await;
        }
        let state = self.replica.state();
        Ok(ids.iter().flat_map(|id| report::successors(&state, *id)).collect())
    }

    async fn show_successors(
        &self,
        order: &Order,
        tenants: &[TenantId],
    ) -> ControlResult<Vec<Successor>> {
        let (state, grant) = (self.replica.state(), order.grant());
        let is_suspect =
            |entry: &String| state.view.thefts.values().any(|it| it.may_have_token(entry));
        if grant.role != Role::Admin && order.token_hash.as_ref().is_some_and(is_suspect) {
            let why = "a stolen key node may have been sent this token; ask an admin for a new one";
            return Err(ControlError::Forbidden(why.into()));
        }
        let (mut shown, mut entries) = (Vec::new(), Vec::new());
        for &id in tenants {
            let is_allowed = |it: &Successor| {
                grant.role == Role::Admin
                    || grant.tenant == Some(id)
                        && state.view.tenants[&id].successions[&it.replaces].is_for_tenant
            };
            let own = Vec::from_iter(report::successors(&state, id).filter(is_allowed));
            if !own.is_empty() {
                let keys = Vec::from_iter(own.iter().map(|it| &*it.access_key)).join(", ");
                entries.push(audit_entry(order.actor.clone(), "show-access-key", Some(id), keys));
            }
            shown.extend(own);
        }
        if grant.role != Role::Admin && !shown.is_empty() {
            self.admit_entry(Author::Token(order.actor.clone())).await?;
        }
        self.commit_all(entries).await?;
        Ok(shown)
    }

    /// A chore.
    pub async fn end_overlaps(&self) -> ControlResult<()> {
        sleep(CHECK_EVERY).await;
        let state = self.replica.state();
        let mut ended = state.access.ended_overlaps(&state.view, &state.clock, Timestamp::now());
        ended.truncate(MAX_TENANTS_PER_CALL);
        if ended.is_empty() { Ok(()) } else { self.commit(Command::EndOverlaps(ended)).await }
    }
}
