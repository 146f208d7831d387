//! One running replica of control: what its handlers and its chores share.

use std::any::Any;
use std::collections::BTreeMap;
use std::io;
use std::panic::resume_unwind;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use futures::future::BoxFuture;
use keyfall_disk::Format;
use keyfall_net::{Lane, Net, Peer, Request, Role};
use keyfall_proto::control::{ControlError, ControlResult, NodeLoad};
use keyfall_proto::keys::KeyError;
use keyfall_raft::{Factory, Group, GroupKey, Host, HostConfig, Machine, OpenError, RaftError};
use keyfall_types::{FormatVersion, Incarnation, NodeId, Revision, Start, Timestamp};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use super::Shared;
use super::leases::{QUEUED_RENEWALS, QueuedRenewal};
use super::overrides::Overrides;
use super::placements::Placements;
use super::replica::{Logged, Replica};
use crate::report::{Reporter, Searches};
use crate::state::{Command, Outcome, State};

pub(super) const GROUP: GroupKey = GroupKey(1);
const RETRY_CHECKPOINT_AFTER: Duration = Duration::from_secs(5);

pub(super) struct Service {
    pub net: Net,
    pub host: Host,
    pub incarnation: Incarnation,
    /// Whether this disk has been part of a running cluster.
    pub was_registered: bool,
    pub replica: Arc<Replica>,
    factory: Arc<OneReplica>,
    pub stopped: CancellationToken,
    pub founding_wait: watch::Sender<Option<keyfall_proto::operator::NoVote>>,
    /// The backup that this node was given to found control from.
    pub staged: Option<Arc<super::restore::Staged>>,
    /// Present if a backup was ever restored to this data directory.
    pub voucher: Option<super::restored_hosts::Voucher>,
    /// An operator has ordered this node not to wait for the other voters of its backup.
    pub founds_alone: CancellationToken,
    pub overrides: Arc<Overrides>,

    // What only the leader hears. A new leader learns it again within one renewal.
    pub renewals: mpsc::Sender<QueuedRenewal>,
    pub fences_in_force: watch::Sender<BTreeMap<NodeId, (Start, Revision)>>,
    /// The newest view that any storage node has stored.
    pub view_stored: watch::Sender<Revision>,
    /// The latest start of each node that was heard to read the newest format.
    pub upgraded: watch::Sender<BTreeMap<NodeId, Start>>,
    pub loads: Mutex<BTreeMap<NodeId, Arc<NodeLoad>>>,
    pub searches: Mutex<Searches>,
    pub pacing: Mutex<super::pacing::Pacing>,
    pub sampler: Mutex<crate::sampler::Sampler>,
    /// Since each tenant was last counted.
    pub activity: Mutex<BTreeMap<keyfall_types::TenantId, keyfall_proto::quota::Activity>>,
    pub placements: Mutex<Placements>,
    pub shared_counts: super::shared_counts::SharedCounts,
    pub allowances: Mutex<crate::allowance::Allowances>,
    pub opened_at: tokio::time::Instant,
    /// Held from preparing a key to committing it, so that orders do not spoil each other's.
    pub making_keys: tokio::sync::Mutex<()>,
    /// Held from taking a vote to committing that eviction, so that it is not given back meanwhile.
    pub changing_voters: tokio::sync::Mutex<()>,
    /// Held while a disk's memory is read and committed, in pieces that must not mix.
    pub recalling: tokio::sync::Mutex<()>,
    /// The encoded state that each running backup reads.
    pub state_copies: Mutex<BTreeMap<u64, bytes::Bytes>>,
}

struct OneReplica {
    replica: Arc<Replica>,
    /// Until control has confirmed the incarnation, an empty disk must not pass for an old replica.
    confirmed: AtomicBool,
}

#[async_trait]
impl Factory for OneReplica {
    async fn open(&self, _: GroupKey) -> io::Result<Arc<dyn Machine>> {
        Ok(self.replica.clone())
    }

    fn admits(&self, group: GroupKey) -> bool {
        group == GROUP && self.confirmed.load(Ordering::Acquire)
    }
}

/// Every command is safe to repeat, so the caller may always look for the leader and try again.
pub(super) fn redirect(error: RaftError) -> ControlError {
    match error {
        RaftError::NotLeader { leader } => ControlError::NotLeader(leader),
        RaftError::TooLarge => ControlError::Invalid("the request is too large; split it".into()),
        _ => ControlError::NotLeader(None),
    }
}

