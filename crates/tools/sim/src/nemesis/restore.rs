//! Every key voter loses its disk, and an operator restores control as the manual says.

use std::sync::Arc;
use std::time::Duration;

use keyfall_control::state::Backup;
use keyfall_disk::Disk;
use keyfall_proto::catalog::ObjectName;
use keyfall_proto::operator::NodeChange;
use keyfall_types::TenantId;
use tokio::time::{sleep, timeout};

use super::any_node;
use super::outage::can_do_without;
use crate::clients::Clients;
use crate::cluster::{Cluster, Crash, Drive, Node, PLAIN_BUCKET};
use crate::operator;

/// What `keyfall backup restore --control` leaves on an empty disk.
fn restored_drive(voter: &Node, backup: &Backup) -> Drive {
    let drive = Drive::default();
    for (path, bytes) in voter.drive.lock().whole().files() {
        if let Some((folder, name)) = path.split_once('/')
            && (folder == "keys" && name.ends_with(".key")
                || folder == "audit" && name.ends_with(".chain") && !name.contains('/'))
        {
            let folder = drive.whole().folder(folder).expect("a new disk has no faults");
            folder.replace_file(name, &bytes).expect("it has space");
        }
    }
    keyfall_control::stage_restore(&drive.whole(), backup).expect("it is empty");
    drive
}

/// Call it at rest. One storage node dies with the voters, and the others must serve without it.
/// Returns false if the cluster is too small for that.
pub async fn outlast_a_restore(
    cluster: &Arc<Cluster>,
    clients: &Clients,
    tenant: TenantId,
    limit: Duration,
) -> bool {
    let unlucky = any_node(cluster, 0.0).id.node();
    let (dead, living): (Vec<_>, Vec<_>) =
        cluster.storage_nodes().into_iter().partition(|it| it.id.node() == unlucky);
    if !can_do_without(cluster, &dead) {
        return false;
    }
    let write_through_each = async |nodes: &[Arc<Node>]| {
        for node in nodes.iter().filter(|it| !it.id.is_further_disk()) {
            let object = ObjectName { tenant, bucket: PLAIN_BUCKET.into(), key: node.name() };
            while match node.serving() {
                Some(gateway) => clients.put(&gateway, &object, 1, false).await.is_err(),
                None => true,
            } {
                sleep(Duration::from_secs(1)).await;
            }
        }
    };
    let backup = Backup(cluster.state());
    let voters = backup.0.view.key_voters().map(|id| cluster.node(id));
    let drives = Vec::from_iter(voters.map(|voter| (restored_drive(&voter, &backup), voter)));
    write_through_each(&living).await;

    cluster.trace.note("restore", unlucky);
    for (drive, voter) in &drives {
        voter.swap_drive(cluster, drive.clone());
    }
    dead.iter().for_each(|node| node.crash(cluster, Crash::random()));
    for node in &living {
        if rand::random() { node.stop_cleanly() } else { node.crash(cluster, Crash::Kill) }
    }
    // No operator is quicker than the stops, and the old leases.
    sleep(backup.0.view.settings.lease * 2).await;
    drives.iter().map(|(_, voter)| voter).chain(&living).for_each(|node| node.start(cluster));
    let serve_again = async {
        let name = unlucky.first_disk();
        while operator::change_by_name(cluster, name, false, NodeChange::Resume).await.is_err() {
            sleep(Duration::from_secs(1)).await;
        }
        write_through_each(&living).await;
    };
    timeout(limit, serve_again).await.expect("P6: a restore beside a dead node serves");
    dead.iter().for_each(|node| node.start(cluster));
    true
}
