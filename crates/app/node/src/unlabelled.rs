//! Keeps a key node from opening another cluster's `keys/` or `audit/` that has no superblock.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use keyfall_audit::refuse_other_clusters_audit;
use keyfall_control::Control;
use keyfall_keys::{refuse_other_clusters_keys, wait_until_unopened_has_left};
use keyfall_member::{Applicant, Member, VolumeKind};
use keyfall_net::Net;
use keyfall_proto::view::{ClusterView, NodeKind};
use keyfall_types::{Backoff, NodeId};
use tokio::time::sleep;

const RETRY: Backoff = Backoff::between(Duration::from_millis(100), Duration::from_secs(5));

/// Call it before the node registers, which writes its name in those volumes.
pub(crate) async fn refuse_other_clusters(
    net: &Net,
    applicant: &Applicant,
    kind: NodeKind,
) -> io::Result<()> {
    let volumes = applicant.volumes();
    let kinds = [VolumeKind::Keys, VolumeKind::Audit];
    let [keys, audit] = volumes.run(move |it| kinds.map(|kind| it.is_unlabelled(kind))).await;
    // From format 5 a `keys/` with no superblock counts as swapped, and a used `audit/` is refused.
    if !volumes.is_format_4() || !keys && !audit {
        return Ok(());
    }
    let stored = match kind {
        NodeKind::KeyVoter => Control::stored_view(volumes).await?,
        _ => None,
    };
    let others = || Vec::from_iter(applicant.voters().into_iter().filter(|id| *id != net.me()));
    let voters = others();
    let view = Arc::new(match stored {
        Some(view) => view,
        // Control is lost, which its start reports.
        None if voters.is_empty() => return Ok(()),
        None => tokio::select! {
            biased;
            view = wait_for_view(net, others) => view,
            // A node that has left is shown no view. It opens no audit, and only erases its keys.
            left = wait_until_unopened_has_left(net, volumes.data_dir().clone(), &voters) => return left,
        },
    });
    if keys {
        refuse_other_clusters_keys(volumes, &view).await?;
    }
    if audit {
        refuse_other_clusters_audit(net, volumes, &view).await?;
    }
    Ok(())
}

async fn wait_for_view(net: &Net, voters: impl Fn() -> Vec<NodeId>) -> ClusterView {
    let mut retry = RETRY;
    loop {
        if let Some(view) = Member::peek_view(net, &voters()).await {
            return view;
        }
        if retry.is_at_longest() {
            tracing::warn!(
                "waiting for a voter with control's state, to check this node's volumes; \
                 during an upgrade, upgrade a voter next"
            );
        }
        sleep(retry.next_pause()).await;
    }
}
