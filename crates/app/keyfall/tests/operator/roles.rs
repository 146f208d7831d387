//! Tokens with a role, a tenant or an end.

use std::collections::BTreeSet;

use serde_json::{Value, json};

use crate::api::{Http, operations};
use crate::common::{Cluster, eventually};
use crate::{assert_says, audited, fill};

const FOR_ANY_VIEWER: &[&str] = &[
    "GET /tenants",
    "GET /tenants/{tenant}",
    "GET /tenants/{tenant}/access-keys",
    "GET /tenants/{tenant}/keys",
    "GET /tenants/{tenant}/timeline",
    "GET /tenants/{tenant}/usage",
    "GET /usage",
    "GET /tenants/{tenant}/dry-run",
    "GET /tenants/{tenant}/exposure",
    "GET /tenants/{tenant}/certificate",
    "GET /tenants/{tenant}/certificate.html",
    "GET /tenants/{tenant}/addenda",
    "GET /tenants/{tenant}/access-log",
    "GET /tenants/{tenant}/reads/logged",
    "GET /tenants/{tenant}/reads/audited",
    "GET /access-keys/at-risk",
    "GET /access-keys/overlaps",
    "GET /certificates",
    "GET /incidents",
    "GET /keys/{fingerprint}",
    "GET /audit",
    "GET /audit/newest",
    "GET /audit/archived",
    "POST /evidence/receipts",
    "POST /reprotect",
];
const FOR_VIEWERS_OF_THE_CLUSTER: &[&str] = &[
    "GET /status",
    "GET /nodes",
    "GET /settings",
    "GET /backups",
    "GET /unused-keys",
    "GET /access-log",
    "GET /audit/names",
    "POST /audit/verify",
];
const FOR_RESPONDERS: &[&str] = &[
    "POST /revoke",
    "POST /suspend",
    "POST /access-keys/successors",
    "DELETE /tenants/{tenant}/access-keys/{access_key}",
];

pub fn add_token(cluster: &Cluster, name: &str, options: &str) -> Http {
    cluster.run(&format!("admin-token add {name} --dir . {options}"));
    Http::as_holder_of(cluster, "key-2", &format!("admin-{name}.toml"))
}

#[test]
fn every_route_is_refused_to_every_token_that_is_not_listed_for_it() {
    let cluster = Cluster::up(3);
    cluster.run("tenant create acme globex");
    let description = Http::to(&cluster, "key-1", true).description();
    let described =
        operations(&description).filter_map(|it| Some((it.0, it.1.strip_prefix("/v1")?)));
    let routes = Vec::from_iter(described.chain([("GET".to_owned(), "/of-a-later-release")]));
    assert!(routes.len() > 40);
    for (role, tenant) in ["viewer", "responder"].iter().flat_map(|it| [(*it, ""), (it, "acme")]) {
        let limit = if tenant.is_empty() { "" } else { "--tenant acme" };
        let http = add_token(&cluster, &[role, tenant].concat(), &format!("--role {role} {limit}"));
        for ((method, path), named) in routes.iter().flat_map(|it| [(it, "acme"), (it, "globex")]) {
            let route = format!("{method} {path}");
            let is_listed = FOR_ANY_VIEWER.contains(&&*route)
                || tenant.is_empty() && FOR_VIEWERS_OF_THE_CLUSTER.contains(&&*route)
                || role == "responder" && FOR_RESPONDERS.contains(&&*route);
            let is_foreign = !tenant.is_empty() && path.contains("{tenant}") && named != tenant;
            let path = path.replace("{tenant}", named).replace(['{', '}'], "");
            let (status, answer) = http.send(method, &format!("/v1{path}"), "");
            let said = format!("{role} of {tenant:?}, {method} {path}: {status} {answer}");
            assert_eq!(status == 403, !is_listed || is_foreign, "{said}");
            assert!(status != 401 && !answer.contains("secret"), "{said}");
            assert!(tenant.is_empty() || !answer.contains("globex"), "{said}");
        }
    }
}

