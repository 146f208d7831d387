//! Granting leases, noticing their end, and waiting until a fence holds.

use std::sync::Arc;
use std::time::Duration;

use keyfall_net::{Peer, Role};
use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::lease::{
    Acknowledge, Grant, ListVoters, Register, Registered, RelayRenewal, Renew, RenewDisks,
    RenewFor, Renewal, StopCleanly, WatchView, WhichProcess,
};
use keyfall_proto::view::{ClusterView, NodeKind, ViewUpdate};
use keyfall_types::{NodeId, Revision, Start, Timestamp, encoded_bytes};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::clocks::Clocks;
use super::large_updates::LargeUpdates;
use super::relay::RELAY_TIMEOUT;
use super::replica::Renewals;
use super::service::Service;
use crate::state::{Command, Outcome, State};

pub(super) const QUEUED_RENEWALS: usize = 8192;
/// With the largest renewal on top, a batch stays under Raft's limit for a command.
const BYTES_PER_BATCH: usize = 256 << 10;
const LONGEST_POLL: Duration = Duration::from_secs(30);
const PROBE_TIMEOUT: Duration = Duration::from_millis(300);
const EXPIRY_WAIT: Duration = Duration::from_millis(200);
const EXPIRY_CHECKS_PER_LEASE: u32 = 20;

pub(super) type QueuedRenewal = ((NodeId, Renewal), oneshot::Sender<ControlResult<Grant>>);

fn lease_end(state: &State, renewals: &Renewals, node: NodeId) -> Instant {
    renewals.last(node) + state.view.longest_lease()
}

/// A former key node may have kept the credential key, and the view has what else goes into
/// the secrets of later access keys. So it hears nothing more. A node that has never joined may be
/// anyone with an expired token.
pub(super) fn may_see_view(state: &State, node: NodeId) -> bool {
    state.view.nodes.contains_key(&node)
        && !state.view.is_former_key_node(node)
        && !state.view.is_locked_out(node)
        && !state.has_outlived_its_control(node)
}

fn why_locked_out(view: &ClusterView, node: NodeId) -> Option<&'static str> {
    view.is_locked_out(node).then_some(if view.condition(node).is_withdrawn {
        "this node's join tokens are withdrawn; add the host under another name, with `keyfall node add`"
    } else {
        "this node is reported as stolen; see `keyfall incident show` and `keyfall node resume`"
    })
}

impl Service {
    pub fn serve_leases(self: &Arc<Self>) {
        self.handle_relayed(Self::register);
        self.handle_relayed(Self::pin_host);
        self.handle(|service, peer, request| service.renew(peer.node, request));
        self.handle(|service, peer, RenewDisks(disks)| {
            let renew = |(disk, request)| {
                service.clone().renew(peer.node.node().disk(disk).member(), request)
            };
            futures::future::try_join_all(disks.into_iter().map(renew))
        });
        self.handle(Self::relay_renewal);
        self.handle(Self::renew_for);
        self.handle(|service, peer, Acknowledge { start, fenced, stored_view }| async move {
            service.note_stored_view(peer.node, stored_view);
            service.note_fences(peer.node, start, fenced);
            service.check_leader().await
        });
        self.handle_relayed(|service, peer, stop: StopCleanly| async move {
            service.commit(Command::Stop(peer.node, stop)).await
        });
        self.handle(|service, _, ListVoters| async move {
            service.replica.with(|state| state.view.voter_addresses().collect())
        });
        let large = Arc::new(LargeUpdates::default());
        let kept = large.clone();
        self.handle(move |service, peer, poll| {
            kept.drop_unused();
            service.watch_view(peer, poll)
        });
        self.handle(move |service, peer, read| service.read_view_piece(large.clone(), peer, read));
    }

    async fn watch_view(self: Arc<Self>, peer: Peer, poll: WatchView) -> Option<Arc<ViewUpdate>> {
        let update = async {
            let update = self.replica.update_from(poll.have).await;
            if self.replica.with(|state| may_see_view(state, peer.node)) {
                return update;
            }
            // This replica may not have applied the node's registration yet.
            self.replica.wait_until(|state| may_see_view(state, peer.node)).await;
            self.replica.update_from(poll.have).await
        };
        timeout(LONGEST_POLL, update).await.ok()
    }

    async fn register(self: Arc<Self>, peer: Peer, request: Register) -> ControlResult<Registered> {
        if (request.kind == NodeKind::Storage) != (peer.role == Role::Storage) {
            let why =
                format!("a {:?} certificate cannot start a {:?} node", peer.role, request.kind);
            return Err(ControlError::Invalid(why));
        }
        if let Some(why) = why_locked_out(&self.read().await?.view, peer.node) {
            return Err(ControlError::Invalid(why.into()));
        }
        let reads = request.reads;
        self.replica.with(|state| state.view.check_release(reads))?;
        self.await_migration(peer.node, reads).await?;
        let request = self.check_join_token(peer, request).await?;
        self.check_restored(peer.node, &request).await?;
        self.refuse_twin(peer.node, &request).await?;
        self.hear(peer.node, &request).await?;
        match self.propose(Command::Register(peer.node, request)).await? {
            Outcome::Registered(registered) => {
                self.note_release(peer.node, registered.start, reads);
                Ok(registered)
            }
            other => unreachable!("a registration gave {other:?}"),
        }
    }