fn unstarted_since_restore(state: &State) -> Vec<NodeId> {
    let unstarted = state.view.key_voters().filter(|id| state.view.nodes[id].start == Start(0));
    if state.recovery.was_restored() { unstarted.collect() } else { Vec::new() }
}

/// What a checkpoint must have without delay.
///
/// A voter that lacks a key votes only once it knows which silent voters cannot have it (rule 5).
/// Until there is a leader, only the checkpoint tells it. And once the format has risen, a later
/// release should find no entry of the earlier one to replay.
fn milestone(state: &State) -> (Vec<NodeId>, FormatVersion) {
    (unstarted_since_restore(state), state.format())
}

async fn checkpoint_milestones(
    replica: Arc<Replica>,
    mut checkpointed: (Vec<NodeId>, FormatVersion),
) {
    loop {
        replica.wait_until(|state| milestone(state) != checkpointed).await;
        let reached = replica.with(milestone);
        match replica.make_durable().await {
            Ok(()) => checkpointed = reached,
            Err(error) => {
                tracing::warn!(%error, "cannot write control's checkpoint");
                tokio::time::sleep(RETRY_CHECKPOINT_AFTER).await;
            }
        }
    }
}

type AnyReply = Box<dyn Any + Send>;

/// The reply's type is hidden, or Tokio's task would be compiled again for each handler.
async fn run_on(runtime: Handle, answer: BoxFuture<'static, AnyReply>) -> AnyReply {
    match AbortOnDropHandle::new(runtime.spawn(answer)).await {
        Ok(reply) => reply,
        Err(error) if error.is_panic() => resume_unwind(error.into_panic()),
        Err(_stopping) => std::future::pending().await,
    }
}