/// The other tests take their routes from the description.
#[test]
fn every_route_is_described_and_refuses_a_token_that_is_absent_removed_or_expired() {
    let cluster = Cluster::up(3);
    let description = Http::to(&cluster, "key-1", true).description();
    let router = include_str!("../../../../keynode/admin/src/api/mod.rs");
    let mut routes = BTreeSet::new();
    for route in router.split(".route(").skip(1) {
        let path = format!("/v1{}", route.split('"').nth(1).unwrap());
        let has = |method: &&str| route.contains(&format!("{}(", method.to_lowercase()));
        let methods = ["GET", "POST", "PUT", "PATCH", "DELETE"].into_iter().filter(has);
        routes.extend(methods.map(|method| (method.to_owned(), path.clone())));
    }
    let described = operations(&description).filter(|(_, path)| path.starts_with("/v1"));
    assert_eq!(routes, described.map(|(method, path)| (method, path.clone())).collect());

    let expired = add_token(&cluster, "expired", "--expires 5s");
    let removed = add_token(&cluster, "removed", "");
    cluster.run("admin-token remove removed --dir .");
    for http in [Http::to(&cluster, "key-2", false), removed, expired] {
        eventually("the token's end", || {
            (http.send("GET", "/v1/status", "").0 == 401).then_some(())
        });
        for (method, path) in &routes {
            let (status, answer) = http.send(method, &path.replace(['{', '}'], ""), "");
            assert_eq!(status, 401, "{method} {path}: {answer}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tenant_answers_its_own_leak_and_learns_nothing_of_another() {
    let cluster = Cluster::up(3);
    fill(&cluster.tenant("acme")[0]).await;
    cluster.run("tenant create globex");
    cluster.run("reprotect globex --yes");
    add_token(&cluster, "dana", "--role responder --tenant acme --expires 30d");
    add_token(&cluster, "auditor", "--role viewer");
    let dana = |line: &str| cluster.try_run(&format!("--config admin-dana.toml {line}"));
    let auditor = |line: &str| cluster.try_run(&format!("--config admin-auditor.toml {line}"));
    let first = |line: &str, field: &str| cluster.json(line)[0][field].as_str().unwrap().to_owned();

    let find = |tenant| format!("key find {}", first(&format!("key list {tenant}"), "fingerprint"));
    assert_says(dana(&find("acme")), 0, &["acme"]);
    assert_says(dana(&find("globex")), 1, &["none of this token's tenant"]);
    for order in
        ["reprotect globex", "reprotect acme globex", "reprotect --all", "key revoke globex"]
    {
        assert_says(dana(&format!("{order} --yes")), 1, &["limited to one tenant"]);
    }
    for question in ["reprotect globex --attach", "audit list globex", "status nobody", "status"] {
        assert_says(dana(question), 1, &["limited to one tenant"]);
    }
    assert_says(auditor("reprotect acme --yes"), 1, &["needs the role responder"]);
    assert_says(auditor("audit verify --repair"), 1, &["needs the role admin"]);
    assert_says(dana("tenant create acme"), 1, &["needs the role admin"]);
    assert_says(dana("reprotect acme --yes --deadline 1s"), 1, &["other tenants' jobs"]);
    assert_eq!(cluster.key_states("acme"), ["active"]);

    assert_says(dana("reprotect acme --yes"), 0, &["dana"]);
    for line in ["certificate show acme", "exposure acme", "audit list", "tenant list"] {
        let (code, said) = dana(line);
        assert!(code == 0 && !said.contains("globex"), "{line}: {said}");
    }
    assert_says(auditor("reprotect acme --attach"), 0, &["dana"]);
    let access_key = first("access-key list acme", "access_key");
    assert_says(dana(&format!("access-key revoke acme {access_key} --yes")), 0, &["Revoked"]);

    (0..4).for_each(|_| assert_says(dana("key revoke acme --yes"), 0, &[]));
    assert_says(dana("reprotect acme --again --yes"), 1, &["5 times in an hour"]);
    cluster.run("reprotect acme --again --yes");
}

#[test]
fn a_token_ends_at_its_date_and_does_not_pass_to_a_new_tenant_of_the_same_name() {
    let cluster = Cluster::up(3);
    cluster.run("tenant create acme");
    let add = |options: &str| cluster.try_run(&format!("admin-token add x --dir . {options}"));
    assert_says(add("--tenant acme"), 2, &["give a role"]);
    assert_says(add("--role viewer --tenant acne"), 1, &["no tenant is named"]);
    assert_says(add("--role owner"), 2, &["viewer, responder or admin"]);

    let brief = add_token(&cluster, "brief", "--expires 15s");
    assert_eq!(brief.send("GET", "/v1/admin-tokens", "").0, 200);
    let dana = add_token(&cluster, "dana", "--role responder --tenant acme");
    assert!(audited(&cluster, "admin", "add-admin-token").contains(" role="));
    let listed = cluster.json("admin-token list --long --dir .");
    assert_eq!(
        listed[2],
        json!({"name": "dana", "role": "responder", "tenant": "acme", "expires_at": null})
    );
    let removal = Http::to(&cluster, "key-1", true).send("DELETE", "/v1/admin-tokens/admin", "");
    assert!(removal.0 == 400 && removal.1.contains("add another first"), "{removal:?}");

    cluster.run("tenant delete acme --yes");
    cluster.run("tenant create acme");
    assert_eq!(dana.send("GET", "/v1/tenants/acme/keys", "").0, 403);
    let own: Value = serde_json::from_str(&dana.send("GET", "/v1/certificates", "").1).unwrap();
    assert_eq!(own.as_array().unwrap().len(), 1, "{own}");
    eventually("the token's end", || {
        let (status, answer) = brief.send("GET", "/v1/status", "");
        (status == 401 && answer.contains("expired")).then_some(())
    });
}
