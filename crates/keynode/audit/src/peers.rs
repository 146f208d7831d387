//! What key nodes' audits say to each other.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use keyfall_net::{Net, Request, requests};
use keyfall_proto::audit::{AuditLine, AuditPage, ListAudit, NewestAudit};
use keyfall_types::NodeId;
use serde::{Deserialize, Serialize};

use crate::frame::Tip;
use crate::verify::{Claim, Finding};

pub(crate) type Answer<T> = Result<T, String>;

/// From a chain's author. The reply is how many of the chain's bytes the node has synced.
#[derive(Serialize, Deserialize)]
pub(crate) struct Append {
    pub chain: String,
    pub offset: u64,
    pub piece: Bytes,
}

/// How far does each of your copies go?
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Tips;

/// The same, but `None` if a copy is unread, and so left out. One call, since a restart between two
/// would let one process vouch for another's tips.
#[derive(Serialize, Deserialize)]
pub(crate) struct AllTips;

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
    Append => Answer<u64>, "audit.append", Foreground, [Key];
    Tips => Answer<BTreeMap<String, Tip>>, "audit.tips", Foreground, [Key];
    AllTips => Option<BTreeMap<String, Tip>>, "audit.all-tips", Foreground, [Key];
    ReadPiece => Answer<Bytes>, "audit.read", Background, [Key];
    FromCopies<ListAudit> => Answer<AuditPage>, "audit.list-copies", Background, [Key];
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
) -> BTreeMap<NodeId, BTreeMap<String, Tip>> {
    let asked: Vec<_> = (nodes.into_iter())
        .map(|node| async move { Some((node, ask(net, node, Tips, timeout).await.ok()?)) })
        .collect();
    join_all(asked).await.into_iter().flatten().collect()
}
