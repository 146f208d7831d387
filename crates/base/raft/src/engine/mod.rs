//! openraft's types and traits, over this crate's log, wire and machines.

mod followers;
mod log;
mod machine;
mod network;

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use openraft::impls::leader_id_std::LeaderId;
use openraft::{EntryPayload, SnapshotPolicy, alias};
use serde::{Deserialize, Serialize};

pub use self::followers::{Followers, LATE};
pub use self::machine::{MachineAdapter, MachineIndexes, apply_proven_commits};
pub use self::network::Network;
use crate::machine::{Members, Position};
use crate::{ReplicaId, Timing};

openraft::declare_raft_types!(
    pub Types:
        D = Command,
        R = Bytes,
        NodeId = ReplicaId,
        Node = (),
        LeaderId = LeaderId<u64, ReplicaId>,
);

pub type Raft = openraft::Raft<Types, MachineAdapter>;
pub type LogId = alias::LogIdOf<Types>;
pub type LogEntry = alias::EntryOf<Types>;
pub type Vote = alias::VoteOf<Types>;
pub type StoredMembership = alias::StoredMembershipOf<Types>;
pub type Snapshot = alias::SnapshotOf<Types, crate::SnapshotStream>;

/// Prints only its length, since openraft logs entries.
#[derive(Clone, Serialize, Deserialize)]
pub struct Command(pub Bytes);

impl fmt::Display for Command {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bytes", self.0.len())
    }
}

impl fmt::Debug for Command {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

const ENDLESS_MILLIS: u64 = 50 * 365 * 24 * 3_600_000;

/// openraft's own timers are off: `core::liveness` decides, and `core::checkpoint` purges.
pub fn config(timing: Timing) -> Result<Arc<openraft::Config>, openraft::ConfigError> {
    let millis = |ticks| timing.ticks(ticks).as_millis() as u64;
    let config = openraft::Config {
        heartbeat_interval: millis(3),
        election_timeout_min: millis(4),
        // Also the lease, which `replica::elect` does without.
        election_timeout_max: ENDLESS_MILLIS,
        enable_tick: false,
        enable_heartbeat: false,
        enable_elect: false,
        enable_leader_restore: Some(false),
        allow_log_reversion: Some(true),
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: u64::MAX,
        max_payload_entries: 4096,
        // A slow machine must not stop its replica from answering. Only indexes queue here.
        enable_unbounded_state_machine_buffer: Some(true),
        backoff: Some("5ms 10ms ...1s".to_owned()),
        ..openraft::Config::default()
    };
    config.validate().map(Arc::new)
}

/// About what the entry takes in memory.
pub fn entry_bytes(entry: &LogEntry) -> u64 {
    match &entry.payload {
        EntryPayload::Normal(command) => command_bytes(&command.0),
        _ => command_bytes(&[]),
    }
}

/// Of the entry that would hold it.
pub fn command_bytes(command: &[u8]) -> u64 {
    96 + command.len() as u64
}

pub fn position(id: LogId) -> Position {
    Position { term: id.leader_id.term, index: id.index }
}

pub fn log_id(position: Position) -> LogId {
    LogId::new_term_index(position.term, position.index)
}

pub fn members(stored: &StoredMembership) -> Members {
    Members {
        since: stored.log_id().map(position),
        configs: stored.get_joint_config().clone(),
        learners: stored.membership().non_write_voter_ids().collect(),
    }
}

pub fn membership(members: &Members) -> StoredMembership {
    let learners = members.learners.iter().copied();
    let membership = openraft::Membership::new_with_defaults(members.configs.clone(), learners);
    StoredMembership::new(members.since.map(log_id), membership)
}
