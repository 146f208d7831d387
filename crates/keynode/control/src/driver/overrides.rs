//! Ending a restarted key voter's wait (rule 11), which takes place while control has no leader.
//!
//! An order that is obeyed so cannot be committed first. Every voter that answers holds it in memory
//! instead, and hands it to the next leader. The restart proof has it too, since a voter that crashes
//! goes on without the order.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::{join_all, ready};
use keyfall_disk::{Disk, Format};
use keyfall_member::{GetVoterRoll, VoterRoll};
use keyfall_net::{Net, Peer, Request, RpcError, requests};
use keyfall_proto::audit::SkipAuditWait;
use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::lease::ClusterId;
use keyfall_proto::operator::{
    Abandon, AbandonWithoutLeader, AbandonedNodes, AbandonedWithoutLeader, Abandonment, Administer,
    Administration, FindSilentWitnesses, NoVote, Order, OverrideError, SkipOwnRecovery,
    SkipRecovery, WhyNoVote,
};
use keyfall_proto::view::ClusterView;
use keyfall_raft::Absence;
use keyfall_types::{Incarnation, NodeId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::Shared;
use super::service::Service;
use super::voter_roll::RollCall;
use crate::losses;
use crate::overrides::{self, Poll, VoterState, skip_record, too_few_voters};
use crate::state::{CLUSTER_ACTOR, State};

const HELD_ORDERS: &str = "held-orders";
const CHECK_EVERY: Duration = Duration::from_millis(100);
/// The voters have asked each other for their logs all along, so their links are open.
const POLL_TIMEOUT: Duration = Duration::from_millis(500);
/// The judge may have to replay its log.
const JUDGE_TIMEOUT: Duration = Duration::from_secs(10);
/// Anybody may ask a node for its health, and that must not flood the storage nodes.
const ROLL_CALL_LASTS: Duration = Duration::from_secs(1);
const RECORD_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Serialize, Deserialize)]
struct AskVoterState;

/// See [`overrides::judge_skip`].
#[derive(Serialize, Deserialize)]
struct JudgeSkip(SkipOwnRecovery);

/// See [`overrides::judge_abandonment`].
#[derive(Serialize, Deserialize)]
struct JudgeAbandonment {
    request: Abandon,
    running: BTreeSet<NodeId>,
    silent_voters: BTreeSet<NodeId>,
    roll: VoterRoll,
    heard: BTreeSet<NodeId>,
}

/// The voter obeys this order until control has committed it.
#[derive(Clone, Serialize, Deserialize)]
struct Hold {
    order: Administer,
    /// For an abandonment: gathered from every storage node that the operator did not name.
    roll: Option<VoterRoll>,
}

impl Hold {
    fn id(&self) -> u64 {
        self.order.order.id
    }
}

impl From<Administer> for Hold {
    fn from(order: Administer) -> Self {
        Self { order, roll: None }
    }
}

/// A machine's memory may outlast its cluster or its disk, and an order is for those alone.
type Addressee = (Option<ClusterId>, Incarnation);

#[derive(Serialize, Deserialize)]
struct HeldOrders(Addressee, Vec<Hold>);

impl Format for HeldOrders {
    const MAGIC: [u8; 4] = *b"KFHO";
    const VERSION: u16 = 6;
}

type Judgement<T> = Result<T, OverrideError>;

requests! {
    AskVoterState => VoterState, "control.voter-state", Consensus, [Key];
    JudgeSkip => Judgement<bool>, "control.judge-skip", Consensus, [Key];
    JudgeAbandonment => Judgement<(Option<Hold>, Abandonment)>, "control.judge-abandonment", Consensus, [Key];
    Hold => (), "control.hold-order", Consensus, [Key];
}

pub(super) struct Overrides {
    /// The key nodes of the config, for a voter whose own log names none.
    pub configured: Vec<NodeId>,
    /// Gathered while this voter waits for an abandoned one. `None` while a storage node is unheard.
    roll: Mutex<Option<VoterRoll>>,
    views: watch::Receiver<Arc<ClusterView>>,
    /// Obeyed, and not yet known to be committed.
    held: Mutex<Vec<Hold>>,
    /// Outlives the process.
    memory: Option<(Arc<dyn Disk>, Addressee)>,
    /// The storage nodes confirm `trust_syncs`, and this voter has waited for a lease's length.
    excuses_absences: AtomicBool,
    /// The state at the end of the log, with that place.
    logged: tokio::sync::Mutex<Option<((u64, u64), State)>>,
    /// For advice alone, with the time at which they were asked.
    silent_witnesses: tokio::sync::Mutex<Option<(Instant, Vec<String>)>>,
    /// So that a copy of an order is judged only once the first is held.
    turn: tokio::sync::Mutex<()>,
}

