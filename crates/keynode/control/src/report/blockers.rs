//! Turning what a proof lacks into advice.

use std::time::Duration;

use keyfall_proto::control::{LackingChunk, NodeLoad};
use keyfall_proto::operator::{Blocker, quoted};
use keyfall_proto::view::{Code, NodeKind};
use keyfall_types::{NodeId, SurveyId, TenantId};

use super::Reporter;
use super::lacking::on_object_of;
use crate::planner::{self, Share};
use crate::state::{Gap, Without};

const MAX_BLOCKERS: usize = 200;
/// A sound voter has a new key, and has said so, well within this time.
const KEY_SPREADS_IN: Duration = Duration::from_secs(10);

/// Whether it only says that work is under way.
pub(super) fn passes_unaided(blocker: &Blocker) -> bool {
    matches!(
        &*blocker.kind,
        "key-not-spread"
            | "sweeping"
            | "surveying"
            | "copying"
            | "comparing"
            | "ranges-moving"
            | "erasing"
    )
}

/// Those that need the operator come before those that pass by themselves.
fn sorted(mut blockers: Vec<Blocker>) -> Vec<Blocker> {
    let order = |b: &Blocker| (passes_unaided(b), b.kind.clone(), b.node.clone(), b.object.clone());
    blockers.sort_by_cached_key(order);
    blockers.dedup();
    blockers.truncate(MAX_BLOCKERS);
    blockers
}

fn wait_for_incident(number: u64) -> Blocker {
    let advice = format!(
        "This routine job's old key counts as stolen. The job becomes a real one once the first step \
         of incident {number} is done. See `keyfall incident show {number}`."
    );
    Blocker::new("incident-open", advice)
}

impl Reporter {
    pub fn destruction_blockers(&self, tenant: TenantId) -> Vec<Blocker> {
        let (young, rest): (Vec<_>, Vec<_>) = (self.state.destruction_gaps(tenant).into_iter())
            .partition(|gap| self.is_new_key_on_its_way(*gap, tenant));
        // Every job begins with a key on its way, which is worth naming only if nothing else is left.
        let gaps = if rest.is_empty() { young } else { rest }.into_iter();
        let mut blockers: Vec<_> = gaps.flat_map(|gap| self.explain(gap, Some(tenant))).collect();
        if !blockers.is_empty() {
            blockers.extend(self.maybe_unread(tenant, &blockers));
            blockers.extend(self.lost_key(tenant).map(|advice| Blocker::new("key-lost", advice)));
        }
        // No key node is about to fetch a key that is lost.
        if !self.state.lost_keys_in_the_way(tenant).is_empty() {
            let is_up = |name: &String| {
                let mut voters = self.state.view.key_voters();
                voters.any(|id| self.name(id) == name && !self.seems_down(id))
            };
            blockers.retain(|it| it.kind != "key-not-spread" || !it.node.iter().any(is_up));
        }
        blockers.extend(self.certificate_waits(tenant));
        sorted(blockers)
    }

    fn is_new_key_on_its_way(&self, gap: Gap, tenant: TenantId) -> bool {
        let Gap::KeyNotHeld(voter) = gap else { return false };
        let age = self.now.since(self.state.keys.tenants()[&tenant].active().created_at);
        age < KEY_SPREADS_IN && !self.seems_down(voter) && self.trouble(voter).is_none()
    }

    /// The objects for which a node keeps its unread segments, but for those that are `named` already.
    fn maybe_unread(&self, tenant: TenantId, named: &[Blocker]) -> Vec<Blocker> {
        let early = self.state.jobs.get(&tenant).and_then(|job| job.early_survey);
        let survey = early.and_then(|(id, _)| self.state.surveys.get(&id));
        let chunks = survey.into_iter().flat_map(|survey| survey.lacking());
        let advice = "Part of this object is not yet rewritten on two nodes, and may be only in a \
                      segment that a node cannot read. Mend any node that is in trouble, and start \
                      any that is down (see `keyfall node list`).";
        let all = chunks.map(|chunk| on_object_of(chunk, Blocker::new("too-few-copies", advice)));
        all.filter(|new| named.iter().all(|old| old.object != new.object)).collect()
    }

