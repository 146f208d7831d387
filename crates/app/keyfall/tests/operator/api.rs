//! The admin API over HTTPS, against its OpenAPI description.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use keyfall_net::pki::Trust;
use serde_json::{Value, json};

use crate::common::Cluster;
use crate::{assert_says, fill};

pub struct Http {
    tls: Arc<rustls::ClientConfig>,
    address: String,
    /// Whole header lines.
    headers: String,
}

impl Http {
    pub fn to(cluster: &Cluster, node: &str, with_token: bool) -> Self {
        Self::new(cluster, node, with_token.then_some("admin.toml"))
    }

    pub fn as_holder_of(cluster: &Cluster, node: &str, config: &str) -> Self {
        Self::new(cluster, node, Some(config))
    }

    fn new(cluster: &Cluster, node: &str, config: Option<&str>) -> Self {
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let tls = rustls::ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(Trust::load(&cluster.dir().join("ca.pem")).unwrap().roots())
            .with_no_client_auth();
        let nodes = cluster.json("dev nodes --dir .");
        let url =
            &nodes.as_array().unwrap().iter().find(|n| n["name"] == node).unwrap()["admin_url"];
        let read = |file| keyfall_node::read_toml::<Value>(&cluster.dir().join(file)).unwrap();
        let config = config.map(read);
        let token = config.as_ref().map_or("wrong", |config| config["token"].as_str().unwrap());
        Self {
            tls: Arc::new(tls),
            address: url.as_str().unwrap().replace("https://", ""),
            headers: format!("authorization: Bearer {token}\r\ncontent-type: application/json\r\n"),
        }
    }

    fn connect(&self) -> rustls::StreamOwned<rustls::ClientConnection, TcpStream> {
        let session =
            rustls::ClientConnection::new(self.tls.clone(), "127.0.0.1".try_into().unwrap());
        rustls::StreamOwned::new(session.unwrap(), TcpStream::connect(&self.address).unwrap())
    }

    pub fn send(&self, method: &str, path: &str, body: &str) -> (u16, String) {
        self.send_late(method, path, body, None::<fn()>)
    }

    /// Runs `meanwhile` once the node has taken the request's head, and asks for its body.
    pub fn send_late(
        &self,
        method: &str,
        path: &str,
        body: &str,
        meanwhile: Option<impl FnOnce()>,
    ) -> (u16, String) {
        let mut stream = self.connect();
        let (headers, length) = (&self.headers, body.len());
        let head = format!("{method} {path} HTTP/1.1\r\nhost: x\r\nconnection: close\r\n{headers}");
        let head = format!("{head}content-length: {length}\r\n");
        let rest = match meanwhile {
            None => format!("{head}\r\n{body}"),
            Some(meanwhile) => {
                stream.write_all(format!("{head}expect: 100-continue\r\n\r\n").as_bytes()).unwrap();
                let mut go_on = [0; 25];
                stream.read_exact(&mut go_on).unwrap();
                assert_eq!(&go_on, b"HTTP/1.1 100 Continue\r\n\r\n");
                meanwhile();
                body.into()
            }
        };
        stream.write_all(rest.as_bytes()).unwrap();
        let mut answer = Vec::new();
        // A refusal may close the connection abruptly, after the whole answer.
        let _ = stream.read_to_end(&mut answer);
        let answer = String::from_utf8(answer).unwrap();
        (answer[9..12].parse().unwrap(), answer.split_once("\r\n\r\n").unwrap().1.into())
    }

    /// Sends `request` as it is, and reads nothing. `HEADERS` stands for the token's.
    pub fn send_and_stall(&self, request: &str) -> impl Sized + use<> {
        let mut stream = self.connect();
        stream.sock.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        stream.write_all(request.replace("HEADERS", &self.headers).as_bytes()).unwrap();
        stream
    }

    pub fn metric(&self, name: &str) -> f64 {
        let text = self.send("GET", "/metrics", "").1;
        let value = text.lines().find_map(|line| line.strip_prefix(&format!("keyfall_{name} ")));
        value.unwrap_or_else(|| panic!("no {name} in:\n{text}")).parse().unwrap()
    }

