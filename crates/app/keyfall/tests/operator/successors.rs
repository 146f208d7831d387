//! `keyfall access-key rotate`.

use serde_json::Value;

use crate::common::{Cluster, eventually};
use crate::{BUCKET, assert_filled, assert_says, audited, body, fill};

#[tokio::test(flavor = "multi_thread")]
async fn old_keys_work_through_the_overlap_and_only_an_admin_lets_a_tenant_fetch_their_successors()
{
    let cluster = Cluster::up(3);
    let old = cluster.tenant("acme");
    fill(&old[0]).await;
    let reader = cluster.json("access-key add acme --read-only --label reports");
    cluster.run("admin-token add dana --dir . --role responder --tenant acme");
    let dana = |line: &str| cluster.try_run(&format!("--config admin-dana.toml {line}"));
    let list = |line: &str| cluster.json(line).as_array().unwrap().clone();
    let of_reader = |all: &[Value]| {
        all.iter().find(|it| it["replaces"] == reader["access_key"]).cloned().unwrap()
    };

    let first = list("access-key rotate acme --overlap 72h");
    assert_eq!(first.len(), 2);
    let new_reader = cluster.clients(&of_reader(&first)).remove(0);
    assert_filled(&new_reader).await;
    assert_eq!(new_reader.put(BUCKET, "no", body(0)).await.unwrap_err().code(), "AccessDenied");
    assert_filled(&old[0]).await;
    let overlaps = eventually("the use of the old key", || {
        Some(list("access-key overlaps")).filter(|all| all.iter().any(|it| it["in_use"] == true))
    });
    assert_eq!(of_reader(&overlaps)["in_use"], false);
    assert_says(dana("access-key rotate acme --overlap 0"), 1, &["needs the role admin"]);
    assert_says(dana("access-key successors acme"), 1, &["--tenant-fetches"]);

    let second = of_reader(&list("access-key rotate --all --overlap 1s --tenant-fetches"));
    eventually("the end of the overlap", || {
        (list("access-key list acme").len() == 2).then_some(())
    });
    audited(&cluster, "cluster", "revoke-access-key");
    for s3 in old.iter().chain([&new_reader]) {
        assert_eq!(s3.get(BUCKET, "0", None).await.unwrap_err().status(), Some(403));
    }
    assert_says(dana("access-key successors acme"), 0, &[second["secret_key"].as_str().unwrap()]);
    audited(&cluster, "dana", "show-access-key");
    assert_filled(&cluster.clients(&second)[0]).await;
}
