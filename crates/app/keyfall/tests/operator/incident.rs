//! From a leak to a folder of evidence, with only the token of the tenant's own responder.

use std::fs;

use aws_lc_rs::digest::{SHA256, digest};
use keyfall_evidence::receipt::Receipt;
use keyfall_testing::files_under;
use keyfall_types::Timestamp;
use serde_json::{Value, json};

use crate::api::Http;
use crate::common::Cluster;
use crate::{assert_says, audited};

#[tokio::test(flavor = "multi_thread")]
async fn a_responder_learns_what_was_read_since_the_leak_and_exports_evidence_that_shows_any_change()
 {
    let cluster = Cluster::up(3);
    let client = &cluster.tenant("acme")[0];
    cluster.run("tenant create globex");
    cluster.run("admin-token add dana --dir . --role responder --tenant acme");
    let dana = |line: &str| cluster.try_run(&format!("--config admin-dana.toml {line}"));
    let put = async |key| _ = client.put("files", key, vec![7; 100].into()).await.unwrap();
    let get = async |key| _ = client.get("files", key, None).await.unwrap();
    client.create_bucket("files").await.unwrap();
    for key in ["after", "before", "never", "replaced"] {
        put(key).await;
    }
    get("before").await;
    tokio::time::sleep(std::time::Duration::from_millis(2)).await;
    let leaked_at = Timestamp::now().to_string();
    get("after").await;
    get("replaced").await;
    put("replaced").await;

    assert_says(dana("reprotect acme --yes --leaked-at 2999-01-01T00:00Z"), 1, &["future"]);
    let order = format!("reprotect acme --yes --reason INC-4711 --leaked-at {leaked_at}");
    assert_says(dana(&order), 0, &["INC-4711", &leaked_at]);
    assert_says((0, audited(&cluster, "dana", "revoke")), 0, &["INC-4711", &leaked_at]);
    let certificate = cluster.json("certificate show acme");
    assert_eq!(
        json!([certificate["reason"], certificate["leaked_at"]]),
        json!(["INC-4711", leaked_at])
    );
    let read = || {
        Value::from_iter(cluster.json_lines("exposure acme").iter().map(|it| it["read"].clone()))
    };
    assert_eq!(read(), json!([true, false, false, false]));

    assert_says(dana("evidence export acme globex --out saved"), 1, &["limited to one tenant"]);
    assert_says(dana("evidence export acme --out saved"), 0, &["Saved 7 files"]);
    assert_says(dana("evidence export acme --out saved"), 1, &["not empty"]);
    cluster.cut_power("storage-3");
    assert_eq!(read(), json!([true, null, null, null]));
    cluster.dev("down");

    let verify = || cluster.try_run("evidence verify saved --ca ca.pem");
    let saved = cluster.dir().join("saved");
    assert_eq!(fs::read_to_string(saved.join("acme/access-log.jsonl")).unwrap().lines().count(), 9);
    for file in files_under(&saved) {
        let (bytes, name) = (fs::read(&file).unwrap(), file.file_name().unwrap().to_str().unwrap());
        fs::write(&file, [&bytes[..], b"\n"].concat()).unwrap();
        assert_says(verify(), 1, &["NOT valid", name]);
        fs::remove_file(&file).unwrap();
        assert_says(verify(), 1, &["NOT valid", name]);
        fs::write(&file, bytes).unwrap();
    }
    assert_says(verify(), 0, &["Valid", "dana"]);
    fs::write(saved.join("acme/extra"), "").unwrap();
    assert_says(verify(), 1, &["acme/extra"]);
    let receipt = fs::read_to_string(saved.join("receipt.json")).unwrap();
    fs::write(saved.join("receipt.json"), receipt.replace("\"dana\"", "\"olga\"")).unwrap();
    assert_says(verify(), 1, &["receipt.json"]);
}

