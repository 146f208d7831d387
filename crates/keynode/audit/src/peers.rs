//! What key nodes' audits say to each other.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use keyfall_net::{Net, Request, requests};
use keyfall_proto::audit::{
    AuditLine, AuditPage, ListAudit, ListReadChunks, NewestAudit, ReadChunks,
};
use keyfall_proto::view::ClusterView;
use keyfall_types::{NodeId, Start};
use serde::{Deserialize, Serialize};

use crate::recovery::Condition;
use crate::verify::Finding;
use keyfall_evidence::chain::Claim;
use keyfall_evidence::chain::Tip;

pub(crate) type Answer<T> = Result<T, String>;

/// From a chain's author.
#[derive(Serialize, Deserialize)]
pub(crate) struct Append {
    pub chain: String,
    pub offset: u64,
    pub piece: Bytes,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Synced {
    /// How much of the chain the node has synced.
    pub bytes: u64,
    /// As the node knew them after that sync.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub starts: Starts,
}

/// The latest start of each key node.
pub(crate) type Starts = BTreeMap<NodeId, Start>;

pub(crate) fn starts_in(view: &ClusterView) -> Starts {
    view.key_nodes().map(|(id, node)| (id, node.start)).collect()
}

/// How far does each of your copies go?
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Tips {
    /// The release of format 4 would count any answer, so it gets none from incomplete copies.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub heeds_condition: bool,
}

/// The same, but `None` if a copy is unread, and so left out. One call, since a restart between two
/// would let one process vouch for another's tips.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct AllTips {
    pub asked: Tips,
    /// The asker's start, if it may have lost entries. The answer waits until the view shows that start.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub recovering: Option<(NodeId, Start)>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Holdings {
    pub tips: BTreeMap<String, Tip>,
    #[serde(default, with = "keyfall_types::since_v5")]
    pub condition: Condition,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ReadPiece {
    pub chain: String,
    pub offset: u64,
}

/// A listing from the asked voter's own copies.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct FromCopies<R>(pub R);

/// Reads every copy in full, and compares it with the claims.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct CheckCopies {
    pub claims: BTreeMap<String, Vec<Claim>>,
    /// Chains to set aside and fetch again first.
    pub replace: Vec<String>,
}

requests! {
    Append => Answer<Synced>, "audit.append", Foreground, [Key];
    Tips => Answer<Holdings>, "audit.tips", Foreground, [Key];
    AllTips => Option<Holdings>, "audit.all-tips", Foreground, [Key];
    ReadPiece => Answer<Bytes>, "audit.read", Background, [Key];
    FromCopies<ListAudit> => Answer<AuditPage>, "audit.list-copies", Background, [Key];
    FromCopies<ListReadChunks> => Answer<ReadChunks>, "audit.read-chunks-copies", Background, [Key];
    FromCopies<NewestAudit> => Answer<Vec<AuditLine>>, "audit.newest-copies", Background, [Key];
    CheckCopies => Answer<BTreeMap<String, Finding>>, "audit.check", Background, [Key];
}

pub(crate) async fn ask<T, R>(net: &Net, node: NodeId, request: R, timeout: Duration) -> Answer<T>
where
    R: Request<Reply = Answer<T>>,
{
    let answer = net.call(node, request, timeout).await.map_err(|error| error.to_string());
    answer.flatten().map_err(|cause| format!("key node {node}: {cause}"))
}

/// The tips of those `nodes` that answer.
pub(crate) async fn gather_tips(
    net: &Net,
    nodes: impl IntoIterator<Item = NodeId>,
    timeout: Duration,
) -> BTreeMap<NodeId, Holdings> {
    let tips = |node| ask(net, node, Tips { heeds_condition: true }, timeout);
    let asked: Vec<_> = (nodes.into_iter())
        .map(|node| async move { Some((node, tips(node).await.ok()?)) })
        .collect();
    join_all(asked).await.into_iter().flatten().collect()
}
