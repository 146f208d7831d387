//! A follower passes a call on to its leader, for a node that cannot reach that leader itself.

use std::time::Duration;

use keyfall_net::Request;
use keyfall_raft::RaftError;

use super::{Hosted, Server};
use crate::wire::{Declined, RangeReply, Target};

pub const WRITE_TIMEOUT: Duration = Duration::from_secs(1);
pub const JUDGEMENT_TIMEOUT: Duration = Duration::from_secs(4);

pub async fn forward<T, R: Request<Reply = RangeReply<T>>>(
    server: &Server,
    hosted: &Hosted,
    timeout: Duration,
    call: impl FnOnce(Target) -> R,
) -> Result<T, Declined> {
    let mut status = hosted.group.watch();
    let leader = status.borrow_and_update().leader.ok_or(RaftError::NotLeader { leader: None })?;
    // The caller gets its hints from this replica.
    let call = call(Target { range: hosted.replica.id(), generation: u64::MAX });
    let reply = tokio::select! {
        reply = server.net.call(leader.node, call, timeout) => reply.ok(),
        () = async { _ = status.wait_for(|now| now.leader != Some(leader)).await } => None,
    };
    // The leader's refusal says nothing about this replica.
    Ok(reply.and_then(|reply| reply.result.ok()).ok_or(RaftError::Uncertain)?)
}
