//! A node is migrated from format 4, whose volumes have no superblock, with a volume not its own.

use std::fs;
use std::path::{Path, PathBuf};

use keyfall_testing::files_under;

use crate::common::volumes::{assert_refused, exchange};
use crate::common::{Cluster, Node, eventually, root_key};
use crate::{fixtures_dir, unpack};

/// The stamps of its key nodes' `keys/` are 169, 168, 166 and 5. A lower one counts as swapped anyway.
fn stopped_cluster() -> (Cluster, Vec<Node>) {
    let cluster = unpack(&fixtures_dir().join("format-4.tar.xz")).0;
    let nodes = cluster.key_nodes();
    (cluster, nodes)
}

fn copy_of(cluster: &Cluster, folder: &Path, keeps: impl Fn(&Path) -> bool) -> PathBuf {
    let copy = tempfile::tempdir_in(cluster.dir()).unwrap().keep();
    for file in files_under(folder).iter().filter(|file| keeps(file)) {
        fs::copy(file, copy.join(file.file_name().unwrap())).unwrap();
    }
    copy
}

fn is_key_file(file: &Path) -> bool {
    file.extension().is_some_and(|it| it == "key")
}

/// Finishes the fixture's job. Returns the nodes whose disks the certificate lists.
fn outstanding_after_a_job(cluster: &Cluster) -> Vec<String> {
    cluster.dev("up");
    cluster.run("sweep resume paused");
    cluster.run("key destroy paused --wait --yes");
    eventually("the certificate", || {
        (cluster.try_run("certificate show paused").0 == 0).then_some(())
    });
    let disks = cluster.json("certificate show paused")["disks_outstanding"].take();
    disks.as_array().unwrap().iter().map(|it| it["node"].as_str().unwrap().into()).collect()
}

#[test]
fn another_nodes_keys_without_a_key_file_leave_the_real_volume_outstanding() {
    let (cluster, nodes) = stopped_cluster();
    let theirs = copy_of(&cluster, &nodes[0].data_dir.join("keys"), |file| !is_key_file(file));
    exchange(&nodes[1].data_dir.join("keys"), &theirs);
    assert_eq!(outstanding_after_a_job(&cluster), ["key-2"]);
}

#[test]
fn nodes_that_shared_a_root_key_are_listed_unless_an_operator_has_vouched() {
    let (cluster, nodes) = stopped_cluster();
    fs::copy(root_key(&nodes[0]), root_key(&nodes[1])).unwrap();
    let theirs = copy_of(&cluster, &nodes[0].data_dir.join("keys"), |_| true);
    exchange(&nodes[1].data_dir.join("keys"), &theirs);
    fs::write(nodes[0].data_dir.join("keys/superblock"), "").unwrap();
    assert_eq!(outstanding_after_a_job(&cluster), ["key-2"]);
}

#[test]
fn keys_under_a_shared_root_key_are_refused_if_their_stamp_is_ahead() {
    let (cluster, nodes) = stopped_cluster();
    cluster.dev("start key-2 --no-wait");
    fs::copy(root_key(&nodes[0]), root_key(&nodes[2])).unwrap();
    assert_refused(&cluster, &nodes[2], "keys", &nodes[0].data_dir.join("keys"), "has stamped");
}

#[test]
fn another_clusters_keys_are_refused_under_the_same_root_key() {
    let other = Cluster::up(3);
    other.tenant("acme");
    other.wait_until_settled();
    other.dev("down");
    let ((cluster, nodes), namesake) = (stopped_cluster(), other.key_nodes().remove(0));
    let theirs = copy_of(&cluster, &namesake.data_dir.join("keys"), is_key_file);
    fs::copy(nodes[0].data_dir.join("keys/stamp"), theirs.join("stamp")).unwrap();
    fs::copy(root_key(&namesake), root_key(&nodes[0])).unwrap();
    cluster.dev("start key-2 --no-wait");
    assert_refused(&cluster, &nodes[0], "keys", &theirs, "of another cluster");
    // Without a state of its own, as on a learner, the node asks a voter.
    fs::remove_dir_all(nodes[0].data_dir.join("control")).unwrap();
    assert_refused(&cluster, &nodes[0], "keys", &theirs, "of another cluster");
}

#[test]
fn another_clusters_audit_is_refused_and_a_peers_costs_nothing() {
    let (other, (cluster, nodes)) = (Cluster::up(3), stopped_cluster());
    let audit = || {
        other.run("audit verify");
        let folder = other.key_nodes()[0].data_dir.join("audit");
        copy_of(&cluster, &folder, |file| !file.ends_with("superblock"))
    };
    let without_tenants = audit();
    other.tenant("acme");
    eventually("an entry of the tenant", || other.json_lines("audit list acme").pop());
    exchange(&nodes[1].data_dir.join("audit"), &nodes[2].data_dir.join("audit"));
    nodes[1..].iter().for_each(|it| _ = cluster.dev(&format!("start {} --no-wait", it.name)));
    assert_refused(&cluster, &nodes[0], "audit", &audit(), "of another cluster");
    // The others wait for this voter, so none of them can say which chains the cluster has.
    assert_refused(&cluster, &nodes[0], "audit", &without_tenants, "no tenant of this cluster");
    assert_eq!(outstanding_after_a_job(&cluster), [""; 0]);
    cluster.run("audit verify");
}
