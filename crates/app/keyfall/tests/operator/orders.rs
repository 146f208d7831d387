//! Orders that wait or ask, while other orders are given.

use std::io::Write;
use std::process::Stdio;

use crate::common::{Cluster, eventually};
use crate::{audited, fill};

#[tokio::test(flavor = "multi_thread")]
async fn a_waiting_destruction_gives_way_to_a_later_order_and_takes_no_later_version() {
    let cluster = Cluster::up(3);
    fill(&cluster.tenant("acme").remove(0)).await;
    cluster.run("sweep pause acme");
    cluster.run("key revoke acme --yes");
    let mut waiting = cluster.command("key destroy acme --wait --yes").spawn().unwrap();
    audited(&cluster, "admin", "destroy-refused");
    // Only the order that waits with the cluster can be taken back.
    eventually("its order", || cluster.json("key list acme")[0]["destroy_at"].as_str().map(drop));
    cluster.run("key revoke acme --yes");
    assert!(cluster.json("key list acme")[1]["destroy_at"].is_null());
    cluster.run("key destroy acme --cancel");
    cluster.run("key destroy acme --after 7d --yes");
    cluster.run("sweep resume acme");
    assert_eq!(waiting.wait().unwrap().code(), Some(3));
    assert_eq!(cluster.key_states("acme"), ["revoked", "revoked", "active"]);
}

#[test]
fn an_answer_of_attach_for_some_of_all_tenants_still_replaces_the_credential_key() {
    let cluster = Cluster::up(3);
    cluster.run("tenant create busy free");
    cluster.run("key revoke busy --yes");
    let mut command = cluster.command("reprotect --all --no-wait --json");
    let mut command = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    writeln!(command.stdin.take().unwrap(), "attach").unwrap();
    let output = command.wait_with_output().unwrap();
    assert!(output.status.success());
    let changes: Vec<serde_json::Value> = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(changes.len(), 2);
    for change in changes {
        assert_eq!(change["attached"], change["tenant"] == "busy");
        assert_eq!(change["active_version"], 2);
    }
    let is_replacement = |entry: &serde_json::Value| entry["action"] == "replace-credential-key";
    eventually("the new key", || cluster.json_lines("audit list").into_iter().find(is_replacement));
}
