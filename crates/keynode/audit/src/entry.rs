//! What an entry says. These types are the disk format: add variants only at the end.

use std::collections::BTreeMap;

use keyfall_member::Member;
use keyfall_net::Peer;
use keyfall_proto::audit::{AuditLine, OperatorAction};
use keyfall_proto::keys::{Purpose, ReadId};
use keyfall_proto::operator::Names;
use keyfall_proto::view::ClusterView;
use keyfall_types::{ChunkId, Digest, KeyVersion, NodeId, TenantId, Timestamp};
use serde::{Deserialize, Serialize};

/// Holds the longest terms of an access key, even if each of their bytes is escaped.
const MAX_TEXT_BYTES: usize = 56 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub time: Timestamp,
    pub version: Option<KeyVersion>,
    pub count: u64,
    pub event: Event,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Event {
    Read {
        custodian: NodeId,
        chunks: Vec<ChunkId>,
    },
    Batch {
        custodian: NodeId,
        purpose: Purpose,
        digest: Digest,
    },
    Refusal {
        caller: Peer,
        reason: String,
    },
    RoutineUnwraps {
        key_node: NodeId,
    },
    Action {
        actor: String,
        action: String,
        detail: String,
    },
    /// From format 5. The chains of other voters have the same reads, each in entries of its own.
    Shares(Vec<Share>),
}

/// A voter's share of the key for one read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    pub custodian: NodeId,
    pub chunk: ChunkId,
    pub read: ReadId,
}

/// Data keys of one revoked version that are about to leave a key node.
#[derive(Clone, Debug)]
pub struct Release {
    pub tenant: TenantId,
    pub version: KeyVersion,
    pub chunks: Vec<ChunkId>,
}

/// What is counted for a while and then recorded as a sum, so that a flood cannot fill the disk.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Counted {
    Refusal { caller: Peer, key: Option<(TenantId, KeyVersion)>, reason: String },
    RoutineUnwraps { tenant: TenantId, version: KeyVersion },
}

/// An entry, and the tenant under which it is filed.
pub(crate) type Filed = (Option<TenantId>, Entry);

impl Release {
    pub(crate) fn file(self, custodian: NodeId, purpose: Purpose) -> Filed {
        let count = self.chunks.len() as u64;
        let event = if purpose == Purpose::Read {
            Event::Read { custodian, chunks: self.chunks }
        } else {
            let ids: Vec<u8> = self.chunks.iter().flat_map(|chunk| chunk.0).collect();
            Event::Batch { custodian, purpose, digest: Digest(blake3::hash(&ids).into()) }
        };
        (
            Some(self.tenant),
            Entry { time: Timestamp::now(), version: Some(self.version), count, event },
        )
    }
}

impl Counted {
    pub(crate) fn file(self, count: u64, key_node: NodeId) -> Filed {
        let (key, event) = match self {
            Self::Refusal { caller, key, reason } => (key, Event::Refusal { caller, reason }),
            Self::RoutineUnwraps { tenant, version } => {
                (Some((tenant, version)), Event::RoutineUnwraps { key_node })
            }
        };
        let (tenant, version) = key.unzip();
        (tenant, Entry { time: Timestamp::now(), version, count, event })
    }
}

pub(crate) fn file_action(action: OperatorAction) -> Filed {
    let OperatorAction { time, actor, action, tenant, version, detail } = action;
    let [actor, action, detail] = [actor, action, detail].map(|mut text| {
        let cut = text.split_off(text.floor_char_boundary(MAX_TEXT_BYTES)).len();
        if cut > 0 { format!("{text}... ({cut} more bytes were cut)") } else { text }
    });
    (tenant, Entry { time, version, count: 1, event: Event::Action { actor, action, detail } })
}

/// Something that this key node did by itself.
pub(crate) fn own_action(member: &Member, action: &str, detail: String) -> Filed {
    file_action(OperatorAction {
        time: Timestamp::now(),
        actor: format!("key:{}", node_name(&member.view(), member.me())),
        action: action.into(),
        tenant: None,
        version: None,
        detail,
    })
}

pub(crate) fn node_name(view: &ClusterView, node: NodeId) -> String {
    view.nodes.get(&node).map_or_else(|| format!("node-{node}"), |node| node.name.clone())
}

impl Entry {
    pub fn shares(&self) -> &[Share] {
        if let Event::Shares(shares) = &self.event { shares } else { &[] }
    }

    /// Its lines, but for their tenant and their place in a chain. Shares make one for each custodian.
    pub fn describe(self, names: &Names) -> Vec<AuditLine> {
        let Self { time, version, count, event } = self;
        let by = |role: &str, node| match names.nodes.get(&node) {
            Some(name) => format!("{role}:{name}"),
            None => format!("{role}:node-{node}"),
        };
        let line = |actor, action: &str| AuditLine {
            time,
            actor,
            action: action.into(),
            version,
            count,
            ..AuditLine::default()
        };
        let release = |custodian, purpose| AuditLine {
            purpose: Some(purpose),
            ..line(by("custodian", custodian), "custodian-unwrap")
        };
        let read = |(custodian, chunks): (NodeId, Vec<ChunkId>)| AuditLine {
            count: chunks.len() as u64,
            chunks: chunks.iter().map(ChunkId::to_string).collect(),
            ..release(custodian, Purpose::Read)
        };
        let only = match event {
            Event::Shares(shares) => {
                let mut by_custodian = BTreeMap::<_, Vec<_>>::new();
                for Share { custodian, chunk, .. } in shares {
                    by_custodian.entry(custodian).or_default().push(chunk);
                }
                return by_custodian.into_iter().map(read).collect();
            }
            Event::Read { custodian, chunks } => read((custodian, chunks)),
            Event::Batch { custodian, purpose, digest } => {
                AuditLine { digest: Some(digest.to_string()), ..release(custodian, purpose) }
            }
            Event::Refusal { caller, reason } => {
                AuditLine { detail: reason, ..line(by(caller.role.name(), caller.node), "refused") }
            }
            Event::RoutineUnwraps { key_node } => line(by("key", key_node), "routine-unwrap"),
            Event::Action { actor, action, detail } => AuditLine { detail, ..line(actor, &action) },
        };
        vec![only]
    }
}
