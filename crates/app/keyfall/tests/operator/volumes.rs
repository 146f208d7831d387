//! Volumes that are mounted in the wrong place. Each is a folder that is moved there.

use std::fs;
use std::path::PathBuf;

use keyfall_testing::files_under;

use crate::common::volumes::{assert_refused, contents, exchange, refusal};
use crate::common::{Cluster, eventually};
use crate::{assert_filled, fill};

#[tokio::test]
async fn a_node_refuses_every_strangers_volume_and_changes_none() {
    let (cluster, other) = (Cluster::up(3), Cluster::up(3));
    let client = cluster.tenant("acme").remove(2);
    fill(&client).await;
    fill(&other.tenant("acme").remove(0)).await;
    other.dev("down");
    let kinds = [
        (cluster.key_nodes(), other.key_nodes(), &["control", "keys", "audit"][..]),
        (cluster.storage_nodes(), other.storage_nodes(), &["segments", "catalog"]),
    ];
    for (nodes, namesakes, folders) in &kinds {
        let (node, peer) = (&nodes[0], &nodes[1]);
        cluster.dev(&format!("stop {}", node.name));
        for folder in *folders {
            let theirs = namesakes[0].data_dir.join(folder);
            assert_refused(&cluster, node, folder, &theirs, "of another cluster");
        }
        // With an empty data directory, only the voters can tell whose a volume is.
        let own = node.dir().join("own");
        fs::rename(&node.data_dir, &own).unwrap();
        for folder in *folders {
            fs::create_dir_all(node.data_dir.join(folder)).unwrap();
            let theirs = namesakes[0].data_dir.join(folder);
            assert_refused(&cluster, node, folder, &theirs, "of another cluster");
        }
        fs::remove_dir_all(&node.data_dir).unwrap();
        fs::rename(&own, &node.data_dir).unwrap();

        cluster.dev(&format!("stop {}", peer.name));
        for folder in folders.iter().chain(&[""]) {
            let theirs = peer.data_dir.join(folder).components().collect::<PathBuf>();
            assert_refused(&cluster, node, folder, &theirs, &format!("of {};", peer.name));
        }
        let misplaced = node.data_dir.join(folders[1]);
        exchange(&node.data_dir.join(folders[0]), &misplaced);
        assert!(refusal(&cluster, node).contains(&format!("{} holds the ", folders[0])));
        exchange(&node.data_dir.join(folders[0]), &misplaced);
        cluster.dev("up");
    }
    assert_filled(&client).await;
    assert!(!cluster.run("audit list").contains("node-new-disk"));
}

#[tokio::test]
async fn a_key_node_ends_and_writes_nothing_if_a_volume_is_replaced_while_it_runs() {
    let cluster = Cluster::up(3);
    let (node, peer) = (cluster.key_nodes().remove(0), cluster.key_nodes().remove(1));
    for folder in ["keys", "audit", "control"] {
        cluster.dev(&format!("stop {}", peer.name));
        let (place, theirs) = (node.data_dir.join(folder), peer.data_dir.join(folder));
        let before = contents(&theirs);
        // In one step, as a mount does it.
        let flags = rustix::fs::RenameFlags::EXCHANGE;
        rustix::fs::renameat_with(rustix::fs::CWD, &place, rustix::fs::CWD, &theirs, flags)
            .unwrap();
        let has_ended = || cluster.key_nodes()[0].pid.is_none();
        eventually("the node to end", || has_ended().then_some(()));
        exchange(&place, &theirs);
        assert!(contents(&theirs) == before, "{folder} was changed");
        let log = fs::read_to_string(node.dir().join("keyfall.log")).unwrap();
        assert!(log.contains(&format!("{folder} was unmounted, moved or replaced")), "{log}");
        cluster.dev("up");
    }
}

#[tokio::test]
async fn voters_whose_keys_are_all_deleted_run_on_with_the_last_copies() {
    let cluster = Cluster::up(3);
    let client = cluster.tenant("acme").remove(0);
    fill(&client).await;
    cluster.wait_until_settled();
    for voter in cluster.key_nodes() {
        fs::remove_dir_all(voter.data_dir.join("keys")).unwrap();
    }
    // A node checks its folders every second.
    std::thread::sleep(std::time::Duration::from_secs(3));
    assert!(cluster.key_nodes().iter().all(|voter| voter.pid.is_some()), "a voter has ended");
    for voter in cluster.key_nodes() {
        fs::create_dir_all(voter.data_dir.join("keys")).unwrap();
    }
    cluster.run("reprotect acme --yes");
    crate::assert_filled(&client).await;
}

#[tokio::test]
async fn a_key_node_refuses_another_nodes_keys_that_have_no_superblock() {
    let cluster = Cluster::up(3);
    fill(&cluster.tenant("acme").remove(0)).await;
    cluster.wait_until_settled();
    let (node, peer) = (cluster.key_nodes().remove(0), cluster.key_nodes().remove(1));
    for stopped in [&node, &peer] {
        cluster.dev(&format!("stop {}", stopped.name));
        fs::remove_file(stopped.data_dir.join("keys/superblock")).unwrap();
    }
    assert_refused(&cluster, &node, "keys", &peer.data_dir.join("keys"), "another node's root key");
    cluster.dev("up");
    cluster.wait_until_settled();
}

#[tokio::test]
async fn a_key_node_insists_on_its_mount_until_an_operator_waives_it() {
    let cluster = Cluster::up(3);
    let (node, volume) = (cluster.key_nodes().remove(0), tempfile::tempdir_in("/dev/shm").unwrap());
    let (audit, start, stop) = (node.data_dir.join("audit"), "start key-1", "stop key-1");
    cluster.dev(stop);
    for _ in 0..2 {
        // A link to another device counts as a mount.
        fs::rename(&audit, node.dir().join("beneath")).unwrap();
        std::os::unix::fs::symlink(volume.path(), &audit).unwrap();
        cluster.dev(start);
        cluster.dev(stop);
        fs::remove_file(&audit).unwrap();
        fs::rename(node.dir().join("beneath"), &audit).unwrap();
        assert!(refusal(&cluster, &node).contains("audit was a mount"));
        fs::write(audit.join("no-mount"), "").unwrap();
        cluster.dev(start);
        cluster.dev(stop);
    }
}

#[tokio::test]
async fn a_certificate_lists_a_folder_of_keys_that_an_exact_copy_has_replaced() {
    let cluster = Cluster::up(3);
    fill(&cluster.tenant("acme").remove(0)).await;
    cluster.wait_until_settled();
    cluster.dev("stop key-1");
    let (keys, copy) = (cluster.key_nodes()[0].data_dir.join("keys"), cluster.dir().join("copy"));
    fs::create_dir(&copy).unwrap();
    for file in files_under(&keys) {
        fs::copy(&file, copy.join(file.file_name().unwrap())).unwrap();
    }
    exchange(&keys, &copy);
    cluster.dev("start key-1");
    cluster.wait_until_settled();
    cluster.run("reprotect acme --yes");
    let disks = cluster.json("certificate show acme")["disks_outstanding"].take();
    assert_eq!(Vec::from_iter(disks.as_array().unwrap().iter().map(|it| &it["node"])), ["key-1"]);
}
