//! The commands that scripts depend on: their JSON and their exit codes.

use std::fs;
use std::io::Write;
use std::process::Stdio;

use serde_json::json;

use crate::common::{Cluster, eventually, reserve_ports};
use crate::{OBJECTS, assert_filled, assert_says, fill};

#[test]
fn the_demo_holds_every_check() {
    let ports = eventually("free ports", reserve_ports);
    let port = (ports.local_addr().unwrap().port() + 1).to_string();
    let mut demo = std::process::Command::new(env!("CARGO_BIN_EXE_keyfall"));
    let output = demo.args(["demo", "--port", &port]).output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert_says((output.status.code().unwrap(), text), 0, &["checks held"]);
}

#[test]
fn a_second_leak_is_reprotected_after_a_job_has_ended() {
    let cluster = Cluster::up(3);
    cluster.tenant("acme");
    for whom in ["acme", "acme", "--all"] {
        let leaked = cluster.key_states("acme").len() - 1;
        cluster.run(&format!("reprotect {whom} --yes"));
        assert_eq!(cluster.key_states("acme")[leaked], "destroyed");
    }
}

#[tokio::test]
async fn reprotect_outlives_its_command_and_never_succeeds_without_revoking() {
    let cluster = Cluster::up(3);
    let clients = cluster.tenant("acme");
    fill(&clients[0]).await;
    assert_says(cluster.try_run("reprotect acne --yes"), 1, &["acne", "keyfall tenant list"]);
    assert_says(cluster.try_run("reprotect acme"), 2, &["--yes"]);
    let plan = cluster.json("reprotect acme --dry-run");
    assert_eq!((&plan["data"]["held_versions"], &plan["blockers"]), (&json!(OBJECTS), &json!([])));
    assert_eq!(cluster.key_states("acme"), ["active"]);

    cluster.run("sweep pause acme");
    let mut command = cluster.command("reprotect acme --yes").spawn().unwrap();
    let status = eventually("the sweep's size", || {
        Some(cluster.json("status acme")).filter(|status| status["copies_left"] == 3 * OBJECTS)
    });
    command.kill().unwrap();
    command.wait().unwrap();
    assert!(status["bytes_left"].as_u64() > Some(0));
    assert_eq!(status["blockers"][0]["kind"], "paused");
    assert_says(cluster.try_run("key destroy acme --yes"), 3, &["keyfall sweep resume acme"]);
    cluster.tenant("other");
    assert_says(cluster.try_run("reprotect other --attach"), 1, &["never had a job"]);
    let both = ["reprotect acme --again", "reprotect acme --attach"];
    assert_says(cluster.try_run("reprotect --all --yes"), 3, &both);
    assert_eq!(cluster.key_states("acme"), ["revoked", "active"]);
    assert_eq!(cluster.json("reprotect other --attach")["versions"][0]["version"], 1);
    assert_says(cluster.try_run("reprotect acme"), 2, &["--again", "--attach"]);
    for (answer, code) in [("yes", 1), ("attach", 0)] {
        let mut command = cluster.command("reprotect acme --no-wait");
        let mut command = command.stdin(Stdio::piped()).spawn().unwrap();
        writeln!(command.stdin.take().unwrap(), "{answer}").unwrap();
        assert_eq!(command.wait().unwrap().code(), Some(code));
    }
    cluster.run("sweep resume acme");
    eventually("the job", || (cluster.json("status acme")["phase"] == "done").then_some(()));

    let attached = cluster.try_run("reprotect acme --attach");
    assert_says(attached, 0, &["Certificate", "Nothing new was revoked"]);
    assert_eq!(cluster.key_states("acme"), ["destroyed", "active"]);
    assert_eq!(cluster.json("reprotect acme --yes")["versions"][0]["version"], 2);
    assert_eq!(cluster.key_states("acme"), ["destroyed", "destroyed", "active"]);
    assert_filled(&clients[1]).await;

    let signed = cluster.run("certificate show acme --json");
    let verify = |text: &str| {
        fs::write(cluster.dir().join("c.json"), text).unwrap();
        cluster.try_run("certificate verify c.json --ca ca.pem")
    };
    assert_says(verify(&signed), 0, &["Valid"]);
    assert_says(verify(&signed.replace("acme", "acne")), 1, &["NOT a valid"]);
    for node in cluster.storage_nodes() {
        let holdings = cluster.json(&format!("inspect {}", node.data_dir.display()));
        assert_eq!(holdings.as_array().unwrap().len(), 1);
        assert_eq!(
            (&holdings[0]["tenant"], &holdings[0]["key_version"]),
            (&json!("acme"), &json!(3))
        );
    }
}

#[tokio::test]
async fn a_key_goes_through_each_state_and_every_step_can_be_repeated() {
    let cluster = Cluster::up(3);
    fill(&cluster.tenant("acme")[0]).await;
    assert_eq!(cluster.json("tenant create acme")["created"], false);
    cluster.run("key rotate acme");
    assert_eq!(cluster.key_states("acme"), ["retired", "active"]);
    assert_says(cluster.try_run("key destroy acme --version 2 --yes"), 1, &["revoke"]);
    for _ in 0..2 {
        cluster.run("key revoke acme --version 1 --yes");
    }
    assert_eq!(cluster.key_states("acme")[0], "revoked");

    assert!(cluster.json("key destroy acme --after 1h --yes")[0]["destroy_at"].is_string());
    assert!(cluster.json("key destroy acme --cancel")[0]["destroy_at"].is_null());
    for _ in 0..2 {
        assert_eq!(cluster.json("key destroy acme --wait --yes")[0]["state"], "destroyed");
    }
    eventually("the audit", || {
        let audit = cluster.json_lines("audit list acme");
        let has = |action: &str, field: &str, value: &str| {
            audit.iter().any(|e| e["action"] == action && e[field] == value)
        };
        (has("destroy", "actor", "admin") && has("custodian-unwrap", "purpose", "sweep"))
            .then_some(())
    });
    assert_says(cluster.try_run("audit verify"), 0, &["intact"]);

    cluster.run("tenant create one two");
    let all = cluster.json("reprotect --all --yes");
    assert_eq!(
        all.as_array().unwrap().iter().filter(|tenant| tenant["phase"] == "done").count(),
        3
    );
}