    /// What would hold up a job that started now.
    pub(super) fn foreseen_blockers(&self, tenant: TenantId, has_data: bool) -> Vec<Blocker> {
        let down = self.state.view.storage_members().filter(|(id, _)| self.seems_down(*id));
        let mut blockers: Vec<_> = down.map(|(id, _)| self.node_down(id)).collect();
        blockers.extend(self.state.view.storage_members().filter_map(|(id, _)| self.trouble(id)));
        blockers.extend(self.paused(tenant));
        if has_data && self.state.backups.would_await_operator(&self.state.view, false) {
            let advice = "No voter keeps a backup current, so the sweep would wait until one has the new \
                          key. Run `keyfall backup create` after the revocation, or give \
                          `--without-backup`.";
            blockers.push(Blocker::new(Blocker::BACKUP_NEEDED, advice));
        }
        blockers.extend(self.lost_key(tenant).map(|advice| Blocker::new("key-lost", advice)));
        sorted(blockers)
    }

    pub fn departure_blockers(&self, node: NodeId) -> Vec<Blocker> {
        if self.state.members[&node].departure.is_none() {
            return self.explain_gaps(&self.state.departure_gaps(node));
        }
        let mut blockers = self.explain_gaps(&self.state.gaps(Without::Disk(node)));
        blockers.splice(..0, self.names_withheld(node));
        if self.state.is_safe(Without::Disk(node))
            && !self.state.members.has_emptied_disk(&self.state.view, &self.state.recovery, node)
        {
            let advice = "It is handing over its last copies, and erasing its files.";
            let failure = self.trouble(node).or_else(|| self.hand_over_failure(node));
            blockers.push(failure.unwrap_or_else(|| self.on_node(node, "erasing", advice)));
        }
        blockers
    }

    pub(super) fn explain_gaps(&self, gaps: &[Gap]) -> Vec<Blocker> {
        sorted(gaps.iter().flat_map(|gap| self.explain(*gap, None)).collect())
    }

    pub(super) fn on_node(&self, node: NodeId, kind: &str, advice: impl Into<String>) -> Blocker {
        Blocker::new(kind, advice).on(self.name(node))
    }

