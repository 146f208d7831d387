//! Keeping a disk of another cluster out of control.
//!
//! Its replica would have the ids of this cluster's, and with a longer log it would be elected and
//! overwrite them. So a disk that has run opens only once the other voters' disks agree with it.

use std::time::Duration;

use futures::future::join_all;
use keyfall_member::Applicant;
use keyfall_net::{Net, requests};
use keyfall_proto::lease::ClusterId;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::{StartError, WARN_EVERY};

const ASK_EVERY: Duration = Duration::from_millis(50);
const ASK_TIMEOUT: Duration = Duration::from_millis(500);

/// `None` from a disk that has not run.
#[derive(Serialize, Deserialize)]
pub(super) struct WhichCluster;

requests! {
    WhichCluster => Option<ClusterId>, "control.which-cluster", Consensus, [Key], OPEN_TO_EVICTED;
}

pub(super) fn tell_cluster(net: &Net, cluster: Option<ClusterId>) {
    net.handle(move |_, WhichCluster| async move { cluster });
}

/// Returns once no voter that answers disagrees, and one agrees or all have answered.
pub(super) async fn check_cluster(net: &Net, applicant: &Applicant) -> Result<(), StartError> {
    let mine = applicant.mark().map(|mark| mark.cluster);
    tell_cluster(net, mine);
    let Some(mine) = mine else { return Ok(()) };
    let others: Vec<_> = applicant.voters().into_iter().filter(|id| *id != net.me()).collect();
    let mut warned = Instant::now();
    loop {
        let answers = join_all(
            others
                .iter()
                .map(|voter| async { net.call(*voter, WhichCluster, ASK_TIMEOUT).await.ok() }),
        )
        .await;
        let agree = answers.iter().flatten().flatten().filter(|theirs| **theirs == mine).count();
        let disagree = answers.iter().flatten().flatten().count() - agree;
        if disagree > agree + 1 {
            return Err(StartError::OtherCluster);
        } else if disagree == 0 && (agree > 0 || answers.iter().all(Option::is_some)) {
            return Ok(());
        } else if warned.elapsed() >= WARN_EVERY {
            tracing::warn!(
                agree,
                disagree,
                "waiting for another key node with this cluster's disk"
            );
            warned = Instant::now();
        }
        sleep(ASK_EVERY).await;
    }
}
