//! Finds the voters that have left a range by a change that this node has missed.
//!
//! If the later voters have lost their disks before control heard of them, only those that left can
//! say that the range has no majority.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use keyfall_raft::{GroupKey, ReplicaId};
use keyfall_types::{NodeId, RangeId};

use super::Server;
use crate::wire::WhichHaveLeft;

const ASK_EVERY: Duration = Duration::from_secs(2);

pub fn answer(
    server: &Server,
    WhichHaveLeft(mut asked): WhichHaveLeft,
) -> Vec<(RangeId, ReplicaId)> {
    asked.retain(|(range, replica)| server.host.has_destroyed(GroupKey(range.0), *replica));
    asked
}

pub async fn keep_asking(server: Arc<Server>) {
    loop {
        tokio::time::sleep(ASK_EVERY).await;
        let (view, all) = (server.member.view(), server.all_hosted());
        let mut questions = BTreeMap::<NodeId, Vec<_>>::new();
        for hosted in all.iter().filter(|hosted| hosted.group.leader().is_none()) {
            for voter in hosted.group.status().voters {
                if voter.node != server.net.me() && view.is_up(voter.node) {
                    questions.entry(voter.node).or_default().push((hosted.replica.id(), voter));
                }
            }
        }
        let ask = |(node, replicas)| server.net.call(node, WhichHaveLeft(replicas), ASK_EVERY);
        let answers = join_all(questions.into_iter().map(ask)).await;
        let left = BTreeSet::from_iter(answers.into_iter().flatten().flatten());
        for hosted in all {
            let mut departed = hosted.departed.lock();
            let has_left = |voter: &ReplicaId| {
                departed.contains(voter) || left.contains(&(hosted.replica.id(), *voter))
            };
            *departed = hosted.group.status().voters.into_iter().filter(has_left).collect();
        }
    }
}
