//! Making the entries of a chain.

pub use keyfall_evidence::entry::Share;
pub(crate) use keyfall_evidence::entry::{Entry, Event, Filed};
use keyfall_member::Member;
use keyfall_net::Peer;
use keyfall_proto::audit::OperatorAction;
use keyfall_proto::keys::Purpose;
use keyfall_proto::view::ClusterView;
use keyfall_types::{ChunkId, Digest, KeyVersion, NodeId, TenantId, Timestamp};

/// An entry this long can hold the longest terms of an access key, even if each byte is escaped.
const MAX_TEXT_BYTES: usize = 56 << 10;

/// Data keys of one revoked version that are about to leave a key node.
#[derive(Clone, Debug)]
pub struct Release {
    pub tenant: TenantId,
    pub version: KeyVersion,
    pub chunks: Vec<ChunkId>,
}

/// A key node counts these for a while and records only the sum, so that a flood cannot fill its disk.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Counted {
    Refusal { caller: Peer, key: Option<(TenantId, KeyVersion)>, reason: String },
    RoutineUnwraps { tenant: TenantId, version: KeyVersion },
}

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
