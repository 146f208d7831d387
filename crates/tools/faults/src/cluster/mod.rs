//! One dev cluster's nodes: starting, finding and signalling them.

mod cli;
pub mod disk;
pub mod network;
mod node;
pub mod sickness;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use keyfall_s3_client::{Client, Credentials, Endpoint, Method, Request};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::Command;

pub use cli::{Cli, EXIT_NOT_SAFE_YET, Holding, KeyState, KeyVersion, execute};
pub use node::{Membership, Node, Role};

/// Every node runs in a group of its own, by which the packet filter knows its sockets.
const FIRST_GROUP_ID: u32 = 41_000;

pub struct Cluster {
    pub cli: Cli,
    /// Whether this process has namespaces of its own, and so may mount and filter.
    isolated: bool,
    nodes: Mutex<Vec<Node>>,
    /// What each node runs at its next start.
    binaries: Mutex<BTreeMap<String, PathBuf>>,
    /// So that each new node is adopted once.
    growing: tokio::sync::Mutex<()>,
    /// So that no disk is pulled from under `inspect`.
    moving: tokio::sync::RwLock<()>,
}

impl Cluster {
    pub fn new(cli: Cli, isolated: bool) -> Self {
        let (nodes, binaries, growing, moving) = Default::default();
        Self { cli, isolated, nodes, binaries, growing, moving }
    }

    pub async fn up(&self, options: &str) -> Result<()> {
        if self.isolated {
            network::set_up().await?;
        }
        self.cli.run(&format!("dev up {options}")).await?;
        self.adopt_new_nodes().await.map(drop)
    }

    /// Runs a command that adds nodes, and returns them, started.
    pub async fn grow(&self, line: &str) -> Result<Vec<Node>> {
        let _turn = self.growing.lock().await;
        self.cli.run(line).await?;
        self.adopt_new_nodes().await
    }

    /// Ends a node for good, and erases its disk.
    pub async fn retire(&self, node: &Node) -> Result<()> {
        self.nodes.lock().iter_mut().for_each(|own| own.retired |= own.name == node.name);
        self.kill(node).await?;
        disk::empty(&node.data_dir)
    }

    /// Takes over the nodes that `dev` has made. When isolated, each starts again on its own disk and group.
    async fn adopt_new_nodes(&self) -> Result<Vec<Node>> {
        let (known, mut new) = (self.nodes_ever(), self.processes().await?);
        new.retain(|node| known.iter().all(|known| known.name != node.name));
        new.iter_mut()
            .zip(known.len() as u32 + 1..)
            .for_each(|(node, number)| node.number = number);
        for node in &mut new {
            self.install(node, &self.cli.binary());
            // `dev nodes` does not tell the two kinds of key node apart.
            if std::fs::read_to_string(node.config())?.contains(r#"kind = "key-learner""#) {
                node.role = Role::Learner;
            }
        }
        if self.isolated {
            for role in [Role::Storage, Role::Learner, Role::Key] {
                try_join_all(
                    new.iter().filter(|node| node.role == role).map(|node| self.stop(node)),
                )
                .await?;
            }
            for node in &new {
                for Node { data_dir, .. } in node.disks() {
                    std::fs::create_dir_all(&data_dir)?;
                    disk::move_to_memory(&data_dir).await?;
                }
                network::watch_group(FIRST_GROUP_ID + node.number, node.number).await?;
            }
        }
        try_join_all(new.iter().map(|node| self.start(node))).await?;
        self.nodes.lock().extend(new.clone());
        Ok(new)
    }

    pub fn nodes(&self) -> Vec<Node> {
        self.nodes_ever().into_iter().filter(|node| !node.retired).collect()
    }

    /// The retired ones too.
    pub fn nodes_ever(&self) -> Vec<Node> {
        self.nodes.lock().clone()
    }

    pub fn nodes_of(&self, role: Role) -> Vec<Node> {
        self.nodes().into_iter().filter(|node| node.role == role).collect()
    }

    /// Those of key nodes too.
    pub fn disks(&self) -> Vec<Node> {
        self.nodes().iter().flat_map(Node::disks).collect()
    }

    pub fn storage_disks(&self) -> Vec<Node> {
        self.nodes_of(Role::Storage).iter().flat_map(Node::disks).collect()
    }

    /// What `inspect` finds on a node's disks, pulled or not.
    pub async fn holdings(&self, node: &Node) -> Result<Vec<Holding>> {
        let _in_place = self.moving.read().await;
        let mut holdings = Vec::new();
        for disk in node.disks() {
            let dir =
                if disk.pulled_dir().try_exists()? { disk.pulled_dir() } else { disk.data_dir };
            // A disk that was wiped is refused until its node has claimed it.
            let has_folder = dir.join("segments").try_exists()?;
            let is_unused =
                |error: &anyhow::Error| format!("{error:#}").contains("no node has used");
            match self.cli.inspect(&dir).await {
                Err(error) if dir.is_dir() && (!has_folder || is_unused(&error)) => {}
                found => holdings.extend(found?),
            }
        }
        Ok(holdings)
    }

    /// Takes a disk from its running node until `meanwhile` has ended.
    pub async fn pull(
        &self,
        disk: &Node,
        meanwhile: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        self.move_disk(&disk.data_dir, &disk.pulled_dir()).await?;
        let outcome = meanwhile.await;
        self.move_disk(&disk.pulled_dir(), &disk.data_dir).await.and(outcome)
    }

