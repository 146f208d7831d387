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
    /// SIGKILL or a clean stop, and its machine loses the restart proof
    Reboot,
    /// SIGSTOP, and SIGCONT some time later
    Freeze,
    /// The node is cut off from all other nodes, or from some
    Partition,
    /// Only what it sends, what it receives, its calls or the calls to it are lost
    OneWay,
    /// Two storage nodes reach only each other, and sleep through the others' elections
    StalePair,
    /// Three do, and do not reach the key nodes either
    StaleTrio,
    /// Two storage nodes are killed, and every range must serve without them
    KillPair,
    /// It comes back with nothing in its data directory
    EmptyDisk,
    /// It comes back with an earlier copy of its data directory
    OldDisk,
    /// Bits flip in its files while it runs, and then it restarts
    FlipBits,
    /// Its file system has no space for a while
    FullDisk,
    /// Its wall clock jumps back and forth, by minutes to years
    ClockJump,
    /// Every node is killed at once, or loses power
    RestartAll,
    /// Every node is killed, and all must serve again while a storage node and a key voter stay dead
    KillBesideDead,
    /// Every node loses power, and a storage node stays dead until the operator has followed `status`
    PowerCut,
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
    /// It starts once before its disk is mounted
    MissingMount,
    /// So do most storage nodes, at once
    MissingMounts,
    /// It runs without its disk until it has settled, and gets it back when every node restarts
    LateMount,
    /// It is started on another node's disk
    WrongDisk,
    /// It is started with the released binary
    WrongBinary,
    /// An old backup is restored on one voter
    OldBackup,
    /// Three storage nodes are down, and each is evicted unless that is refused
    HastyEviction,
    /// Commands are repeated, interrupted and given out of order
    Commands,
    /// Every storage node's disk is full, or every key node's
    FullDisks,
    /// All wall clocks jump together
    AllClocks,
    /// Its reads fail until a job has finished
    ReadsFail,
    /// Its reads hang that long
    ReadsHang,
    /// Its syncs fail that long
    SyncsFail,
    /// Its syncs hang that long
    SyncsHang,
    /// Its disk refuses every change that long
    ReadOnly,
    /// Its disk refuses every call that long
    DiskGone,
    /// One of its disks is taken out that long, while it runs. Needs --disks
    PulledDisk,
    /// Its disk is full that long
    StaysFull,
    /// One of its files cannot be read that long
    UnreadableFile,
    /// A file that is not its own lies among its files that long
    StrayFile,
    /// Its link to one other node is cut that long, one way or both
    CutLink,
    /// It runs for 50 ms in every 200 that long
    Stalls,
    /// A fifth of its packets are lost that long
    PacketLoss,
    /// Its large packets are lost that long
    LargePacketsLost,
    /// Storage nodes' calls to it are lost that long
    TakesNoCalls,
    /// It is cut off from two storage nodes that long
    CutFromSome,
    /// Each of its syncs takes 400 ms that long
    SlowSyncs,
    /// Two storage nodes are dead, frozen or cut off that long
    TwoDown,
    /// So is a whole zone, with its key nodes. Needs --zones
    ZoneDown,
    /// One storage node is dead that long, and another half works
    LimpBesideDead,
    /// A storage node, dead or alive, is reported as stolen, and returns once its incident is closed
    StolenStorageNode,
    /// A key node, dead or alive, is reported as stolen, and then replaced. Needs --reprotect-all
    StolenKeyNode,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Family {
    /// Crashes, partitions, lost disks and changes of membership
    Failures,
    /// What an operator does by mistake
    Slips,
    /// A node that runs but cannot do its work
    Sickness,
    /// Several nodes at once, until a job has finished
    Outages,
}

impl Kind {
    pub fn family(self) -> Family {
        match self {
            Self::MissingMount
            | Self::MissingMounts
            | Self::LateMount
            | Self::WrongDisk
            | Self::WrongBinary
            | Self::OldBackup
            | Self::HastyEviction
            | Self::Commands
            | Self::FullDisks
            | Self::AllClocks => Family::Slips,
            Self::PulledDisk | Self::StaysFull | Self::StrayFile | Self::CutLink => {
                Family::Sickness
            }
            Self::TwoDown | Self::ZoneDown | Self::LimpBesideDead => Family::Outages,
            _ if self.needs_strace() || self.is_limp() => Family::Sickness,
            _ => Family::Failures,
        }
    }

    pub fn is_limp(self) -> bool {
        super::limps::KINDS.contains(&self)
    }

    fn outlasts_a_job(self) -> bool {
        matches!(self.family(), Family::Sickness | Family::Outages)
    }

    pub fn needs_strace(self) -> bool {
        matches!(
            self,
            Self::ReadsFail
                | Self::ReadsHang
                | Self::SyncsFail
                | Self::SyncsHang
                | Self::ReadOnly
                | Self::DiskGone
                | Self::UnreadableFile
                | Self::SlowSyncs
                | Self::LimpBesideDead
        )
    }