    /// A node and a copy of it would otherwise take the identity from each other for ever.
    async fn refuse_twin(&self, id: NodeId, request: &Register) -> ControlResult<()> {
        let state = self.replica.state();
        let node = state.view.nodes.get(&id).filter(|node| {
            node.start > Start(0)
                && request.follows.is_none_or(|start| start == node.start)
                && !state.members.is_registered(id, request.nonce)
        });
        // A disk takes its node's other disks along to a new address.
        let disks = state.view.disks_of(id.node()).map(|disk| (disk, &state.view.nodes[&disk]));
        let elsewhere =
            disks.filter(|(disk, it)| *disk != id && it.up && it.address != request.address);
        for (id, node) in
            Vec::from_iter(node.map(|it| (id, it)).into_iter().chain(elsewhere.take(1)))
        {
            if let Ok(Some(nonce)) = self.net.call(id, WhichProcess, PROBE_TIMEOUT).await
                && state.members.is_registered(id, nonce)
            {
                return Err(ControlError::Invalid(format!(
                    "{} is running already, at {}; stop that process first, or give this one an \
                     identity of its own with `keyfall node add`",
                    node.name, node.address
                )));
            }
        }
        Ok(())
    }

    fn note_stored_view(&self, node: NodeId, revision: Revision) {
        if self.replica.with(|state| state.view.would_be_asked(node)) {
            self.view_stored.send_if_modified(|newest| {
                std::mem::replace(newest, revision.max(*newest)) < revision
            });
        }
    }

    fn note_fences(&self, node: NodeId, start: Start, fenced: Revision) {
        self.fences_in_force.send_if_modified(|stored| {
            let known = stored.entry(node).or_default();
            let is_news = (start, fenced) > *known;
            *known = (start, fenced).max(*known);
            is_news
        });
    }

    async fn renew(self: Arc<Self>, node: NodeId, request: Renew) -> ControlResult<Grant> {
        self.check_leader().await?;
        // A migration raises the format without asking a node that was left running on an old release.
        if self.replica.with(|state| state.view.check_release(request.reads)).is_err() {
            return Ok(Grant::Superseded);
        }
        if self.replica.with(|state| state.view.is_locked_out(node)) {
            return Ok(Grant::Superseded);
        }
        self.note_stored_view(node, request.renewal.stored_view);
        self.note_fences(node, request.renewal.start, request.fences_in_force);
        self.note_release(node, request.renewal.start, request.reads);
        self.pacing.lock().waits.note_stalls(node, &request.load.stalls);
        self.pacing.lock().note(node, &request.load);
        self.note_load(node, request.load);
        let (reply, grant) = oneshot::channel();
        // If the queue is full, `reply` is dropped and the node asks again.
        _ = self.renewals.try_send(((node, request.renewal), reply));
        grant.await.unwrap_or(Err(ControlError::NotLeader(None)))
    }

    async fn relay_renewal(
        self: Arc<Self>,
        peer: Peer,
        request: RelayRenewal,
    ) -> ControlResult<Grant> {
        // A leader has the node's own call already.
        let Err(ControlError::NotLeader(Some(leader))) = self.check_leader().await else {
            return Err(ControlError::NotLeader(None));
        };
        let reply = self.net.call(leader, RenewFor(peer.node, request.0), RELAY_TIMEOUT).await;
        reply.unwrap_or(Err(ControlError::NotLeader(None)))
    }

    async fn renew_for(self: Arc<Self>, peer: Peer, request: RenewFor) -> ControlResult<Grant> {
        self.check_voter(peer)?;
        self.renew(request.0, request.1).await
    }

