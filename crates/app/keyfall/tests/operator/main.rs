//! The command line and the admin API, as an operator or a script meets them.

#[path = "../common/mod.rs"]
mod common;

mod access_log;
mod addenda;
mod api;
mod commands;
mod credentials;
mod deletion;
mod errors;
mod evictions;
mod exposure;
mod figures;
mod hosts;
mod incident;
mod lost_disks;
mod machines;
mod orders;
mod quotas;
mod refusals;
mod roles;
mod routine;
mod saved_files;
mod successors;
mod suspensions;
mod thefts;
mod troubles;
mod volumes;
mod webhook;

use keyfall_s3_client::Client;

const BUCKET: &str = "files";
const OBJECTS: usize = 20;

fn body(number: usize) -> bytes::Bytes {
    vec![number as u8; 1000 + number].into()
}

async fn fill(client: &Client) {
    client.create_locked_bucket(BUCKET).await.unwrap();
    for number in 0..OBJECTS {
        client.put_held(BUCKET, &number.to_string(), body(number)).await.unwrap();
    }
}

async fn assert_filled(client: &Client) {
    for number in 0..OBJECTS {
        assert_eq!(client.get(BUCKET, &number.to_string(), None).await.unwrap().body, body(number));
    }
}

#[track_caller]
fn assert_says((code, text): (i32, String), expected_code: i32, phrases: &[&str]) {
    assert_eq!(code, expected_code, "{text}");
    for phrase in phrases {
        assert!(text.contains(phrase), "{phrase:?} is not in:\n{text}");
    }
}

/// Waits for the entry, and returns its detail.
fn audited(cluster: &common::Cluster, actor: &str, action: &str) -> String {
    common::eventually(action, || {
        let mut entries = cluster.json_lines("audit list").into_iter();
        let entry = entries.rfind(|entry| entry["actor"] == actor && entry["action"] == action)?;
        Some(entry["detail"].as_str()?.to_owned())
    })
}