#[tokio::test]
async fn dev_starts_grows_and_comes_back_with_its_data() {
    let cluster = Cluster::up(3);
    fill(&cluster.tenant("acme")[0]).await;
    cluster.dev("stop storage-2 --kill");
    let stopped = &cluster.storage_nodes()[1];
    assert_eq!(stopped.pid, None);
    fs::remove_dir_all(&stopped.data_dir).unwrap();
    // Two at once make one process.
    std::thread::scope(|scope| {
        scope.spawn(|| cluster.dev("start storage-2"));
        cluster.dev("start storage-2");
    });
    cluster.dev("add");
    cluster.dev("add --role key-learner");
    eventually("a settled cluster of eight", || {
        let nodes = cluster.json("node list");
        (nodes.as_array().unwrap().iter().filter(|node| node["settled"] == true).count() == 8)
            .then_some(())
    });

    cluster.dev("down");
    assert!(cluster.nodes().iter().all(|node| node.pid.is_none()));
    assert_says(cluster.try_run("status"), 1, &["cannot reach any key node"]);
    cluster.dev("up");
    assert_filled(&cluster.tenant("acme")[3]).await;
}

#[test]
fn commands_go_on_while_any_one_key_node_is_frozen() {
    let cluster = Cluster::up(3);
    cluster.tenant("acme");
    for (done, node) in cluster.key_nodes().iter().enumerate() {
        cluster.signal(&node.name, rustix::process::Signal::STOP);
        assert_eq!(cluster.json("key rotate acme")["active_version"], done + 2);
        cluster.signal(&node.name, rustix::process::Signal::CONT);
        cluster.wait_until_settled();
    }
}

#[test]
fn a_suggested_command_names_the_same_tenant_when_pasted() {
    let cluster = Cluster::up(3);
    let name = "acme o'corp; $(true)";
    let said = |line: &str| {
        let output = cluster.command(line).arg(name).output().unwrap();
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    };
    said("tenant create");
    for line in [
        "tenant create",
        "status",
        "reprotect --attach",
        "sweep pause --json",
        "key revoke --yes",
        "reprotect --yes",
        "reprotect --again --no-wait --yes",
        "status",
    ] {
        let text = said(line);
        let suggestions = text.split(['`', '\n']).filter_map(|part| part.split_once("keyfall "));
        let mut count = usize::from(line.ends_with("--json"));
        for (_, arguments) in suggestions.filter(|(_, arguments)| arguments.contains("acme")) {
            let script = format!("printf '%s\\n' {arguments}");
            let words = std::process::Command::new("sh").args(["-c", &script]).output().unwrap();
            assert!(
                String::from_utf8(words.stdout).unwrap().lines().any(|word| word == name),
                "{text}"
            );
            count += 1;
        }
        assert!(count > 0, "`{line}` suggests nothing:\n{text}");
    }
}

#[test]
fn a_closed_pipe_does_not_change_the_exit_code() {
    let cluster = Cluster::up(3);
    cluster.tenant("acme");
    cluster.run("sweep pause acme");
    cluster.dev("stop storage-1");
    cluster.run("key revoke acme --yes");
    for (line, code) in [("key destroy acme --yes --json", 3), ("audit list", 0), ("status x", 1)] {
        let (reader, writer) = std::io::pipe().unwrap();
        drop(reader);
        let status =
            cluster.command(line).stdout(writer.try_clone().unwrap()).stderr(writer).status();
        assert_eq!(status.unwrap().code(), Some(code), "{line}");
    }
}

#[test]
fn a_verdict_begins_with_the_word_that_scripts_look_for() {
    let cluster = Cluster::up(3);
    cluster.tenant("acme");
    fs::write(cluster.dir().join("c.json"), cluster.run("reprotect acme --yes --json")).unwrap();
    let verify = || cluster.run("certificate verify c.json --ca ca.pem");
    let unattested = verify();
    cluster.run("pki attest --dir .");
    for (said, verdict) in [(unattested, "NOT ATTESTED."), (verify(), "Attested.")] {
        let first = said.lines().next().unwrap();
        assert!(first.starts_with("Valid: signed by") && first.ends_with(verdict), "{said}");
        assert!(!said.contains("Not in the signed text"), "{said}");
    }
}

#[test]
fn lists_show_fingerprints_and_keep_nodes_of_one_kind_together() {
    let cluster = Cluster::up(3);
    cluster.tenant("acme");
    let keys = cluster.json("key list acme");
    assert_says(cluster.try_run("key list acme"), 0, &[keys[0]["fingerprint"].as_str().unwrap()]);
    cluster.dev("add");
    let nodes = cluster.run("node list");
    assert!(nodes.find("storage-4").unwrap() < nodes.find("key-1").unwrap(), "{nodes}");
}