    async fn move_disk(&self, from: &Path, to: &Path) -> Result<()> {
        let _turn = self.moving.write().await;
        if self.isolated {
            disk::move_mount(from, to).await
        } else {
            Ok(std::fs::rename(from, to)?)
        }
    }

    /// The nodes with their present pids.
    pub async fn processes(&self) -> Result<Vec<Node>> {
        self.cli.json("dev nodes").await
    }

    pub async fn pid(&self, node: &Node) -> Result<Option<Pid>> {
        let process = self.processes().await?.into_iter().find(|process| process.name == node.name);
        Ok(process.and_then(|process| process.pid).and_then(Pid::from_raw))
    }

    pub async fn members(&self) -> Result<Vec<Membership>> {
        self.cli.json("node list").await
    }

    pub async fn membership(&self, node: &Node) -> Result<Membership> {
        let members = self.members().await?;
        let mut lines = members.iter().chain(members.iter().flat_map(Membership::disks));
        lines.find(|line| line.name == node.full_name()).cloned().context("`node list` lacks it")
    }

    /// Of control, if it has one.
    pub async fn leader(&self) -> Option<Node> {
        let status: serde_json::Value = self.cli.json("status").await.ok()?;
        self.nodes().into_iter().find(|node| status["leader"] == node.name.as_str())
    }

    pub async fn range_count(&self) -> Result<u64> {
        let status: serde_json::Value = self.cli.json("status").await?;
        status["ranges"].as_u64().context("`status` lacks the number of ranges")
    }

    /// Until this succeeds after a start, `node list` may still describe the node's previous life.
    pub async fn confirm_ready(&self, node: &Node) -> Result<()> {
        let endpoint =
            Endpoint::with_ca(&node.admin_url, Some(&std::fs::read(self.cli.dir.join("ca.pem"))?))?;
        let client =
            Client::new(endpoint, Credentials::new("", "")).with_timeout(Duration::from_secs(2));
        let answer = client.send(Request::new(Method::GET, "readyz", "")).await;
        let said = String::from_utf8_lossy(&answer.context("it is not ready")?.body).into_owned();
        // A node is ready without its further disks, and then names them.
        ensure!(!said.lines().any(|line| line.starts_with("disk ")), "it says {said:?}");
        Ok(())
    }

    /// Takes effect at the node's next start.
    pub fn install(&self, node: &Node, binary: &Path) {
        self.binaries.lock().insert(node.name.clone(), binary.to_owned());
    }

    /// Does nothing if the node is running.
    pub async fn start(&self, node: &Node) -> Result<()> {
        execute(&mut self.start_command(node)).await?.success().map(drop)
    }

    /// Starts a node whose wall clock is off by what the file says. Its steady clock is left alone.
    pub async fn start_with_false_clock(
        &self,
        node: &Node,
        library: &Path,
        offset_file: &Path,
    ) -> Result<()> {
        let mut command = self.start_command(node);
        command.env("LD_PRELOAD", library).env("FAKETIME_TIMESTAMP_FILE", offset_file);
        command.envs(
            ["FAKETIME_CACHE_DURATION", "FAKETIME_DONT_FAKE_MONOTONIC", "FAKETIME_DISABLE_SHM"]
                .map(|name| (name, "1")),
        );
        execute(&mut command).await?.success().map(drop)
    }

    fn start_command(&self, node: &Node) -> Command {
        let line = format!("dev start {} --no-wait", node.name);
        let mut command = self.cli.command_of(&self.binaries.lock()[&node.name], &line);
        if self.isolated {
            command.gid(FIRST_GROUP_ID + node.number);
        }
        command
    }

    /// Returns whether the node was running.
    pub async fn signal(&self, node: &Node, signal: Signal) -> Result<bool> {
        Ok(self.pid(node).await?.is_some_and(|pid| kill_process(pid, signal).is_ok()))
    }

    /// Returns once the process is gone.
    pub async fn kill(&self, node: &Node) -> Result<()> {
        while self.signal(node, Signal::KILL).await? {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        Ok(())
    }

    pub async fn stop(&self, node: &Node) -> Result<()> {
        self.cli.run(&format!("dev stop {}", node.name)).await.map(drop)
    }

    /// Of every node.
    pub async fn cut_power(&self) -> Result<()> {
        self.kill_all().await?;
        self.erase_proofs(&self.nodes()).await
    }

    /// As a reboot does. A killed process keeps its restart proof.
    pub async fn erase_proofs(&self, nodes: &[Node]) -> Result<()> {
        let data_dirs = nodes.iter().flat_map(|node| node.whole().disks()).map(|it| it.data_dir);
        cli::execute(self.cli.command("erase-proof").args(data_dirs)).await?.success().map(drop)
    }

    /// Kills every node at nearly the same moment.
    pub async fn kill_all(&self) -> Result<()> {
        let processes = self.processes().await?;
        for pid in processes.iter().filter_map(|process| Pid::from_raw(process.pid?)) {
            // It may have just ended by itself.
            let _ = kill_process(pid, Signal::KILL);
        }
        try_join_all(processes.iter().map(|node| self.kill(node))).await.map(drop)
    }
}
