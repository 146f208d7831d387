//! Logging the refusals that the leader gives before an order reaches the log.
//!
//! A copy of the order may still be on its way. It would be judged afresh, and could meet a tenant or a
//! node that has taken the name since.

use std::sync::Arc;

use keyfall_net::{Peer, Request};
use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::operator::*;

use super::service::Service;
use crate::state::Command;

pub(super) trait HasOrder {
    fn order(&self) -> &Order;
}

macro_rules! has_order {
    ($($request:ty),*) => {
        $(impl HasOrder for $request {
            fn order(&self) -> &Order {
                &self.order
            }
        })*
    };
}

has_order!(AddAccessKey, ChangeNode, DeleteTenant, DestroyKeys, PruneKeys, Reprotect);
has_order!(RevokeAccessKey, RevokeKeys, RotateKeys, ScheduleRotation, SteerSweep);
has_order!(ChangeTenants, OpenIncident, Rekey, RotateAccessKeys);

impl Service {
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
            let answer = handler(service.clone(), peer, request);
            async move {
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
