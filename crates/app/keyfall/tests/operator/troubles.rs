//! What `status` and the metrics say when something is wrong.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::symlink;
use std::path::Path;
use std::process::Stdio;
use std::sync::mpsc::{Receiver, Sender, channel};

use keyfall_net::pki::Identity;
use keyfall_s3_client::Client;
use serde_json::Value;

use crate::api::Http;
use crate::common::{Cluster, eventually};
use crate::{assert_filled, assert_says, audited, fill};

#[tokio::test]
async fn status_needs_no_leader_and_names_the_way_out() {
    let cluster = Cluster::up(3);
    let client = cluster.tenant("acme").remove(0);
    fill(&client).await;
    cluster.dev("stop key-1 --kill");
    cluster.cut_power("key-2");
    cluster.dev("start key-2");
    let step = "keyfall node abandon key-1";
    assert_says(
        cluster.try_run("status"),
        1,
        &["does not answer. Start it", "[node-down key-1]", step],
    );
    assert_says(cluster.try_run("status acme --json"), 1, &["\"leader\":null", step]);
    let (code, said) = Http::to(&cluster, "key-2", false).send("GET", "/readyz", "");
    assert!(code == 503 && said.contains(step), "{code}: {said}");
    cluster.run("node skip-recovery key-2 --yes");
    eventually("leases", || {
        let up = cluster.try_run("status").1.contains("Storage nodes  3 of 3 up");
        up.then_some(())
    });
    assert_filled(&client).await;
}

#[test]
fn settings_change_on_a_running_cluster() {
    let cluster = Cluster::up_with("--nodes 4 --set lease=1s");
    cluster.tenant("acme");
    cluster.dev("stop storage-4 --kill");
    cluster.run("reprotect acme --no-wait --yes");
    assert_says(cluster.try_run("settings set lease=9s"), 2, &["lease", "evict_after"]);
    assert_says(cluster.try_run("settings set evict_after=0s"), 1, &["does not turn"]);
    cluster.run("settings set job_deadline=1ms");
    assert_eq!(cluster.json("status")["jobs_past_deadline"], 1);
    assert_eq!(cluster.json("settings set evict_after=2s")["evict_after"], "2s");
    assert_eq!(audited(&cluster, "admin", "change-settings"), "evict_after=2s");
    eventually("the eviction", || (cluster.json("status acme")["phase"] == "done").then_some(()));
    cluster.dev("down");
    cluster.dev("start key-1 --no-wait");
    cluster.dev("start key-2 --no-wait");
    cluster.dev("start key-3");
    assert_eq!(cluster.json("settings list")["job_deadline"], "1ms");
}

#[test]
fn settings_are_shown_and_taken_as_an_operator_writes_them() {
    let cluster = Cluster::up(3);
    assert_says(cluster.try_run("settings list"), 0, &["access_log_keep = \"90days\""]);
    let set = cluster.json("settings set access_log_bytes=100GiB range_split_bytes=2GB");
    assert_eq!(set["access_log_bytes"], 100_u64 << 30);
    assert_eq!(set["range_split_bytes"], 2_000_000_000);
    assert_says(cluster.try_run("settings set access_log_bytes=much"), 2, &["such as 100GiB"]);
    assert_says(cluster.try_run("settings set lease=3s"), 2, &["fixed when the cluster"]);
}

