//! Feeds `core::liveness` and `core::checkpoint`, and does what they decide.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::future::join_all;
use keyfall_net::Score;
use openraft::LogIdOptionExt;
use openraft::async_runtime::WatchReceiver;
use openraft::metrics::RaftServerMetrics;
use openraft::raft::AppendEntriesRequest;
use parking_lot::MutexGuard;

use super::Replica;
use crate::ReplicaId;
use crate::core::checkpoint::{LogLimits, LogSize};
use crate::core::liveness::{
    Follower, FollowerTick, IDLE_PROBE_TICKS, LeaderAction, Leading, PROBE_TIMEOUT_TICKS, Progress,
    RELUCTANCE_TICKS,
};
use crate::core::recovery::RecoveryState;
use crate::engine::{self, LogId, Types, Vote};
use crate::machine::Members;
use crate::wire::{Commit, Message, Reply};

pub enum Role {
    Following(Follower),
    Leading(Leading),
}

impl Role {
    fn leaderless() -> Self {
        Self::Following(Follower::new(PROBE_TIMEOUT_TICKS))
    }
}

pub struct Timers {
    pub term: u64,
    pub role: Role,
    /// Another replica that is known to have won `term`.
    pub leader: Option<ReplicaId>,
    pub members: Arc<Members>,
    /// This replica must give up leading or campaigning in terms up to this one.
    pub resigned_term: Option<u64>,
    /// The last term in which this replica led, and its entries did not arrive.
    undelivered_term: Option<u64>,
    probing: bool,
    /// Who has probed this leader since a quorum last had.
    probers: BTreeSet<ReplicaId>,
    last_acknowledged: Option<openraft::TokioInstant>,
}

impl Timers {
    pub fn new(term: u64, members: Members) -> Self {
        Self {
            term,
            role: Role::leaderless(),
            leader: None,
            members: Arc::new(members),
            resigned_term: None,
            undelivered_term: None,
            probing: false,
            probers: BTreeSet::new(),
            last_acknowledged: None,
        }
    }

    pub fn follower(&mut self) -> Option<&mut Follower> {
        let Role::Following(follower) = &mut self.role else { return None };
        Some(follower)
    }

    pub fn leading(&mut self) -> Option<&mut Leading> {
        let Role::Leading(leading) = &mut self.role else { return None };
        Some(leading)
    }

    /// Returns whether the term is new.
    fn enter_term(&mut self, term: u64) -> bool {
        if term <= self.term {
            return false;
        }
        (self.term, self.leader) = (term, None);
        match self.follower() {
            Some(follower) => follower.handle_new_term(rand::random()),
            None => self.role = Role::leaderless(),
        }
        true
    }

    pub fn handle_probe(&mut self, me: ReplicaId, prober: ReplicaId) {
        self.probers.extend([me, prober]);
        if self.members.is_quorum(&self.probers) {
            self.probers.clear();
            self.leading().map(Leading::handle_quorum_probed);
        }
    }

    /// Groups take turns in different orders, so that a dead node's leaderships spread out.
    fn rank(&self, me: ReplicaId, rotation: u64) -> u32 {
        let mut voters = self.members.voters();
        voters.retain(|voter| Some(*voter) != self.leader);
        let place = voters.iter().position(|voter| *voter == me);
        place.map_or(0, |place| (rotation.wrapping_add(place as u64) % voters.len() as u64) as u32)
    }
}

impl Replica {
    pub(super) fn handle_engine_change(self: &Arc<Self>, metrics: &RaftServerMetrics<Types>) {
        let mut timers = self.timers.lock();
        let vote = metrics.vote.leader_id;
        let mut changed = timers.enter_term(vote.term);
        // The metrics' vote is the synced one, and can be behind their state.
        let leads =
            metrics.state.is_leader() && (vote.term, vote.voted_for) == (timers.term, self.id);
        if leads != timers.leading().is_some() {
            assert!(
                !leads || self.recovery() != RecoveryState::Recovering,
                "rule 11: it may not lead yet"
            );
            changed = true;
            timers.role =
                if leads { Role::Leading(Leading::default()) } else { Role::leaderless() };
        }
        let since = metrics.membership_config.log_id().map(engine::position);
        // The first metrics are blank.
        if since.is_some() && since != timers.members.since {
            changed = true;
            timers.members = Arc::new(engine::members(&metrics.membership_config));
            self.network.followers.set_members(timers.members.clone());
            self.spawn(|replica| async move { replica.clear_voters() });
        }
        if changed {
            self.publish(&timers);
        }
    }

