//! Control's own members: founding the group, and keeping its voters in step with the key nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use keyfall_net::requests;
use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::lease::HasLease;
use keyfall_proto::operator::{NoVote, NodeChange, Order};
use keyfall_proto::settings::Genesis;
use keyfall_proto::view::{ClusterView, NodeKind};
use keyfall_raft::{Applied, Founding, Group, ReplicaId};
use keyfall_types::{Incarnation, NodeId};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::StartError;
use super::eras::{WhichEra, era_of};
use super::founding::{Candidate, Offer, Step, WhichBackup, next_step};
use super::restore::Staged;
use super::restored_hosts::passes_over;
use super::service::{GROUP, Service, redirect};
use crate::state::{CLUSTER_ACTOR, Command, Era, Without};

const CHECK_EVERY: Duration = Duration::from_millis(250);
const ASK_EVERY: Duration = Duration::from_millis(50);
const ASK_TIMEOUT: Duration = Duration::from_secs(1);
/// The eviction before this one may have had a new key made.
const KEYS_SPREAD_IN: Duration = Duration::from_secs(2);
const CATCH_UP_WAIT: Duration = Duration::from_secs(1);

/// Has the node that is asked ever seen the cluster run?
#[derive(Serialize, Deserialize)]
struct IsFounded;

/// Has an operator told the node that is asked to found control alone?
#[derive(Serialize, Deserialize)]
struct FoundsAlone;

/// The incarnation with which the node that is asked founds control.
#[derive(Serialize, Deserialize)]
struct FoundsAs;

/// Does the caller's replica of this incarnation still have a vote?
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct IsVoter(pub Incarnation);

requests! {
    // A voter that joined after a restored backup is not in the view.
    IsFounded => bool, "control.is-founded", Consensus, [Key], OPEN_TO_ANY_HOST;
    FoundsAlone => bool, "control.founds-alone", Consensus, [Key], OPEN_TO_ANY_HOST;
    FoundsAs => Incarnation, "control.founds-as", Consensus, [Key], OPEN_TO_ANY_HOST;
    IsVoter => ControlResult<bool>, "control.is-voter", Consensus, [Key];
}

fn is_wanted(view: &ClusterView, replica: &ReplicaId) -> bool {
    let mut voters = view.key_voters().filter(|id| !view.is_abandoned(*id));
    voters.any(|id| id == replica.node && view.nodes[&id].incarnation == replica.incarnation)
}

impl Service {
    pub fn serve_peers(self: &Arc<Self>) {
        self.serve_voucher();
        self.handle(|service, _, IsFounded| async move {
            service.was_registered
                || service.founds_alone.is_cancelled() && service.group().is_ok()
                || service.replica.with(|state| state.cluster.is_some())
        });
        self.handle(|service, _, FoundsAlone| async move { service.founds_alone.is_cancelled() });
        self.handle(|service, _, FoundsAs| async move { service.incarnation });
        self.handle(|service, _, WhichEra| async move { service.replica.with(era_of) });
        self.handle(|service, peer, IsVoter(incarnation)| async move {
            // Once this is committed, so is the membership that was read before it.
            let voters = service.group()?.status().voters;
            service.commit(Command::Nothing).await?;
            Ok(voters
                .iter()
                .any(|voter| (voter.node, voter.incarnation) == (peer.node, incarnation)))
        });
    }

    /// Founds control, but only if every other founder says that it has never run. An empty disk
    /// alone proves nothing: it may have been wiped. Voters that came later, which `configured` may
    /// name, can say that it has run when the founders are gone.
    ///
    /// A backup may name voters that have left since. On an operator's order one restored node founds
    /// control alone, and the others join it as they would with empty disks. So does the one with the
    /// newest backup, if theirs differ.
    pub(super) async fn found_if_new(
        &self,
        genesis: &Genesis,
        configured: &[(NodeId, String)],
        staged: Option<&Staged>,
    ) -> Result<(), StartError> {
        let (is_restored, restored_era) = (staged.is_some(), staged.and_then(Staged::era));
        let voters = genesis.nodes.iter().filter(|node| node.kind == NodeKind::KeyVoter);
        let voters: BTreeMap<_, _> = voters.map(|node| (node.id, &node.name)).collect();
        let me = self.net.me();
        if self.was_registered || self.group().is_ok() || !(is_restored || voters.contains_key(&me))
        {
            return Ok(());
        }
        let founders: BTreeSet<_> = voters.keys().copied().collect();
        let known = configured.iter().map(|(id, _)| *id).chain([me]);
        let asked: BTreeSet<_> = founders.iter().copied().chain(known).collect();
        let offer = Offer::new(me, Some(genesis), staged);
        let members = loop {
            let ask = async |id: &NodeId| Some((*id, self.ask_candidate(*id, restored_era).await?));
            let mut heard: BTreeMap<_, _> =
                join_all(asked.iter().map(ask)).await.into_iter().flatten().collect();
            let mut awaited = founders.clone();
            if let Some(staged) = staged.filter(|_| self.voucher.is_some()) {
                let strangers = self.strangers(&heard, &asked, founders.len(), staged).await?;
                // Such a node may be right, so it is waited for as if it were silent.
                heard.retain(|id, _| !strangers.contains(id));
                awaited.extend(strangers);
            }
            offer.after_hearing(&heard).tell(&self.net);
            let step = next_step(me, &awaited, &heard);
            match step {
                Step::Wait | Step::WaitForOneBackup => {}
                Step::Join => break Vec::new(),
                Step::FoundTogether => {
                    if let Some(founders) = self.founding_replicas(founders.iter()).await {
                        break founders;
                    }
                }
                Step::FoundAlone => {
                    self.founds_alone.cancel();
                    break vec![ReplicaId::founder(me, self.incarnation)];
                }
            }
            let silent = awaited.iter().filter(|id| !heard.contains_key(id));
            let name = |id| voters.get(id).map_or(format!("node {id}"), |name| name.to_string());
            let awaited = silent.map(name).collect();
            self.founding_wait.send_replace(Some(match step {
                Step::WaitForOneBackup => NoVote::BackupsDiffer,
                _ => NoVote::Unfounded { awaited, is_restored },
            }));
            sleep(ASK_EVERY).await;
        };
        if let Some(first_leader) = members.first().map(|founder| founder.node) {
            self.replica.begin(Applied::founded(&members)).await?;
            let founding = Founding { group: GROUP, first_leader, members, parent: None };
            self.host.create(founding, self.replica.clone()).await.map_err(io::Error::other)?;
        }
        self.founding_wait.send_replace(None);
        Ok(())
    }

