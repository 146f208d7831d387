//! The processes of a dev cluster, taken together.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, bail};
use futures::future::{join_all, try_join_all};
use keyfall_admin::Health;
use keyfall_net::pki::Trust;
use keyfall_proto::view::{MOST_DISKS, NodeKind};
use tokio::time::{Instant, sleep};

use super::process::{POLL, Process, check_ports};
use crate::client::Https;
use crate::setup::{ClusterDir, Inventory, NewNode, NodeEntry, Placement, settings_with};

const UP_TIMEOUT: Duration = Duration::from_secs(120);
const BRIEF_WAIT: Duration = Duration::from_secs(5);
const LONGEST_POLL: Duration = Duration::from_millis(400);

/// What a new cluster looks like. An existing one keeps its shape.
#[derive(clap::Args)]
pub struct Shape {
    /// Storage nodes
    #[arg(long, default_value_t = 5)]
    pub nodes: u16,
    /// Disks of each storage node, as folders
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=i64::from(MOST_DISKS)))]
    pub disks: u8,
    /// Voting key nodes: 3 or 5
    #[arg(long, default_value_t = 3)]
    pub key_nodes: u16,
    /// Key nodes that serve keys but do not vote
    #[arg(long, default_value_t = 0)]
    pub key_learners: u16,
    /// Deal the nodes of each kind out to this many zones [default: a zone for each node]
    #[arg(long, value_parser = clap::value_parser!(u16).range(3..))]
    pub zones: Option<u16>,
    /// The first port. Each node takes three
    #[arg(long, default_value_t = 9000)]
    pub port: u16,
    /// Serve S3 over HTTPS, under the CA in D/s3-ca.pem. D/ca.pem works too, until it is replaced
    #[arg(long)]
    pub tls: bool,
    /// Change a cluster setting, such as evict_after=30s. The settings code=3+3 and code=4+2 need 7 nodes, in 3 and 6 zones
    #[arg(long, value_name = "NAME=VALUE")]
    pub set: Vec<String>,
}

impl Shape {
    fn inventory(&self) -> Result<Inventory> {
        let mut inventory = Inventory::new(settings_with(&self.set)?, self.tls);
        inventory.placement.disks = (1..self.disks).map(|nth| format!("disk-{nth}")).collect();
        let kinds = [NodeKind::Storage, NodeKind::KeyVoter, NodeKind::KeyLearner];
        for (kind, count) in kinds.into_iter().zip([self.nodes, self.key_nodes, self.key_learners])
        {
            for nth in 0..count {
                let zone = self.zones.map(|zones| format!("zone-{}", nth % zones + 1));
                inventory.add(NewNode { zone, ..local_node(kind, self.port) })?;
            }
        }
        inventory.check_founders()?;
        Ok(inventory)
    }
}

fn local_node(kind: NodeKind, lowest_port: u16) -> NewNode {
    let placement =
        Placement { port: Some(lowest_port), data_dir: Some("data".into()), disks: Vec::new() };
    NewNode { kind, host: "127.0.0.1".into(), name: None, zone: None, placement }
}

pub struct DevCluster {
    pub dir: ClusterDir,
}

impl DevCluster {
    pub fn open(path: &Path) -> Result<Self> {
        Ok(Self { dir: ClusterDir::open(path)? })
    }

    /// Makes the cluster's files unless they are there.
    pub fn prepare(path: &Path, shape: &Shape) -> Result<Self> {
        if !ClusterDir::exists(path)? {
            let inventory = shape.inventory()?;
            inventory.nodes.iter().try_for_each(check_ports)?;
            ClusterDir::create(path, inventory)?;
        }
        Self::open(path)
    }

    pub async fn up(path: &Path, shape: &Shape) -> Result<Self> {
        let cluster = Self::prepare(path, shape)?;
        let served = cluster.serve().await;
        served.map_err(|error| {
            let advice = format!(
                "`keyfall dev down --dir {}` stops the others",
                crate::output::quoted_path(path)
            );
            anyhow::anyhow!("{error:#}\n{advice}")
        })?;
        Ok(cluster)
    }

    /// Starts every node that is down, and waits until all are ready.
    pub async fn serve(&self) -> Result<()> {
        self.start(self.nodes()).await?;
        match self.wait_until_ready(self.nodes(), UP_TIMEOUT).await? {
            Some(late) => bail!(late.failure(&format!("is not ready after {UP_TIMEOUT:?}"))),
            None => Ok(()),
        }
    }

