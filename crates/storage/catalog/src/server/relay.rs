//! A follower passes writes on to its leader, many gateways' in one call.
//!
//! Names that only ascend all go to one range, which no split can relieve, and each gateway alone has
//! too few writes to batch. It also serves a node that cannot reach a healthy leader, whose repairs
//! would stop without judgements.

use std::sync::Arc;
use std::time::Duration;

use keyfall_proto::chunk::{ChunkRef, Owner};
use keyfall_raft::RaftError;

use super::{Hosted, Server};
use crate::wire::{Declined, Judge, Outcome, Submission, Target, Write};

/// The slower the leader, the fewer and fuller its calls.
const CALLS_UNDER_WAY: usize = 1;
const CALL_TIMEOUT: Duration = Duration::from_secs(1);
const JUDGEMENT_TIMEOUT: Duration = Duration::from_secs(4);

pub async fn relay(
    server: &Arc<Server>,
    hosted: &Arc<Hosted>,
    submission: Submission,
) -> Result<Vec<Outcome>, Declined> {
    let start = || server.spawn(send_queued(server.clone(), hosted.clone()));
    let outcomes =
        hosted.relayed.push(submission, CALLS_UNDER_WAY, start).map_err(|_| RaftError::Busy)?;
    Ok(outcomes.await.map_err(|_| RaftError::Uncertain)?)
}

pub async fn relay_judgement(
    server: &Server,
    hosted: &Hosted,
    chunks: Vec<(ChunkRef, Owner)>,
) -> Result<Vec<Option<bool>>, Declined> {
    let leader = hosted.group.status().leader.ok_or(RaftError::NotLeader { leader: None })?;
    let target = Target { range: hosted.replica.id(), generation: u64::MAX };
    let judge = Judge { target, chunks, may_relay: false };
    let reply = server.net.call(leader.node, judge, JUDGEMENT_TIMEOUT).await;
    reply.map_err(|_| RaftError::Uncertain)?.result
}

async fn send_queued(server: Arc<Server>, hosted: Arc<Hosted>) {
    let bytes_of = |one: &Submission| one.commits.iter().map(|commit| commit.command.len()).sum();
    while let Some(batch) = hosted.relayed.take(bytes_of) {
        let counts: Vec<_> = batch.iter().map(|(one, _)| one.commits.len()).collect();
        let (submissions, waiters): (_, Vec<_>) = batch.into_iter().unzip();
        let Some(outcomes) = ask_leader(&server, &hosted, submissions).await else { continue };
        let mut outcomes = outcomes.into_iter();
        for (waiter, count) in waiters.into_iter().zip(counts) {
            let _ = waiter.send(outcomes.by_ref().take(count).collect());
        }
    }
}

async fn ask_leader(
    server: &Server,
    hosted: &Hosted,
    submissions: Vec<Submission>,
) -> Option<Vec<Outcome>> {
    let mut status = hosted.group.watch();
    let leader = status.borrow_and_update().leader?;
    // The gateways get their hints from this replica.
    let target = Target { range: hosted.replica.id(), generation: u64::MAX };
    let write = Write { target, submissions, may_relay: false };
    tokio::select! {
        reply = server.net.call(leader.node, write, CALL_TIMEOUT) => reply.ok()?.result.ok(),
        () = async { _ = status.wait_for(|now| now.leader != Some(leader)).await } => None,
    }
}