    /// Those of `heard` that claim to have a backup or to run control, and were not restored with this
    /// node's token. Any of them may be stolen. But they are believed that control runs if as many as
    /// most of the founders say so, or if most storage nodes have a lease.
    async fn strangers(
        &self,
        heard: &BTreeMap<NodeId, Candidate>,
        asked: &BTreeSet<NodeId>,
        founders: usize,
        staged: &Staged,
    ) -> Result<BTreeSet<NodeId>, StartError> {
        let (mut strangers, mut running) = (BTreeSet::new(), Vec::new());
        for (id, it) in heard.iter().filter(|(_, it)| it.is_founded || it.offer.backup.is_some()) {
            match self.ask_if_restored(*id).await {
                Some(host) => running.extend(it.is_founded.then_some(host)),
                None => _ = strangers.insert(*id),
            }
        }
        if passes_over(&running, staged.progress()) {
            return Err(StartError::NewerBackup);
        }
        if strangers.iter().any(|id| heard[id].is_founded) {
            let ask = |id: &NodeId| self.net.call(*id, IsFounded, ASK_TIMEOUT);
            let answers = join_all(asked.iter().map(ask)).await;
            if answers.iter().filter(|it| **it == Ok(true)).count() * 2 > founders
                || self.do_most_have_a_lease(&staged.state().view).await
            {
                strangers.retain(|id| !heard[id].is_founded);
            }
        }
        Ok(strangers)
    }

    /// Asks the storage nodes of a backup's view.
    async fn do_most_have_a_lease(&self, view: &ClusterView) -> bool {
        let nodes = view.storage_members().filter(|(id, _)| *id == id.node().first_disk());
        let ask = nodes.map(|(id, node)| {
            self.net.set_address(id, &node.address);
            self.net.call(id, HasLease, ASK_TIMEOUT)
        });
        let answers = join_all(ask).await;
        answers.iter().filter(|it| **it == Ok(true)).count() * 2 > answers.len()
    }

    /// `None` if the node is silent.
    async fn ask_candidate(&self, node: NodeId, restored: Option<Era>) -> Option<Candidate> {
        if self.ask_if_founded(node, restored).await? {
            return Some(Candidate { is_founded: true, ..Candidate::default() });
        }
        let offer = self.net.call(node, WhichBackup, ASK_TIMEOUT).await.ok()?;
        let is_told_to_found = self.net.call(node, FoundsAlone, ASK_TIMEOUT).await.ok()?;
        Some(Candidate { is_founded: false, offer, is_told_to_found })
    }

    /// `None` if the node is silent. To a restored voter, so is one that is left over from the backup's
    /// control, unless it leads that: there may never be a leader to join again.
    async fn ask_if_founded(&self, node: NodeId, restored: Option<Era>) -> Option<bool> {
        let is_founded = self.net.call(node, IsFounded, ASK_TIMEOUT).await.ok()?;
        let Some(restored) = restored.filter(|_| is_founded) else { return Some(is_founded) };
        let era = self.net.call(node, WhichEra, ASK_TIMEOUT).await.ok()?;
        // One that has just founded control has no era, and nor has one that has yet to replay its log.
        if era.is_some_and(|(_, era)| restored.is_before(era))
            || self.net.call(node, FoundsAlone, ASK_TIMEOUT).await == Ok(true)
        {
            return Some(true);
        }
        // Only a leader with a majority answers this.
        let answer = self.net.call(node, IsVoter(self.incarnation), ASK_TIMEOUT).await;
        matches!(answer, Ok(Ok(_))).then_some(true)
    }