impl Service {
    pub async fn open(shared: &Shared, incarnation: Incarnation) -> Result<Arc<Self>, OpenError> {
        let Shared { net, config, directories, views, stopped, .. } = shared;
        let [folder, log] = directories.open(incarnation).await.map_err(OpenError::Io)?;
        let (was_registered, stopped) = (shared.applicant.mark().is_some(), stopped.child_token());
        let replica = match Replica::open(folder, views.clone()).await {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                return Err(OpenError::Corrupt(error.to_string()));
            }
            opened => Arc::new(opened.map_err(OpenError::Io)?),
        };
        // Its volume may have no superblock to say so.
        let clusters =
            replica.with(|state| state.cluster).zip(shared.applicant.volumes().cluster());
        if clusters.is_some_and(|(its, mine)| its != mine) {
            let whose =
                "`control` holds the state of another cluster; mount this node's own volume";
            return Err(io::Error::other(whose).into());
        }
        let checkpointed = replica.with(milestone);
        let factory = Arc::new(OneReplica { replica: replica.clone(), confirmed: false.into() });
        let may_vote = config.may_vote.clone();
        let mut host_config = HostConfig::new(log, incarnation, Role::Key);
        host_config.memory = config.memory.clone();
        host_config.log_must_exist = !replica.applied().is_empty();
        let overrides =
            Arc::new(Overrides::new(shared, incarnation, !replica.applied().is_empty()));
        let absences = overrides.clone();
        host_config.absence = Arc::new(move |id| absences.absence(id));
        let holders = overrides.clone();
        host_config.possible_holders = Arc::new(move || holders.possible_holders());
        host_config.vote_gate = Some(Arc::new(move |_| may_vote()));
        let host =
            Host::open_self_numbered(net.clone(), host_config, factory.clone(), Timestamp::now())
                .await?;
        let (renewals, queue) = mpsc::channel(QUEUED_RENEWALS);
        let (fences_in_force, upgraded, loads, placements, making_keys) = Default::default();
        let service = Arc::new(Self {
            net: net.clone(),
            host,
            incarnation,
            was_registered,
            replica,
            factory,
            stopped,
            founding_wait: Default::default(),
            staged: shared.staged.clone(),
            voucher: shared.voucher.clone(),
            founds_alone: Default::default(),
            overrides,
            renewals,
            fences_in_force,
            view_stored: Default::default(),
            upgraded,
            loads,
            searches: Mutex::default(),
            pacing: Mutex::default(),
            sampler: Mutex::default(),
            activity: Mutex::default(),
            placements,
            shared_counts: Default::default(),
            allowances: Mutex::default(),
            opened_at: tokio::time::Instant::now(),
            making_keys,
            changing_voters: Default::default(),
            recalling: Default::default(),
            state_copies: Mutex::default(),
        });
        service.serve_leases();
        service.serve_nodes();
        service.serve_orders();
        service.serve_incidents();
        service.serve_successors();
        service.serve_key_nodes();
        service.serve_voter_list();
        service.serve_questions();
        service.serve_events();
        service.serve_peers();
        service.serve_overrides();
        service.spawn(service.replica.clone().mend_checkpoint());
        service.spawn(checkpoint_milestones(service.replica.clone(), checkpointed));
        service.spawn(service.clone().commit_renewals(queue));
        service.spawn(service.clone().do_chores(config.genesis.clone(), shared.staged.clone()));
        Ok(service)
    }

    pub fn confirm_incarnation(&self) {
        self.factory.confirmed.store(true, Ordering::Release);
    }

    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.stopped.clone().run_until_cancelled_owned(task));
    }

    pub fn handle<R, Fut>(
        self: &Arc<Self>,
        handler: impl Fn(Arc<Self>, Peer, R) -> Fut + Send + Sync + 'static,
    ) where
        R: Request,
        Fut: Future<Output = R::Reply> + Send + 'static,
    {
        let (service, home) = (self.clone(), Handle::current());
        self.net.handle(move |peer, request| {
            let (answer, home) = (handler(service.clone(), peer, request), home.clone());
            async move {
                if R::LANE == Lane::Consensus {
                    return answer.await;
                }
                // The call may have come in among key calls. Raft tasks that it starts must not stay there.
                let answer = Box::pin(async { Box::new(answer.await) as AnyReply });
                *run_on(home, answer).await.downcast().expect("the reply keeps its type")
            }
        });
    }

    /// Calls this node's key service or audit. A failure is given in words.
    pub async fn ask_own_node<R, T>(&self, request: R, limit: Duration) -> Result<T, String>
    where
        R: Request<Reply = Result<T, KeyError>>,
    {
        let reply = self.net.call(self.net.me(), request, limit).await;
        reply.map_err(|error| error.to_string())?.map_err(|error| error.to_string())
    }

    pub fn group(&self) -> ControlResult<Group> {
        self.host.group(GROUP).ok_or(ControlError::NotLeader(None))
    }

    pub async fn propose(&self, command: Command) -> ControlResult<Outcome> {
        let (group, format) = (self.group()?, self.replica.with(State::format));
        let format = match command {
            Command::Found { .. } => FormatVersion::NEWEST,
            Command::Restore(_) | Command::RaiseFormat(_) | Command::Nothing => format,
            // A migrated cluster only replays its log until the format has risen.
            _ if format < FormatVersion::OLDEST => return Err(ControlError::NotLeader(None)),
            _ => format,
        };
        let steady = self.replica.steady_clock_in(group.status().term);
        let logged = Logged(Timestamp::now(), command, format, steady)
            .encode_as(format)
            .ok_or_else(|| {
                ControlError::Unavailable(
                    "this needs every node on this release; upgrade the rest".into(),
                )
            })?;
        let reply = group.propose(logged.into()).await.map_err(redirect)?;
        keyfall_types::from_marked(&reply).expect("this process encoded the reply")
    }

    pub async fn commit(&self, command: Command) -> ControlResult<()> {
        self.propose(command).await.map(drop)
    }

    /// On a follower, this also makes Raft check on the leader, which the caller could not reach.
    pub async fn check_leader(&self) -> ControlResult<()> {
        if self.group()?.is_leader() { Ok(()) } else { self.commit(Command::Nothing).await }
    }

    /// The state with everything that was committed before the call. Only on the leader.
    pub async fn read(&self) -> ControlResult<State> {
        self.check_leader().await?;
        self.group()?.read_barrier().await.map_err(redirect)?;
        let state = self.replica.state();
        if state.cluster.is_some() { Ok(state) } else { Err(ControlError::NotLeader(None)) }
    }

    pub fn reporter(&self) -> Reporter {
        let (state, renewals) = self.replica.state_and_renewals();
        let voters = self.group().map(|group| group.status().voters).unwrap_or_default();
        let waits = self.pacing.lock().waits.recent();
        let reliefs = self.pacing.lock().reliefs();
        Reporter {
            waits,
            reliefs,
            now: Timestamp::now(),
            leader: self.net.me(),
            reader: None,
            loads: self.loads.lock().clone(),
            searches: self.searches.lock().clone(),
            silences: state.members.keys().map(|id| (*id, renewals.last(*id).elapsed())).collect(),
            voters: voters.iter().map(|voter| (voter.node, voter.incarnation)).collect(),
            state,
        }
    }
}