impl Overrides {
    /// A replica that was set aside, as for a restored control, takes its orders with it.
    pub fn new(shared: &Shared, incarnation: Incarnation, has_replica: bool) -> Self {
        let configured = shared.config.member.key_nodes.iter().map(|(id, _)| *id).collect();
        let (views, cluster) = (shared.views.subscribe(), shared.applicant.volumes().cluster());
        let memory = shared.config.memory.clone().map(|it| (it, (cluster, incarnation)));
        let held = memory.as_ref().and_then(|(memory, mine)| {
            let HeldOrders(whose, held) = memory.load(HELD_ORDERS).ok()??;
            (has_replica && whose == *mine).then_some(held)
        });
        let held = Mutex::new(held.unwrap_or_default());
        let (roll, excuses_absences, logged, silent_witnesses, turn) = Default::default();
        Self {
            configured,
            roll,
            views,
            held,
            memory,
            excuses_absences,
            logged,
            silent_witnesses,
            turn,
        }
    }

    fn remember(&self, held: &[Hold]) {
        let Some((memory, mine)) = &self.memory else { return };
        if let Err(error) = memory.save(HELD_ORDERS, &HeldOrders(*mine, held.to_vec())) {
            tracing::warn!(%error, "cannot note the orders that control has yet to commit");
        }
    }

    fn release(&self, order: &Hold) {
        let mut held = self.held.lock();
        held.retain(|it| it.id() != order.id());
        self.remember(&held);
    }

    pub fn possible_holders(&self) -> Option<Vec<NodeId>> {
        self.roll.lock().as_ref().map(|roll| roll.voters.keys().copied().collect())
    }

    pub fn absence(&self, node: NodeId) -> Absence {
        let names_it = |it: &Hold| abandoned_by(it).contains(&node);
        if self.held.lock().iter().any(names_it) || self.views.borrow().is_abandoned(node) {
            Absence::Abandoned
        } else if self.excuses_absences.load(Ordering::Relaxed) {
            Absence::Excused
        } else {
            Absence::Awaited
        }
    }
}

fn abandoned_by(held: &Hold) -> &[NodeId] {
    match &held.order.change {
        Administration::Abandon(abandoned) => &abandoned.nodes,
        _ => &[],
    }
}

/// A voter calls this first, since it opens its replica only once it has heard from another.
pub fn refuse_orders_until_open(net: &Net) {
    net.handle(|_, _: AbandonWithoutLeader| ready(Err(too_few_voters().into())));
    net.handle(|_, _: SkipOwnRecovery| ready(Err(too_few_voters().into())));
}

impl Service {
    pub fn serve_overrides(self: &Arc<Self>) {
        self.handle(Self::abandon);
        self.handle(Self::skip_own_recovery);
        self.handle(Self::abandon_without_leader);
        self.handle(|service, _, AskVoterState| async move { service.voter_state() });
        self.handle(|service, _, WhyNoVote| async move { service.why_no_vote().await });
        self.handle(|service, _, FindSilentWitnesses| async move {
            service.silent_witnesses().await.unwrap_or_default()
        });
        self.handle(|service, _, JudgeSkip(SkipOwnRecovery { order, node })| async move {
            overrides::judge_skip(&service.logged_state().await?, order, node)
        });
        self.handle(Self::judge_abandonment);
        self.handle(|service, _, GetVoterRoll| async move {
            service.logged_state().await.ok().map(|it| VoterRoll::of(&it.view))
        });
        self.handle(|service, _, held: Hold| async move { service.hold(held) });
        // The leader has committed this one.
        self.handle(|service, _, _: SkipRecovery| async move { service.skip_recovery().await });
        self.spawn(self.clone().follow_log_while_waiting());
        for held in self.overrides.held.lock().clone() {
            let service = self.clone();
            self.spawn(async move {
                // A restored control may run at the voters' addresses, and helps no earlier one recover.
                while !service.host.is_complete() {
                    sleep(CHECK_EVERY).await;
                }
                service.have_committed(held).await;
            });
        }
    }

    fn awaited_voters(&self) -> BTreeSet<NodeId> {
        let awaited = self.group().map(|group| group.status().waiting_for).unwrap_or_default();
        awaited.into_iter().map(|voter| voter.node).collect()
    }

