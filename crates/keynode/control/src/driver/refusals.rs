//! Logging the refusals that the leader gives before an order reaches the log.
//!
//! A copy of the order may still be on its way. It would be judged afresh, and could meet a tenant or a
//! node that has taken the name since.

use std::sync::Arc;

use keyfall_net::{Peer, Request};
use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::grant::Role;
use keyfall_proto::operator::*;
use keyfall_types::TenantId;

use super::orders::{audit_entry, tenant_ids};
use super::service::Service;
use crate::allowance::Author;
use crate::state::{Command, KeyOrder, State};

pub(super) trait HasOrder {
    fn order(&self) -> &Order;

    /// Such an order is never refused for its token's allowance.
    fn withdraws_something(&self, _: &State) -> bool {
        false
    }
}

fn any_meant(
    state: &State,
    order: &Order,
    tenants: &Tenants,
    test: impl Fn(TenantId) -> bool,
) -> bool {
    tenant_ids(state, Some(order), tenants).is_ok_and(|ids| ids.into_iter().any(test))
}

fn revokes(state: &State, order: &Order, tenants: &Tenants, change: KeyOrder) -> bool {
    any_meant(state, order, tenants, |id| {
        let needed = state.keys.version_to_prepare(&state.view, &state.clock, order, &change, id);
        // A repeat must hear that its first copy has revoked.
        matches!(needed, Ok(Some(_))) || state.keys.tenants()[&id].lately_made_by(order).is_some()
    })
}

macro_rules! has_order {
    ($($request:ty $(: $withdraws:expr)?),*) => {
        $(impl HasOrder for $request {
            fn order(&self) -> &Order {
                &self.order
            }

            $(fn withdraws_something(&self, state: &State) -> bool {
                let withdraws: fn(&Self, &State) -> bool = $withdraws;
                withdraws(self, state)
            })?
        })*
    };
}

has_order!(AddAccessKey, ChangeNode, DeleteTenant, DestroyKeys, PruneKeys, RotateKeys);
has_order!(OpenIncident, Rekey, RotateAccessKeys, ScheduleRotation, SteerSweep);
has_order!(RevokeAccessKey: |it, state| {
    let view = &state.view;
    let owner = view.access_keys.get(&it.access_key).map(|key| key.tenant);
    let owner = owner.or(view.restoration.lost_access_keys.get(&it.access_key).copied());
    owner.is_some() && owner == state.tenant_meant(&it.order, &it.tenant).ok()
});
has_order!(RevokeKeys: |it, state| {
    revokes(state, &it.order, &it.tenants, KeyOrder::Revoke(it.versions.clone()))
});
has_order!(Reprotect: |it, state| {
    let has_no_job = |id| !state.jobs.contains_key(&id);
    (it.again || any_meant(state, &it.order, &it.tenants, has_no_job))
        && revokes(state, &it.order, &it.tenants, KeyOrder::Reprotect { again: true })
});
has_order!(ChangeTenants: |it, state| {
    let is_open = |id| !state.view.tenants[&id].is_suspended;
    it.change == TenantChange::Suspend && any_meant(state, &it.order, &it.tenants, is_open)
});

impl Service {
    pub async fn record_refusal(
        self: Arc<Self>,
        _: Peer,
        refusal: RecordRefusal,
    ) -> ControlResult<()> {
        let RecordRefusal { actor, tenant, detail } = refusal;
        self.admit_entry(Author::Token(actor.clone())).await?;
        self.commit(audit_entry(actor, "order-refused", tenant, detail)).await
    }

    /// As [`Self::handle`], for an order that names a tenant or a node.
    pub fn handle_order<R, T, Fut>(
        self: &Arc<Self>,
        handler: impl Fn(Arc<Self>, Peer, R) -> Fut + Send + Sync + 'static,
    ) where
        R: Request<Reply = ControlResult<T>> + HasOrder,
        T: Send + 'static,
        Fut: Future<Output = ControlResult<T>> + Send + 'static,
    {
        self.handle(move |service, peer, request: R| {
            let order = request.order().clone();
            let may_wait = order.grant().role != Role::Admin
                && !request.withdraws_something(&service.replica.state());
            let answer = handler(service.clone(), peer, request);
            async move {
                // Even an order that changes nothing takes a place among the orders that are kept.
                if may_wait {
                    service.admit_entry(Author::Token(order.actor.clone())).await?;
                }
                let answer = answer.await;
                if let Err(ControlError::NotFound(why)) = &answer
                    && service
                        .replica
                        .with(|state| state.orders.would_log_refusal_of(&state.view, &order))
                {
                    service.commit(Command::refusal(&order, why)).await?;
                }
                answer
            }
        });
    }
}