    /// Commits as one command whatever has queued up during the last.
    pub async fn commit_renewals(self: Arc<Self>, mut queue: mpsc::Receiver<QueuedRenewal>) {
        let mut clocks = Clocks::default();
        while let Some(first) = queue.recv().await {
            let mut bytes = encoded_bytes(&first.0);
            let mut batch = vec![first];
            while bytes < BYTES_PER_BATCH
                && let Ok(next) = queue.try_recv()
            {
                bytes += encoded_bytes(&next.0);
                batch.push(next);
            }
            let (renewals, replies): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
            for (node, _) in &renewals {
                self.loads.lock().get(node).inspect(|load| clocks.note(*node, load.time));
            }
            let outcome = self.propose(Command::Renew(renewals)).await;
            let (serving, voters): (Vec<_>, Vec<_>) = self.replica.with(|state| {
                let serving = state.view.storage_members().filter(|(_, node)| node.up);
                let serving = keyfall_proto::view::one_of_each_node(serving.map(|(id, _)| id));
                (serving.collect(), state.view.key_voters().collect())
            });
            let common_time = clocks.common_time(&serving, &voters);
            let least_time = self.replica.with(|state| state.clock.least_time(&state.view));
            let most_at_work = self.pacing.lock().congestion.most_at_work();
            for (index, reply) in replies.into_iter().enumerate() {
                _ = reply.send(match &outcome {
                    Ok(Outcome::Renewed { revision, granted }) if granted[index] => {
                        Ok(Grant::Lease {
                            revision: *revision,
                            time: Timestamp::now(),
                            steady: self.replica.steady_clock(),
                            common_time,
                            least_time,
                            sweep_bytes_per_s: None,
                            most_at_work,
                            needs_no_curbs: false,
                        })
                    }
                    Ok(_) => Ok(Grant::Superseded),
                    Err(error) => Err(error.clone()),
                });
            }
            self.note_clock_lead(&clocks, &serving, &voters).await;
            let has_stamps = self.replica.with(|state| state.view.stamp(Timestamp(0)).is_some());
            if !has_stamps && let Some(step) = clocks.step(&serving) {
                _ = self.propose(Command::ClockStep(step)).await;
            }
        }
    }

    /// The storage nodes' clocks count, since S3's clients must agree with those. Voters only confirm them.
    async fn note_clock_lead(&self, clocks: &Clocks, serving: &[NodeId], voters: &[NodeId]) {
        let of_voters = clocks.times_of(voters);
        let of_rules = self.replica.with(|state| {
            state.clock.new_lead_of_rules(&state.view, &clocks.all_of(serving)?, &of_voters)
        });
        if let Some(lead) = of_rules {
            _ = self.propose(Command::LeadOfRules(lead)).await;
        }
        let lead = self
            .replica
            .with(|state| state.clock.new_clock_lead(&state.view, &clocks.all_of(serving)?));
        if let Some(lead) = lead {
            // After a failure, the next renewals bring it up again.
            _ = self.propose(Command::ClockLead(lead)).await;
        }
        if let Some(lag) = self
            .replica
            .with(|state| state.clock.new_clock_lag(&state.view, &clocks.all_of(serving)?))
        {
            _ = self.propose(Command::ClockLag(lag)).await;
        }
    }

    pub async fn expire_leases(&self) -> ControlResult<()> {
        let (state, renewals) = self.replica.state_and_renewals();
        let now = Instant::now();
        // Nodes could not renew while there was no leader, so give them a moment to find this one.
        sleep(state.view.settings.lease / EXPIRY_CHECKS_PER_LEASE).await;
        let ended = state
            .view
            .nodes
            .iter()
            .filter(|(id, node)| node.up && lease_end(&state, &renewals, **id) <= now);
        let ended: Vec<_> = ended.map(|(id, _)| (*id, state.members[id].renewals)).collect();
        if ended.is_empty() { Ok(()) } else { self.commit(Command::Expire(ended)).await }
    }

    /// Returns once every node has acted on the changes to tenants and access keys that are applied
    /// here, or has lost the lease that it had. Later leases are of no use before it has acted.
    pub async fn fence(&self) {
        self.fence_up_to(self.replica.with(|state| state.fence_revision)).await;
    }

    /// A node that is up may hold the store's lease, its gateway's, or both. Its last renewal bounds
    /// both, and it names a revision only once each is fenced or has lapsed.
    pub async fn fence_up_to(&self, revision: Revision) {
        let (state, renewals) = self.replica.state_and_renewals();
        let mut stored = self.fences_in_force.subscribe();
        let mut outwaited = Vec::new();
        // A new leader, or a repeated order, need not outwait the renewals since.
        let all_ended = renewals.last_without(revision) + state.view.longest_lease();
        for (id, node) in state.view.nodes.iter().filter(|(_, node)| node.up) {
            // A later start says nothing for this one, which may run on, cut off.
            let suffices =
                |(start, at): &(Start, Revision)| *start == node.start && *at >= revision;
            // An earlier leader may have heard of it.
            let is_logged = suffices(&state.members[id].fenced);
            let acknowledged =
                stored.wait_for(|stored| is_logged || stored.get(id).is_some_and(suffices));
            let end = lease_end(&state, &renewals, *id);
            if timeout_at(end.min(all_ended), acknowledged).await.is_err() && end <= all_ended {
                outwaited.push((*id, state.members[id].renewals));
            }
        }
        // A process that was replaced may run on, cut off.
        if let Some(asked) = renewals.last_of_earlier_starts {
            sleep_until(all_ended.min(asked + state.view.longest_lease())).await;
        }
        if !outwaited.is_empty() {
            // So that the operator's next command already finds those nodes down.
            _ = timeout(EXPIRY_WAIT, self.commit(Command::Expire(outwaited))).await;
        }
    }
}