    fn voter_state(&self) -> VoterState {
        let uncommitted = self.overrides.held.lock().iter().map(Hold::id).collect();
        let Ok(group) = self.group() else {
            return VoterState { uncommitted, ..VoterState::default() };
        };
        let status = group.status();
        VoterState {
            log_end: group.log_end(),
            voters: status.voters.iter().map(|voter| voter.node).collect(),
            is_voter: status.voters.contains(&group.id()),
            has_leader: status.leader.is_some(),
            is_waiting: !status.waiting_for.is_empty(),
            uncommitted,
        }
    }

    /// Without a leader nothing is applied, and the checkpoint may be hours old.
    pub(super) async fn logged_state(&self) -> ControlResult<State> {
        let (group, mut cached) = (self.group()?, self.overrides.logged.lock().await);
        let end = group.log_end();
        if let Some((_, state)) = cached.as_ref().filter(|(at, _)| *at == end) {
            return Ok(state.clone());
        }
        let state = self.replica.state_after(|applied| group.entries_after(applied)).await;
        let state = state.map_err(|error| ControlError::Unavailable(error.to_string()))?;
        Ok(cached.insert((end, state)).1.clone())
    }

    async fn why_no_vote(&self) -> Option<NoVote> {
        let founding = self.founding_wait.borrow().clone();
        let awaited = self.awaited_voters();
        if founding.is_some() || awaited.is_empty() {
            let is_recovering = self.group().is_ok_and(|group| group.status().recovering);
            return founding.or(is_recovering.then_some(NoVote::Restarted));
        }
        let Ok(state) = self.logged_state().await else { return Some(NoVote::Restarted) };
        let voters = self.voter_state().voters.len();
        let names = awaited.iter().map(|id| Some(state.view.nodes.get(id)?.name.clone()));
        Some(match names.collect() {
            Some(names) if awaited.len() * 2 < voters => {
                NoVote::Awaits { names, can_abandon: overrides::check_format(&state).is_ok() }
            }
            _ => NoVote::Restarted,
        })
    }

    async fn silent_witnesses(&self) -> ControlResult<Vec<String>> {
        let mut last = self.overrides.silent_witnesses.lock().await;
        if let Some((_, names)) = last.as_ref().filter(|(at, _)| at.elapsed() < ROLL_CALL_LASTS) {
            return Ok(names.clone());
        }
        let RollCall { roll, heard, .. } = self.gather_voter_roll(VoterRoll::default()).await?;
        let view = self.logged_state().await?.view;
        let unheard = overrides::unheard_witnesses(&view, &roll, &heard);
        let names = unheard.iter().filter_map(|id| Some(view.nodes.get(id)?.name.clone()));
        Ok(last.insert((Instant::now(), names.collect())).1.clone())
    }

    /// Acts on what the log says of `trust_syncs` and of abandoned voters, before that is applied.
    async fn follow_log_while_waiting(self: Arc<Self>) {
        let mut waits_since = None;
        loop {
            sleep(CHECK_EVERY).await;
            if self.host.is_complete() {
                self.overrides.excuses_absences.store(false, Ordering::Relaxed);
                *self.overrides.roll.lock() = None;
                (waits_since, *self.overrides.logged.lock().await) = (None, None);
                continue;
            }
            if self.awaited_voters().is_empty() {
                continue;
            }
            let Ok(logged) = self.logged_state().await else { continue };
            let nodes: Vec<_> = logged.view.abandoned_voters().collect();
            if waits_since.is_none() && !nodes.is_empty() {
                // The entry may never have been committed, and must be once this voter has acted on it.
                let change = Administration::Abandon(AbandonedNodes { nodes, is_in_effect: true });
                self.hold(Administer { order: Order::by(CLUSTER_ACTOR), change }.into());
            }
            let settings = &logged.view.settings;
            let has_waited =
                waits_since.get_or_insert_with(Instant::now).elapsed() >= settings.lease;
            let may_excuse = settings.trust_syncs && has_waited;
            let is_abandoned = |id| self.overrides.absence(id) == Absence::Abandoned;
            let searches = self.awaited_voters().into_iter().any(is_abandoned);
            let ordered = self.overrides.held.lock().iter().rev().find_map(|it| it.roll.clone());
            let call = match may_excuse || searches {
                true => self.gather_voter_roll(ordered.clone().unwrap_or_default()).await.ok(),
                false => None,
            };
            let excuses = may_excuse && call.as_ref().is_some_and(|it| it.confirms_trust);
            self.overrides.excuses_absences.store(excuses, Ordering::Relaxed);
            if searches {
                // An abandonment that is only in the log may be as old as the disk.
                let has_heard_all = |call: &RollCall| {
                    overrides::unheard_witnesses(&logged.view, &call.roll, &call.heard).is_empty()
                };
                let call = call.filter(|it| ordered.is_some() || has_heard_all(it));
                *self.overrides.roll.lock() = call.map(|it| it.roll);
            }
        }
    }

