//! Opening an incident, and doing those of its steps that need no operator.

use std::sync::Arc;
use std::time::Duration;

use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::operator::{
    Administer, Administration, ChangeNode, Incident, ListIncidents, NodeChange, OpenIncident,
    Order,
};
use keyfall_proto::view::{Theft, TheftStep};
use tokio::time::sleep;

use super::service::Service;
use crate::state::{CLUSTER_ACTOR, Command, KeyOrder};

const TICK: Duration = Duration::from_millis(500);
/// Each refusal of an eviction is audited.
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_secs(10);

/// The cluster's own, since the token that opened the incident may be removed in its course.
fn order_for(number: u64, theft: &Theft) -> Order {
    let cause = theft.cause();
    let given = cause.reason.as_ref().map(|reason| format!(": {reason}")).unwrap_or_default();
    let reason = Some(format!("incident {number}, opened by {}{given}", theft.opened().actor));
    Order { incident: Some(Arc::new(Incident { reason, ..cause })), ..Order::by(CLUSTER_ACTOR) }
}

impl Service {
    pub fn serve_incidents(self: &Arc<Self>) {
        self.handle(|service, _, ListIncidents| async move {
            service.read().await.map(|_| service.reporter().incidents())
        });
        self.handle_order(|service, _, OpenIncident { order, kind, name }| async move {
            let stolen = service.read().await?.stolen_named(kind, &name)?;
            let change = Administration::OpenIncident(stolen.clone());
            service.commit(Command::Administer(Administer { order, change })).await?;
            service.await_audit().await;
            let reporter = service.reporter();
            let found = reporter.state.view.thefts.iter().rfind(|(_, it)| *it.stolen() == stolen);
            let gone = || ControlError::Invalid("that incident was closed long ago".into());
            found.map(|(number, theft)| reporter.incident(*number, theft)).ok_or_else(gone)
        });
    }

    /// A chore.
    pub async fn advance_incidents(&self) -> ControlResult<()> {
        self.replica.wait_until(|state| state.view.watched_thefts().next().is_some()).await;
        let reporter = self.reporter();
        for (number, theft) in reporter.state.view.open_thefts() {
            for step in theft.open_steps().filter(|step| reporter.is_step_done(theft, *step)) {
                // The step has ended only once no node acts on an earlier view.
                self.fence().await;
                self.commit(Command::FinishStep((number, step))).await?;
            }
        }
        for (number, _) in reporter.state.view.watched_thefts() {
            let state = self.replica.state();
            let Some(theft) = state.view.thefts.get(&number) else { continue };
            let (tenants, change) = (
                state.keys.tenants_to_reprotect(&state.view, theft),
                KeyOrder::Reprotect { again: true },
            );
            self.commit_key_change(&order_for(number, theft), &tenants, &change).await?;
        }
        sleep(TICK).await;
        Ok(())
    }

    /// A chore of its own, since the checks before an eviction may take minutes.
    pub async fn evict_stolen_nodes(&self) -> ControlResult<()> {
        let is_due = |theft: &Theft| theft.awaits(TheftStep::ShutOut);
        self.replica.wait_until(|state| state.view.open_thefts().any(|(_, it)| is_due(it))).await;
        let (reporter, mut pause) = (self.reporter(), TICK);
        for (_, theft) in reporter.state.view.open_thefts().filter(|(_, it)| is_due(it)) {
            if reporter.is_step_done(theft, TheftStep::ShutOut) || reporter.needs_stolen_node(theft)
            {
                continue;
            }
            let node = reporter.state.view.name_of_stolen(theft.stolen()).into();
            let evict =
                ChangeNode { order: Order::by(CLUSTER_ACTOR), node, change: NodeChange::Evict };
            if let Err(error) = Box::pin(self.change_node(evict)).await {
                tracing::warn!(%error, "cannot evict a stolen node yet");
                pause = PAUSE_AFTER_REFUSAL;
            }
        }
        sleep(pause).await;
        Ok(())
    }
}
