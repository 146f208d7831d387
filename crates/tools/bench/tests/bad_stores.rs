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
    /// It never goes back to the preloaded content.
    KeepsFirstOverwrite,
    /// It refuses every new object once it has so many.
    FullAt(usize),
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

/// Each object's content, and how often it was written.
type Objects = Arc<Mutex<HashMap<Uri, (Bytes, usize)>>>;

async fn bench(flaw: Flaw, options: &str) -> Result<(), String> {
    let run = format!("run --preload --objects 50 --size 5KB --duration 1s {options}");
    bench_on(Objects::default(), flaw, &run).await
}

async fn bench_on(objects: Objects, flaw: Flaw, command: &str) -> Result<(), String> {
    let serve = async move |method: Method, uri: Uri, body: Bytes| {
        let mut objects = objects.lock();
        if method != Method::PUT {
            return objects.get(&uri).map(|(body, _)| body.clone()).ok_or(StatusCode::NOT_FOUND);
        }
        let writes = objects.get(&uri).map_or(1, |(_, earlier)| earlier + 1);
        match flaw {
            _ if body.is_empty() => None,
            Flaw::IgnoresOverwrites if writes > 1 => None,
            Flaw::KeepsFirstOverwrite if writes > 2 => None,
            Flaw::FullAt(count) if objects.len() >= count => return Err(StatusCode::FORBIDDEN),
            Flaw::LosesNewNames if uri.path().contains("seq") => None,
            Flaw::CutsBodiesShort if writes > 1 => {
                objects.insert(uri, (body.slice(..body.len() - 1), writes))
            }
            _ => objects.insert(uri, (body, writes)),
        };
        Ok(Bytes::new())
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(serve)).into_future());

    let credentials = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&credentials, format!("{KEYS}\n[{KEYS}, {KEYS}]")).unwrap();
    let line = format!("bench {command} --endpoint http://{address} --held 0");
    let words = line.split_whitespace();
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

#[tokio::test]
async fn concurrent_overwrites_pass_unless_an_old_one_comes_back() {
    let options = "--write-to shared --others 0 --closed 16 --threads 2";
    let (honest, stale) =
        tokio::join!(bench(Flaw::None, options), bench(Flaw::KeepsFirstOverwrite, options));
    assert_eq!(honest, Ok(()));
    assert!(stale.unwrap_err().contains("answers were wrong"));
}

#[tokio::test]
async fn a_preload_that_is_resumed_writes_each_object_once() {
    let (objects, preload) = (Objects::default(), "preload --objects 34000 --size 32 --resume");
    bench_on(objects.clone(), Flaw::FullAt(20_000), preload).await.unwrap_err();
    bench_on(objects.clone(), Flaw::None, preload).await.unwrap();
    let objects = objects.lock();
    assert!(objects.len() == 34_020 && objects.values().all(|(_, writes)| *writes == 1));
}
