//! Which replies prove that an answer is current, with no leader's round and no clock (rule 13).
//!
//! One voter answers from the state that it has applied. Whatever was committed before the read began
//! is in the logs of a majority. So the answer is current if a majority has nothing later in its logs
//! that could change it. A leader's answer is current too if a majority has seen no later term.
//!
//! Every reply must have been given after the read began. Their order does not matter.

use keyfall_types::{NodeId, Start};
use serde::{Deserialize, Serialize};

use crate::machine::Position;
use crate::{Applied, ReplicaId};

/// What a replica says of itself. It says nothing while its log may lack what it once acknowledged.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vouch {
    pub replica: ReplicaId,
    pub(crate) start: Start,
    pub(crate) term: u64,
    pub(crate) log_end: Position,
    /// The latest that it knows of each voter.
    pub(crate) starts: Vec<(NodeId, Start)>,
}

/// The state that an answer was read from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Source {
    pub replica: ReplicaId,
    pub applied: Applied,
    /// The replica led in this term, and no commit that it knew of could have changed the answer.
    pub led_term: Option<u64>,
}

/// A vouch, with the last entry in that replica's log that could change the answer.
pub type Vouched<'a> = (&'a Vouch, Position);

impl Source {
    /// Whether an answer from this state may be given. A voter that has seen a term above `last_term`
    /// counts only toward a leader's answer.
    pub fn is_current(&self, vouches: &[Vouched], last_term: u64) -> bool {
        // A node may run twice, on copies of one disk. Every majority has a voter that knows of the later.
        let is_replaced = |vouch: &Vouch| {
            let mut known = vouches.iter().flat_map(|(other, _)| &other.starts);
            known.any(|(node, start)| *node == vouch.replica.node && *start > vouch.start)
        };
        let has_vouched = |voter: &&ReplicaId| {
            let mut own = vouches.iter().filter(|(vouch, _)| vouch.replica == **voter);
            own.any(|vouched| self.accepts(*vouched, last_term) && !is_replaced(vouched.0))
        };
        let configs = &self.applied.members.configs;
        configs.iter().any(|voters| voters.contains(&self.replica))
            && configs.iter().all(|all| all.iter().filter(has_vouched).count() > all.len() / 2)
    }

    pub(crate) fn accepts(&self, (vouch, last_change): Vouched, last_term: u64) -> bool {
        // Voters that joined later need not know of a copy's start. But its original gets no more entries.
        let knows_the_voters = Some(vouch.log_end) >= self.applied.members.since;
        let by_term = self.led_term.is_some_and(|term| vouch.term <= term);
        let by_log = Some(last_change) <= self.applied.last && vouch.term <= last_term;
        knows_the_voters && (by_term || by_log)
    }
}
