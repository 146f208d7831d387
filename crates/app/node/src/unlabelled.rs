//! Judges by their contents whose a key node's volumes are, if they have no superblock.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use keyfall_audit::{is_this_clusters_audit, refuse_other_clusters_audit};
use keyfall_control::Control;
use keyfall_keys::{has_had_format_4, refuse_other_clusters_keys, wait_until_unopened_has_left};
use keyfall_member::{Applicant, Member, VolumeKind, Volumes};
use keyfall_net::Net;
use keyfall_proto::view::{ClusterView, NodeKind};
use keyfall_types::{Backoff, NodeId};
use tokio::time::sleep;

const RETRY: Backoff = Backoff::between(Duration::from_millis(100), Duration::from_secs(5));

/// A voter's `control/` or `audit/` may go back to before the upgrade, when it had no superblock.
/// This claims those that show this cluster, and a log that shows this node.
pub(crate) async fn claim_old_images(
    volumes: &Volumes,
    me: NodeId,
    kind: NodeKind,
) -> io::Result<()> {
    if kind != NodeKind::KeyVoter || volumes.is_format_4() || volumes.mark().is_none() {
        return Ok(());
    }
    let kinds = [VolumeKind::Control, VolumeKind::Audit];
    let [control, audit] = volumes.run(move |it| kinds.map(|kind| it.is_unlabelled(kind))).await;
    if !control && !audit || !has_had_format_4(volumes).await {
        return Ok(());
    }
    let Some(view) = Control::stored_view(volumes).await? else { return Ok(()) };
    if control && Control::stored_owner(volumes).await == Some(me) {
        volumes.run(|it| it.claim(VolumeKind::Control)).await?;
    }
    if audit && is_this_clusters_audit(volumes, Arc::new(view)).await? {
        volumes.run(|it| it.claim(VolumeKind::Audit)).await?;
    }
    Ok(())
}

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