    pub fn needs_root(self) -> bool {
        self.is_network()
            || self.needs_strace()
            || self.is_limp()
            || self.family() == Family::Outages
            || self.falsifies_clock()
            || matches!(
                self,
                Self::StalePair
                    | Self::StaleTrio
                    | Self::CutLink
                    | Self::FullDisk
                    | Self::FullDisks
                    | Self::StaysFull
            )
    }

    pub fn applies_to(self, role: Role) -> bool {
        match self {
            Self::Drain
            | Self::Evict
            | Self::Grow
            | Self::Silence
            | Self::StalePair
            | Self::StaleTrio
            | Self::RestartAll
            | Self::KillBesideDead
            | Self::PowerCut
            | Self::MissingMounts
            | Self::Commands
            | Self::KillPair
            | Self::HastyEviction
            | Self::TwoDown
            | Self::ZoneDown
            | Self::LimpBesideDead
            | Self::PulledDisk
            | Self::StolenStorageNode
            | Self::AllClocks => role == Role::Storage,
            Self::Replace | Self::StolenKeyNode => role != Role::Storage,
            Self::OldBackup => role == Role::Key,
            Self::FullDisks => role != Role::Learner,
            _ => true,
        }
    }

    /// How often it befalls just one disk of a node that has several.
    pub fn chance_of_one_disk(self) -> f64 {
        match self {
            Self::OldDisk
            | Self::FlipBits
            | Self::FullDisk
            | Self::LateMount
            | Self::WrongDisk
            | Self::PulledDisk
            | Self::StaysFull
            | Self::UnreadableFile
            | Self::StrayFile => 1.0,
            Self::EmptyDisk
            | Self::Drain
            | Self::Evict
            | Self::MissingMount
            | Self::MissingMounts
            | Self::ReadsFail
            | Self::ReadsHang
            | Self::SyncsFail
            | Self::SyncsHang
            | Self::ReadOnly
            | Self::DiskGone => 0.7,
            _ => 0.0,
        }
    }

    /// Whether the process is left alone when it befalls one disk.
    pub fn spares_process(self) -> bool {
        matches!(
            self,
            Self::FullDisk | Self::StaysFull | Self::PulledDisk | Self::Drain | Self::Evict
        )
    }

    /// Whether no other fault may be in force meanwhile.
    pub fn comes_alone(self) -> bool {
        self.outlasts_a_job()
            || matches!(
                self,
                Self::RestartAll
                    | Self::KillBesideDead
                    | Self::PowerCut
                    | Self::KillPair
                    | Self::HastyEviction
                    | Self::StalePair
                    | Self::StaleTrio
                    | Self::MissingMounts
                    | Self::LateMount
                    | Self::FullDisks
                    | Self::AllClocks
            )
    }

    pub fn falsifies_clock(self) -> bool {
        matches!(self, Self::ClockJump | Self::AllClocks)
    }

    /// Whether a storage node may be evicted for it.
    pub fn may_evict(self) -> bool {
        self.outlasts_a_job()
            || matches!(
                self,
                Self::Evict | Self::Silence | Self::HastyEviction | Self::StolenStorageNode
            )
    }

    /// Whether a key node leaves for good, and a new one is added.
    pub fn replaces_key_node(self) -> bool {
        matches!(self, Self::Replace | Self::StolenKeyNode)
    }

    /// Whether the operator puts other files in the node's data directory.
    pub fn swaps_disk(self) -> bool {
        matches!(
            self,
            Self::OldDisk
                | Self::MissingMount
                | Self::MissingMounts
                | Self::LateMount
                | Self::WrongDisk
                | Self::OldBackup
        )
    }

    /// Whether the node's disk may hold data under destroyed keys until the node has recovered.
    pub fn brings_back_data(self) -> bool {
        self.may_evict() || self.swaps_disk()
    }

    /// Whether the node may come back with less than it should hold.
    pub fn unsettles(self) -> bool {
        self.brings_back_data()
            || self.replaces_key_node()
            || matches!(
                self,
                Self::EmptyDisk
                    | Self::FlipBits
                    | Self::Drain
                    | Self::FullDisk
                    | Self::FullDisks
                    | Self::PowerCut
                    | Self::KillBesideDead
            )
    }

    /// Whether the node does nothing but miss messages.
    pub fn is_network(self) -> bool {
        matches!(self, Self::Partition | Self::OneWay)
    }

    /// Whether a second storage node may suffer it while the first has any fault.
    pub fn is_passing(self) -> bool {
        self.is_network() || matches!(self, Self::Kill | Self::Stop | Self::Reboot | Self::Freeze)
    }

    pub fn weight(self) -> u32 {
        match self {
            Self::Kill | Self::Freeze | Self::Partition | Self::OneWay | Self::Commands => 3,
            Self::Reboot
            | Self::EmptyDisk
            | Self::OldDisk
            | Self::FlipBits
            | Self::FullDisk
            | Self::ClockJump
            | Self::MissingMount
            | Self::OldBackup
            | Self::PulledDisk
            | Self::CutLink => 2,
            _ => 1,
        }
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(self.to_possible_value().ok_or(fmt::Error)?.get_name())
    }
}
