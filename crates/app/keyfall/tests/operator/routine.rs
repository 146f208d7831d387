//! `keyfall key rekey`, by hand and by a standing order.

use crate::common::{Cluster, eventually};
use crate::{OBJECTS, assert_filled, assert_says, audited, fill};

#[tokio::test(flavor = "multi_thread")]
async fn a_routine_job_exposes_nothing_until_a_leak_joins_it() {
    let cluster = Cluster::up(3);
    let s3 = cluster.tenant("acme").remove(0);
    fill(&s3).await;
    let bytes = |nth: usize| cluster.json("key list acme")[nth]["bytes"].as_u64().unwrap();
    eventually("the bytes of version 1", || (bytes(0) > 2000 * OBJECTS as u64).then_some(()));

    let certificate = cluster.json("key rekey acme --yes");
    assert_eq!(certificate["routine"], true);
    assert!(certificate["verified"]["exposed_versions"].is_null(), "{certificate}");
    std::fs::write(cluster.dir().join("saved.json"), certificate.to_string()).unwrap();
    assert_says(cluster.try_run("certificate verify saved.json --ca ca.pem"), 0, &["Routine"]);
    assert_says(cluster.try_run("exposure acme"), 1, &[]);
    assert_eq!(bytes(0), 0);
    let found = cluster.json("key list acme")[0]["fingerprint"].as_str().unwrap().to_owned();
    assert_says(cluster.try_run(&format!("key find {found}")), 0, &["by routine", "--again"]);
    eventually("the bytes of version 2", || (bytes(1) > 2000 * OBJECTS as u64).then_some(()));

    cluster.run("sweep pause acme");
    cluster.run("key rekey --all --yes --no-wait");
    assert_eq!(cluster.run("access-key at-risk --json").trim(), "[]");
    assert_says(cluster.try_run("reprotect acme --yes"), 3, &["routine job", "--again"]);
    cluster.run("reprotect acme --again --yes --no-wait");
    assert_says(cluster.try_run("key rekey acme --yes"), 3, &["another job is open"]);
    cluster.run("sweep resume acme");
    assert!(cluster.json("reprotect acme --attach").get("routine").is_none());
    assert_eq!(cluster.json_lines("exposure acme").len(), OBJECTS);

    cluster.run("key rekey acme --older-than 1s --yes");
    audited(&cluster, "cluster", "rekey");
    cluster.run("key rekey acme --unschedule");
    assert_eq!(cluster.json("reprotect acme --attach")["routine"], true);
    assert_says(cluster.try_run("exposure acme"), 1, &["has no list", "--job 2"]);
    assert_eq!(cluster.json_lines("exposure acme --job 2").len(), OBJECTS);
    cluster.run("sweep pause acme");
    cluster.run("key rekey acme --yes --no-wait");
    cluster.run("evidence export acme --out saved");
    assert!(!cluster.dir().join("saved/acme/exposure.jsonl").try_exists().unwrap());
    assert_says(
        cluster.try_run("evidence verify saved --ca ca.pem"),
        0,
        &["1 exposure list(s) match"],
    );
    assert_filled(&s3).await;
}
