//! The old views that a voter keeps, to send nodes only what has changed.

use keyfall_proto::lease::WatchView;
use keyfall_proto::operator::*;
use keyfall_proto::view::ViewUpdate;
use keyfall_types::NodeId;

use crate::cluster::{Cluster, LEASE, order};

/// Each rotation copies every tenant's key versions, so a thousand views could take gigabytes.
#[tokio::test(start_paused = true)]
async fn views_that_share_little_are_dropped_sooner() {
    let cluster = Cluster::new().await;
    let names = (0..100).map(|number| format!("tenant-{number}")).collect();
    cluster.call(CreateTenants { order: order(), names }).await.unwrap();
    let have = cluster.member(11).await.view().revision;
    for (rotations, is_kept) in [(10, true), (110, false)] {
        for _ in 0..rotations {
            cluster.call(RotateKeys { order: order(), tenants: Tenants::All }).await.unwrap();
        }
        let update = cluster.nodes[&11].net.call(NodeId(1), WatchView { have }, LEASE).await;
        assert_eq!(matches!(*update.unwrap().unwrap(), ViewUpdate::Delta(_)), is_kept);
    }
}