#[test]
fn a_time_of_zero_or_beyond_all_reason_is_refused() {
    let cluster = Cluster::up(3);
    let (http, before) = (Http::to(&cluster, "key-1", true), cluster.json("settings list"));
    for (name, time) in [
        ("delete_grace", "0s"),
        ("job_deadline", "0s"),
        ("compare_every", "18446744073709551615s"),
        ("evict_after", "18446744073709551615s 1000000000ns"),
    ] {
        let (_, answer) = http.send("POST", "/v1/settings", &format!(r#"{{"{name}":"{time}"}}"#));
        assert!(answer.contains("\"invalid\"") && answer.contains(name), "{answer}");
    }
    assert_eq!(cluster.json("settings list"), before);
}

#[test]
fn a_command_runs_to_its_end_though_its_standard_error_is_full() {
    let cluster = Cluster::up(3);
    cluster.tenant("acme");
    let run = |line| {
        let full = std::fs::File::options().write(true).open("/dev/full").unwrap();
        cluster.command(line).stderr(full).output().unwrap()
    };
    let done = run("reprotect acme --yes --json");
    assert!(done.status.success() && !done.stdout.is_empty(), "{}", done.status);
    assert_eq!(run("status nobody").status.code(), Some(cluster.try_run("status nobody").0));
}

#[test]
fn a_strangers_file_stops_a_job_only_if_it_cannot_be_read_and_then_it_is_named() {
    let cluster = Cluster::up(3);
    cluster.tenant("acme");
    let segments = cluster.storage_nodes()[0].data_dir.join("segments");
    // Not even root can open a running program for writing.
    symlink(std::env::current_exe().unwrap(), segments.join("not-writable")).unwrap();
    symlink("nowhere", segments.join("unreadable")).unwrap();
    cluster.run("reprotect acme --no-wait --yes");
    let is_named = || cluster.json("status acme")["blockers"].to_string().contains("/unreadable");
    eventually("the file's name", || is_named().then_some(()));
    std::fs::remove_file(segments.join("unreadable")).unwrap();
    eventually("the end", || (cluster.json("status acme")["phase"] == "done").then_some(()));
}

#[test]
fn a_log_that_nobody_reads_stops_no_work() {
    let cluster = Cluster::up(3);
    cluster.dev("stop key-1");
    let mut server = cluster
        .command("server --config nodes/key-1/keyfall.toml --pid-file nodes/key-1/keyfall.pid");
    let mut server = server.env("KEYFALL_LOG", "trace").stderr(Stdio::piped()).spawn().unwrap();
    cluster.wait_until_settled();
    let http = Http::to(&cluster, "key-1", true);
    eventually("dropped lines", || (http.metric("log_lines_dropped_total") > 0.0).then_some(()));
    cluster.dev("stop key-2 --kill");
    cluster.run("tenant create acme");
    server.kill().unwrap();
    server.wait().unwrap();
}

/// Begins a job while storage-4 cannot open a segment, or a stranger's file. Returns that file's name.
async fn job_beside_unreadable_file(is_segment: bool) -> (Cluster, Client, String) {
    let cluster = Cluster::up(4);
    let client = cluster.tenant("acme").remove(0);
    fill(&client).await;
    cluster.dev("stop storage-4");
    let folder = cluster.dir().join("nodes/storage-4/data/segments");
    let mut file = folder.join("stranger");
    if is_segment {
        let mut files = keyfall_testing::files_under(&folder).into_iter();
        file = files.find(|file| file.extension().is_some_and(|end| end == "seg")).unwrap();
        std::fs::remove_file(&file).unwrap();
    }
    // A link that leads to itself cannot be opened, even by root.
    symlink(&file, &file).unwrap();
    cluster.dev("start storage-4");
    cluster.run("reprotect acme --no-wait --yes");
    (cluster, client, file.file_name().unwrap().to_str().unwrap().into())
}

#[tokio::test]
async fn a_segment_that_stays_unread_is_named_and_given_up_with_no_eviction() {
    let (cluster, client, name) = job_beside_unreadable_file(true).await;
    eventually("the job", || (cluster.json("status acme")["phase"] == "done").then_some(()));
    let log = std::fs::read_to_string(cluster.dir().join("nodes/storage-4/keyfall.log")).unwrap();
    assert!(log.lines().any(|line| line.contains("giving up a segment") && line.contains(&name)));
    let file = cluster.dir().join("nodes/storage-4/data/segments").join(name);
    assert!(file.symlink_metadata().is_err(), "it is still there");
    assert_eq!(cluster.json("certificate show acme")["disks_outstanding"], serde_json::json!([]));
    assert_filled(&client).await;
}

#[tokio::test]
async fn a_file_that_stays_unread_has_its_node_named_and_then_evicted_unaided() {
    let (cluster, client, name) = job_beside_unreadable_file(false).await;
    let names_it =
        |said: &String| said.contains("[node-trouble storage-4]") && said.contains(&name);
    eventually("the blocker", || Some(cluster.run("status acme")).filter(names_it));
    cluster.run("settings set evict_after=2s");
    eventually("the job", || (cluster.json("status acme")["phase"] == "done").then_some(()));
    assert_filled(&client).await;
}

#[test]
fn a_key_node_that_cannot_read_its_admins_is_not_ready() {
    let cluster = Cluster::up(3);
    let (node, file) = (Http::to(&cluster, "key-1", false), "nodes/key-1/admins.toml");
    let readiness = || node.send("GET", "/readyz", "");
    eventually("the node", || (readiness().0 == 200).then_some(()));
    std::fs::write(cluster.dir().join(file), "no table").unwrap();
    let (code, said) = readiness();
    assert!(code == 503 && said.contains("file of admins"), "{code}: {said}");
}

type Tls = rustls::StreamOwned<rustls::ServerConnection, TcpStream>;

/// Answers `/healthz` with `health`, and hands over the connection of any other request unanswered.
fn hold_requests(listener: TcpListener, identity: &Path, health: &str, held: Sender<Tls>) {
    let (config, _) = Identity::load_for_https(identity).unwrap();
    for tcp in listener.incoming() {
        let session = rustls::ServerConnection::new(config.clone()).unwrap();
        let (mut stream, mut head) = (Tls::new(session, tcp.unwrap()), [0; 4096]);
        if stream.read(&mut head).is_err() {
            continue;
        } else if head.starts_with(b"GET /healthz") {
            _ = write!(
                stream,
                "HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n{health}",
                health.len()
            );
        } else if held.send(stream).is_err() {
            return;
        }
    }
}

/// Such a key node, whose health is key-1's but for `change`. It is first in `other.toml`, and alone in `only.toml`.
fn stand_in_key_node(cluster: &Cluster, change: impl FnOnce(&mut Value)) -> Receiver<Tls> {
    let (_, health) = Http::to(cluster, "key-1", false).send("GET", "/healthz", "");
    let mut health: Value = serde_json::from_str(&health).unwrap();
    change(&mut health);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let config = std::fs::read_to_string(cluster.dir().join("admin.toml")).unwrap();
    let mut config: toml::Table = config.parse().unwrap();
    let url = format!("https://{}", listener.local_addr().unwrap());
    config["endpoints"].as_array_mut().unwrap().insert(0, url.into());
    std::fs::write(cluster.dir().join("other.toml"), config.to_string()).unwrap();
    config["endpoints"].as_array_mut().unwrap().truncate(1);
    std::fs::write(cluster.dir().join("only.toml"), config.to_string()).unwrap();
    let identity = cluster.key_nodes()[0].dir().join("identity/node.pem");
    let (hold, held) = channel();
    std::thread::spawn(move || hold_requests(listener, &identity, &health.to_string(), hold));
    held
}

#[test]
fn a_command_goes_on_to_another_key_node_if_its_own_is_too_old_for_it() {
    let cluster = Cluster::up(3);
    let held = stand_in_key_node(&cluster, |health| health["format"] = 3.into());
    let (count, refusals) = channel();
    std::thread::spawn(move || {
        let body = r#"{"code":"not-found","message":"no such route; /openapi.yaml lists them","blockers":[]}"#;
        for mut stream in held {
            _ = count.send(());
            _ = write!(
                stream,
                "HTTP/1.1 404 Not Found\r\ncontent-length: {}\r\n\r\n{body}",
                body.len()
            );
            // A close with unread bytes could reset the connection before the answer is read.
            _ = stream.read_to_end(&mut Vec::new());
        }
    });
    eventually("a command that was refused at first", || {
        cluster.run("--config other.toml node list");
        refusals.try_recv().ok()
    });
    let (code, said) = cluster.try_run("--config only.toml node list");
    assert!(code == 3 && said.contains("earlier release"), "{code}: {said}");
}

#[test]
fn a_command_goes_on_to_another_key_node_if_its_own_is_not_ready() {
    let cluster = Cluster::up(3);
    let held = stand_in_key_node(&cluster, |health| {
        (health["ready"], health["leader_silent"]) = (false.into(), false.into());
    });

    // On a busy machine a command may connect to the second address first.
    eventually("a command that was held", || {
        let mut command = cluster.command("--config other.toml node list");
        let mut child = command.stdout(Stdio::null()).spawn().unwrap();
        assert!(eventually("the command's end", || child.try_wait().unwrap()).success());
        held.try_recv().ok()
    });
}