    fn explain(&self, gap: Gap, tenant: Option<TenantId>) -> Vec<Blocker> {
        let (node, kind, advice) = match gap {
            Gap::DiskUnreported(node) => {
                return tenant.map(|tenant| self.unreported(node, tenant)).unwrap_or_default();
            }
            Gap::Unverified(survey) | Gap::InDoubt(_, survey) => return self.unverified(survey),
            Gap::StolenInIncident(number) => return vec![wait_for_incident(number)],
            Gap::GroupsToMove(node) => return self.group_waits(node),
            Gap::RangesToMove(node) => return self.range_waits(node),
            Gap::Down(node) => return vec![self.node_down(node)],
            Gap::Unfit(node) => {
                let trouble = self.trouble(node).filter(|_| self.state.view.is_up(node));
                return vec![trouble.unwrap_or_else(|| self.node_down(node))];
            }
            Gap::KeyNotHeld(node)
            | Gap::AuditBehind(node)
            | Gap::CopiesMissing(node)
            | Gap::LogToFetch(node)
                if self.trouble(node).is_some() =>
            {
                return self.trouble(node).into_iter().collect();
            }
            Gap::LogToFetch(node) => {
                let advice = "It is fetching its files of the access log. If that lasts, see that it \
                              has space, and reaches every storage node.";
                (node, "copying", advice)
            }
            Gap::LogToHandOver(node) if !self.state.view.is_up(node) => {
                let advice = "It may have the last copies of some of the access log. Start it. \
                              `keyfall node evict` goes on without them, and so does the cluster \
                              after `evict_after`.";
                (node, "node-down", advice)
            }
            Gap::LogToHandOver(node) if self.state.view.condition(node).draining => {
                let advice = "It is copying its files of the access log to their new holders. If \
                              that lasts, mend the storage nodes that are down, sick or full. \
                              `keyfall node evict` goes on without those copies.";
                (node, "copying", advice)
            }
            Gap::LogToHandOver(node) => {
                (node, "copying", "It is copying its files of the access log to their new holders.")
            }
            Gap::CannotVote(node) => {
                let advice = "It cannot vote until it has caught up with the other voters. Start \
                              any node that is down.";
                (node, "catching-up", advice)
            }
            Gap::AuditBehind(node) => {
                let advice = "This key node is copying the audit from the other voters. If that \
                              lasts, a copy is damaged: run `keyfall audit verify`.";
                (node, "audit-behind", advice)
            }
            Gap::CopiesMissing(node) => {
                let advice = "It is comparing its copies with its peers', and fetching what it \
                              lacks. After a restart it needs all of them, so start any storage \
                              node that is down.";
                (node, "comparing", advice)
            }
            Gap::TooFewZones(node) => {
                let advice = "Without this node, one zone would hold more of the same data, or \
                              the zones would be too small for ranges of five voters. First \
                              add a node in its zone or a new one: `keyfall node add`. To accept \
                              that, stop the node and then evict it.";
                (node, "too-few-zones", advice)
            }
            Gap::KeyNotHeld(node) if self.seems_down(node) => (
                node,
                "key-not-spread",
                "This key node is silent and lacks the newest key. Start it.",
            ),
            Gap::KeyNotHeld(node) => {
                let advice = "This key node is fetching keys. If that lasts, see `keyfall status` and its log.";
                (node, "key-not-spread", advice)
            }
            Gap::TooFewNodes(node) if self.state.view.nodes[&node].kind == NodeKind::Storage => {
                let advice = if self.state.view.most_seats() > Code::Copies.seats() {
                    "Six storage nodes must remain, since the cluster has used an erasure code. \
                     First add one: `keyfall node add`."
                } else {
                    "Three storage nodes must remain. First add one: `keyfall node add`."
                };
                (node, "too-few-nodes", advice)
            }
            Gap::TooFewNodes(node) => {
                let advice = "Two voting key nodes must remain. First add one: `keyfall node add`.";
                (node, "too-few-nodes", advice)
            }
            Gap::NeededAsSource(node) => {
                let advice = "Some chunks may be only on this node and the one that is leaving. \
                              Start either, and let any refill finish (see `keyfall node list`). \
                              After `evict_after` the cluster rebuilds from the last copy. To begin \
                              now, name the nodes that are gone for good to `keyfall node abandon`.";
                (node, "data-at-risk", advice)
            }
        };
        vec![self.on_node(node, kind, advice)]
    }

    pub(super) fn node_down(&self, node: NodeId) -> Blocker {
        if let Some(wait) = self.folder_wait(node) {
            return wait;
        }
        let subject = self.name_of_what_is_down(node);
        let advice = if self.state.members[&node].departure.is_some() {
            "The node is down, and its data is being rebuilt elsewhere. Tenants with jobs go first, and a \
             job goes on once its own share is copied. If that waits, `keyfall status` says for what."
                .into()
        } else if self.state.view.is_up(node) {
            "The node has missed its last renewals. If it has stopped, start it.".into()
        } else {
            let first = if self.is_down_alone(node) { "Mend the disk" } else { "Start the node" };
            format!("{first}. If it is gone for good, {}.", self.way_without_dead(node))
        };
        Blocker::new("node-down", advice).on(subject)
    }

    fn paused(&self, tenant: TenantId) -> Option<Blocker> {
        let tenant = &self.state.view.tenants[&tenant];
        let advice =
            format!("The sweep is paused. Run `keyfall sweep resume {}`.", quoted(&tenant.name));
        tenant.steering.paused.then(|| Blocker::new("paused", advice))
    }

    pub(super) fn share_without_space(&self, node: NodeId, tenant: TenantId) -> Option<Blocker> {
        let state = &self.state;
        let waits = state.jobs.may_be_excused(&state.view, &state.recovery, &state.members, node)
            && !state.view.is_abandoned(node)
            && planner::share_of(state, &self.loads, tenant, node) == Share::DoesNotFit;
        let subject = self.name_of_what_is_down(node);
        let is_needed = || !planner::is_safe_without_space(state, &self.loads, tenant, node);
        let way_out = match waits && is_needed() {
            // Control does not know in which groups the tenant has chunks.
            true => {
                "One of its groups now has too few other members for a chunk to be safe. If the \
                     tenant has a chunk there, the job cannot end while that is so."
                    .into()
            }
            false => format!(
                "To end the job while its chunks lack those copies, run `keyfall node abandon {}`. \
                 The certificate then says so.",
                quoted(subject)
            ),
        };
        let advice = format!(
            "The node is down, and no other has space for its copies of this tenant. Delete objects, \
             or add a node: `keyfall node add`. {way_out}"
        );
        waits.then(|| Blocker::new("no-space-for-share", advice).on(subject))
    }

