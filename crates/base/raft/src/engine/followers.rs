//! Which voters a replica calls first.
//!
//! Every follower gets each entry, and the first to answer make the quorum. But a call costs far more
//! than its bytes. So in a busy group the *spare* followers, beyond a quorum, get batches. While
//! commits are prompt without them, they *rest*: their batches are rare, until one commit is slow.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use keyfall_net::Net;
use keyfall_types::NodeId;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout};

use crate::machine::Members;
use crate::{HostConfig, ReplicaId};

/// A follower that has taken this long over a call gives way to the next.
pub const LATE: Duration = Duration::from_millis(20);
/// An entry that a spare follower is needed for waits this long at most, which is well under the
/// stalls that it covers for. A commit that takes no longer is prompt.
const SPARE_TURN: Duration = Duration::from_millis(10);
const RESTING_TURN: Duration = Duration::from_millis(250);
/// So many in a row. However often followers stall, about one write in a hundred at most then
/// meets a stall while the spares rest (journal/fewer-wake-ups.md).
const PROMPT_COMMITS_TO_REST: u32 = 32;

pub struct Followers {
    me: ReplicaId,
    net: Net,
    state: Mutex<State>,
    /// Those whose appends may wait. Every change wakes them, and so does `hurry`.
    spares: watch::Sender<BTreeSet<ReplicaId>>,
    /// Since the last slow one, and no more than it takes to rest.
    prompt_commits: AtomicU32,
    /// They were offered a snapshot, and have taken neither one nor any entry since.
    pub awaiting_snapshot: Mutex<BTreeSet<ReplicaId>>,
    is_barred: Arc<dyn Fn(NodeId) -> bool + Send + Sync>,
}

struct State {
    members: Arc<Members>,
    /// Their latest call was late or refused. A sound node's replica may be recovering or behind.
    late: BTreeSet<ReplicaId>,
    /// It is about to take over, so it must have every entry.
    successor: Option<ReplicaId>,
    /// The one follower that probes the leader after a short silence.
    watcher: Option<ReplicaId>,
}

impl Followers {
    pub fn new(me: ReplicaId, net: Net, config: &HostConfig, members: Arc<Members>) -> Arc<Self> {
        let state =
            Mutex::new(State { members, late: BTreeSet::new(), successor: None, watcher: None });
        let (spares, prompt_commits, awaiting_snapshot) = Default::default();
        let is_barred = config.is_barred.clone();
        Arc::new(Self { me, net, state, spares, prompt_commits, awaiting_snapshot, is_barred })
    }

    /// Whether it gets heartbeats, but no entries and no snapshot.
    pub fn is_left_behind(&self, follower: ReplicaId) -> bool {
        follower != self.me && (self.is_barred)(follower.node)
    }

    pub fn set_members(&self, members: Arc<Members>) {
        self.awaiting_snapshot.lock().retain(|follower| members.all().contains(follower));
        *self.state.lock() =
            State { members, late: BTreeSet::new(), successor: None, watcher: None };
        self.choose();
    }

    pub fn set_successor(&self, successor: Option<ReplicaId>) {
        self.state.lock().successor = successor;
        self.choose();
    }

    /// The others of `voters`, best first. Among equals the next nodes round the ring come first:
    /// the work is then spread evenly, and groups with one leader tend to share calls.
    pub fn best_first(&self, voters: &BTreeSet<ReplicaId>) -> Vec<ReplicaId> {
        self.order(&self.state.lock(), voters)
    }

    fn order(&self, state: &State, voters: &BTreeSet<ReplicaId>) -> Vec<ReplicaId> {
        let mut order = Vec::from_iter(voters.iter().copied().filter(|id| *id != self.me));
        order.sort_by_cached_key(|id| {
            let ring = id.node.0.wrapping_sub(self.me.node.0);
            (self.is_left_behind(*id), state.late.contains(id), self.net.score(id.node), ring)
        });
        order
    }

    /// Learners never wait: they are catching up, and somebody waits for that. Nor does anyone
    /// during a change of voters, so that those who leave have heard of those who come.
    pub fn choose(&self) {
        let mut state = self.state.lock();
        let (mut spares, mut watcher) = (BTreeSet::new(), None);
        if let [voters] = &state.members.configs[..] {
            let order = self.order(&state, voters);
            watcher = order.first().copied();
            let rest = order.into_iter().skip(voters.len() / 2);
            spares.extend(rest.filter(|id| Some(*id) != state.successor));
        }
        state.watcher = watcher;
        self.spares.send_if_modified(|before| std::mem::replace(before, spares) != *before);
    }

    /// Sends every follower what it lacks now.
    pub fn hurry(&self) {
        self.spares.send_modify(|_| {});
    }

    /// Whether another follower watches the leader for it.
    pub fn is_off_watch(&self, follower: ReplicaId) -> bool {
        self.state.lock().watcher.is_some_and(|watcher| watcher != follower)
    }

    pub fn turns(&self, follower: ReplicaId) -> Turns {
        Turns { follower, spares: self.spares.subscribe() }
    }

    /// A spare follower gets one append in each such time.
    pub fn spare_turn(&self) -> Duration {
        let do_spares_rest = self.prompt_commits.load(Relaxed) == PROMPT_COMMITS_TO_REST;
        if do_spares_rest { RESTING_TURN } else { SPARE_TURN }
    }

    /// Waits for a commit, and ends the spares' rest as soon as it is slow. The cause may be a
    /// follower, or the leader's own disk.
    pub async fn watch_commit<T>(&self, commit: impl Future<Output = T>) -> T {
        let mut commit = std::pin::pin!(commit);
        if let Ok(outcome) = timeout(SPARE_TURN, &mut commit).await {
            let one_more = |count| (count < PROMPT_COMMITS_TO_REST).then_some(count + 1);
            _ = self.prompt_commits.fetch_update(Relaxed, Relaxed, one_more);
            return outcome;
        }
        if self.prompt_commits.swap(0, Relaxed) == PROMPT_COMMITS_TO_REST {
            self.hurry();
        }
        commit.await
    }

    /// Runs a call to `follower`, and passes it over as soon as that is late or fails.
    pub async fn watch<T>(
        &self,
        follower: ReplicaId,
        call: impl Future<Output = T>,
        is_success: impl Fn(&T) -> bool,
    ) -> T {
        let mut call = std::pin::pin!(call);
        let timely = timeout(LATE, &mut call).await;
        self.set_late(follower, !timely.as_ref().is_ok_and(is_success));
        match timely {
            Ok(outcome) => outcome,
            Err(_late) => call.await,
        }
    }

    fn set_late(&self, follower: ReplicaId, is_late: bool) {
        let mut state = self.state.lock();
        let changed =
            if is_late { state.late.insert(follower) } else { state.late.remove(&follower) };
        drop(state);
        if changed {
            self.choose();
        }
    }
}

/// When one follower is due its appends.
pub struct Turns {
    follower: ReplicaId,
    spares: watch::Receiver<BTreeSet<ReplicaId>>,
}

impl Turns {
    pub async fn next(&mut self, latest: Instant) {
        if Instant::now() < latest && self.spares.borrow().contains(&self.follower) {
            tokio::select! {
                biased;
                _ = self.spares.changed() => {}
                () = sleep_until(latest) => {}
            }
        }
    }
}
