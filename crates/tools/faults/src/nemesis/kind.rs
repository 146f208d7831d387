//! The kinds of fault.

use std::fmt;

use clap::ValueEnum;

use crate::cluster::Role;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Kind {
    /// SIGKILL, and a start some time later
    Kill,
    /// A clean stop, and a start some time later
    Stop,
    /// SIGSTOP, and SIGCONT some time later
    Freeze,
    /// The node is cut off from all other nodes, or from some
    Partition,
    /// Only what it sends, what it receives, its calls or the calls to it are lost
    OneWay,
    /// Two storage nodes reach only each other, and sleep through the others' elections
    StalePair,
    /// It comes back with nothing in its data directory
    EmptyDisk,
    /// It comes back with an earlier copy of its data directory
    OldDisk,
    /// Bits flip in its files while it runs, and then it restarts
    FlipBits,
    /// Its file system has no room for a while
    FullDisk,
    /// Its wall clock jumps back and forth, by minutes to years
    ClockJump,
    /// Every node is killed at once
    RestartAll,
    /// A storage node is drained, and then put back to use
    Drain,
    /// A storage node is evicted, dead or alive, and then returns with its old disk
    Evict,
    /// A storage node is added
    Grow,
    /// A storage node is dead or frozen until the cluster evicts it, and then returns
    Silence,
    /// A key node, dead or alive, is replaced by a new one
    Replace,
}

impl Kind {
    pub fn needs_root(self) -> bool {
        self.is_network() || matches!(self, Self::StalePair | Self::FullDisk | Self::ClockJump)
    }

    pub fn applies_to(self, role: Role) -> bool {
        match self {
            Self::Drain | Self::Evict | Self::Grow | Self::Silence | Self::StalePair => {
                role == Role::Storage
            }
            Self::Replace => role != Role::Storage,
            _ => true,
        }
    }

    pub fn evicts_storage(self) -> bool {
        matches!(self, Self::Evict | Self::Silence)
    }

    /// Whether the node may come back with less than it acknowledged.
    pub fn loses_data(self) -> bool {
        self.evicts_storage()
            || matches!(self, Self::EmptyDisk | Self::OldDisk | Self::FlipBits | Self::Replace)
    }

    /// Whether the node's disk may hold data under destroyed keys until the node has recovered.
    pub fn brings_back_data(self) -> bool {
        self.evicts_storage() || self == Self::OldDisk
    }

    /// Whether the node does nothing but miss messages.
    pub fn is_network(self) -> bool {
        matches!(self, Self::Partition | Self::OneWay)
    }

    /// Whether a second storage node may suffer it while the first has any fault.
    pub fn is_passing(self) -> bool {
        self.is_network() || matches!(self, Self::Kill | Self::Stop | Self::Freeze)
    }

    pub fn weight(self) -> u32 {
        match self {
            Self::Kill | Self::Freeze | Self::Partition | Self::OneWay => 3,
            Self::EmptyDisk | Self::OldDisk | Self::FlipBits | Self::FullDisk | Self::ClockJump => {
                2
            }
            Self::Stop | Self::RestartAll | Self::Drain | Self::Evict | Self::Grow => 1,
            Self::Silence | Self::Replace | Self::StalePair => 1,
        }
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(self.to_possible_value().ok_or(fmt::Error)?.get_name())
    }
}
