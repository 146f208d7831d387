//! Asks the voters which cluster this is, before a node opens volumes that may be another's.
//!
//! A voter's replica from another cluster would have the ids of this one's, and with a longer log it
//! would be elected and overwrite them. Yet it must run before the node can register.

use std::io;
use std::time::Duration;

use futures::future::join_all;
use keyfall_net::{Net, requests};
use keyfall_proto::lease::ClusterId;
use keyfall_proto::view::NodeKind;
use keyfall_types::NodeId;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::Volumes;

const ASK_EVERY: Duration = Duration::from_millis(50);
const ASK_TIMEOUT: Duration = Duration::from_millis(500);
const WARN_EVERY: Duration = Duration::from_secs(10);

/// `None` from a voter whose volumes have not run.
#[derive(Serialize, Deserialize)]
struct WhichCluster;

requests! {
    WhichCluster => Option<ClusterId>, "control.which-cluster", Consensus, [Key, Storage], OPEN_TO_ANY_HOST;
}

/// Of the voters other than the node that asks.
#[derive(Clone, Copy, Debug)]
struct Tally {
    asked: usize,
    answered: usize,
    agree: usize,
    disagree: usize,
}

impl Tally {
    /// `None` while the node must ask again.
    fn is_own_cluster(self, is_voter: bool) -> Option<bool> {
        let Self { asked, answered, agree, disagree } = self;
        let (is_refused, is_accepted) = if is_voter {
            (disagree > agree + 1, disagree == 0 && (agree > 0 || answered == asked))
        } else {
            // Its registration checks the volumes again.
            (disagree * 2 > asked, agree > disagree || disagree == 0 && answered > 0)
        };
        (is_refused || is_accepted).then_some(is_accepted)
    }
}

pub(crate) async fn check_cluster(
    net: &Net,
    volumes: &Volumes,
    voters: &[NodeId],
) -> io::Result<()> {
    let is_voter = volumes.0.node_kind == NodeKind::KeyVoter;
    if is_voter {
        let told = volumes.clone();
        net.handle(move |_, WhichCluster| std::future::ready(told.cluster()));
    }
    let Some(mine) = volumes.cluster() else { return Ok(()) };
    let others: Vec<_> = voters.iter().copied().filter(|id| *id != net.me()).collect();
    let ask = async |voter| net.call(voter, WhichCluster, ASK_TIMEOUT).await.ok();
    let mut warned = Instant::now();
    loop {
        let asks: Vec<_> = others.iter().copied().map(ask).collect();
        let answers: Vec<_> = join_all(asks).await.into_iter().flatten().collect();
        let (same, foreign): (Vec<_>, Vec<_>) =
            answers.iter().flatten().partition(|it| **it == mine);
        let (asked, answered) = (others.len(), answers.len());
        let tally = Tally { asked, answered, agree: same.len(), disagree: foreign.len() };
        match (tally.is_own_cluster(is_voter), foreign.first().copied()) {
            (Some(true), _) => return Ok(()),
            (Some(false), Some(theirs)) => {
                volumes.run(move |volumes| volumes.check_cluster(theirs)).await?;
                return Err(io::Error::other("one of its volumes belonged to another cluster"));
            }
            _ if warned.elapsed() >= WARN_EVERY => {
                tracing::warn!(?tally, "waiting for another key node with this cluster's disk");
                warned = Instant::now();
            }
            _ => {}
        }
        sleep(ASK_EVERY).await;
    }
}
