//! Deleting a tenant.

use serde_json::json;

use keyfall_testing::files_under;

use crate::common::{Cluster, eventually};
use crate::{BUCKET, OBJECTS, assert_filled, assert_says, audited, body, fill};

#[tokio::test(flavor = "multi_thread")]
async fn a_tenant_is_deleted_on_proof_and_only_when_nothing_is_held() {
    let cluster = Cluster::up(4);
    let (doomed, other) = (cluster.tenant("acme").remove(0), cluster.tenant("other").remove(0));
    fill(&doomed).await;
    fill(&other).await;
    cluster.run("key rotate acme");
    doomed.create_bucket("more").await.unwrap();
    doomed.put("more", "key", body(0)).await.unwrap();
    doomed.delete(BUCKET, "0", None).await.unwrap();
    assert_says(cluster.try_run("tenant delete acme"), 2, &["ALL ITS OBJECTS", "--yes"]);
    assert_says(
        cluster.try_run("tenant delete acme --yes"),
        3,
        &[&format!("{OBJECTS} object version")],
    );
    audited(&cluster, "admin", "delete-tenant-refused");
    doomed.get("more", "key", None).await.unwrap();
    for version in doomed.versions(BUCKET, "").await.unwrap() {
        // The delete marker has no hold.
        _ = doomed.set_hold(BUCKET, &version.key, version.version_id.as_deref(), false).await;
    }

    // The command is interrupted, and a node misses it all.
    cluster.run("sweep pause acme");
    cluster.dev("stop storage-4");
    let mut command = cluster.command("tenant delete acme --yes").spawn().unwrap();
    eventually("the node to be named", || {
        let status = cluster.json("status acme");
        (status["deletion"] == "emptied" && status["blockers"][0]["node"] == "storage-4")
            .then_some(())
    });
    command.kill().unwrap();
    command.wait().unwrap();
    assert_eq!(doomed.get("more", "key", None).await.unwrap_err().status(), Some(403));
    assert_eq!(cluster.key_states("acme"), ["revoked", "revoked"]);
    for line in [
        "tenant create acme",
        "access-key add acme",
        "key rotate acme",
        "key destroy acme --cancel",
    ] {
        assert_says(cluster.try_run(line), 1, &["being deleted"]);
    }
    cluster.run("key rotate --all");
    cluster.dev("start storage-4");

    let certificate = cluster.json("tenant delete acme --yes");
    assert!(certificate["fenced_at"].is_string());
    assert_eq!(
        (&certificate["active_version"], &certificate["verified"]["versions"]),
        (&json!(0), &json!(0))
    );
    assert_says(cluster.try_run("tenant delete acme --yes"), 0, &["the tenant is deleted"]);
    assert_eq!(cluster.key_states("acme"), ["destroyed", "destroyed"]);
    assert_eq!(cluster.json("tenant list").as_array().unwrap().len(), 1);
    assert_eq!(cluster.json("status")["tenants"], 1);
    audited(&cluster, "admin", "delete-tenant");
    for node in cluster.storage_nodes() {
        let holdings = cluster.json(&format!("inspect {}", node.data_dir.display()));
        assert!(
            holdings.as_array().unwrap().iter().all(|one| one["tenant"] == "other"),
            "{holdings}"
        );
    }
    for version in certificate["versions"].as_array().unwrap() {
        let files = files_under(cluster.dir()).into_iter();
        let is_it = |file: &std::path::PathBuf| {
            file.to_string_lossy().contains(version["fingerprint"].as_str().unwrap())
        };
        assert_eq!(files.filter(is_it).count(), 0);
    }

    cluster.dev("down");
    cluster.dev("up");
    let again = cluster.tenant("acme").remove(0);
    assert_eq!(cluster.key_states("acme"), ["active"]);
    fill(&again).await;
    let former = cluster.json("certificate list")[0]["tenant"].as_str().unwrap().to_owned();
    for line in ["certificate show", "audit list"] {
        let said = cluster.command(line).arg(&former).output().unwrap().stdout;
        assert!(String::from_utf8(said).unwrap().contains("delete"), "{line} {former}");
    }
    // The status page asks its further questions under the name that it is given.
    let status = cluster.command("status --json").arg(&former).output().unwrap().stdout;
    assert_eq!(serde_json::from_slice::<serde_json::Value>(&status).unwrap()["tenant"], former);
    assert_filled(&other).await;
    cluster.run("reprotect --all --yes");
    cluster.wait_until_settled();
    cluster.run("audit verify");
}
