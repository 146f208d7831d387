//! From a leak to a folder of evidence, with only the token of the tenant's own responder.

use std::fs;

use keyfall_testing::files_under;
use keyfall_types::Timestamp;
use serde_json::{Value, json};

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

#[test]
fn a_certificate_without_an_incident_has_no_field_for_one() {
    let cluster = Cluster::up(3);
    cluster.run("tenant create acme");
    // Those of earlier releases are signed anew at each showing, and attested by their digests.
    let certificate = cluster.json("reprotect acme --yes");
    assert_eq!((certificate.get("reason"), certificate.get("leaked_at")), (None, None));
}
