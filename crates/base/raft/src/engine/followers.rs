//! Which voters a replica calls first.
//!
//! Every follower gets each entry at once, and the first to answer make the quorum. None is left to lag
//! to save calls, since a rebuild may have only its log. A read asks just enough of them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use keyfall_net::Net;
use keyfall_types::NodeId;
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::machine::Members;
use crate::{HostConfig, ReplicaId};

/// A follower that has taken this long over a call gives way to the next.
pub const LATE: Duration = Duration::from_millis(20);

pub struct Followers {
    me: ReplicaId,
    net: Net,
    state: Mutex<State>,
    /// They were offered a snapshot, and have taken neither one nor any entry since.
    pub awaiting_snapshot: Mutex<BTreeSet<ReplicaId>>,
    is_barred: Arc<dyn Fn(NodeId) -> bool + Send + Sync>,
    knows_who_is_barred: Arc<dyn Fn() -> bool + Send + Sync>,
    left_by_last_leader: Mutex<Vec<ReplicaId>>,
}

struct State {
    members: Arc<Members>,
    /// Their latest call was late or refused. A sound node's replica may be recovering or behind.
    late: BTreeSet<ReplicaId>,
    /// The one follower that probes the leader after a short silence.
    watcher: Option<ReplicaId>,
}

impl Followers {
    pub fn new(me: ReplicaId, net: Net, config: &HostConfig, members: Arc<Members>) -> Arc<Self> {
        let state = Mutex::new(State { members, late: BTreeSet::new(), watcher: None });
        Arc::new(Self {
            me,
            net,
            state,
            awaiting_snapshot: Mutex::default(),
            is_barred: config.is_barred.clone(),
            knows_who_is_barred: config.knows_who_is_barred.clone(),
            left_by_last_leader: Mutex::default(),
        })
    }

    /// Whether it gets heartbeats, but no entries and no snapshot.
    pub fn is_left_behind(&self, follower: ReplicaId) -> bool {
        let was_left =
            || self.left_by_last_leader.lock().contains(&follower) && !(self.knows_who_is_barred)();
        follower != self.me && ((self.is_barred)(follower.node) || was_left())
    }

    /// A leader sends these with each append. So a follower that has entries from after a node was
    /// barred knows of that, even if its own host is cut off from the news.
    pub fn all_left_behind(&self) -> Vec<ReplicaId> {
        // What the last leader said would be out of date by the time that this one needs it again.
        self.left_by_last_leader.lock().retain(|_| !(self.knows_who_is_barred)());
        let members = self.state.lock().members.clone();
        let all = members.configs.iter().flatten().chain(&members.learners);
        all.copied().filter(|id| self.is_left_behind(*id)).collect()
    }

    pub fn note_left_by_leader(&self, left_behind: Vec<ReplicaId>) {
        *self.left_by_last_leader.lock() = left_behind;
    }

    pub fn set_members(&self, members: Arc<Members>) {
        self.awaiting_snapshot.lock().retain(|follower| members.all().contains(follower));
        *self.state.lock() = State { members, late: BTreeSet::new(), watcher: None };
        self.choose_watcher();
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

    /// During a change of voters, every follower keeps watch.
    pub fn choose_watcher(&self) {
        let mut state = self.state.lock();
        state.watcher = match &state.members.configs[..] {
            [voters] => self.order(&state, voters).first().copied(),
            _ => None,
        };
    }

    /// Whether another follower watches the leader for it.
    pub fn is_off_watch(&self, follower: ReplicaId) -> bool {
        self.state.lock().watcher.is_some_and(|watcher| watcher != follower)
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
            self.choose_watcher();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

    use keyfall_disk::MemoryDisk;
    use keyfall_net::Role;
    use keyfall_net::memory::Network;
    use keyfall_types::Incarnation;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_last_leaders_word_counts_only_until_this_one_knows_better() {
        let [me, other] = [1, 2].map(|node| ReplicaId::founder(NodeId(node), Incarnation::FIRST));
        let (disk, knows) = (Arc::new(MemoryDisk::new(1 << 20)), Arc::new(AtomicBool::new(false)));
        let mut config = HostConfig::new(disk, Incarnation::FIRST, Role::Storage);
        let known = knows.clone();
        config.knows_who_is_barred = Arc::new(move || known.load(Relaxed));
        let members = Members { configs: vec![[me, other].into()], ..Members::default() };
        let net = Network::new(0).join(me.node, Role::Storage);
        let followers = Followers::new(me, net, &config, Arc::new(members));

        followers.note_left_by_leader(vec![other]);
        assert_eq!(followers.all_left_behind(), [other]);
        for is_known in [true, false] {
            knows.store(is_known, Relaxed);
            assert_eq!(followers.all_left_behind(), []);
        }
    }
}