/// Changes a file, and has a key node sign the folder anew, as any holder of a token can.
pub fn forge(cluster: &Cluster, file: &str, change: impl Fn(&str) -> String) {
    let sha256 = |text: &str| hex::encode(digest(&SHA256, text.as_bytes()));
    let path = |name| cluster.dir().join("saved").join(name);
    let [old, sums] = [file, "SHA256SUMS"].map(|name| fs::read_to_string(path(name)).unwrap());
    let new = change(&old);
    let sums =
        sums.replace(&format!("{}  {file}", sha256(&old)), &format!("{}  {file}", sha256(&new)));
    let asked = json!({ "tenants": ["acme"], "sha256": sha256(&sums) }).to_string();
    let (_, receipt) =
        Http::to(cluster, "key-1", true).send("POST", "/v1/evidence/receipts", &asked);
    let receipt: Receipt = serde_json::from_str(&receipt).unwrap();
    let receipt = serde_json::to_string_pretty(&receipt).unwrap();
    for (name, text) in [(file, new), ("SHA256SUMS", sums), ("receipt.json", receipt)] {
        fs::write(path(name), text).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_list_that_its_exporter_has_changed_does_not_verify() {
    let cluster = Cluster::up(3);
    let client = &cluster.tenant("acme")[0];
    client.create_bucket("files").await.unwrap();
    for key in ["payroll", "recipes"] {
        client.put("files", key, vec![7; 100].into()).await.unwrap();
    }
    cluster.run("reprotect acme --yes");
    cluster.run("evidence export acme --out saved");
    let list = fs::read_to_string(cluster.dir().join("saved/acme/exposure-1.jsonl")).unwrap();
    let shorter = list.split_once('\n').unwrap().1.into();
    let forgeries = [shorter, list.repeat(3), list.replace("payroll", "menu"), String::new()];
    for (text, code) in forgeries.into_iter().map(|text| (text, 1)).chain([(list, 0)]) {
        tokio::task::block_in_place(|| forge(&cluster, "acme/exposure-1.jsonl", |_| text.clone()));
        let said = ["1 exposure list(s) match", "NOT the one that its certificate has hashed"];
        assert_says(
            cluster.try_run("evidence verify saved --ca ca.pem"),
            code,
            &[said[code as usize]],
        );
    }
}

#[test]
fn a_certificate_without_an_incident_has_no_field_for_one() {
    let cluster = Cluster::up(3);
    cluster.run("tenant create acme");
    // Those of earlier releases are signed anew at each showing, and attested by their digests.
    let certificate = cluster.json("reprotect acme --yes");
    assert_eq!((certificate.get("reason"), certificate.get("leaked_at")), (None, None));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_of_many_tenants_gives_each_its_own_files_and_has_their_caveats_in_order() {
    let cluster = Cluster::up(3);
    let names = Vec::from_iter((10..30).map(|number| format!("tenant-{number}")));
    for name in &names {
        let client = &cluster.tenant(name)[0];
        client.create_bucket("files").await.unwrap();
        client.put("files", name, vec![7; 100].into()).await.unwrap();
    }
    cluster.run("reprotect --all --yes --leaked-at 1h");
    let saved = cluster.json(&format!("evidence export {} --out saved", names.join(" ")));
    let caveats = saved["caveats"].as_array().unwrap().iter();
    let mut named =
        Vec::from_iter(caveats.map(|it| it.as_str().unwrap().split(':').next().unwrap()));
    named.dedup();
    assert_eq!(named, names);
    for name in &names {
        let serial = &cluster.json(&format!("certificate show {name}"))["serial"];
        let list = fs::read(cluster.dir().join(format!("saved/{name}/exposure-{serial}.jsonl")));
        assert_eq!(serde_json::from_slice::<Value>(&list.unwrap()).unwrap()["key"], **name);
    }
    assert_eq!(cluster.json("evidence verify saved --ca ca.pem")["exposure_lists"], names.len());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deadline_makes_a_job_urgent_and_outlasts_a_restart() {
    let cluster = Cluster::up(3);
    let client = &cluster.tenant("acme")[0];
    client.create_bucket("files").await.unwrap();
    client.put("files", "one", vec![7; 100].into()).await.unwrap();
    let order = |rest: &str| cluster.try_run(&format!("reprotect acme --yes {rest}"));
    assert_says(order("--deadline 0s"), 1, &["nothing was revoked"]);
    assert_says(order("--deadline 1h --attach"), 2, &["--attach"]);
    assert_says(order("--deadline 1s --dry-run"), 0, &["AT RISK"]);
    assert_says(order("--deadline 1h --dry-run"), 0, &["leaves time"]);

    cluster.run("sweep pause acme");
    cluster.run("reprotect acme --yes --no-wait --deadline 1h");
    let deadline = cluster.json("status acme")["deadline"].clone();
    assert_says((0, cluster.run("audit list acme")), 0, &["due by"]);
    cluster.dev("down");
    cluster.dev("up");
    let status = cluster.json("status acme");
    assert_eq!((&status["urgent"], &status["deadline"]), (&json!(true), &deadline));
    cluster.run("sweep resume acme");
    cluster.run("reprotect acme --attach");
    assert_eq!(cluster.json("status acme")["urgent"], false);
}
