//! What every machine may use while a command runs.

use keyfall_proto::audit::OperatorAction;
use keyfall_proto::lease::ClusterId;
use keyfall_proto::view::{ClusterView, Condition};
use keyfall_types::{FormatVersion, NodeId};

use super::audit::About;
use super::{AuditQueue, Clock};

pub(super) struct Context<'a> {
    pub view: &'a mut ClusterView,
    pub clock: &'a Clock,
    pub cluster: Option<ClusterId>,
    pub audit: &'a mut AuditQueue,
}

/// Borrows only the context's fields of a `State`, so that its machines can be borrowed too.
macro_rules! cx {
    ($state:ident) => {
        &mut $crate::state::context::Context {
            view: &mut $state.view,
            clock: &$state.clock,
            cluster: $state.cluster,
            audit: &mut $state.audit,
        }
    };
}
pub(super) use cx;

impl Context<'_> {
    pub(super) fn audit(
        &mut self,
        actor: &str,
        action: &str,
        about: About,
        detail: impl Into<String>,
    ) {
        let (tenant, version) = match about {
            About::Cluster => (None, None),
            About::Tenant(tenant) => (Some(tenant), None),
            About::Key(tenant, version) => (Some(tenant), Some(version)),
        };
        let (actor, action, detail) = (actor.into(), action.into(), detail.into());
        let time = self.clock.now();
        self.audit.push(OperatorAction { time, actor, action, tenant, version, detail });
    }
}

impl Context<'_> {
    pub(super) fn change_condition(&mut self, id: NodeId, change: impl FnOnce(&mut Condition)) {
        let mut condition = self.view.condition(id).clone();
        change(&mut condition);
        if condition == *self.view.condition(id) || self.view.format < FormatVersion::V2 {
            return;
        }
        if condition == Condition::default() {
            self.view.conditions.remove(&id);
        } else {
            self.view.conditions.insert(id, condition);
        }
    }
}