    pub fn description(&self) -> Value {
        serde_norway::from_str(&self.send("GET", "/openapi.yaml", "").1).unwrap()
    }
}

fn resolve<'a>(document: &'a Value, part: &'a Value) -> &'a Value {
    part["$ref"].as_str().map_or(part, |link| document.pointer(&link[1..]).expect(link))
}

/// Stricter than JSON Schema: an object must have exactly the properties that are described.
fn assert_conforms(document: &Value, schema: &Value, value: &Value, at: &str) {
    let schema = resolve(document, schema);
    if let Some(choices) = schema["enum"].as_array() {
        return assert!(choices.contains(value), "{at}: {value} is not in {choices:?}");
    }
    let kind = match value {
        Value::Null => "null",
        Value::Bool(_) => "boolean",
        Value::Number(_) => "integer",
        Value::String(_) => "string",
        Value::Array(items) => {
            items.iter().for_each(|item| assert_conforms(document, &schema["items"], item, at));
            "array"
        }
        Value::Object(fields) if schema["additionalProperties"].is_object() => {
            let each = &schema["additionalProperties"];
            fields.values().for_each(|field| assert_conforms(document, each, field, at));
            "object"
        }
        Value::Object(fields) => {
            let described = schema["properties"].as_object().into_iter().flatten();
            let described = described.filter(|(_, field)| field["x-absent-if-unset"] != true);
            for name in fields.keys().chain(described.map(|(name, _)| name)) {
                let field = fields.get(name).unwrap_or_else(|| panic!("{at}.{name} is missing"));
                assert_conforms(
                    document,
                    &schema["properties"][name],
                    field,
                    &format!("{at}.{name}"),
                );
            }
            "object"
        }
    };
    let allowed = &schema["type"];
    let fits =
        allowed == kind || allowed.as_array().is_some_and(|kinds| kinds.contains(&json!(kind)));
    assert!(fits, "{at}: described as {allowed}, but is {value}");
}

pub fn operations(document: &Value) -> impl Iterator<Item = (String, &String)> {
    document["paths"].as_object().unwrap().iter().flat_map(|(route, item)| {
        let methods = item.as_object().unwrap().keys().filter(|key| *key != "parameters");
        methods.map(move |method| (method.to_uppercase(), route))
    })
}

fn path_for(route: &str) -> String {
    route
        .replace("{tenant}", "acme")
        .replace("{node}", "storage-1")
        .replace("{access_key}", "NONE")
        .replace("{fingerprint}", "0")
        .replace("{name}", "dana")
}

fn check_incidents(check: &mut impl FnMut(&str, &str, Value, u16)) {
    check("POST", "/v1/incidents", json!({ "stolen": "storage-node", "name": "storage-1" }), 200);
    let waiver = json!({ "incident": 1, "steps": ["sealing-keys"], "reason": "A drill" });
    check("POST", "/v1/incidents/waive", waiver, 200);
    let node = json!({ "id": 99, "name": "late", "kind": "storage", "address": "", "zone": "a" });
    check("POST", "/v1/nodes/withdraw", node, 200);
}

fn check_administration(check: &mut impl FnMut(&str, &str, Value, u16)) {
    check("POST", "/v1/settings", json!({ "evict_after": "1h" }), 200);
    check("POST", "/v1/admin-tokens", json!({ "name": "dana", "sha256": "0".repeat(64) }), 200);
    check("POST", "/v1/pki-steps", json!({ "step": "renew", "trust": "0".repeat(16) }), 200);
    check("GET", "/v1/access-keys/at-risk", Value::Null, 200);
    check("POST", "/v1/access-keys/waive", json!({ "tenants": "all", "reason": "A drill" }), 200);
    check("POST", "/v1/confirm-clocks", Value::Null, 200);
    check("POST", "/v1/access-keys/confirm", Value::Null, 200);
    check("POST", "/v1/access-keys/rotate", json!({ "tenants": "all", "overlap_s": 3600 }), 200);
    check("POST", "/v1/access-keys/successors", json!({ "tenants": "all" }), 200);
    check("POST", "/v1/suspend", json!({ "tenants": ["other"] }), 200);
    check("POST", "/v1/resume", json!({ "tenants": "all" }), 200);
    check("POST", "/v1/pause-rules", json!({ "tenants": ["other"] }), 200);
    check("POST", "/v1/resume-rules", json!({ "tenants": "all" }), 200);
    check("POST", "/v1/tenants/{tenant}/max-retention", json!({ "max_retention_s": 0 }), 400);
    check("POST", "/v1/rekey", json!({ "tenants": ["other"] }), 200);
    check("POST", "/v1/schedule-rekey", json!({ "tenants": "all", "older_than_s": null }), 200);
    check("POST", "/v1/webhook/test", Value::Null, 400);
    let receiver = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", receiver.local_addr().unwrap());
    check("POST", "/v1/webhook", json!({ "url": url }), 200);
    check("DELETE", "/v1/webhook", Value::Null, 200);
}

