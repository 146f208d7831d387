//! Who calls whom for a request. A change here makes figures incomparable with the journal's.

use clap::ValueEnum;
use serde::{Deserialize, Serialize};

/// The size of a message that carries no object, and of a log's record.
pub const SMALL_BYTES: u32 = 200;
/// `keyfall bench` leaves larger objects out of its percentiles.
pub const MAX_OBJECT_BYTES: u32 = 1 << 20;
/// A coded read needs six machines besides its gateway.
pub const MIN_MACHINES: usize = 7;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, ValueEnum, Serialize, Deserialize)]
pub enum Design {
    /// One empty call to one peer
    Echo,
    /// A lookup at three of five voters, and then one of three copies
    Get,
    /// The lookup, and then four of six shards, of which five are asked for at once
    #[value(name = "get4of6-ask5")]
    CodedGet,
    /// Two of three copies, and then a leader's commit on three of five voters
    Put,
    /// The copies, and then the gateway's own write to three of five voters
    PutDirect,
    /// Five of six shards, and then a leader's commit
    #[value(name = "put5of6")]
    CodedPut,
}

/// What one machine asks of another.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Call {
    /// A client's request to its gateway.
    Request(Design),
    Echo,
    Read,
    Store,
    Commit,
    Log,
}

/// One call to several machines, which ends when enough of them have answered.
#[derive(Debug, Clone, Copy)]
pub struct Round {
    pub call: Call,
    pub needed: usize,
    /// The other candidates are called only in place of late ones.
    pub at_once: usize,
    pub candidates: usize,
    /// Whether the caller is itself the first candidate.
    pub includes_caller: bool,
    /// Each call carries this fraction of the object: 1 for a copy, and 4 for a shard.
    pub parts: u32,
}

const fn round(call: Call, needed: usize, at_once: usize, candidates: usize) -> Round {
    Round { call, needed, at_once, candidates, includes_caller: false, parts: 1 }
}

const PING: Round = round(Call::Echo, 1, 1, 1);
const LOOKUP: Round = round(Call::Echo, 3, 3, 5);
const READ_COPY: Round = round(Call::Read, 1, 1, 3);
const READ_SHARDS: Round = Round { parts: 4, ..round(Call::Read, 4, 5, 6) };
const STORE_COPIES: Round = Round { includes_caller: true, ..round(Call::Store, 2, 3, 3) };
const STORE_SHARDS: Round =
    Round { includes_caller: true, parts: 4, ..round(Call::Store, 5, 6, 6) };
const COMMIT: Round = round(Call::Commit, 1, 1, 1);
const LOG_DIRECTLY: Round = round(Call::Log, 3, 5, 5);
pub const LOG_AS_LEADER: Round = Round { includes_caller: true, ..LOG_DIRECTLY };

impl Design {
    /// The gateway takes these in turn.
    pub fn rounds(self) -> &'static [Round] {
        match self {
            Self::Echo => &[PING],
            Self::Get => &[LOOKUP, READ_COPY],
            Self::CodedGet => &[LOOKUP, READ_SHARDS],
            Self::Put => &[STORE_COPIES, COMMIT],
            Self::PutDirect => &[STORE_COPIES, LOG_DIRECTLY],
            Self::CodedPut => &[STORE_SHARDS, COMMIT],
        }
    }

    pub fn is_write(self) -> bool {
        matches!(self, Self::Put | Self::PutDirect | Self::CodedPut)
    }

    pub fn name(self) -> String {
        self.to_possible_value().expect("no design is hidden").get_name().to_owned()
    }
}

impl Call {
    /// The bytes that go out and come back, for an object or shard of this size.
    pub fn body_bytes(self, size: u32) -> (u32, u32) {
        match self {
            Self::Request(design) if design.is_write() => (size, SMALL_BYTES),
            Self::Store => (size, SMALL_BYTES),
            Self::Request(_) | Self::Read => (SMALL_BYTES, size),
            Self::Echo | Self::Commit | Self::Log => (SMALL_BYTES, SMALL_BYTES),
        }
    }
}

impl Round {
    /// Draws distinct machines, in the order in which they are called.
    pub fn draw(&self, caller: usize, machines: usize) -> Vec<usize> {
        let others = self.candidates - usize::from(self.includes_caller);
        let others = rand::seq::index::sample(&mut rand::rng(), machines - 1, others);
        let others = others.into_iter().map(|other| other + usize::from(other >= caller));
        self.includes_caller.then_some(caller).into_iter().chain(others).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn every_round_draws_distinct_machines_from_the_smallest_cluster() {
        let rounds = Design::value_variants().iter().flat_map(|design| design.rounds());
        for round in rounds.chain([&LOG_AS_LEADER]) {
            for caller in 0..MIN_MACHINES {
                let drawn = round.draw(caller, MIN_MACHINES);
                assert_eq!(BTreeSet::from_iter(&drawn).len(), round.candidates);
                assert!(drawn.iter().all(|&machine| machine < MIN_MACHINES));
                let place = drawn.iter().position(|&machine| machine == caller);
                assert_eq!(place, round.includes_caller.then_some(0));
            }
        }
    }
}
