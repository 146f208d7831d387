//! What an audit entry says. These types are the disk format, so add variants only at the end.

use std::collections::BTreeMap;

use keyfall_net::Peer;
use keyfall_proto::audit::AuditLine;
use keyfall_proto::keys::{Purpose, ReadId};
use keyfall_proto::operator::Names;
use keyfall_types::{ChunkId, Digest, KeyVersion, NodeId, TenantId, Timestamp};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub time: Timestamp,
    pub version: Option<KeyVersion>,
    pub count: u64,
    pub event: Event,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Event {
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
    /// Since format 5, each voter that gives its share for a read records that in its own chain.
    Shares(Vec<Share>),
}

/// A voter's share of the key for one read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    pub custodian: NodeId,
    pub chunk: ChunkId,
    pub read: ReadId,
}

/// An entry, and the tenant under which it is filed.
pub type Filed = (Option<TenantId>, Entry);

impl Entry {
    pub fn shares(&self) -> &[Share] {
        if let Event::Shares(shares) = &self.event { shares } else { &[] }
    }

    /// The lines that a listing shows, one for each custodian. The caller adds the tenant and the chain.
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