    /// `None` if one of them does not answer.
    async fn founding_replicas(
        &self,
        founders: impl Iterator<Item = &NodeId>,
    ) -> Option<Vec<ReplicaId>> {
        let replicas = founders.map(|&id| async move {
            let incarnation = self.net.call(id, FoundsAs, ASK_TIMEOUT).await.ok()?;
            Some(ReplicaId::founder(id, incarnation))
        });
        join_all(replicas).await.into_iter().collect()
    }

    /// An evicted voter stops at once, so Raft must have dropped it before. If its eviction is then
    /// not committed, it is added again. One that is needed keeps its vote, and this returns false.
    pub async fn take_vote(&self, node: NodeId) -> ControlResult<bool> {
        let group = self.group()?;
        if group.status().voters.iter().all(|voter| voter.node != node) {
            return Ok(true);
        }
        let may_leave = self.replica.wait_until(|state| state.is_safe(Without::Member(node)));
        if timeout(KEYS_SPREAD_IN, may_leave).await.is_err() {
            return Ok(false);
        }
        let voters = group.status().voters;
        if remove_a_voter(&group, voters, |voter| voter.node == node).await? {
            return Ok(true);
        }
        Err(ControlError::Unavailable("too few of the other voters answer; try again".into()))
    }

    /// Makes at most one change.
    pub async fn adjust_voters(&self) -> ControlResult<()> {
        sleep(CHECK_EVERY).await;
        let _turn = self.changing_voters.lock().await;
        let state = self.replica.state();
        let mut sent_away = state
            .recovery
            .returned_voters(&state.view, &state.members)
            .chain(state.view.abandoned_voters());
        if let Some(node) = sent_away.find(|id| state.is_safe(Without::Member(*id)))
            && self.take_vote(node).await.is_ok_and(|is_taken| is_taken)
        {
            let (order, change) = (Order::by(CLUSTER_ACTOR), NodeChange::Evict);
            return self.commit(Command::ChangeNode { order, node, change }).await;
        }
        let (group, state) = (self.group()?, self.replica.state());
        let (status, view) = (group.status(), &state.view);
        if let Some(stale) = status.learners.iter().find(|learner| !is_wanted(view, learner)) {
            return group.remove(*stale).await.map_err(redirect);
        }
        let replicas: BTreeSet<_> =
            status.voters.iter().chain(&status.learners).map(|r| r.node).collect();
        let is_new = |id: &NodeId| !replicas.contains(id) && !view.is_abandoned(*id);
        let newcomer = view.key_voters().find(|id| state.view.is_up(*id) && is_new(id));
        if let Some(id) = newcomer {
            return group
                .add_learner(id, view.nodes[&id].incarnation)
                .await
                .map(drop)
                .map_err(redirect);
        }
        for learner in &status.learners {
            // Rule 5.
            if state.view.is_up(learner.node)
                && state.holds_all_but_lost_keys(learner.node, state.keys.newest_key_revision())
                && group.wait_caught_up(*learner, CATCH_UP_WAIT).await.is_ok()
                // A roll call must not miss a new voter. One from a backup cannot wait for storage nodes.
                && (state.view.awaits_disks() || state.members.has_witness(&state.view, learner.node))
            {
                tracing::info!(node = %learner.node, "a key node becomes a voter");
                let voters = status.voters.iter().chain([learner]).copied().collect();
                return group.change_voters(voters).await.map_err(redirect);
            }
        }
        if status.voters.iter().any(|voter| !is_wanted(view, voter)) {
            // A node with an old disk keeps its old replica running until this has removed it. So
            // control lives on even if every voter turns out to be old.
            remove_a_voter(&group, status.voters, |voter| !is_wanted(view, voter)).await?;
        }
        Ok(())
    }
}

/// False if the others would have no majority. A leader that must go hands over instead.
async fn remove_a_voter(
    group: &Group,
    voters: BTreeSet<ReplicaId>,
    must_go: impl Fn(&ReplicaId) -> bool,
) -> ControlResult<bool> {
    let answers = voters.into_iter().map(|voter| async move {
        (voter == group.id() || group.wait_caught_up(voter, CATCH_UP_WAIT).await.is_ok(), voter)
    });
    let voters = join_all(answers).await;
    let stale = voters.iter().filter(|(_, voter)| must_go(voter));
    let Some((_, leaver)) = stale.min_by_key(|(is_live, voter)| (*is_live, *voter == group.id()))
    else {
        return Ok(false);
    };
    let live_others: Vec<_> =
        voters.iter().filter(|(is_live, voter)| *is_live && voter != leaver).collect();
    if live_others.len() * 2 < voters.len() {
        Ok(false)
    } else if *leaver == group.id() {
        group.transfer_leadership(live_others[0].1.node).await.map_err(redirect)?;
        Err(ControlError::NotLeader(Some(live_others[0].1.node)))
    } else {
        tracing::info!(node = %leaver.node, "removing a voter that leaves, or whose disk is gone or old");
        group.remove(*leaver).await.map(|()| true).map_err(redirect)
    }
}
