//! Replacing certificates, tokens and access keys while the cluster serves.

use std::fs;
use std::time::{Duration, SystemTime};

use keyfall_s3_client::{Client, Credentials, Endpoint};
use tokio_util::sync::CancellationToken;

use crate::api::Http;
use crate::common::{Cluster, eventually};
use crate::{BUCKET, assert_filled, assert_says, audited, body, fill};

fn reload_until(cluster: &Cluster, field: &str) {
    cluster.dev("reload");
    eventually(field, || {
        let nodes = cluster.json("pki status --dir .");
        nodes.as_array().unwrap().iter().all(|node| node[field] == true).then_some(())
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn the_ca_is_replaced_under_traffic_and_no_step_can_be_skipped() {
    let cluster = Cluster::up(3);
    let client = cluster.tenant("acme").remove(0);
    fill(&client).await;
    let pids = |cluster: &Cluster| cluster.nodes().iter().map(|node| node.pid).collect::<Vec<_>>();
    let (pids_before, stop) = (pids(&cluster), CancellationToken::new());
    let traffic = tokio::spawn(stop.clone().run_until_cancelled_owned(async move {
        loop {
            client.put(BUCKET, "0", body(0)).await.unwrap();
            assert_filled(&client).await;
        }
    }));
    fs::copy(cluster.dir().join("ca.pem"), cluster.dir().join("old.pem")).unwrap();
    cluster.run("tenant create early");
    fs::write(cluster.dir().join("e.json"), cluster.run("reprotect early --yes --json")).unwrap();
    cluster.run("pki attest --dir .");

    cluster.run("pki new-ca --dir .");
    assert_says(cluster.try_run("pki renew --dir ."), 3, &["do not trust the new CA", "storage-1"]);
    reload_until(&cluster, "trust_is_current");
    cluster.run("pki renew --dir .");
    assert_says(cluster.try_run("pki drop-old-ca --dir ."), 3, &["old CA", "key-1"]);
    reload_until(&cluster, "issued_by_newest_ca");
    let both = fs::read(cluster.dir().join("ca.pem")).unwrap();
    cluster.run("pki drop-old-ca --dir .");
    // A repeat keeps the file by which earlier certificates verify.
    cluster.run("pki drop-old-ca --dir .");
    let files = fs::read_dir(cluster.dir()).unwrap().map(|entry| entry.unwrap());
    let names = files.map(|file| file.file_name().into_string().unwrap());
    let retired =
        Vec::from_iter(names.filter(|it| it.starts_with("ca-until-") && it.ends_with(".pem")));
    assert_eq!(
        Vec::from_iter(retired.iter().map(|it| fs::read(cluster.dir().join(it)).unwrap())),
        [both]
    );
    let early = format!("certificate verify e.json --ca {}", retired[0]);
    assert_says(cluster.try_run(&early), 0, &[". Attested."]);
    reload_until(&cluster, "trust_is_current");

    fs::write(cluster.dir().join("c.json"), cluster.run("reprotect acme --yes --json")).unwrap();
    assert_says(cluster.try_run("certificate verify c.json --ca ca.pem"), 0, &["Valid"]);
    assert_says(cluster.try_run("certificate verify c.json --ca old.pem"), 1, &["CA"]);
    for step in ["pki-new-ca", "pki-renew", "pki-drop-old-ca"] {
        audited(&cluster, "admin", step);
    }
    stop.cancel();
    traffic.await.unwrap();
    assert_eq!(pids(&cluster), pids_before);
}

#[tokio::test]
async fn admin_tokens_and_access_keys_can_be_added_and_withdrawn() {
    let cluster = Cluster::up(3);
    fill(&cluster.tenant("acme")[0]).await;
    let reader = cluster.json("access-key add acme --read-only");
    let [access, secret] =
        ["access_key", "secret_key"].map(|field| reader[field].as_str().unwrap());
    let endpoint = Endpoint::new(cluster.nodes()[0].s3_url.as_ref().unwrap()).unwrap();
    let reader = Client::new(endpoint, Credentials::new(access, secret));
    assert_filled(&reader).await;
    assert_eq!(reader.put(BUCKET, "0", body(1)).await.unwrap_err().status(), Some(403));
    cluster.run(&format!("access-key revoke acme {access} --yes"));
    assert_eq!(reader.get(BUCKET, "0", None).await.unwrap_err().status(), Some(403));

    assert_says(cluster.try_run("admin-token remove admin --dir ."), 1, &["only token"]);
    cluster.run("admin-token add dana --dir .");
    cluster.run("admin-token remove admin --dir .");
    assert_says(cluster.try_run("status"), 1, &["token is unknown", "admin-token add"]);
    let certificate = cluster.json("reprotect acme --yes --config admin-dana.toml");
    assert_eq!(certificate["versions"][0]["revoked_by"], "dana");
}

#[test]
fn a_token_ends_on_every_key_node_at_once_and_handing_out_rights_is_audited() {
    let cluster = Cluster::up(3);
    let access_key = cluster.json("tenant create acme")["access_key"].clone();
    // As on other hosts, these nodes' files are not the folder's.
    cluster.dev("down");
    for node in cluster.key_nodes() {
        fs::copy(node.dir().join("admins.toml"), node.dir().join("own.toml")).unwrap();
        let config = fs::read_to_string(node.config_path()).unwrap();
        fs::write(node.config_path(), config.replace("admins.toml", "own.toml")).unwrap();
    }
    cluster.dev("up");
    cluster.run("admin-token add dana --dir .");
    cluster.run("tenant create acme --config admin-dana.toml");
    assert_eq!(audited(&cluster, "admin", "add-admin-token"), "dana");
    assert_eq!(audited(&cluster, "dana", "show-access-key"), access_key);

    let old = ["key-1", "key-2", "key-3"].map(|node| Http::to(&cluster, node, true));
    cluster.signal("key-3", rustix::process::Signal::STOP);
    cluster.run("admin-token remove admin --dir . --config admin-dana.toml");
    cluster.signal("key-3", rustix::process::Signal::CONT);
    for http in old.iter().rev() {
        assert_ne!(http.send("GET", "/v1/audit", "").0, 200);
    }
    fs::rename(cluster.dir().join("admin-dana.toml"), cluster.dir().join("admin.toml")).unwrap();
    assert_eq!(audited(&cluster, "dana", "remove-admin-token"), "admin");
    assert_says(cluster.try_run("admin-token remove dena --dir ."), 1, &["no token is named"]);

    // Without a leader, a key node goes by its own file.
    cluster.dev("down");
    cluster.dev("start key-1 --no-wait");
    eventually("key-1", || cluster.try_run("status").1.contains("key-1").then_some(()));
    assert_eq!(old[0].send("POST", "/v1/nodes/key-1/skip-recovery", "").0, 401);
}

#[test]
fn a_ca_that_is_about_to_expire_is_told_of() {
    let cluster = Cluster::up(3);
    cluster.dev("down");
    let (key, mut ca) = (
        rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap(),
        rcgen::CertificateParams::default(),
    );
    ca.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
    ca.not_after = (SystemTime::now() + Duration::from_hours(72)).into();
    let ca = ca.self_signed(&key).unwrap().pem();
    fs::write(cluster.dir().join("ca.pem"), &ca).unwrap();
    fs::write(cluster.dir().join("ca.key"), ca + &key.serialize_pem()).unwrap();
    assert_says(cluster.try_run("pki renew --dir ."), 0, &["THE CA EXPIRES", "pki new-ca"]);
    cluster.dev("up");
    assert_says(cluster.try_run("status"), 0, &["ca-expiring", "pki new-ca"]);
    assert!(Http::to(&cluster, "storage-1", false).metric("ca_seconds_left") <= 72.0 * 3600.0);
}

#[test]
fn a_token_that_is_removed_finishes_no_request_that_it_had_begun() {
    let cluster = Cluster::up(3);
    cluster.run("admin-token add dana --dir .");
    let extra = format!(r#"{{"name": "extra", "sha256": "{}"}}"#, "0".repeat(64));
    let remove = || drop(cluster.run("admin-token remove admin --dir ."));
    let http = Http::to(&cluster, "key-1", true);
    assert_eq!(http.send_late("POST", "/v1/admin-tokens", &extra, Some(remove)).0, 401);
    assert_eq!(cluster.run("admin-token list --dir .").trim(), "dana");
}

#[test]
fn a_key_node_without_a_lease_calls_no_token_unknown() {
    let cluster = Cluster::up(3);
    let stranger = Http::to(&cluster, "key-1", false);
    cluster.dev("down");
    cluster.dev("start key-1 --no-wait");
    eventually("key-1", || cluster.run("pki status --dir .").contains("current").then_some(()));
    assert_eq!(stranger.send("GET", "/v1/status", "").0, 503);
}

#[test]
fn a_token_from_the_midst_of_a_change_of_ca_updates_a_host_but_admits_no_other() {
    let cluster = Cluster::up(3);
    let join = |host: &str| {
        let token = cluster.run("node token storage-1 --dir .");
        cluster.try_run(&format!("join {token} --dir {host}"))
    };
    let read = |file: &str| fs::read_to_string(cluster.dir().join(file)).unwrap();
    assert_says(join("host"), 0, &["Installed"]);
    let identity = read("host/identity/node.pem");
    let advice = cluster.try_run("pki new-ca --dir .");
    assert_says(join("other"), 1, &["pki renew"]);
    assert_says(advice, 0, &["runuser -u keyfall -- keyfall join"]);
    assert!(!cluster.dir().join("other").try_exists().unwrap());
    assert_says(join("host"), 0, &["Updated"]);
    assert_eq!(read("host/identity/ca.pem"), read("ca.pem"));
    assert_eq!(read("host/identity/node.pem"), identity);
}

#[test]
fn a_change_of_ca_that_was_cut_short_or_never_begun_cannot_keep_the_old_one() {
    let cluster = Cluster::up(3);
    let key = cluster.dir().join("ca.key");
    let old = fs::read(&key).unwrap();
    assert_says(cluster.try_run("pki drop-old-ca --dir ."), 3, &["pki new-ca"]);
    cluster.run("pki new-ca --dir .");
    fs::write(&key, old).unwrap();
    reload_until(&cluster, "trust_is_current");
    for step in ["renew", "drop-old-ca"] {
        assert_says(cluster.try_run(&format!("pki {step} --dir .")), 3, &["pki new-ca"]);
    }
}

#[test]
fn a_drop_of_the_old_ca_that_control_has_missed_can_be_repeated() {
    let cluster = Cluster::up(3);
    cluster.run("pki new-ca --dir .");
    reload_until(&cluster, "trust_is_current");
    cluster.run("pki renew --dir .");
    reload_until(&cluster, "issued_by_newest_ca");
    let [config, aside] = ["admin.toml", "aside"].map(|name| cluster.dir().join(name));
    fs::rename(&config, &aside).unwrap();
    assert_says(cluster.try_run("pki drop-old-ca --dir ."), 0, &["NOT in the audit"]);
    fs::rename(&aside, &config).unwrap();
    reload_until(&cluster, "trust_is_current");
    cluster.run("pki drop-old-ca --dir .");
    audited(&cluster, "admin", "pki-drop-old-ca");
    assert_says(cluster.try_run("pki drop-old-ca --dir ."), 3, &["pki new-ca"]);
}

#[test]
fn a_delivery_does_not_bring_back_a_token_that_the_api_removed() {
    let cluster = Cluster::up(3);
    cluster.run("admin-token add dana --dir .");
    let http = Http::to(&cluster, "key-1", true);
    let file = || fs::read_to_string(cluster.dir().join("nodes/key-1/admins.toml")).unwrap();
    let before = file();
    assert_eq!(http.send("DELETE", "/v1/admin-tokens/admin", "").0, 200);
    eventually("the node's file", || (file() != before).then_some(()));
    cluster.dev("down");
    let token = cluster.run("node token key-1 --dir .");
    cluster.run(&format!("join {token} --dir nodes/key-1"));
    cluster.dev("start key-1 --no-wait");
    eventually("key-1", || cluster.run("pki status --dir .").contains("current").then_some(()));
    assert_eq!(http.send("POST", "/v1/nodes/key-1/skip-recovery", "").0, 401);
}

#[test]
fn a_command_that_did_not_reach_the_key_nodes_does_not_exit_0() {
    let cluster = Cluster::up(3);
    cluster.dev("stop key-3");
    assert_says(cluster.try_run("audit verify"), 3, &["intact", "key-3 were not checked"]);

    cluster.dev("down");
    assert_says(cluster.try_run("admin-token add dana --dir ."), 1, &["was not told"]);
    cluster.dev("up");
    cluster.run("status --config admin-dana.toml");
    cluster.run("admin-token remove dana --dir .");
    cluster.run("admin-token add dana --dir .");
    assert_eq!(audited(&cluster, "admin", "add-admin-token"), "dana");
}

#[test]
fn a_token_that_the_cluster_was_not_told_of_can_be_removed() {
    let cluster = Cluster::up(3);
    cluster.dev("down");
    let file = |node| cluster.dir().join(format!("nodes/{node}/admins.toml"));
    let before = fs::read(file("key-1")).unwrap();
    assert_says(cluster.try_run("admin-token add dana --dir ."), 1, &["was not told"]);
    let delivered = fs::read(file("key-1")).unwrap();
    // As on other hosts, the key nodes do not read the folder.
    let voters = ["key-1", "key-2", "key-3"];
    cluster.dev("up");
    voters.iter().for_each(|node| fs::write(file(node), &before).unwrap());
    fs::copy(cluster.dir().join("admin-dana.toml"), cluster.dir().join("leaked.toml")).unwrap();

    cluster.run("admin-token remove dana --dir .");

    voters.iter().for_each(|node| fs::write(file(node), &delivered).unwrap());
    assert_eq!(cluster.try_run("status --config leaked.toml").0, 1);
    cluster.run("admin-token add dana --dir .");
}

#[test]
fn an_evicted_node_that_still_answers_does_not_keep_the_ca_from_being_replaced() {
    let cluster = Cluster::up(4);
    // As on another host, its files are not the folder's, so its restarts bring it nothing new.
    let stolen = cluster.storage_nodes().remove(3);
    cluster.dev("stop storage-4");
    keyfall_testing::copy_dir(&stolen.dir().join("identity"), &stolen.dir().join("own"));
    let config = fs::read_to_string(stolen.config_path()).unwrap();
    fs::write(stolen.config_path(), config.replace(r#""identity""#, r#""own""#)).unwrap();
    cluster.dev("start storage-4");
    cluster.wait_until_settled();
    cluster.run("node evict storage-4 --yes");
    let deliver_until_it_passes = |step: &str| {
        let others = cluster.nodes().into_iter().filter(|node| node.name != "storage-4");
        others.for_each(|node| cluster.signal(&node.name, rustix::process::Signal::HUP));
        let line = format!("pki {step} --dir .");
        let only_the_evicted = |(_, said): &(i32, String)| said.contains("are evicted: storage-4;");
        let refusal = eventually(step, || Some(cluster.try_run(&line)).filter(only_the_evicted));
        assert_eq!(refusal.0, 3);
        cluster.run(&format!("{line} --skip-down"));
    };
    cluster.run("pki new-ca --dir .");
    deliver_until_it_passes("renew");
    deliver_until_it_passes("drop-old-ca");
}

#[test]
fn a_key_node_whose_file_of_admins_hangs_is_passed_over() {
    let cluster = Cluster::up(3);
    cluster.tenant("acme");
    let (http, node) = (Http::to(&cluster, "key-1", true), cluster.key_nodes().remove(0));
    // Opening a pipe waits for its writer.
    let pipe = node.dir().join("pipe");
    assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    fs::rename(pipe, node.dir().join("admins.toml")).unwrap();

    let asking = std::thread::spawn(move || http.send("GET", "/v1/status", "").0);
    eventually("the answer", || asking.is_finished().then_some(()));
    assert_eq!(asking.join().unwrap(), 503);
    cluster.run("key revoke acme --yes");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leak_of_every_key_names_the_webhook_and_its_repeat_voids_no_waiver() {
    let cluster = Cluster::up(3);
    for tenant in ["acme", "globex"] {
        fill(&cluster.tenant(tenant)[0]).await;
    }
    let receiver = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let set_webhook = format!("webhook set http://{}", receiver.local_addr().unwrap());
    cluster.run(&set_webhook);
    cluster.run("sweep pause --all");
    let order = "reprotect --all --no-wait --yes";
    assert_says(cluster.try_run(order), 0, &["webhook set URL"]);
    cluster.run("access-key waive --all --reason Drill --yes");
    assert_eq!(cluster.problems("webhook-at-risk").len(), 1);
    cluster.run(&set_webhook);

    assert_says(cluster.try_run(order), 3, &["--again"]);
    assert_eq!(cluster.problems("access-keys-at-risk"), [""; 0]);
    assert_eq!(cluster.problems("webhook-at-risk"), [""; 0]);

    cluster.run(&format!("{order} --again"));
    cluster.run("access-key rotate acme --overlap 1h");
    let advice = cluster.problems("access-keys-at-risk").remove(0);
    assert!(advice.contains("Replace those of globex with"), "{advice}");
}

#[test]
fn a_host_takes_no_other_clusters_token_but_its_own_after_a_change_of_ca_that_it_missed() {
    let cluster = Cluster::up(3);
    let hosts = "127.0.0.1@a,127.0.0.1@b,127.0.0.1@c";
    cluster.run(&format!("init --dir staging --key {hosts} --storage {hosts} --data-dir data"));
    let join = |from: &str| {
        let token = cluster.run(&format!("node token key-1 --dir {from}"));
        cluster.try_run(&format!("join {token} --dir nodes/key-1"))
    };
    let installed = cluster.dir().join("nodes/key-1/identity/ca.pem");
    let first = fs::read(&installed).unwrap();
    assert_says(join("staging"), 1, &["another cluster", "nothing was changed"]);
    assert_eq!(fs::read(&installed).unwrap(), first);

    cluster.run("pki new-ca --dir .");
    reload_until(&cluster, "trust_is_current");
    cluster.run("pki renew --dir .");
    reload_until(&cluster, "issued_by_newest_ca");
    cluster.run("pki drop-old-ca --dir .");
    fs::write(&installed, first).unwrap();
    assert_says(join("."), 0, &["Updated"]);
}
