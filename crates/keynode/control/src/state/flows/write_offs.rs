//! Writing off lost chunks: when that is allowed, and when it ends.

use std::collections::BTreeMap;

use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::operator::Blocker;
use keyfall_proto::view::Act;
use keyfall_proto::write_off::{FruitlessSearch, WrittenOff};
use keyfall_types::{ChunkId, FormatVersion, NodeId, TenantId};

use crate::state::audit::About;
use crate::state::{CLUSTER_ACTOR, Stage, State, invalid};

/// Written-off chunks are bounded, since they may stay in the view for good. Each takes 16 bytes
/// there.
const MOST_CHUNKS_PER_TENANT: usize = 10_000;
const CHUNKS_PER_AUDIT_ENTRY: usize = 64;

fn describe<'a>(chunks: impl IntoIterator<Item = &'a ChunkId>) -> String {
    format!("chunks {}", Vec::from_iter(chunks.into_iter().map(ToString::to_string)).join(", "))
}

impl State {
    /// Refuses a write-off for the reasons that do not depend on what the disks have found.
    pub fn check_write_off(&self, tenant: TenantId) -> ControlResult<()> {
        self.check_current()?;
        let blocker = if self.format() < FormatVersion::V5 {
            Blocker::new(
                "upgrading",
                "Some nodes run a release without write-offs. Upgrade them first.",
            )
        } else if self.recovery.has_unverified_live_key(&self.view, tenant) {
            let advice = "Control was restored and may have a wrong key, so a sound copy can seem \
                          damaged. Follow the advice of `keyfall status` first.";
            Blocker::new("key-in-doubt", advice)
        } else {
            return Ok(());
        };
        Err(ControlError::Blocked(vec![blocker]))
    }

    pub(super) fn write_off(&mut self, actor: &str, search: FruitlessSearch) -> ControlResult<()> {
        let FruitlessSearch { tenant, mut chunks, mut disks } = search;
        let Some(earlier) = self.view.tenants.get(&tenant).map(|it| &it.written_off) else {
            return invalid("there is no such tenant");
        };
        self.check_write_off(tenant)?;
        if self
            .members
            .nodes_to_search(&self.view)
            .any(|(id, node)| disks.get(&id) != Some(&node.incarnation))
        {
            let advice =
                "A node has joined, returned or changed its disk since the search. Try again.";
            return Err(ControlError::Blocked(vec![Blocker::new("disk-unsearched", advice)]));
        }
        chunks.retain(|chunk| earlier.iter().all(|order| !order.chunks.contains(chunk)));
        if chunks.is_empty() {
            return Ok(());
        }
        let count = earlier.iter().map(|order| order.chunks.len()).sum::<usize>() + chunks.len();
        if count > MOST_CHUNKS_PER_TENANT {
            return invalid(format!(
                "at most {MOST_CHUNKS_PER_TENANT} chunks of a tenant can be written off"
            ));
        }
        let unsearched = self.members.unsearched_disks(&self.view);
        let names = Vec::from_iter(
            self.members.describe_unsearched(&self.view, &unsearched).into_iter().map(|it| it.node),
        );
        let names = if names.is_empty() { "none".into() } else { names.join(", ") };
        let detail = format!("{}; disks outstanding: {names}", describe(&chunks));
        self.audit(actor, "write-off", About::Tenant(tenant), detail);
        // The job's survey may have found a chunk before it was lost, and would end its write-off.
        if self.format() >= FormatVersion::V6
            && let Some(Stage::Verifying(survey)) = self.jobs.get(&tenant).map(|job| job.stage)
            && !chunks.is_subset(&self.surveys[&survey].lacking().map(|it| it.chunk).collect())
        {
            self.jobs.void_catalog_proof(&mut self.view, &mut self.surveys, tenant);
            self.advance_jobs([tenant]);
        }
        let ordered = Act { actor: actor.into(), time: self.clock.now(), ..Act::default() };
        let is_listed = |id: &NodeId| unsearched.iter().any(|(listed, _)| listed == id);
        disks.retain(|id, _| self.format() >= FormatVersion::V8 && is_listed(id));
        let order = WrittenOff { chunks, ordered, unsearched, searched: disks };
        self.view.tenant_mut(tenant).written_off.push(order);
        Ok(())
    }

    pub(super) fn chunks_found(&mut self, mut found: BTreeMap<ChunkId, NodeId>) {
        // A node that was evicted since guards its copy only while the write-off lasts.
        found.retain(|_, holder| !self.view.is_evicted(*holder));
        for (&id, tenant) in &self.view.tenants.clone() {
            if !found.keys().any(|chunk| tenant.is_written_off(*chunk)) {
                continue;
            }
            self.end_write_offs(id, |chunk| found.contains_key(chunk));
            // A survey that has passed over such a chunk must now find it on two members.
            if self.jobs.contains_key(&id) {
                self.jobs.void_catalog_proof(&mut self.view, &mut self.surveys, id);
            }
            self.void_departure_surveys();
            self.advance_jobs([id]);
        }
    }

    pub(super) fn end_write_offs(&mut self, tenant: TenantId, ends: impl Fn(&ChunkId) -> bool) {
        let orders = self.view.tenants[&tenant].written_off.iter();
        let ended = Vec::from_iter(orders.flat_map(|order| &order.chunks).copied().filter(&ends));
        if ended.is_empty() {
            return;
        }
        self.view.tenant_mut(tenant).written_off.retain_mut(|order| {
            order.chunks.retain(|chunk| !ends(chunk));
            !order.chunks.is_empty()
        });
        for chunks in ended.chunks(CHUNKS_PER_AUDIT_ENTRY) {
            self.audit(CLUSTER_ACTOR, "write-off-ended", About::Tenant(tenant), describe(chunks));
        }
    }
}