    async fn poll_voters(&self, roll: &VoterRoll) -> Poll {
        let ask = async |id: NodeId| match self.net.call(id, AskVoterState, POLL_TIMEOUT).await {
            Ok(state) => Some((id, state)),
            // It has yet to open its replica.
            Err(RpcError::NotServed) => Some((id, VoterState::default())),
            Err(_) => None,
        };
        let (mut poll, mut asked) = (Poll(Default::default()), BTreeSet::new());
        let mut next = self.voter_state().voters;
        next.extend(self.overrides.configured.iter().copied().chain([self.net.me()]));
        next.extend(roll.voters.keys());
        while !next.is_empty() {
            poll.0.extend(join_all(next.iter().copied().map(ask)).await.into_iter().flatten());
            asked.append(&mut next);
            next.extend(poll.longest_log().iter().flat_map(|(_, it)| it.voters.difference(&asked)));
        }
        poll
    }

    async fn ask_judge<R, T>(&self, poll: &Poll, question: R) -> Judgement<T>
    where
        R: Request<Reply = Judgement<T>>,
    {
        let answer = self.net.call(poll.judge()?, question, JUDGE_TIMEOUT).await;
        answer.map_err(|error| ControlError::Unavailable(error.to_string()))?
    }

    async fn have_all_hold(&self, poll: &Poll, held: Hold) {
        let tell = |id: &NodeId| self.net.call(*id, held.clone(), RECORD_TIMEOUT);
        join_all(poll.0.keys().map(tell)).await;
    }

    async fn abandon_without_leader(
        self: Arc<Self>,
        _: Peer,
        AbandonWithoutLeader(request): AbandonWithoutLeader,
    ) -> Judgement<Abandonment> {
        let _turn = self.overrides.turn.lock().await;
        // A voter on an empty disk has no roll, and leaves the gathering to the judge.
        let RollCall { roll, heard, .. } =
            self.gather_voter_roll(VoterRoll::default()).await.unwrap_or_default();
        let (poll, dry_run) = (self.poll_voters(&roll).await, request.dry_run);
        poll.judge()?;
        let (running, mut silent_voters) =
            (poll.0.keys().copied().collect(), poll.silent_voters()?);
        silent_voters.extend(roll.voters.keys().filter(|id| !poll.0.contains_key(id)));
        let question = JudgeAbandonment { request, running, silent_voters, roll, heard };
        let (order, report) = self.ask_judge(&poll, question).await?;
        if let Some(order) = order.filter(|_| !dry_run) {
            self.have_all_hold(&poll, order).await;
        }
        Ok(report)
    }

    async fn judge_abandonment(
        self: Arc<Self>,
        _: Peer,
        question: JudgeAbandonment,
    ) -> Judgement<(Option<Hold>, Abandonment)> {
        let JudgeAbandonment { request, running, silent_voters, mut roll, mut heard } = question;
        let logged = self.logged_state().await?;
        // This log may name more storage nodes than the asker's, and a slow one gets a second chance.
        if overrides::check_witnesses(&logged, &request, &roll, &heard).is_err() {
            let call = self.gather_voter_roll(roll).await?;
            (roll, heard) = (call.roll, &heard | &call.heard);
        }
        overrides::check_no_voter_is_forgotten(&logged, &roll, &running)?;
        let (order, mut report) =
            overrides::judge_abandonment(&logged, &request, &running, &silent_voters)?;
        overrides::check_witnesses(&logged, &request, &roll, &heard)?;
        report.may_be_lost.push(losses::SECOND_CONTROL_RISK.into());
        Ok((order.map(|order| Hold { order, roll: Some(roll) }), report))
    }

    async fn skip_own_recovery(
        self: Arc<Self>,
        _: Peer,
        request: SkipOwnRecovery,
    ) -> Judgement<u32> {
        let _turn = self.overrides.turn.lock().await;
        let SkipOwnRecovery { order, node } = request.clone();
        let record = Administer { order, change: Administration::SkipRecovery(node) };
        if matches!(*self.founding_wait.borrow(), Some(NoVote::Unfounded { is_restored: true, .. }))
        {
            self.staged
                .iter()
                .try_for_each(|it| overrides::check_restorer(it.state(), &record.order))?;
            self.founds_alone.cancel();
            // So that a voter which gets the same order next finds control running.
            _ = self.founding_wait.subscribe().wait_for(Option::is_none).await;
            self.hold(record.into());
            return Ok(1 + self.skip_recovery().await);
        }
        let poll = self.poll_voters(&VoterRoll::default()).await;
        if poll.judge().is_err() && self.host.is_complete() {
            return Ok(0);
        }
        if !self.ask_judge(&poll, JudgeSkip(request)).await? || poll.has_obeyed(&record.order) {
            return Ok(0);
        }
        // The others remember the order even if this node's disk goes back.
        self.have_all_hold(&poll, record.into()).await;
        Ok(self.skip_recovery().await)
    }