#[tokio::test]
async fn answers_match_the_description() {
    let cluster = Cluster::up(3);
    fill(&cluster.tenant("acme")[0]).await;
    let http = Http::to(&cluster, "key-2", true);
    let document = http.description();
    let mut unchecked: Vec<_> = operations(&document).collect();
    let mut check = |method: &str, route: &str, body: Value, expected: u16| {
        unchecked
            .retain(|described| (described.0.as_str(), described.1.as_str()) != (method, route));
        let body = if body.is_null() { String::new() } else { body.to_string() };
        let (status, answer) = http.send(method, &path_for(route), &body);
        assert_eq!(status, expected, "{method} {route}: {answer}");
        let responses = &document["paths"][route][method.to_lowercase()]["responses"];
        let response = responses.get(status.to_string()).unwrap_or(&responses["default"]);
        match resolve(&document, response)["content"].get("application/json") {
            Some(json) => assert_conforms(
                &document,
                &json["schema"],
                &serde_json::from_str(&answer).unwrap(),
                route,
            ),
            None => assert_eq!(status, 200, "{route} describes no such answer"),
        }
    };
    let acme = json!({ "tenants": ["acme"] });
    check("POST", "/v1/tenants", json!({ "names": ["acme", "other"] }), 200);
    check(
        "POST",
        "/v1/tenants/{tenant}/access-keys",
        json!({ "write": true, "release_locks": false }),
        200,
    );
    let scoped = json!({ "write": true, "release_locks": false, "bucket": "files" });
    check("POST", "/v1/tenants/{tenant}/access-keys", scoped, 422);
    check("POST", "/v1/rotate", json!({ "tenants": "all" }), 200);
    check("POST", "/v1/schedule-rotation", json!({ "tenants": "all", "every_s": 86_400 }), 200);
    check("POST", "/v1/sweep", json!({ "tenants": ["acme"], "action": "pause" }), 200);
    check("POST", "/v1/revoke", acme.clone(), 200);
    check("GET", "/v1/tenants/{tenant}", Value::Null, 200);
    check("GET", "/v1/tenants/{tenant}/write-off", Value::Null, 200);
    check("POST", "/v1/tenants/{tenant}/write-off", json!({ "chunks": [] }), 200);
    for chunk in ["no id".into(), "0".repeat(32)] {
        check("POST", "/v1/tenants/{tenant}/write-off", json!({ "chunks": [chunk] }), 400);
    }
    check("POST", "/v1/tenants/{tenant}/prune", json!({ "versions": [1] }), 200);
    check("POST", "/v1/tenants/{tenant}/destroy", json!({}), 409);
    check("POST", "/v1/tenants/{tenant}/destroy", json!({ "when": "2099-01-01T00:00:00Z" }), 200);
    check("POST", "/v1/sweep", json!({ "tenants": ["acme"], "action": "resume" }), 200);
    check("POST", "/v1/reprotect", acme.clone(), 409);
    check("POST", "/v1/reprotect", json!({ "tenants": "all", "attach": true }), 200);
    assert_says(
        cluster.try_run("reprotect acme --attach"),
        3,
        &["stays so", "is set for 2099", "key destroy acme"],
    );
    check("POST", "/v1/tenants/{tenant}/destroy", json!({}), 200);
    check("POST", "/v1/reprotect", acme, 200);
    cluster.run("reprotect acme --attach");
    check("GET", "/v1/tenants/{tenant}/exposure", Value::Null, 200);
    check("POST", "/v1/tenants/{tenant}/quota", json!({ "objects": 1000 }), 200);
    check("GET", "/v1/tenants/{tenant}/usage", Value::Null, 200);
    check(
        "POST",
        "/v1/evidence/receipts",
        json!({ "tenants": ["acme"], "sha256": "0".repeat(64) }),
        200,
    );
    let disk = json!({ "tenants": "all", "node": "storage-1", "statement": "Shredded" });
    check("POST", "/v1/destroyed-disks", disk, 404);
    check("POST", "/v1/audit/verify", json!({}), 200);
    check("POST", "/v1/nodes/{node}/change", json!({ "action": "evict" }), 409);
    check("POST", "/v1/nodes/abandon", json!({ "nodes": ["storage-1"], "dry_run": true }), 409);
    check("POST", "/v1/rebuild-ranges", json!({ "dry_run": true }), 200);
    check("POST", "/v1/nodes/{node}/skip-recovery", Value::Null, 200);
    check("POST", "/v1/revoke", json!({ "tenants": ["acme"], "version": [1] }), 422);
    check("POST", "/v1/revoke", json!({ "tenants": "acme" }), 422);
    check("POST", "/v1/revoke", json!({ "tenants": ["acne"] }), 404);
    check("DELETE", "/v1/tenants/{tenant}/access-keys/{access_key}", Value::Null, 404);
    check_administration(&mut check);
    check("GET", "/v1/s3-endpoints", Value::Null, 200);
    check("POST", "/v1/rotate-root-keys", Value::Null, 200);
    check("GET", "/v1/root-keys/{fingerprint}", Value::Null, 400);
    check("POST", "/v1/backup", Value::Null, 200);
    check("POST", "/v1/backup", json!({ "place": "key-1:/b" }), 200);
    check("POST", "/v1/backups", json!({ "place": "key-1:/b", "finished_at_revision": 1 }), 200);
    check("POST", "/v1/backups", json!({ "place": "key-1:/b" }), 422);
    check("POST", "/v1/audit/close", Value::Null, 200);
    let heads = json!([{ "chain": "gone", "entries": 1, "hash": "00" }]);
    check("POST", "/v1/audit/archived", json!({ "place": "key-1:/a", "heads": heads }), 400);
    check("POST", "/v1/audit/archived", json!({ "place": "key-1:/a", "heads": [] }), 200);
    check("GET", "/v1/keys/{fingerprint}", Value::Null, 400);
    let is_plain_get =
        |(method, route): &(String, &String)| method == "GET" && !route.contains("{fing");
    for (method, route) in operations(&document).filter(is_plain_get) {
        check(&method, route, Value::Null, 200);
    }
    check_incidents(&mut check);
    check("DELETE", "/v1/admin-tokens/{name}", Value::Null, 200);
    check("DELETE", "/v1/tenants/{tenant}/exposure", Value::Null, 400);
    check("DELETE", "/v1/tenants/{tenant}", Value::Null, 409);
    assert_eq!(unchecked, []);
}

