//! The bench must notice a store that lies.

use std::collections::HashMap;
use std::sync::Arc;

use axum::http::{Method, StatusCode, Uri};
use bytes::Bytes;
use clap::Parser;
use keyfall_bench::{Args, JobProgress, Jobs};
use parking_lot::Mutex;

const KEYS: &str = r#"{"access_key": "a", "secret_key": "s"}"#;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    None,
    IgnoresOverwrites,
    LosesNewNames,
    CutsBodiesShort,
}

#[derive(Parser)]
struct Line {
    #[command(flatten)]
    args: Args,
}

struct NoJobs;

#[async_trait::async_trait]
impl Jobs for NoJobs {
    async fn start(&self, _: &str) -> anyhow::Result<()> {
        anyhow::bail!("this store has no keys")
    }

    async fn progress(&self, _: &str) -> anyhow::Result<JobProgress> {
        anyhow::bail!("this store has no keys")
    }
}

async fn bench(flaw: Flaw, options: &str) -> Result<(), String> {
    let objects: Arc<Mutex<HashMap<Uri, Bytes>>> = Arc::default();
    let serve = async move |method: Method, uri: Uri, body: Bytes| {
        let mut objects = objects.lock();
        if method == Method::GET {
            return objects.get(&uri).cloned().ok_or(StatusCode::NOT_FOUND);
        }
        let is_overwrite = objects.contains_key(&uri);
        match flaw {
            Flaw::IgnoresOverwrites if is_overwrite => None,
            Flaw::LosesNewNames if uri.path().contains("seq") => None,
            Flaw::CutsBodiesShort if is_overwrite => {
                objects.insert(uri, body.slice(..body.len() - 1))
            }
            _ => objects.insert(uri, body),
        };
        Ok(Bytes::new())
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(serve)).into_future());

    let credentials = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&credentials, format!("{KEYS}\n[{KEYS}, {KEYS}]")).unwrap();
    let line = format!(
        "bench run --endpoint http://{address} --preload --objects 50 --size 5KB --held 0 --duration 1s"
    );
    let words = line.split(' ').chain(options.split_whitespace());
    let line =
        Line::parse_from(words.chain(["--credentials", credentials.path().to_str().unwrap()]));
    keyfall_bench::run(line.args, &NoJobs).await.map_err(|error| error.to_string())
}

#[tokio::test]
async fn an_honest_store_passes_in_both_loops() {
    let outcomes = tokio::join!(
        bench(Flaw::None, ""),
        bench(Flaw::None, "--closed 4 --threads 2 --write-to new")
    );
    assert_eq!(outcomes, (Ok(()), Ok(())));
}

#[tokio::test]
async fn stale_lost_and_short_objects_fail_the_run() {
    let outcomes = tokio::join!(
        bench(Flaw::IgnoresOverwrites, ""),
        bench(Flaw::LosesNewNames, "--write-to sequential"),
        bench(Flaw::CutsBodiesShort, ""),
    );
    for outcome in <[_; 3]>::from(outcomes) {
        assert!(outcome.unwrap_err().contains("did not read back"));
    }
}

#[tokio::test]
async fn a_job_that_fails_fails_the_run() {
    assert!(
        bench(Flaw::None, "--job acme --job-after 0s")
            .await
            .unwrap_err()
            .contains("this store has no keys")
    );
}
