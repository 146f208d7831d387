//! No client keeps an operator from the admin port, and the audit has each refused order.

use crate::api::{Http, operations};
use crate::common::{Cluster, eventually};
use crate::roles::add_token;
use crate::{assert_says, audited};

/// More than an admin port keeps.
const CLIENTS: usize = 270;

#[test]
fn clients_that_read_no_answer_or_send_no_body_keep_no_operator_out() {
    let cluster = Cluster::up(3);
    cluster.run("tenant create acme");
    let viewer = add_token(&cluster, "dana", "--role viewer --tenant acme");
    let admin = Http::to(&cluster, "key-2", true);
    let unread = "GET /openapi.yaml HTTP/1.1\r\nhost: x\r\n\r\n".repeat(300);
    let unsent = "POST /v1/reprotect HTTP/1.1\r\nhost: x\r\nHEADERScontent-length: 9\r\n\r\n";
    for request in [&unread, unsent] {
        // Each handshake past the port's limit shows that another client has made way.
        let stalled = Vec::from_iter((0..CLIENTS).map(|_| viewer.send_and_stall(request)));
        assert_eq!(admin.send("POST", "/v1/revoke", r#"{"tenants": ["acme"]}"#).0, 200);
        if request == unsent {
            assert_eq!(viewer.send("GET", "/v1/tenants", "").0, 503);
        }
        drop(stalled);
    }
}

#[test]
fn every_route_puts_a_refused_order_into_the_audit() {
    let cluster = Cluster::up(3);
    cluster.run("tenant create acme");
    let (admin, viewer) =
        (add_token(&cluster, "erin", ""), add_token(&cluster, "vic", "--role viewer"));
    let description = admin.description();
    let orders = Vec::from_iter(operations(&description).filter(|(method, _)| method != "GET"));
    assert!(orders.len() > 30);
    for (method, route) in &orders {
        let path = route.replace("{tenant}", "acme").replace("{node}", "key-1");
        let path = path.replace("{access_key}", "SECRET").replace(['{', '}'], "");
        for http in [&admin, &viewer] {
            let (status, answer) = http.send(method, &format!("{path}?dry_run=SECRET"), "SECRET");
            assert!((400..500).contains(&status), "{method} {path}: {status} {answer}");
        }
    }
    let entries = cluster.json_lines("audit list");
    assert!(!format!("{entries:?}").contains("SECRET"));
    for ((method, route), actor) in orders.iter().flat_map(|it| [(it, "erin"), (it, "vic")]) {
        let is_it = |entry: &&serde_json::Value| {
            let detail = entry["detail"].as_str().unwrap_or_default();
            let asked = detail.split([' ', ':']).take(2);
            entry["actor"] == actor && asked.eq([method.as_str(), route.as_str()])
        };
        let entry = entries.iter().find(is_it);
        assert!(
            entry.is_some_and(|it| it["action"] == "order-refused"),
            "{actor}: {method} {route}"
        );
    }

    cluster.dev("stop storage-1");
    cluster.run("key revoke acme --yes");
    assert_says(cluster.try_run("key rekey acme --yes"), 3, &[]);
    audited(&cluster, "admin", "rekey-refused");
    cluster.run("access-key waive acme --reason Drill --yes");
    audited(&cluster, "admin", "waive-no-access-key");
    for reason in ["First", "Second"] {
        cluster.try_run(&format!("incident open --storage-node storage-1 --reason {reason} --yes"));
    }
    assert!(audited(&cluster, "admin", "repeat-incident").contains("Second"));
    // With one voter down, another cannot be evicted, and so would get the new secrets.
    cluster.dev("stop key-3");
    eventually("the end of its lease", || {
        let nodes = cluster.json("node list");
        nodes.as_array()?.iter().any(|it| it["name"] == "key-3" && it["up"] == false).then_some(())
    });
    assert_says(cluster.try_run("incident open --key-node key-2 --yes"), 3, &["NOT CONTAINED"]);
    assert_says(cluster.try_run("access-key rotate acme --overlap 1h"), 3, &[]);
    assert_says(cluster.try_run("audit list acme"), 0, &["/v1/access-keys/rotate: 409 Conflict, "]);
}
