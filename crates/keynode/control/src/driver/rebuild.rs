//! The operator's order to rebuild ranges from their last replicas.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use keyfall_net::Peer;
use keyfall_proto::catalog::{ObjectName, Position, Span};
use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::operator::{
    Administer, Administration, ListReplicas, LostRange, Order, RebuildRanges,
};
use keyfall_types::NodeId;

use super::service::Service;
use crate::rebuilds::{self, Rebuild};
use crate::state::{Command, State};

const CALL_TIMEOUT: Duration = Duration::from_secs(5);

impl Service {
    pub async fn rebuild_ranges(
        self: Arc<Self>,
        _: Peer,
        RebuildRanges { order, dry_run }: RebuildRanges,
    ) -> ControlResult<Vec<LostRange>> {
        if dry_run {
            let (state, planned) = self.plan_chosen(&|_, _| true).await?;
            return Ok(planned.iter().map(|one| describe(&state, one)).collect());
        }
        self.rebuild(order, |_, _| true).await
    }

    /// Rebuilds those of the ranges without a majority that are `chosen`.
    pub(super) async fn rebuild(
        &self,
        mut order: Order,
        chosen: impl Fn(&State, &Rebuild) -> bool,
    ) -> ControlResult<Vec<LostRange>> {
        let (state, planned) = self.plan_chosen(&chosen).await?;
        let report: Vec<_> = planned.iter().map(|one| describe(&state, one)).collect();
        let possible = planned.iter().filter(|one| one.survivor.is_some());
        let nodes: BTreeSet<_> = possible.flat_map(|one| one.lost.iter().copied()).collect();
        if nodes.is_empty() {
            return Ok(report);
        }
        let detail = report.iter().map(LostRange::to_string).collect::<Vec<_>>().join("; ");
        let give_up = |order| {
            let (nodes, detail) = (nodes.iter().copied().collect(), detail.clone());
            let change = Administration::GiveUpDisks { nodes, detail };
            Command::Administer(Administer { order, change })
        };
        if state.orders.has_obeyed(&state.view, &give_up(order.clone())) {
            if nodes.iter().any(|id| state.members[id].former_disks.may_any_resume()) {
                return Err(ControlError::Invalid(
                    "that order was carried out before; look at the dry run, and give a new one"
                        .into(),
                ));
            }
            // It was cut short, and the rest gives up no further disk. A new id gets that audited too.
            order = Order { id: rand::random(), key: None, ..order };
        }
        self.commit(give_up(order)).await?;
        // An abandoned majority may only be cut off, so no gateway must still be asking it.
        self.fence().await;
        // A disk may have come back just before it was given up.
        if self.plan_chosen(&chosen).await?.1 != planned {
            return Err(ControlError::Invalid(
                "the nodes changed meanwhile; give the order again".into(),
            ));
        }
        for (node, order) in planned.into_iter().filter_map(|one| one.survivor) {
            let outcome = match self.net.call(node, order, CALL_TIMEOUT).await {
                Ok(outcome) => outcome.unwrap_or(Err("it is stopping".into())),
                Err(error) => Err(error.to_string()),
            };
            let name = &state.view.nodes[&node].name;
            outcome.map_err(|why| {
                ControlError::Invalid(format!("{name}: {why}; give the order again"))
            })?;
        }
        self.await_audit().await;
        Ok(report)
    }

    async fn plan_chosen(
        &self,
        chosen: &impl Fn(&State, &Rebuild) -> bool,
    ) -> ControlResult<(State, Vec<Rebuild>)> {
        let state = self.read().await?;
        let planned = self.plan_rebuilds(&state).await;
        let mut planned = planned.map_err(|node| ControlError::Invalid(unheard(&state, node)))?;
        planned.retain(|one| chosen(&state, one));
        Ok((state, planned))
    }

    /// Fails with a node whose answer is needed.
    pub(super) async fn plan_rebuilds(&self, state: &State) -> Result<Vec<Rebuild>, NodeId> {
        let ask = async |node: NodeId| {
            Some((node, self.net.call(node, ListReplicas, CALL_TIMEOUT).await.ok()??))
        };
        let nodes = state.view.gateways().map(|(id, _)| *id);
        let up =
            Vec::from_iter(nodes.filter(|id| state.view.is_up(*id) && !state.view.is_evicted(*id)));
        let replicas = join_all(up.into_iter().map(ask)).await.into_iter().flatten().collect();
        rebuilds::plan(state, &replicas)
    }
}

pub(super) fn unheard(state: &State, node: NodeId) -> String {
    let name = &state.view.nodes[&node].name;
    format!(
        "{name} does not answer, and may have the best replica; start it, on an empty disk if its own is gone"
    )
}

pub(super) fn describe(state: &State, rebuild: &Rebuild) -> LostRange {
    let name_at = |position: &Position| {
        let (ObjectName { tenant, bucket, key }, _) = ObjectName::from_row(&position.0)?;
        let name = state.view.tenants.get(&tenant).map_or(tenant.to_string(), |it| it.name.clone());
        Some(format!("{name}/{bucket}/{key}"))
    };
    let tenants = state
        .view
        .tenants
        .iter()
        .filter(|(id, _)| Span::of_tenant(**id).intersect(&rebuild.span).is_some());
    let node_name = |node: &NodeId| state.view.nodes[node].name.clone();
    LostRange {
        tenants: tenants.map(|(_, tenant)| tenant.name.clone()).collect(),
        from: name_at(&rebuild.span.start),
        to: rebuild.span.end.as_ref().and_then(name_at),
        rebuilt_from: rebuild.survivor.as_ref().map(|(node, _)| node_name(node)),
        undoes_merge: rebuild.undoes_merge,
        lost_disks: rebuild.lost.iter().map(node_name).collect(),
    }
}