#[test]
fn the_api_needs_a_token_and_a_repeated_order_applies_once() {
    let cluster = Cluster::up(3);
    cluster.tenant("acme");
    let stranger = Http::to(&cluster, "key-1", false);
    for (method, route) in operations(&stranger.description()) {
        let (status, answer) = stranger.send(&method, &path_for(route), "");
        assert_eq!(status, if route.starts_with("/v1/") { 401 } else { 200 }, "{route}");
        assert!(!answer.contains("acme"), "{route}: {answer}");
    }
    let storage = Http::to(&cluster, "storage-1", true);
    assert_eq!(storage.send("GET", "/v1/status", "").0, 404);

    let metrics = storage.send("GET", "/metrics", "").1 + &stranger.send("GET", "/metrics", "").1;
    let alerts = include_str!("../../../../../deploy/alerts.yaml");
    let words = alerts.split(|c: char| !c.is_alphanumeric() && c != '_');
    for metric in words.filter(|word| word.starts_with("keyfall_")) {
        let is_there = [' ', '{'].iter().any(|next| metrics.contains(&format!("\n{metric}{next}")));
        assert!(is_there, "an alert uses {metric}:\n{metrics}");
    }

    for node in ["key-1", "key-3"] {
        let mut http = Http::to(&cluster, node, true);
        http.headers += "idempotency-key: once\r\n";
        assert_eq!(http.send("POST", "/v1/rotate", r#"{"tenants": ["acme"]}"#).0, 200);
    }
    assert_eq!(cluster.key_states("acme"), ["retired", "active"]);
}

#[test]
fn an_idempotency_key_is_refused_with_another_body() {
    let cluster = Cluster::up(3);
    cluster.tenant("acme");
    cluster.run("key rotate acme");
    let [one, other] = ["key-1", "key-2"].map(|node| {
        let mut http = Http::to(&cluster, node, true);
        http.headers += "idempotency-key: incident\r\n";
        http
    });
    for (path, first, respaced, second) in [
        (
            "/v1/revoke",
            r#"{"tenants":["acme"],"versions":[1]}"#,
            r#"{ "versions": [1], "tenants": ["acme"] }"#,
            r#"{"tenants":["acme"],"versions":[2]}"#,
        ),
        (
            "/v1/tenants/acme/access-keys",
            r#"{"write":true,"release_locks":true}"#,
            r#"{"release_locks": true, "write": true}"#,
            r#"{"write":false,"release_locks":false}"#,
        ),
    ] {
        let answer = one.send("POST", path, first);
        assert_eq!(answer.0, 200, "{}", answer.1);
        assert_eq!(other.send("POST", path, respaced), answer);
        let (status, refusal) = other.send("POST", path, second);
        assert!(status == 400 && refusal.contains("Idempotency-Key"), "{status}: {refusal}");
    }
    assert_eq!(cluster.key_states("acme"), ["revoked", "retired", "active"]);
    assert_eq!(cluster.json("access-key list acme").as_array().unwrap().len(), 2);
}

#[test]
fn monitors_that_keep_their_connections_lock_nobody_out_and_cut_no_request_short() {
    let cluster = Cluster::up(3);
    let http = Http::to(&cluster, "key-1", true);
    let stop = AtomicBool::new(false);
    let monitor = |answered: mpsc::Sender<()>| {
        let mut stream = http.connect();
        let ask = |stream: &mut rustls::StreamOwned<_, _>| {
            stream.write_all(b"HEAD /healthz HTTP/1.1\r\nhost: x\r\n\r\n").is_ok()
                && stream.read(&mut [0; 4096]).is_ok_and(|len| len > 0)
        };
        let mut is_open = ask(&mut stream);
        is_open.then(|| answered.send(()));
        while is_open && !stop.load(Ordering::Relaxed) {
            std::thread::sleep(Duration::from_secs(1));
            is_open = ask(&mut stream);
        }
    };
    let mut served = 0;
    let crowd = || {
        std::thread::scope(|scope| {
            let (answered, answers) = mpsc::channel();
            for _ in 0..270 {
                let answered = answered.clone();
                scope.spawn(|| monitor(answered));
                if answers.recv_timeout(Duration::from_secs(20)).is_err() {
                    break;
                }
                served += 1;
            }
            stop.store(true, Ordering::Relaxed);
        });
    };
    let (status, _) =
        http.send_late("POST", "/v1/settings", r#"{"evict_after":"1h"}"#, Some(crowd));
    assert_eq!((served, status), (270, 200));
}

#[test]
fn the_repeat_of_a_second_order_to_delete_keeps_a_later_tenant_of_that_name() {
    let cluster = Cluster::up(3);
    cluster.tenant("acme");
    cluster.run("tenant delete acme --yes");
    let mut http = Http::to(&cluster, "key-1", true);
    http.headers += "idempotency-key: second\r\n";
    assert_eq!(http.send("DELETE", "/v1/tenants/acme", "").0, 200);
    cluster.tenant("acme");
    let (status, answer) = http.send("DELETE", "/v1/tenants/acme", "");
    assert!(status == 200 && answer.contains(r#""deletion":"emptied""#), "{status}: {answer}");
    assert_eq!(cluster.json("status acme")["deletion"], Value::Null);
    assert_eq!(cluster.key_states("acme"), ["active"]);
}

/// Sends every request under that idempotency key.
fn keyed(cluster: &Cluster, key: &str) -> Http {
    let mut http = Http::to(cluster, "key-1", true);
    http.headers += &format!("idempotency-key: {key}\r\n");
    http
}

#[test]
fn the_repeat_of_an_order_for_an_access_key_does_not_undo_its_revocation() {
    let cluster = Cluster::up(3);
    cluster.tenant("acme");
    let (http, rights) = (keyed(&cluster, "grant"), r#"{"write":true,"release_locks":true}"#);
    let add = || http.send("POST", "/v1/tenants/acme/access-keys", rights);
    let added: Value = serde_json::from_str(&add().1).unwrap();
    cluster.run(&format!("access-key revoke acme {} --yes", added["access_key"].as_str().unwrap()));
    let (status, answer) = add();
    assert!(status == 404 && answer.contains("revoked already"), "{status}: {answer}");
    assert_eq!(cluster.json("access-key list acme").as_array().unwrap().len(), 1);
}

#[test]
fn the_repeat_of_a_creation_neither_revives_its_tenant_nor_shows_a_later_ones_secret() {
    let cluster = Cluster::up(3);
    let create = |key| keyed(&cluster, key).send("POST", "/v1/tenants", r#"{"names":["acme"]}"#);
    let assert_repeatable = |keys: [_; 2]| {
        let answers = keys.map(create);
        assert_eq!((answers[0].0, answers[1].0), (200, 200), "{answers:?}");
        assert_eq!(keys.map(create), answers);
    };
    let assert_refused = || {
        for (status, answer) in ["makes", "finds"].map(create) {
            assert!(status == 400 && answer.contains("carried out before"), "{status}: {answer}");
        }
    };
    assert_repeatable(["makes", "finds"]);
    cluster.run("tenant delete acme --yes");
    assert_refused();
    assert_eq!(cluster.json("status acme")["deletion"], "emptied");
    assert_repeatable(["makes another", "finds another"]);
    assert_refused();
}

#[test]
fn the_repeat_of_an_order_about_all_tenants_skips_those_made_since() {
    let cluster = Cluster::up(3);
    cluster.tenant("acme");
    let http = keyed(&cluster, "all");
    let order_all = || {
        for path in ["/v1/reprotect", "/v1/rotate", "/v1/revoke"] {
            let (status, answer) = http.send("POST", path, r#"{"tenants":"all"}"#);
            assert!(status == 200 && answer.contains("acme"), "{path}: {status}: {answer}");
        }
    };
    order_all();
    cluster.tenant("later");
    order_all();
    assert_eq!(cluster.key_states("later"), ["active"]);
    assert_eq!(cluster.key_states("acme").len(), 4);
    assert_eq!(keyed(&cluster, "new").send("POST", "/v1/rotate", r#"{"tenants":"all"}"#).0, 200);
    assert_eq!(cluster.key_states("later"), ["retired", "active"]);
}

#[test]
fn an_order_with_what_its_route_does_not_take_is_refused() {
    let cluster = Cluster::up(3);
    cluster.tenant("acme");
    let (http, keyless) = (Http::to(&cluster, "key-1", true), keyed(&cluster, ""));
    let (acme, dry_run) = (r#"{"tenants":["acme"]}"#, r#"{"dry_run":true}"#);
    let statuses = [
        keyless.send("POST", "/v1/rotate", acme),
        http.send("POST", "/v1/reprotect?dry_run=true", acme),
        http.send("POST", "/v1/rotate-root-keys", dry_run),
        http.send("DELETE", "/v1/tenants/acme?dry_run=true", ""),
        http.send("DELETE", "/v1/tenants/acme", dry_run),
    ];
    assert_eq!(statuses.map(|(status, _)| status), [400; 5]);
    assert_eq!(cluster.json("status acme")["deletion"], Value::Null);
    assert_eq!(cluster.key_states("acme"), ["active"]);
}
