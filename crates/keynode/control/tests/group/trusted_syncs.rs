//! Turning `trust_syncs` off while storage nodes are down.

use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::operator::*;
use keyfall_proto::settings::SettingsChange;
use tokio::time::sleep;

use crate::cluster::*;

async fn set_trust(cluster: &Cluster, trusts: bool) -> ControlResult<()> {
    let change = SettingsChange { trust_syncs: Some(trusts), ..SettingsChange::default() };
    cluster.call(Administer { order: order(), change: Administration::Settings(change) }).await
}

/// Two of the three then miss an order.
async fn lose_most_storage_nodes(cluster: &mut Cluster) {
    sleep(LEASE).await;
    for id in &STORAGE[..2] {
        cluster.crash(*id).await;
    }
    cluster.call(CreateTenants { order: order(), names: vec!["beta".into()] }).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_setting_that_was_off_already_needs_no_node_that_has_stored_that() {
    for was_ever_on in [false, true] {
        let mut cluster = Cluster::new().await;
        set_trust(&cluster, was_ever_on).await.unwrap();
        set_trust(&cluster, false).await.unwrap();
        lose_most_storage_nodes(&mut cluster).await;
        assert_eq!(set_trust(&cluster, false).await, Ok(()));
    }
}

#[tokio::test(start_paused = true)]
async fn no_repeat_succeeds_while_most_storage_nodes_have_the_setting_on() {
    let mut cluster = cluster_with_short_logs().await;
    set_trust(&cluster, true).await.unwrap();
    lose_most_storage_nodes(&mut cluster).await;
    for restarts in [false, false, true] {
        if restarts {
            restart_voters(&mut cluster).await;
        }
        let answer = set_trust(&cluster, false).await;
        assert!(matches!(answer, Err(ControlError::Blocked(_))), "{answer:?}");
    }
    cluster.start(STORAGE[0]);
    cluster.settle_leases().await;
    assert_eq!(set_trust(&cluster, false).await, Ok(()));
}

/// The voters write a checkpoint at least every 16 entries.
async fn cluster_with_short_logs() -> Cluster {
    keyfall_raft::HostConfig::cut_logs_after(16);
    Cluster::new().await
}

/// From checkpoints that have every order.
async fn restart_voters(cluster: &mut Cluster) {
    sleep(8 * LEASE).await;
    for id in KEY_NODES {
        cluster.crash(id).await;
    }
    KEY_NODES.into_iter().for_each(|id| cluster.start(id));
    cluster.settle_leases().await;
}

impl Cluster {
    async fn settle_leases(&self) {
        for id in self.nodes.keys() {
            eventually(async || self.member(*id).await.has_lease()).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_setting_that_was_off_already_needs_no_such_node_after_a_restart_of_control() {
    let mut cluster = cluster_with_short_logs().await;
    lose_most_storage_nodes(&mut cluster).await;
    restart_voters(&mut cluster).await;
    assert_eq!(set_trust(&cluster, false).await, Ok(()));
}
