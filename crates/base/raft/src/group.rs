//! The owner's handle to one group.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use keyfall_types::{Incarnation, NodeId};
use tokio::sync::watch;

use crate::replica::Replica;
use crate::{GroupKey, LogPosition, LogTail, RaftError, ReplicaId, Vouch};

pub const MAX_COMMAND_BYTES: usize = 4 << 20;

/// A replica's view of its group. It is a hint: only a proposal or a read barrier proves anything.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Status {
    pub term: u64,
    /// `None` too once the leader has stopped answering.
    pub leader: Option<ReplicaId>,
    pub is_leader: bool,
    /// The latest in the log. During a change, the old and the new together.
    pub voters: BTreeSet<ReplicaId>,
    pub learners: BTreeSet<ReplicaId>,
    /// It has started, and not yet heard from enough voters (rule 11).
    pub recovering: bool,
    /// The voters whose silence keeps it from voting. See [`crate::Absence`].
    pub waiting_for: BTreeSet<ReplicaId>,
    /// It has left the group for good, and the owner should destroy it.
    pub removed: bool,
}

/// This host's replica of a group.
#[derive(Clone)]
pub struct Group(pub(crate) Arc<Replica>);

/// A replica that has started again is another.
impl PartialEq for Group {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl Group {
    pub fn key(&self) -> GroupKey {
        self.0.key
    }

    pub fn id(&self) -> ReplicaId {
        self.0.id
    }

    pub fn status(&self) -> Status {
        self.0.status.borrow().clone()
    }

    /// The latest in the log: one set, or two during a change. A commit takes a majority of each.
    pub fn voter_sets(&self) -> Vec<BTreeSet<ReplicaId>> {
        self.0.members().configs.clone()
    }

    pub fn watch(&self) -> watch::Receiver<Status> {
        self.0.status.subscribe()
    }

    pub fn is_leader(&self) -> bool {
        self.0.status.borrow().is_leader
    }

    pub fn leader(&self) -> Option<ReplicaId> {
        self.0.status.borrow().leader
    }

    /// Whether its log has all that it acknowledged before this start (rule 11). Until then it
    /// counts as a lost copy.
    pub fn is_complete(&self) -> bool {
        self.0.is_complete()
    }

    /// The term and index of its log's last entry. Of two logs, the greater is the one to keep.
    pub fn log_end(&self) -> (u64, u64) {
        self.0.log.read().last().map_or((0, 0), |last| (last.leader_id.term, last.index))
    }

    /// The commands that follow `applied` in its log. The last few may never be committed.
    pub fn entries_after(&self, applied: &crate::Applied) -> Vec<crate::Entry> {
        applied.entries_after(&self.0.log.read())
    }

    /// On the leader: commits the command, and returns the machine's reply.
    pub async fn propose(&self, command: Bytes) -> Result<Bytes, RaftError> {
        if command.len() > MAX_COMMAND_BYTES {
            return Err(RaftError::TooLarge);
        }
        self.0.propose(command).await
    }

    /// On any replica: returns once its machine has applied all that was committed before the call.
    pub async fn read_barrier(&self) -> Result<(), RaftError> {
        self.0.read_barrier().await
    }

    /// For a reader that asks the voters itself: see [`crate::Source`]. `None` while this replica's log
    /// may lack what it has acknowledged.
    pub fn vouch(&self) -> Option<Vouch> {
        self.0.vouch()
    }

    /// What the log has gained since it ended at `seen`, committed or not.
    pub fn log_after(&self, seen: LogPosition) -> LogTail {
        self.0.log_after(seen)
    }

    /// The latest entry that anyone may have seen, if no other replica has been elected meanwhile. It is
    /// of this leader's own term. `None` too while the gate holds reads back.
    pub fn commit_if_leading(&self) -> Option<LogPosition> {
        self.0.commit_if_leading()
    }

    /// On a follower: applies now what it would apply later, and those of `commits` that its log has.
    /// Each must be a committed entry of this group. It waits for a tick at most.
    pub async fn apply_upto(&self, commits: &[LogPosition]) {
        self.0.apply_upto(commits).await;
    }

    /// Waits for a tick at most.
    pub async fn until_applied(&self, index: u64) {
        self.0.until_applied(index).await;
    }

    /// On a follower: somebody needs the leader, so a silent one is replaced sooner.
    pub fn check_on_leader(&self) {
        self.0.handle_use();
    }

    /// While this replica leads, reads at all replicas wait until `gate` accepts the index that is
    /// committed. It must be cheap. Only the first gate counts.
    pub fn gate_reads(&self, gate: impl Fn(u64) -> bool + Send + Sync + 'static) {
        _ = self.0.read_gate.set(Box::new(gate));
    }

    /// Never behind the term of a leader whose commits the machine has applied, unlike the status.
    pub fn term(&self) -> u64 {
        self.0.log.read().vote.leader_id.term
    }

    /// On the leader: how many entries each other replica lacks.
    pub fn lag(&self) -> BTreeMap<ReplicaId, u64> {
        self.0.lag()
    }

    /// On the leader: whether `replica` can take no entries until it has had a snapshot.
    pub fn awaits_snapshot(&self, replica: ReplicaId) -> bool {
        self.0.awaits_snapshot(replica)
    }

    /// On the leader: adds the node unless it is a member. Does not wait for it to catch up.
    pub async fn add_learner(
        &self,
        node: NodeId,
        incarnation: Incarnation,
    ) -> Result<ReplicaId, RaftError> {
        self.0.add_learner(node, incarnation).await
    }

    /// On the leader: waits until `replica` has all that the log holds now, or gives `Busy`.
    pub async fn wait_caught_up(
        &self,
        replica: ReplicaId,
        timeout: Duration,
    ) -> Result<(), RaftError> {
        self.0.wait_caught_up(replica, timeout).await
    }

    /// On the leader: makes exactly these members the voters. Former voters leave the group.
    /// After an error the change may still take effect. A leader that is to leave returns once it
    /// has handed over, and its successor finishes the change.
    pub async fn change_voters(&self, voters: BTreeSet<ReplicaId>) -> Result<(), RaftError> {
        self.0.change_voters(voters).await
    }

    /// On the leader: removes a voter or a learner.
    pub async fn remove(&self, replica: ReplicaId) -> Result<(), RaftError> {
        self.0.remove(replica).await
    }

    /// On the leader. Gives `Busy`, and goes on leading, if that voter is behind or silent.
    pub async fn transfer_leadership(&self, to: NodeId) -> Result<(), RaftError> {
        self.0.transfer_leadership(to).await
    }
}
