//! `keyfall demo`: a leak and its cure on a throwaway cluster, with every claim checked.

mod story;
mod traffic;

use std::net::TcpListener;

use anyhow::{Context, Result, anyhow, ensure};
use futures::future::try_join_all;
use serde_json::json;
use tokio::time::Instant;

use crate::dev::{DevCluster, Shape};
use crate::output::{self, Output};
use crate::setup::PORTS_PER_NODE;

const STORAGE_NODES: u16 = 5;
const KEY_NODES: u16 = 3;
/// Below the ports that Linux hands to outgoing connections.
const RANDOM_PORTS: std::ops::Range<u16> = 30_000..32_000;

#[derive(clap::Args)]
pub struct Args {
    /// The first of the 24 ports to use [default: any that are free]
    #[arg(long)]
    port: Option<u16>,
    /// Keep the cluster's files and logs
    #[arg(long)]
    keep: bool,
}

/// Tells the story, and remembers the checks that held.
struct Narrator {
    out: Output,
    started: Instant,
    checks: Vec<String>,
}

impl Narrator {
    fn say(&self, text: &str) -> Result<()> {
        if self.out.json {
            eprintln!("{text}");
            return Ok(());
        }
        output::print(text)
    }

    fn chapter(&self, title: &str) -> Result<()> {
        self.say(&format!("\n[{:>5}] {title}", output::duration(self.started.elapsed())))
    }

    fn note(&self, text: &str) -> Result<()> {
        text.lines().try_for_each(|line| self.say(format!("        {line}").trim_end()))
    }

    fn check(&mut self, holds: bool, claim: &str) -> Result<()> {
        ensure!(holds, "this check failed: {claim}");
        self.checks.push(claim.to_owned());
        self.say(&format!("     ok {claim}"))
    }
}

pub async fn run(args: Args, out: Output) -> Result<()> {
    let interrupted = crate::server::stop_signal()?;
    let dir = tempfile::Builder::new().prefix("keyfall-demo-").tempdir()?;
    let port = args.port.map_or_else(free_ports, Ok)?;
    let shape = Shape {
        disks: 1,
        nodes: STORAGE_NODES,
        key_nodes: KEY_NODES,
        key_learners: 0,
        zones: None,
        port,
        tls: false,
        set: Vec::new(),
    };
    let cluster = DevCluster::prepare(dir.path(), &shape)?;
    let mut narrator = Narrator { out, started: Instant::now(), checks: Vec::new() };
    let told = interrupted.run_until_cancelled(story::tell(&cluster, &mut narrator)).await;

    let processes = cluster.processes(cluster.nodes());
    try_join_all(processes.iter().map(|process| process.kill())).await?;
    let failed = matches!(&told, Some(Err(_)));
    if args.keep || failed {
        eprintln!("The cluster's files and logs are in {}", dir.keep().display());
    }
    told.ok_or_else(|| anyhow!("interrupted; the demo's nodes are stopped"))??;

    let (checks, took) = (&narrator.checks, narrator.started.elapsed());
    out.report(&json!({ "checks": checks, "seconds": took.as_secs_f64() }), || {
        let next = "For a cluster to keep: keyfall dev up --dir cluster";
        format!("\nAll {} checks held, in {}. {next}", checks.len(), output::duration(took))
    })
}

fn free_ports() -> Result<u16> {
    let count = (STORAGE_NODES + KEY_NODES) * PORTS_PER_NODE;
    let free = |first: &u16| {
        (*first..first + count).all(|port| TcpListener::bind(("127.0.0.1", port)).is_ok())
    };
    let mut candidates = std::iter::repeat_with(|| rand::random_range(RANDOM_PORTS)).take(100);
    candidates.find(free).context("found no free ports; name some with --port")
}
