//! A follower passes a call on to its leader, for a node that cannot reach that leader itself.

use std::time::Duration;

use keyfall_net::Request;
use keyfall_raft::{RaftError, ReplicaId};
use keyfall_types::NodeId;

use super::{Hosted, Server};
use crate::wire::{Declined, RangeReply, Target};

pub const WRITE_TIMEOUT: Duration = Duration::from_secs(1);
pub const JUDGEMENT_TIMEOUT: Duration = Duration::from_secs(4);

/// An eviction waits only for nodes that have a lease, so any other may not have heard of it.
pub fn may_send_names(server: &Server, node: NodeId) -> bool {
    server.member.has_lease() && !server.member.view().is_denied_names(node)
}

/// The leader, if a call with names may be passed on to it. One that is denied them is soon replaced.
pub fn leader_for_names(server: &Server, hosted: &Hosted) -> Result<ReplicaId, RaftError> {
    let leader = hosted.group.status().leader;
    let allowed = leader.filter(|leader| may_send_names(server, leader.node));
    allowed.ok_or(RaftError::NotLeader { leader: None })
}

pub async fn forward<T, R: Request<Reply = RangeReply<T>>>(
    server: &Server,
    hosted: &Hosted,
    timeout: Duration,
    call: impl FnOnce(Target) -> R,
) -> Result<T, Declined> {
    let mut status = hosted.group.watch();
    let leader = leader_for_names(server, hosted)?;
    // The caller gets its hints from this replica.
    let call = call(Target { range: hosted.replica.id(), generation: u64::MAX });
    let reply = tokio::select! {
        reply = server.net.call(leader.node, call, timeout) => reply.ok(),
        () = async { _ = status.wait_for(|now| now.leader != Some(leader)).await } => None,
    };
    // The leader's refusal says nothing about this replica.
    Ok(reply.and_then(|reply| reply.result.ok()).ok_or(RaftError::Uncertain)?)
}
