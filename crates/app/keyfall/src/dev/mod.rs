//! `keyfall dev`: a cluster on one machine, each node in its own background process.

mod cluster;
mod process;

use std::path::PathBuf;

use anyhow::Result;
use rustix::process::Signal;
use serde::Serialize;

pub use cluster::{DevCluster, Shape};

use crate::output::{self, Output};
use crate::setup::hosts::Role;
use crate::setup::{DirArg, NodeEntry};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start every node, and return when S3 is served. Makes the cluster if D has none
    Up {
        #[command(flatten)]
        at: DirArg,
        #[command(flatten)]
        shape: Shape,
    },
    /// List the nodes and their processes
    Nodes(DirArg),
    /// Start a stopped node, also after its data_dir was emptied or replaced
    Start {
        name: String,
        #[command(flatten)]
        at: DirArg,
        /// Return once the process listens, without waiting for its lease
        #[arg(long)]
        no_wait: bool,
    },
    /// Stop one node cleanly
    Stop {
        name: String,
        #[command(flatten)]
        at: DirArg,
        /// Send SIGKILL instead, as in a crash
        #[arg(long)]
        kill: bool,
    },
    /// Add nodes to the cluster, and start them
    Add {
        #[command(flatten)]
        at: DirArg,
        #[arg(long, value_enum, default_value = "storage")]
        role: Role,
        #[arg(long, default_value_t = 1)]
        count: u16,
    },
    /// Have every node read its certificates again
    Reload(DirArg),
    /// Stop every node. The data stays
    Down(DirArg),
}

#[derive(Serialize)]
struct NodeReport {
    name: String,
    role: &'static str,
    zone: String,
    pid: Option<i32>,
    data_dir: PathBuf,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    disks: Vec<PathBuf>,
    #[serde(skip_serializing_if = "Option::is_none")]
    s3_url: Option<String>,
    admin_url: String,
    log: PathBuf,
}

pub async fn run(command: Command, out: Output) -> Result<()> {
    match command {
        Command::Up { at, shape } => {
            let cluster = DevCluster::up(&at.dir, &shape).await?;
            report(&cluster, cluster.nodes(), out)?;
            let config = cluster.dir.client_config_path();
            if let Some(node) = cluster.nodes().iter().find(|node| !node.is_storage()) {
                eprintln!(
                    "\nThe status page is at https://{}/, under the CA in {}.\nSign in with the token in {}.",
                    node.admin_address(),
                    output::quoted_path(&config.with_file_name("ca.pem")),
                    output::quoted_path(&config)
                );
            }
            eprintln!(
                "\nNext: export KEYFALL_CONFIG={}\n      keyfall tenant create NAME",
                output::quoted_path(&config)
            );
            Ok(())
        }
        Command::Nodes(at) => {
            let cluster = DevCluster::open(&at.dir)?;
            report(&cluster, cluster.nodes(), out)
        }
        Command::Start { name, at, no_wait } => {
            let cluster = DevCluster::open(&at.dir)?;
            let node = std::slice::from_ref(cluster.dir.find(&name)?);
            cluster.start(node).await?;
            if !no_wait {
                cluster.wait_briefly(node).await?;
            }
            report(&cluster, node, out)
        }
        Command::Stop { name, at, kill } => {
            let process = DevCluster::open(&at.dir)?.process(&name)?;
            if kill { process.kill().await } else { process.stop().await }
        }
        Command::Add { at, role, count } => {
            let (cluster, added) = DevCluster::grow(&at.dir, role.into(), count)?;
            cluster.start(&added).await?;
            cluster.wait_briefly(&added).await?;
            report(&cluster, &added, out)
        }
        Command::Reload(at) => {
            let cluster = DevCluster::open(&at.dir)?;
            cluster.processes(cluster.nodes()).iter().try_for_each(|node| node.signal(Signal::HUP))
        }
        Command::Down(at) => DevCluster::open(&at.dir)?.down().await,
    }
}

fn report(cluster: &DevCluster, nodes: &[NodeEntry], out: Output) -> Result<()> {
    let describe = |process: &process::Process| {
        let node = &process.node;
        Ok(NodeReport {
            name: node.name.clone(),
            role: if node.is_storage() { "storage" } else { "key" },
            zone: node.zone.clone(),
            pid: process.pid()?.map(|pid| pid.as_raw_pid()),
            data_dir: cluster.data_dir(node),
            disks: cluster.disks(node),
            s3_url: cluster.dir.inventory.s3_url(node),
            admin_url: format!("https://{}", node.admin_address()),
            log: process.log_path(),
        })
    };
    let nodes = cluster.processes(nodes).iter().map(describe).collect::<Result<Vec<_>>>()?;
    let row = |node: &NodeReport| {
        let pid = node.pid.map_or("down".into(), |pid| pid.to_string());
        [
            node.name.clone(),
            node.role.into(),
            pid,
            output::list(&node.s3_url),
            node.admin_url.clone(),
        ]
    };
    out.report(&nodes, || {
        output::table(["NAME", "ROLE", "PID", "S3", "ADMIN"], nodes.iter().map(row))
    })
}
