//! What a volume says of itself: whose it is, what it is for, and how far it has come.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use keyfall_disk::{Format, Slotted};
use keyfall_proto::lease::{ClusterId, DiskMark};
use keyfall_types::{DiskCounter, FormatVersion, Incarnation, NodeId, Start, VolumeId};
use serde::{Deserialize, Serialize};

use crate::boot::Clocks;

/// At the top of every volume.
pub const SUPERBLOCK_FILE: &str = "superblock";

/// What a volume is for. Each counts as a volume whether or not it is a mount, as it may become one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum VolumeKind {
    /// The data directory. It stands for the whole disk, and vouches for the volumes in it.
    Data,
    Segments,
    Catalog,
    /// The Raft log of one incarnation's catalog.
    CatalogLog,
    Control,
    Keys,
    Audit,
}

impl VolumeKind {
    /// Its path in the data directory.
    pub fn path(self, incarnation: Incarnation) -> String {
        match self {
            Self::Data => String::new(),
            Self::Segments => "segments".into(),
            Self::Catalog => "catalog".into(),
            Self::CatalogLog => format!("catalog/{incarnation}/raft"),
            Self::Control => "control".into(),
            Self::Keys => "keys".into(),
            Self::Audit => "audit".into(),
        }
    }
}

impl fmt::Display for VolumeKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Data => "the data",
            Self::Segments => "the segments",
            Self::Catalog => "the catalog",
            Self::CatalogLog => "the catalog's log",
            Self::Control => "control's files",
            Self::Keys => "the keys",
            Self::Audit => "the audit",
        })
    }
}

/// The member that a volume belongs to. Only its name is known before its first registration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    pub name: String,
    pub cluster: Option<ClusterId>,
    pub node: Option<NodeId>,
}

/// How far a volume has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub incarnation: Incarnation,
    pub counter: DiskCounter,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Superblock {
    pub(super) serial: u64,
    pub owner: Owner,
    pub kind: VolumeKind,
    pub volume: VolumeId,
    pub stamp: Stamp,
    /// Empty except in the data directory.
    pub(super) disk: DiskState,
}

impl Format for Superblock {
    const MAGIC: [u8; 4] = *b"KFSB";
    const VERSION: u16 = 5;
}

impl Slotted for Superblock {
    const COPIES: usize = 2;

    fn serial(&self) -> u64 {
        self.serial
    }
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct DiskState {
    /// The cluster's, as far as the node has seen it.
    pub format: FormatVersion,
    pub trusted: bool,
    pub era: Start,
    pub clocks: Option<Clocks>,
    /// What an empty disk registers under, until it has the answer. A start that ends in between
    /// leaves the next one to ask for the same answer, so the disk is not taken for lost.
    pub first_nonce: Option<u64>,
    /// Each is written after its volume's superblock, so that one is never behind it.
    pub notes: BTreeMap<VolumeKind, Note>,
    /// A key node's volumes that were mounts at its last start.
    pub mounts: BTreeSet<VolumeKind>,
}

/// What the data directory expects of one of its volumes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Note {
    pub stamp: Stamp,
    pub volume: Option<VolumeId>,
    /// See [`keyfall_disk::Disk::file_id`]. A copy of the volume's files has another.
    pub file: Option<u64>,
}

impl Superblock {
    /// Of a data directory, for control to judge. `None` unless it has been part of a running cluster.
    pub fn mark(&self) -> Option<DiskMark> {
        let (Stamp { incarnation, counter }, disk) = (self.stamp, &self.disk);
        let cluster = self.owner.cluster?;
        Some(DiskMark { cluster, incarnation, counter, trusted: disk.trusted, era: disk.era })
    }
}