    /// The timers, knowing of a vote that is still being synced. Without that, a replica could
    /// campaign against the candidate that it has just voted for.
    pub(super) fn current_timers(&self) -> MutexGuard<'_, Timers> {
        let mut timers = self.timers.lock();
        if timers.enter_term(self.vote().leader_id.term) {
            self.publish(&timers);
        }
        timers
    }

    /// `leader`, which won `term`, has been heard from.
    pub(super) fn handle_leader_heard(&self, leader: ReplicaId, term: u64, in_use: bool) {
        let mut timers = self.timers.lock();
        if term < timers.term {
            return;
        }
        let known = (timers.term, timers.leader) == (term, Some(leader));
        if !known {
            (timers.term, timers.leader) = (term, Some(leader));
            timers.role = Role::Following(Follower::new(0));
        }
        let Some(follower) = timers.follower() else { return };
        let trusted = follower.trusts_leader();
        follower.handle_leader_heard();
        if in_use {
            follower.handle_use();
        }
        if !trusted {
            self.publish(&timers);
        }
    }

    /// Someone wants this group, so a silent leader is checked on now.
    pub fn handle_use(self: &Arc<Self>) {
        let mut timers = self.timers.lock();
        let Some(follower) = timers.follower() else { return };
        follower.handle_use();
        if follower.trusts_leader() && !follower.heard_leader_lately() {
            self.start_probe(&mut timers);
        }
    }

    fn start_probe(self: &Arc<Self>, timers: &mut Timers) {
        let (Some(leader), term, false) = (timers.leader, timers.term, timers.probing) else {
            return;
        };
        timers.probing = true;
        self.spawn(|replica| async move {
            let alive = replica.probe(leader, PROBE_TIMEOUT_TICKS).await;
            let mut timers = replica.timers.lock();
            timers.probing = false;
            if !alive && timers.term == term {
                // It gets no more help until it answers a call, so a majority can replace it.
                let is_heard = timers.follower().is_some_and(|f| f.heard_leader_lately());
                if is_heard && replica.context.net.is_silent(leader.node) {
                    replica.cleared.lock().keep_only(|peer| *peer != leader);
                }
                timers.follower().map(Follower::handle_probe_failed);
                replica.publish(&timers);
            }
        });
    }

    /// Whether `voter` leads, in this replica's term or a later one.
    pub(super) async fn probe(self: &Arc<Self>, voter: ReplicaId, ticks: u32) -> bool {
        let (term, last) = (self.vote().leader_id.term, self.log.read().last());
        match self.send(voter, Message::Probe { term, last }, ticks).await {
            Ok(Reply::Leading(commit)) if commit.term >= term => {
                self.handle_leader_heard(voter, commit.term, false);
                self.learn(voter, commit);
                return true;
            }
            Ok(Reply::Removed) => self.mark_removed(),
            _ => {}
        }
        false
    }

    /// Gives openraft the empty append that the leader would have sent to announce the commit.
    pub(super) fn learn(self: &Arc<Self>, leader: ReplicaId, Commit { term, upto }: Commit) {
        let vote = Vote::new_committed(term, leader);
        let is_news = upto.is_some_and(|id| id.index > *self.indexes.applied_index.borrow());
        if !is_news && self.vote() == vote {
            return;
        }
        self.spawn(|replica| async move {
            // The entry may be on its way, in an append that was sent before the commit.
            replica.await_log(upto.next_index()).await;
            if replica.log.read().contains(upto) {
                let (prev_log_id, leader_commit, entries) = (upto, upto, Vec::new());
                let request = AppendEntriesRequest { vote, prev_log_id, entries, leader_commit };
                _ = replica.raft.append_entries(request).await;
            }
        });
    }

    /// Asks every voter whether it leads.
    pub(super) fn search(self: &Arc<Self>, members: &Members) {
        let mut voters = members.voters();
        voters.extend(self.contacts.lock().iter());
        for voter in voters.into_iter().filter(|voter| *voter != self.id) {
            self.spawn(|replica| async move { replica.probe(voter, PROBE_TIMEOUT_TICKS).await });
        }
    }

    pub fn heartbeat(self: &Arc<Self>) {
        self.spawn(|replica| async move { replica.raft.trigger().heartbeat().await });
    }

    pub fn handle_tick(self: &Arc<Self>, tick: u64, limits: LogLimits) {
        if *self.recovery.lock() == RecoveryState::Recovering || self.status.borrow().removed {
            return;
        }
        let is_due = |phase: u64| tick.wrapping_add(phase).is_multiple_of(IDLE_PROBE_TICKS.into());
        let mut timers = self.current_timers();
        if timers.leading().is_some() {
            self.tick_as_leader(&mut timers);
            if timers.members.configs.len() > 1 {
                self.spawn(Self::finish_change);
            }
        } else {
            let idle_probe_due = timers.leader.is_some_and(|leader| is_due(leader.node.0.into()));
            self.tick_as_follower(&mut timers, idle_probe_due);
        }
        timers.resigned_term.take_if(|term| self.vote().leader_id.term > *term);
        if let Some(term) = timers.resigned_term {
            self.spawn(|replica| async move { replica.adopt_term(term + 1).await });
        }
        drop(timers);
        if is_due(self.key.0) {
            self.review_recovery();
            self.drop_stale_snapshot();
        }
        self.checkpoint(limits);
    }

    /// A leader whose entries did not arrive has the longest log, and would often win again.
    fn reluctance_ticks(&self, timers: &Timers) -> u32 {
        let has_just_failed = timers.undelivered_term.is_some_and(|term| timers.term <= term + 2);
        let limps = self.context.net.score(self.id.node) == Score::Limping;
        RELUCTANCE_TICKS * u32::from(has_just_failed || limps || !self.is_fit_to_lead(self.id))
    }

    fn tick_as_follower(self: &Arc<Self>, timers: &mut Timers, idle_probe_due: bool) {
        let trusts_leader = timers.follower().is_some_and(|follower| follower.trusts_leader());
        let is_fitter_than_leader = timers.leader.is_some_and(|it| self.is_fitter(self.id, it));
        let (rank, reluctance_ticks) = if trusts_leader && !is_fitter_than_leader {
            (0, 0)
        } else {
            (timers.rank(self.id, self.key.0), self.reluctance_ticks(timers))
        };
        let Some(follower) = timers.follower() else { return };
        let tick = FollowerTick {
            idle_probe_due,
            rank,
            reluctance_ticks,
            random: rand::random(),
            is_fitter_than_leader,
        };
        let actions = follower.handle_tick(tick);
        // A leader that can call out but takes no calls is heard all the time.
        let is_unreachable = |leader: ReplicaId| self.context.net.is_silent(leader.node);
        if actions.probe_leader
            || (follower.heard_leader_lately() && timers.leader.is_some_and(is_unreachable))
        {
            self.start_probe(timers);
        }
        if actions.search {
            self.search(&timers.members);
        }
        if actions.campaign {
            self.spawn(Self::campaign);
        }
    }

    fn tick_as_leader(self: &Arc<Self>, timers: &mut Timers) {
        let (acknowledged, has_uncommitted, committed, progress) = {
            let metrics = self.raft.data_metrics();
            let metrics = metrics.borrow_watched();
            let acknowledged = metrics.last_quorum_acked.map(|at| at.into_inner());
            let synced = || metrics.replication.iter().flatten();
            let own = synced().find(|(id, _)| **id == self.id).and_then(|(_, last)| *last);
            let ahead = synced().filter(|(_, last)| **last > own).map(|(id, _)| *id);
            let committed = metrics.local_committed;
            let laggards = synced().filter(|(_, last)| **last <= committed);
            let progress = Progress {
                committed_entries: committed.next_index(),
                synced_entries: own.next_index(),
                entries_of_laggards: laggards.map(|(_, last)| last.next_index()).sum(),
                is_overtaken: timers.members.is_quorum(&ahead.collect()),
            };
            (acknowledged, metrics.last_log > committed, committed, progress)
        };
        let is_news = std::mem::replace(&mut timers.last_acknowledged, acknowledged)
            != acknowledged
            || timers.members.configs.iter().all(|voters| voters.iter().eq([&self.id]));
        let Some(leading) = timers.leading() else { return };
        if is_news {
            leading.handle_quorum_acknowledged();
        }
        if has_uncommitted {
            leading.handle_quorum_needed();
        }
        match leading.handle_tick(progress) {
            Some(LeaderAction::Heartbeat) => self.heartbeat(),
            Some(LeaderAction::StepDown) => timers.resigned_term = Some(timers.term),
            Some(LeaderAction::CheckDelivery) => {
                let term = timers.term;
                self.spawn(|replica| replica.check_delivery(term, committed));
            }
            None => {}
        }
    }

    /// Followers that are full, barred or slow to sync would hold up any other leader too.
    async fn check_delivery(self: Arc<Self>, term: u64, committed: Option<LogId>) {
        let (members, followers) = (self.members(), &self.network.followers);
        let mut others = members.voters();
        others.retain(|id| {
            *id != self.id && !followers.is_left_behind(*id) && !self.awaits_snapshot(*id)
        });
        let ask = async |voter| {
            let answer = self.send(voter, Message::AwaitsEntries(committed), PROBE_TIMEOUT_TICKS);
            answer.await.is_ok().then_some(voter)
        };
        let waiting = join_all(others.into_iter().map(ask)).await.into_iter().flatten().collect();
        let still_stands = self.raft.data_metrics().borrow_watched().local_committed == committed;
        let mut timers = self.timers.lock();
        if members.is_quorum(&waiting) && still_stands && timers.term == term {
            tracing::warn!(group = self.key.0, "stepping down, since its entries do not arrive");
            (timers.resigned_term, timers.undelivered_term) = (Some(term), Some(term));
        }
    }

    /// First makes the machine durable, and on a later tick purges.
    fn checkpoint(self: &Arc<Self>, limits: LogLimits) {
        let (size, last) = {
            let log = self.log.read();
            let size = LogSize { entries: log.entries.len() as u64, bytes: log.bytes };
            (size, log.last().map_or(0, |last| last.index))
        };
        let sending_snapshot = self.network.snapshot_senders.receiver_count() > 0;
        let Some(keep) = limits.entries_to_keep(size, sending_snapshot) else { return };
        let durable = self.indexes.durable_index.load(Ordering::SeqCst);
        let applied = *self.indexes.applied_index.borrow();
        let is_stale = applied > durable && last.saturating_sub(durable) > size.entries / 2;
        self.spawn(|replica| async move {
            let trigger = replica.raft.trigger();
            if is_stale {
                trigger.snapshot().await
            } else {
                trigger.purge_log(durable.min(last.saturating_sub(keep))).await
            }
        });
    }
}