    /// Ends the wait of control's replica and of the audit. Returns 1 if either was waiting.
    async fn skip_recovery(self: &Arc<Self>) -> u32 {
        let (net, had_no_vote) = (self.net.clone(), !self.host.skip_recovery().is_empty());
        if !had_no_vote {
            return (net.call(net.me(), SkipAuditWait, RECORD_TIMEOUT).await == Ok(true)).into();
        }
        // The audit opens only once control has a leader.
        self.spawn(async move {
            while net.call(net.me(), SkipAuditWait, RECORD_TIMEOUT).await.is_err() {
                sleep(CHECK_EVERY).await;
            }
        });
        1
    }

    fn hold(self: &Arc<Self>, new: Hold) {
        let mut held = self.overrides.held.lock();
        if held.iter().all(|it| it.id() != new.id()) {
            let (actor, change) = (&new.order.order.actor, &new.order.change);
            tracing::warn!(actor, ?change, "obeying an order that control has yet to commit");
            held.push(new.clone());
            self.overrides.remember(&held);
            self.spawn(self.clone().have_committed(new));
        }
    }

    async fn have_committed(self: Arc<Self>, held: Hold) {
        self.tell_own_keys().await;
        let Administer { mut order, change } = held.order.clone();
        loop {
            match self.offer_to_leader(order.clone(), &change).await {
                Ok(()) => break,
                // The token was removed meanwhile, but what has been done must still be recorded.
                Err(ControlError::Invalid(_)) if order.actor != CLUSTER_ACTOR => {
                    order = Order { id: order.id, ..Order::by(CLUSTER_ACTOR) };
                }
                Err(error @ (ControlError::Invalid(_) | ControlError::Blocked(_)))
                    if !abandoned_by(&held).is_empty() =>
                {
                    tracing::error!(?error, "control refuses to abandon nodes that voters gave up");
                    break;
                }
                Err(_) => _ = tokio::join!(self.remind_voters(&held), sleep(CHECK_EVERY)),
            }
        }
        // Only then does this voter's own state show the order.
        if let Ok(group) = self.group() {
            _ = group.read_barrier().await;
        }
        self.overrides.release(&held);
        self.tell_own_keys().await;
    }

    /// A voter that has restarted has forgotten the order. It could then wait for the log of an
    /// abandoned one, which the others do not answer.
    async fn remind_voters(&self, held: &Hold) {
        let (voters, abandoned) = (self.voter_state().voters, abandoned_by(held));
        if !abandoned.is_empty() {
            let tell = |id: &NodeId| self.net.call(*id, held.clone(), CHECK_EVERY);
            join_all(voters.iter().filter(|id| !abandoned.contains(id)).map(tell)).await;
        }
    }

    /// A voter that lacks a key gives no vote while it may yet get that from a silent one (rule 5).
    async fn tell_own_keys(&self) {
        let voters = self.overrides.held.lock().iter().flat_map(abandoned_by).copied().collect();
        _ = self.net.call(self.net.me(), AbandonedWithoutLeader(voters), RECORD_TIMEOUT).await;
    }

    /// Asks every voter, since this one hears nothing from a leader that it has abandoned.
    async fn offer_to_leader(&self, order: Order, change: &Administration) -> ControlResult<()> {
        let record = match change.clone() {
            Administration::SkipRecovery(node) => {
                self.replica.with(|state| skip_record(state, order, node))
            }
            change => Administer { order, change },
        };
        let status = self.group()?.status();
        let voters = status.leader.map_or(status.voters, |leader| [leader].into());
        let offers = voters.iter().map(|voter| {
            let limit = if status.leader.is_some() { RECORD_TIMEOUT } else { CHECK_EVERY };
            self.net.call(voter.node, record.clone(), limit)
        });
        let mut answers = join_all(offers).await.into_iter().flatten();
        let answer = answers.find(|it| !matches!(it, Err(ControlError::NotLeader(_))));
        answer.unwrap_or(Err(ControlError::NotLeader(None)))
    }
}
