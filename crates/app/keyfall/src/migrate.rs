//! `keyfall migrate`: brings stopped nodes' data to a format that this release runs.

use std::fs::{File, TryLockError};
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use keyfall_disk::RealDisk;
use keyfall_member::claim_file;
use keyfall_node::NodeConfig;
use serde::Serialize;

use crate::exit;
use crate::output::{self, Output};
use crate::setup::hosts::check_owner;
use crate::setup::{CONFIG_FILE, ClusterDir};

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct Args {
    /// The keyfall.toml of a node on this host
    #[arg(long, value_name = "FILE")]
    node: Option<PathBuf>,
    /// The folder of a cluster that runs on this machine, for all of its nodes
    #[arg(long, value_name = "D")]
    dir: Option<PathBuf>,
}

#[derive(Serialize)]
struct Report {
    node: String,
    /// False if its data needed nothing.
    migrated: bool,
}

pub fn run(Args { node, dir }: Args, out: Output) -> Result<()> {
    let mut files = Vec::from_iter(node);
    if let Some(cluster) = dir.as_deref().map(ClusterDir::open).transpose()? {
        let nodes = cluster.inventory.nodes.iter();
        files.extend(nodes.map(|node| cluster.node_dir(&node.name).join(CONFIG_FILE)));
    }
    let mut configs = Vec::new();
    for file in files {
        let config = NodeConfig::load(&file)?;
        // A bare mount point has no claim, and must not pass for data that needs nothing.
        configs.extend(claim_file(&config.data_dir)?.map(|_| config));
    }
    ensure!(
        !configs.is_empty(),
        "found no `data_dir` with data; run `keyfall migrate --node FILE` on each node's own host, with its \
         disks mounted"
    );
    // No node changes while another still runs.
    let _locks = configs.iter().map(lock).collect::<Result<Vec<_>>>()?;
    let reports = configs.iter().map(migrate).collect::<Result<Vec<_>>>()?;
    let row = |it: &Report| {
        [it.node.clone(), if it.migrated { "migrated" } else { "needed nothing" }.into()]
    };
    out.report(&reports, || output::table(["NODE", "DATA"], reports.iter().map(row)))
}

fn lock(NodeConfig { name, data_dir, .. }: &NodeConfig) -> Result<File> {
    check_owner(data_dir, rustix::process::geteuid())?;
    let folder =
        File::open(data_dir).with_context(|| format!("cannot open {}", data_dir.display()))?;
    match folder.try_lock() {
        Err(TryLockError::WouldBlock) => {
            bail!(exit::not_safe_yet(format!("{name} is running; stop every node first")))
        }
        locked => Ok(locked.map(|()| folder)?),
    }
}

fn migrate(NodeConfig { name, data_dir, .. }: &NodeConfig) -> Result<Report> {
    let migrated = keyfall_member::migrate(&RealDisk::new(data_dir)?, name)
        .with_context(|| format!("cannot migrate {}", data_dir.display()))?;
    Ok(Report { node: name.clone(), migrated })
}