    fn unreported(&self, node: NodeId, tenant: TenantId) -> Vec<Blocker> {
        if self.seems_down(node) {
            return Vec::from_iter(
                self.share_without_space(node, tenant).or_else(|| Some(self.node_down(node))),
            );
        }
        if self.state.view.condition(node).barred {
            // It gets no keys, so the job waits for its eviction.
            let blockers = self.departure_blockers(node);
            if !blockers.is_empty() {
                return blockers;
            }
        }
        // A node that has nothing to rewrite shows no progress, and waits for no backup.
        let is_held = self.state.view.tenants[&tenant].is_held_for_backup()
            && self.progress(node, tenant).is_some();
        let wait = self.paused(tenant).or_else(|| is_held.then(|| self.backup_wait(tenant)));
        let progress = self.progress(node, tenant).cloned().unwrap_or_default();
        let stuck =
            progress.stuck.into_iter().map(|chunk| LackingChunk { good_copies: 0, ..chunk });
        let mut blockers: Vec<_> = stuck.map(|chunk| self.lacking(&chunk, None)).collect();
        let awaited = progress.awaited.filter(|id| self.state.members.contains_key(id));
        blockers.extend(awaited.map(|member| {
            let advice = format!(
                "{} has a damaged copy, and waits for this node to replace it or show that it is lost. \
                 Start it, or check its links. If it is gone for good, {}.",
                self.name(node),
                self.way_without_dead(member)
            );
            self.on_node(member, "member-awaited", advice)
        }));
        let of_sweep = progress.trouble.map(|trouble| {
            let trouble = self.quote_node(&trouble, "An operator of the cluster can see the error");
            if progress.lacks_keys {
                let advice = format!(
                    "Its sweep gets no keys: {trouble}. See `keyfall status` for the key nodes' \
                     problems. If they have none, check this node's `custodian.pem` and its links."
                );
                return self.on_node(node, "no-keys", advice);
            }
            let advice = format!("{trouble}. Mend that, or {}.", self.way_without(node));
            self.on_node(node, "node-trouble", advice)
        });
        blockers.push(match (self.trouble(node).or(of_sweep), wait) {
            (Some(trouble), _) => trouble,
            // The node is not at fault, so it is not named.
            (None, Some(wait)) => wait,
            (None, None) => {
                let name = quoted(&self.state.view.tenants[&tenant].name);
                let advice =
                    format!("The sweep is running. Follow it with `keyfall status {name}`.");
                self.on_node(node, "sweeping", advice)
            }
        });
        blockers
    }

    fn unverified(&self, survey: SurveyId) -> Vec<Blocker> {
        let has_strays = |(id, load): &(&NodeId, &std::sync::Arc<NodeLoad>)| {
            self.state.recovery.was_restored()
                && self.state.view.is_up(**id)
                && load.stray_group.is_some()
        };
        let handing_over = self.loads.iter().find(has_strays).map(|(id, _)| self.name(*id));
        let explain = |chunk: &LackingChunk| {
            if self.may_show(chunk.object.tenant) {
                return self.lacking(chunk, handing_over);
            }
            let advice = "The job waits for an eviction, and that for data which is not this tenant's. \
                          Delete nothing, and ask an operator of the cluster.";
            Blocker::new("too-few-copies", advice)
        };
        let mut found = Vec::from_iter(self.state.surveys[&survey].lacking().map(explain));
        found.extend(self.survey_waits(survey));
        let advice = "The catalog is confirming every chunk. If that lasts, start any node that \
                      is down (see `keyfall node list`).";
        if found.is_empty() { vec![Blocker::new("surveying", advice)] } else { found }
    }
}
