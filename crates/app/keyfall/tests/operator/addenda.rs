//! What is signed later about a certificate's outstanding disks.

use std::fs;

use serde_json::{Value, json};

use crate::common::volumes::{begin_second_incarnation, unmount};
use crate::common::{Cluster, eventually};
use crate::incident::forge;
use crate::{assert_says, audited, fill};

fn accounted_for(cluster: &Cluster) -> Value {
    cluster.json("certificate list acme")[0]["disks_accounted_for"].clone()
}

fn await_addenda(cluster: &Cluster, count: u64) {
    eventually("an addendum", || (accounted_for(cluster) == count).then_some(()));
}

fn unsigned_certificate(cluster: &Cluster) -> Value {
    let mut certificate = cluster.json("certificate show acme");
    certificate["signature"].take();
    certificate
}

fn take_disk_away(cluster: &Cluster, name: &str) {
    let node = cluster.nodes().into_iter().find(|node| node.name == name).unwrap();
    fs::rename(&node.data_dir, node.dir().join("old-disk")).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn each_outstanding_disk_gets_an_addendum_from_its_own_erasure_or_an_admins_word() {
    let cluster = Cluster::up(5);
    fill(&cluster.tenant("acme")[0]).await;
    cluster.run("admin-token add dana --dir . --role responder");
    for node in ["storage-4", "storage-5"] {
        cluster.dev(&format!("stop {node}"));
        cluster.run(&format!("node evict {node} --wait --yes"));
    }
    cluster.dev("stop key-3");
    cluster.run("reprotect acme --yes");
    let certificate = unsigned_certificate(&cluster);
    assert_eq!(certificate["disks_outstanding"].as_array().unwrap().len(), 3);

    take_disk_away(&cluster, "storage-5");
    cluster.dev("start storage-5");
    assert_eq!(audited(&cluster, "cluster", "disk-erased"), "storage-5");
    assert_eq!(accounted_for(&cluster), 0, "an empty directory spoke for the disk");
    cluster.dev("start storage-4");
    cluster.dev("start key-3");
    await_addenda(&cluster, 2);
    cluster.run("--config admin-dana.toml evidence export acme --out early");
    let open = ["2 addenda", "has no addendum for a disk of storage-5"];
    assert_says(cluster.try_run("evidence verify early --ca ca.pem"), 0, &open);

    let attest = |rest: &str| cluster.try_run(&format!("certificate disk-destroyed {rest} --yes"));
    let order = "--all --node storage-5 --statement Shredded,<b>receipt-77";
    assert_says(attest(&format!("{order} --config admin-dana.toml")), 1, &["role admin"]);
    assert_says(attest(&format!("{order} --former")), 1, &["leave out --former"]);
    assert_says(attest(&format!("{order} --serial 2")), 1, &["no certificate with that number"]);
    assert_says(attest(&format!("{order}{}", "7".repeat(256))), 1, &["256 bytes"]);
    assert_says(
        attest("acme --node storage-1 --statement Lost"),
        1,
        &["of those tenants", "later job"],
    );
    for _repeat in 0..2 {
        assert_says(attest(order), 0, &["certificate(s) 1"]);
    }
    assert_eq!(unsigned_certificate(&cluster), certificate);
    let shown = ["Addenda", "admin attested", "receipt-77", "\" confirmed its erasure"];
    assert_says(cluster.try_run("certificate show acme"), 0, &shown);
    assert_says(cluster.try_run("certificate show acme --html"), 0, &["&lt;b&gt;receipt-77"]);

    cluster.run("--config admin-dana.toml evidence export acme --out saved");
    let verified = cluster.json("evidence verify saved --ca ca.pem");
    assert_eq!(
        json!([verified["addenda"], verified.to_string().contains("no addendum")]),
        json!([3, false])
    );
    let alone = cluster.try_run("certificate verify saved/acme/addendum-1-3.json --ca ca.pem");
    assert_says(alone, 0, &["Addendum 3 to certificate no. 1", "receipt-77"]);
    tokio::task::block_in_place(|| {
        forge(&cluster, "acme/addendum-1-3.json", |text| text.replace("Shredded", "Melted"));
    });
    assert_says(cluster.try_run("evidence verify saved --ca ca.pem"), 1, &["addendum-1-3.json"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_erasure_says_nothing_of_a_volume_that_was_missing_or_old() {
    let cluster = Cluster::up(6);
    let nodes = cluster.storage_nodes().split_off(3);
    let old = nodes[0].dir().join("old");
    cluster.dev("stop storage-4");
    keyfall_testing::copy_dir(&nodes[0].data_dir.join("segments"), &old);
    cluster.dev("start storage-4");
    cluster.wait_until_settled();
    fill(&cluster.tenant("acme")[0]).await;
    cluster.run("tenant create beta");
    for (node, folder) in nodes.iter().zip(["segments", "segments", "catalog"]) {
        cluster.dev(&format!("stop {}", node.name));
        cluster.run(&format!("node evict {} --wait --yes", node.name));
        unmount(node, folder);
    }
    fs::rename(old, nodes[0].data_dir.join("segments")).unwrap();
    cluster.run("reprotect acme --yes");

    nodes.iter().for_each(|node| _ = cluster.dev(&format!("start {}", node.name)));
    eventually("the erasures", || {
        let entries = cluster.json_lines("audit list").into_iter();
        (entries.filter(|it| it["action"] == "disk-erased").count() >= 3).then_some(())
    });
    cluster.run("reprotect beta --yes");
    let later = cluster.json("certificate show beta");
    let listed = later["disks_outstanding"].as_array().unwrap().iter().map(|it| &it["node"]);
    assert_eq!(
        json!([accounted_for(&cluster), Vec::from_iter(listed)]),
        json!([0, ["storage-4", "storage-5", "storage-6"]])
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_volume_that_goes_missing_before_a_new_incarnation_has_stamped_it_is_listed() {
    let cluster = Cluster::up(3);
    fill(&cluster.tenant("acme")[0]).await;
    let missing = [None, Some("segments"), Some("catalog")];
    for (node, folder) in cluster.storage_nodes().iter().zip(missing) {
        cluster.wait_until_settled();
        cluster.dev(&format!("stop {}", node.name));
        begin_second_incarnation(&cluster, node);
        folder.inspect(|folder| unmount(node, folder));
        cluster.dev(&format!("start {}", node.name));
    }
    cluster.run("reprotect acme --yes");
    let certificate = cluster.json("certificate show acme");
    let listed = certificate["disks_outstanding"].as_array().unwrap().iter().map(|it| &it["node"]);
    assert_eq!(Vec::from_iter(listed), ["storage-2", "storage-3"]);
}

#[test]
fn an_evicted_key_node_confirms_its_erasure_only_from_a_disk_that_it_has_used() {
    let cluster = Cluster::up_with("--nodes 3 --key-nodes 5");
    cluster.run("tenant create acme");
    cluster.wait_until_settled();
    for node in ["key-4", "key-5"] {
        cluster.dev(&format!("stop {node}"));
        cluster.run(&format!("node evict {node} --wait --yes"));
    }
    cluster.run("reprotect acme --yes");
    take_disk_away(&cluster, "key-4");
    for (node, count) in cluster.key_nodes()[3..].iter().zip(0..) {
        cluster.try_run(&format!("dev start {} --dir .", node.name));
        let has_ended =
            || cluster.nodes().iter().any(|it| it.name == node.name && it.pid.is_none());
        eventually("the node to erase its keys and end", || has_ended().then_some(()));
        assert_eq!(accounted_for(&cluster), count, "{}", node.name);
    }

    let node = cluster.key_nodes().remove(3);
    let start = || cluster.try_run(&format!("server --config {}", node.config_path().display()));
    assert_says(start(), 4, &["has erased its keys"]);
    fs::remove_dir_all(&node.data_dir).unwrap();
    fs::rename(node.dir().join("old-disk"), &node.data_dir).unwrap();
    let key_files = || {
        let paths = fs::read_dir(node.data_dir.join("keys")).unwrap().map(|it| it.unwrap().path());
        paths.filter(|path| path.extension().is_some_and(|it| it == "key")).count()
    };
    let (own, zeros) = (key_files(), "0".repeat(16));
    let strangers = node.data_dir.join(format!("keys/{zeros}-1-{zeros}{zeros}-{zeros}.key"));
    fs::write(&strangers, "").unwrap();
    assert_says(start(), 1, &["still has key files", "did not seal"]);
    assert_eq!(key_files(), own + 1);
    fs::remove_file(strangers).unwrap();
    assert_says(start(), 4, &["has erased its keys", "disk-destroyed"]);
    assert_eq!((key_files(), accounted_for(&cluster)), (0, 1.into()));
}
