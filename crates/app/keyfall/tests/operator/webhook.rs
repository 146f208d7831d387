//! Being told of jobs and problems: the webhook, the log and the alerts.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering};

use aws_lc_rs::hmac;
use base64::prelude::{BASE64_STANDARD, Engine};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio_rustls::TlsAcceptor;

use crate::api::Http;
use crate::common::{Cluster, eventually};
use crate::{assert_says, audited};

/// An HTTPS server on loopback, whose certificate is `receiver.pem`.
struct Receiver {
    url: String,
    status: AtomicU16,
    accepted: Mutex<Vec<(http::HeaderMap, bytes::Bytes)>>,
}

impl Receiver {
    async fn start(cluster: &Cluster) -> Arc<Self> {
        let made = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
        std::fs::write(cluster.dir().join("receiver.pem"), made.cert.pem()).unwrap();
        let key = made.signing_key.serialize_der().try_into().unwrap();
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let tls = rustls::ServerConfig::builder_with_provider(provider);
        let tls = tls.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
        let tls = tls.with_single_cert(vec![made.cert.der().clone()], key).unwrap();
        let tls = TlsAcceptor::from(Arc::new(tls));
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("https://{}/private-path", listener.local_addr().unwrap());
        let receiver = Arc::new(Self { url, status: 200.into(), accepted: Mutex::default() });
        let serving = receiver.clone();
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                let Ok(stream) = tls.accept(stream).await else { continue };
                let answer = hyper::service::service_fn(|request| serving.clone().answer(request));
                let server = hyper::server::conn::http1::Builder::new();
                _ = server.serve_connection(TokioIo::new(stream), answer).await;
            }
        });
        receiver
    }

    async fn answer(
        self: Arc<Self>,
        request: http::Request<Incoming>,
    ) -> Result<http::Response<String>, Infallible> {
        let ((head, body), status) = (request.into_parts(), self.status.load(Ordering::SeqCst));
        if let (Ok(body), 200, "/private-path") = (body.collect().await, status, head.uri.path()) {
            self.accepted.lock().push((head.headers, body.to_bytes()));
        }
        Ok(http::Response::builder().status(status).body(String::new()).unwrap())
    }

    /// Checks each signature, and leaves out repeats.
    fn events(&self, key: &[u8]) -> Vec<Value> {
        let check = |(headers, body): &(http::HeaderMap, bytes::Bytes)| {
            let [id, time, signature] = ["id", "timestamp", "signature"]
                .map(|it| headers[format!("webhook-{it}")].as_bytes());
            let signature =
                BASE64_STANDARD.decode(signature.strip_prefix(b"v1,").unwrap()).unwrap();
            let key = hmac::Key::new(hmac::HMAC_SHA256, key);
            hmac::verify(&key, &[id, time, body].join(&b'.'), &signature).unwrap();
            serde_json::from_slice(body).unwrap()
        };
        let (mut events, mut ids) =
            (Vec::from_iter(self.accepted.lock().iter().map(check)), BTreeSet::new());
        events.retain(|event: &Value| ids.insert(event["id"].to_string()));
        events
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn events_outlast_a_restart_of_every_node_and_hold_up_no_job() {
    let cluster = Cluster::up(3);
    let receiver = Receiver::start(&cluster).await;
    cluster.run("tenant create acme");
    assert_says(cluster.try_run("webhook test"), 1, &["no webhook is set"]);
    let set = format!("webhook set {}", receiver.url);
    assert_says(cluster.try_run(&format!("{set} --ca admin.toml")), 1, &["certificates in PEM"]);
    cluster.run(&set);
    assert_says(cluster.try_run("webhook test"), 1, &["UnknownIssuer"]);
    let secret = cluster.json(&format!("{set} --ca receiver.pem"))["secret"].clone();
    let secret = secret.as_str().unwrap().strip_prefix("whsec_").unwrap();
    let key = BASE64_STANDARD.decode(secret).unwrap();
    cluster.run("webhook test");

    receiver.status.store(500, Ordering::SeqCst);
    cluster.run("settings set job_deadline=1s");
    cluster.dev("stop storage-3");
    cluster.run("reprotect acme --no-wait --yes");
    eventually("three events", || (cluster.json("webhook show")["waiting"] == 3).then_some(()));
    assert_says(cluster.try_run("webhook show"), 0, &["answered 500"]);
    assert_has_metrics_for(&cluster, &["job-waits", "no-backup", "webhook-failing"]);
    cluster.dev("start storage-3");
    let serial = cluster.json("reprotect acme --attach")["serial"].clone();
    cluster.key_nodes().iter().for_each(|node| cluster.cut_power(&node.name));
    cluster.dev("down");
    receiver.status.store(200, Ordering::SeqCst);
    cluster.dev("up");

    let events =
        eventually("every event", || Some(receiver.events(&key)).filter(|it| it.len() >= 6));
    let kinds = Vec::from_iter(events[2..].iter().map(|event| event["type"].as_str().unwrap()));
    assert_eq!(
        BTreeSet::from_iter(&kinds[..3]),
        ["job.revoked", "job.overdue", "job.blocked"].iter().collect()
    );
    assert_eq!(kinds[3..], ["job.certified"]);
    assert_eq!(
        events[4]["data"]["blockers"],
        json!([{ "kind": "node-down", "node": "storage-3" }])
    );
    assert_eq!(events[5]["data"]["certificate"], serial);
    assert!(
        events[2..]
            .iter()
            .all(|it| it["data"]["tenant"] == "acme" && it["data"]["versions"] == json!([1]))
    );

    audited(&cluster, "admin", "set-webhook");
    assert!(cluster.files_with(&[key, secret.into()]).is_empty());
    assert!(!(cluster.run("audit list") + &logs_of_key_nodes(&cluster)).contains("private-path"));
    cluster.run("webhook remove");
    assert_eq!(cluster.json("webhook show")["url"], Value::Null);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_webhook_is_not_blamed_for_the_silence_of_the_old() {
    let cluster = Cluster::up(3);
    let receiver = Receiver::start(&cluster).await;
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    cluster.run(&format!("webhook set http://{}", silent.local_addr().unwrap()));
    assert_eq!(Http::to(&cluster, "key-1", true).send("POST", "/v1/webhook/test", "").0, 200);
    let _attempt = silent.accept().unwrap();
    cluster.run(&format!("webhook set {} --ca receiver.pem", receiver.url));
    cluster.run("webhook test");
}

fn assert_has_metrics_for(cluster: &Cluster, kinds: &[&str]) {
    let (status, http) = (cluster.run("status"), Http::to(cluster, "key-1", false));
    assert!(!status.contains("private-path"), "{status}");
    for kind in kinds {
        assert!(status.contains(kind), "{status}");
        let line = format!("keyfall_cluster_problems{{kind=\"{kind}\"}} 1");
        eventually(&line, || http.send("GET", "/metrics", "").1.contains(&line).then_some(()));
    }
}

fn logs_of_key_nodes(cluster: &Cluster) -> String {
    let logs = cluster.key_nodes().into_iter().map(|node| node.dir().join("keyfall.log"));
    logs.map(|path| std::fs::read_to_string(path).unwrap()).collect()
}

#[test]
fn each_order_and_phase_has_a_line_in_the_log() {
    let cluster = Cluster::up(3);
    cluster.run("tenant create acme");
    cluster.run("key revoke acme --yes");
    eventually("the proof", || (cluster.json("status acme")["phase"] == "proven").then_some(()));
    cluster.run("key destroy acme --wait --yes");
    let actions = ["create-tenant", "revoke", "destroy"].map(|it| format!(r#""action":"{it}""#));
    let phases = ["sweeping", "verifying", "proven", "erasing", "done"]
        .map(|it| format!(r#""phase":"{it}""#));
    for field in actions.iter().chain(&phases) {
        let has_it = |line: &str| line.contains(field) && line.contains(r#""tenant":"acme""#);
        eventually(field, || logs_of_key_nodes(&cluster).lines().any(has_it).then_some(()));
    }
}