    pub fn grow(path: &Path, kind: NodeKind, count: u16) -> Result<(Self, Vec<NodeEntry>)> {
        let mut dir = ClusterDir::open_to_change(path)?;
        let added = (0..count).map(|_| dir.add(local_node(kind, 0))).collect::<Result<_>>()?;
        dir.unlock();
        Ok((Self { dir }, added))
    }

    pub fn nodes(&self) -> &[NodeEntry] {
        &self.dir.inventory.nodes
    }

    pub fn data_dir(&self, node: &NodeEntry) -> PathBuf {
        self.dir.node_dir(&node.name).join(&node.data_dir)
    }

    /// The folders of a storage node's disks, from the data directory on.
    pub fn disks(&self, node: &NodeEntry) -> Vec<PathBuf> {
        let dirs = [&node.data_dir].into_iter().chain(&node.disks).filter(|_| node.is_storage());
        dirs.map(|dir| self.dir.node_dir(&node.name).join(dir)).collect()
    }

    pub fn process(&self, name: &str) -> Result<Process> {
        Ok(Process::new(&self.dir, self.dir.find(name)?))
    }

    pub fn processes(&self, nodes: &[NodeEntry]) -> Vec<Process> {
        nodes.iter().map(|node| Process::new(&self.dir, node)).collect()
    }

    pub async fn start(&self, nodes: &[NodeEntry]) -> Result<()> {
        // The nodes share this machine's cores. A thread for each core in each would only add wake-ups.
        let cores = std::thread::available_parallelism()?.get();
        let storage_nodes = self.nodes().iter().filter(|node| node.is_storage()).count();
        let threads = (cores / storage_nodes.max(1)).max(2);
        let processes = self.processes(nodes);
        join_all(processes.iter().map(|process| process.start(threads))).await.into_iter().collect()
    }

    /// Gives `nodes` a moment to become ready, unless there is no majority to give them a lease.
    pub async fn wait_briefly(&self, nodes: &[NodeEntry]) -> Result<()> {
        let voters: Vec<_> = self.dir.inventory.of_kind(NodeKind::KeyVoter).cloned().collect();
        let pids = self.processes(&voters).iter().map(Process::pid).collect::<Result<Vec<_>>>()?;
        if pids.iter().flatten().count() * 2 <= voters.len() {
            eprintln!("Started, but not ready until most of the key nodes are up.");
        } else if let Some(late) = self.wait_until_ready(nodes, BRIEF_WAIT).await? {
            eprintln!("Started, but not ready yet; see {}", late.log_path().display());
        }
        Ok(())
    }

    /// Returns a node that is still not ready after `patience`, if there is one.
    async fn wait_until_ready(
        &self,
        nodes: &[NodeEntry],
        patience: Duration,
    ) -> Result<Option<Process>> {
        let https = Https::new(&Trust::load(&self.dir.trust_path())?)?;
        let (began, deadline) = (Instant::now(), Instant::now() + patience);
        // A node that was drained is never ready, until it is resumed.
        let has_started = |h: Health| {
            // Nor need a node wait for a disk that has failed.
            h.ready && (h.disk_troubles.is_empty() || began.elapsed() > BRIEF_WAIT * 3)
                || h.evicted && began.elapsed() > BRIEF_WAIT
        };
        let wait = async |process: Process| {
            let mut pause = POLL;
            while !https.health(&process.node.admin_address()).await.is_some_and(has_started) {
                if Instant::now() > deadline {
                    return Ok(Some(process));
                }
                if process.pid()?.is_none() {
                    bail!(process.failure("stopped"));
                }
                sleep(pause).await;
                pause = pause.mul_f64(1.2).min(LONGEST_POLL);
            }
            Ok(None)
        };
        let late = try_join_all(self.processes(nodes).into_iter().map(wait)).await?;
        Ok(late.into_iter().flatten().next())
    }

    /// Storage nodes go first, while control can still record their clean stops (rule 11).
    pub async fn down(&self) -> Result<()> {
        let (storage, keys): (Vec<_>, Vec<_>) =
            self.processes(self.nodes()).into_iter().partition(|process| process.node.is_storage());
        try_join_all(storage.iter().map(Process::stop)).await?;
        try_join_all(keys.iter().map(Process::stop)).await?;
        Ok(())
    }
}
