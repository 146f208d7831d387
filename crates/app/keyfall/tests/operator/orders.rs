//! Orders that wait or ask, while other orders are given.

use std::io::{BufRead, BufReader, Read, Write};
use std::process::Stdio;

use crate::common::{Cluster, eventually};
use crate::{assert_says, audited, fill};

/// Runs `meanwhile` while the command's question is open. Returns its exit code.
fn answer_late(cluster: &Cluster, line: &str, answer: &str, meanwhile: impl FnOnce()) -> i32 {
    let mut command = cluster.command(line);
    let mut command = command.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut said = BufReader::new(command.stderr.take().unwrap());
    said.read_line(&mut String::new()).unwrap();
    meanwhile();
    writeln!(command.stdin.take().unwrap(), "{answer}").unwrap();
    said.read_to_end(&mut Vec::new()).unwrap();
    command.wait().unwrap().code().unwrap()
}

#[test]
fn an_answer_of_attach_does_not_cover_a_job_that_opens_during_the_question() {
    let cluster = Cluster::up(3);
    for line in ["tenant create busy free", "key rotate free", "key revoke busy --yes"] {
        cluster.run(line);
    }
    let revoke = || drop(cluster.run("key revoke free --version 1 --yes"));
    assert_eq!(answer_late(&cluster, "reprotect --all --no-wait", "attach", revoke), 3);
}

#[test]
fn a_prune_leaves_alone_a_version_whose_destruction_was_put_off_since_it_looked() {
    let cluster = Cluster::up(3);
    cluster.run("tenant create acme");
    cluster.run("key rotate acme");
    let is_unused = || cluster.try_run("key prune acme").1.contains("1 unused").then_some(());
    eventually("version 1 to be unused", is_unused);
    let put_off = || {
        cluster.run("key revoke acme --yes");
        cluster.run("key destroy acme --at 2099-01-01T00:00:00Z --yes");
    };
    assert_eq!(answer_late(&cluster, "key prune acme", "yes", put_off), 0);
    assert!(cluster.json("key list acme")[0]["destroy_at"].as_str().unwrap().starts_with("2099"));
}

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

#[test]
fn a_destruction_takes_no_version_that_is_revoked_during_its_question() {
    let cluster = Cluster::up(3);
    cluster.run("tenant create acme");
    let revoke = || {
        cluster.run("key revoke acme --yes");
        let is_proven = || (cluster.json("status acme")["phase"] == "proven").then_some(());
        eventually("the proof", is_proven);
    };
    // With nothing to ask about, it ends before it reads the answer.
    assert_says(cluster.try_run("key destroy acme"), 1, &["no version is revoked"]);
    cluster.run("reprotect acme --yes");
    assert_eq!(answer_late(&cluster, "key destroy acme", "yes", revoke), 0);
    assert_eq!(cluster.key_states("acme"), ["destroyed", "revoked", "active"]);
}
