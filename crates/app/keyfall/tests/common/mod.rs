//! A dev cluster of real processes, driven through the `keyfall` binary as an operator would.

// Each test file uses its own part of this.
#![allow(dead_code)]

pub mod volumes;

use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::time::{Duration, Instant};

use keyfall_node::NodeConfig;
use keyfall_s3_client::{Client, Credentials, Endpoint};
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use serde_json::Value;
use tempfile::TempDir;

/// Only ends a test that hangs; it says nothing about speed.
const PATIENCE: Duration = Duration::from_secs(90);
/// Enough for 13 nodes. The first port of a block is held as its lock.
const PORTS_PER_CLUSTER: u16 = 40;
const PORT_BLOCKS: u16 = 12;
const DEFAULT_FIRST_PORT: u16 = 24_000;

#[derive(Clone, Debug, Deserialize)]
pub struct Node {
    pub name: String,
    pub role: String,
    pub pid: Option<i32>,
    pub data_dir: PathBuf,
    pub s3_url: Option<String>,
    pub admin_url: String,
}

impl Node {
    /// Holds the config, the identity and the root key.
    pub fn dir(&self) -> &Path {
        self.data_dir.parent().unwrap()
    }

    pub fn config_path(&self) -> PathBuf {
        self.dir().join("keyfall.toml")
    }
}

/// Dropping it kills the nodes. After a failure their files and logs stay.
pub struct Cluster {
    dir: TempDir,
    _ports: TcpListener,
}

impl Cluster {
    /// Three key nodes, and this many storage nodes.
    pub fn up(nodes: u16) -> Self {
        Self::up_with(&format!("--nodes {nodes}"))
    }

    /// `options` go to `keyfall dev up`.
    pub fn up_with(options: &str) -> Self {
        let ports = eventually("free ports", reserve_ports);
        let first_port = ports.local_addr().unwrap().port() + 1;
        let cluster = Self::empty(ports);
        cluster.dev(&format!("up --port {first_port} {options}"));
        // A founder gets its vote only by hearing the others, so none may be stopped before that.
        let is_settled = |node: &Value| node["kind"] == "storage" || node["settled"] == true;
        eventually("the founders' votes", || {
            cluster.json("node list").as_array().unwrap().iter().all(is_settled).then_some(())
        });
        cluster
    }

    /// Only a folder. `ports` is the lock on those that its nodes will use.
    pub fn empty(ports: TcpListener) -> Self {
        Self { dir: TempDir::with_prefix("keyfall-test-").unwrap(), _ports: ports }
    }

    pub fn dir(&self) -> &Path {
        self.dir.path()
    }

    /// Runs in the cluster's folder. `line` is split at white space.
    pub fn command(&self, line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_keyfall"));
        command.args(line.split_whitespace()).current_dir(self.dir());
        command.env("KEYFALL_CONFIG", self.dir().join("admin.toml"));
        command
    }

    /// Returns the exit code, and all that was printed.
    pub fn try_run(&self, line: &str) -> (i32, String) {
        let Output { status, stdout, stderr } = self.command(line).output().unwrap();
        (status.code().unwrap_or(-1), String::from_utf8_lossy(&[stdout, stderr].concat()).into())
    }

    /// Must succeed. Returns the standard output.
    pub fn run(&self, line: &str) -> String {
        let Output { status, stdout, stderr } = self.command(line).output().unwrap();
        let [stdout, stderr] =
            [stdout, stderr].map(|text| String::from_utf8_lossy(&text).into_owned());
        assert!(status.success(), "`keyfall {line}` gave {status}:\n{stdout}{stderr}");
        stdout
    }

    pub fn json(&self, line: &str) -> Value {
        serde_json::from_str(&self.run(&format!("{line} --json"))).unwrap()
    }

    pub fn json_lines(&self, line: &str) -> Vec<Value> {
        let text = self.run(&format!("{line} --json"));
        text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    /// Such as `down`, `up`, `start NAME` or `stop NAME --kill`.
    pub fn dev(&self, line: &str) -> String {
        self.run(&format!("dev {line} --dir ."))
    }

    /// Kills the node, and leaves it nothing that was only in its machine's memory.
    pub fn cut_power(&self, name: &str) {
        self.dev(&format!("stop {name} --kill"));
        let node = self.nodes().into_iter().find(|node| node.name == name).unwrap();
        self.run(&format!("erase-proof {}", node.data_dir.display()));
    }

    /// The order must name the storage nodes too. The new leader keeps them, as they have every replica.
    pub fn abandon_voter_while_storage_is_down(&self, voter: &str, storage: &[&str]) {
        let advice = format!("`keyfall node abandon {voter}`");
        eventually(&advice, || self.try_run("status").1.contains(&advice).then_some(()));
        let (code, said) =
            self.try_run(&format!("node abandon {voter} {} --yes", storage.join(" ")));
        assert!(code == 3 && said.contains("range-lost"), "{code}: {said}");
        self.run(&format!("node abandon {voter} --yes"));
    }

    pub fn nodes(&self) -> Vec<Node> {
        serde_json::from_str(&self.dev("nodes --json")).unwrap()
    }

    pub fn storage_nodes(&self) -> Vec<Node> {
        self.nodes().into_iter().filter(|node| node.role == "storage").collect()
    }

    pub fn key_nodes(&self) -> Vec<Node> {
        self.nodes().into_iter().filter(|node| node.role == "key").collect()
    }

    /// Until every node is up, and holds all that it should.
    pub fn wait_until_settled(&self) {
        let settled =
            |nodes: &Value| nodes.as_array().unwrap().iter().all(|node| node["settled"] == true);
        eventually("the nodes to settle", || Some(self.json("node list")).filter(settled));
    }

    /// Leaves the folder as if they had been removed through the API, or by an earlier release.
    pub fn forget_removed_tokens(&self) {
        let path = self.dir().join("cluster.toml");
        let text = std::fs::read_to_string(&path).unwrap();
        let kept = text.split_inclusive('\n').filter(|line| !line.starts_with("\"removed:"));
        std::fs::write(path, String::from_iter(kept)).unwrap();
    }

    /// Sends `signal` to the node's present process: `STOP` freezes it, and `CONT` wakes it.
    pub fn signal(&self, name: &str, signal: Signal) {
        let pid = self.nodes().iter().find(|node| node.name == name).and_then(|node| node.pid);
        let pid = pid.expect("the node is down");
        kill_process(Pid::from_raw(pid).unwrap(), signal).unwrap();
        if signal == Signal::STOP {
            // Until one thread gets a core and takes the signal, the others go on serving.
            eventually("the node to freeze", || is_frozen(pid).then_some(()));
        }
    }

    /// Creates the tenant, and returns a client for each storage node.
    pub fn tenant(&self, name: &str) -> Vec<Client> {
        self.clients(&self.json(&format!("tenant create {name}")))
    }

    /// A client for each storage node, with the `access_key` and `secret_key` in `keys`.
    pub fn clients(&self, keys: &Value) -> Vec<Client> {
        let [access, secret] =
            ["access_key", "secret_key"].map(|field| keys[field].as_str().unwrap());
        let client = |node: Node| {
            Client::new(
                Endpoint::new(&node.s3_url.unwrap()).unwrap(),
                Credentials::new(access, secret),
            )
        };
        self.storage_nodes().into_iter().map(client).collect()
    }

    /// The files in any node's data directory that hold one of `needles`.
    pub fn files_with(&self, needles: &[Vec<u8>]) -> Vec<PathBuf> {
        let search = aho_corasick::AhoCorasick::new(needles).unwrap();
        let files =
            self.nodes().into_iter().flat_map(|n| keyfall_testing::files_under(&n.data_dir));
        let files = files.filter(|file| !file.ends_with("ballast"));
        files
            .filter(|file| std::fs::read(file).is_ok_and(|bytes| search.is_match(&bytes)))
            .collect()
    }

    /// The advice of each problem or warning of this kind in `keyfall status`.
    pub fn problems(&self, kind: &str) -> Vec<String> {
        let said = self.command("status --json").output().unwrap().stdout;
        let status: Value = serde_json::from_slice(&said).unwrap();
        let all =
            ["problems", "warnings"].into_iter().flat_map(|it| status[it].as_array().unwrap());
        all.filter(|problem| problem["kind"] == kind).map(|it| it["advice"].to_string()).collect()
    }

    /// The state of each of the tenant's key versions, from the first.
    pub fn key_states(&self, tenant: &str) -> Vec<String> {
        let keys = self.json(&format!("key list {tenant}"));
        keys.as_array().unwrap().iter().map(|key| key["state"].as_str().unwrap().into()).collect()
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let listed = self.command("dev nodes --dir . --json").output().ok();
        let nodes =
            listed.and_then(|listed| serde_json::from_slice::<Vec<Node>>(&listed.stdout).ok());
        for node in nodes.into_iter().flatten() {
            self.try_run(&format!("dev stop {} --kill --dir .", node.name));
        }
        if std::thread::panicking() {
            self.dir.disable_cleanup(true);
            eprintln!("the cluster's files and logs are in {}", self.dir().display());
        }
    }
}

fn is_frozen(pid: i32) -> bool {
    std::fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten().all(|thread| {
        let status = std::fs::read_to_string(thread.path().join("status"));
        status.is_ok_and(|status| status.contains("State:\tT"))
    })
}

/// `KEYFALL_TEST_PORT` moves the ports that tests use.
pub fn reserve_ports() -> Option<TcpListener> {
    let first =
        std::env::var("KEYFALL_TEST_PORT").map_or(DEFAULT_FIRST_PORT, |port| port.parse().unwrap());
    let bind = |port| TcpListener::bind(("127.0.0.1", port)).ok();
    // Not by binding: a process that another test is just starting would keep the port for a moment.
    let is_free = |port| TcpStream::connect(("127.0.0.1", port)).is_err();
    (0..PORT_BLOCKS).map(|block| first + block * PORTS_PER_CLUSTER).find_map(|start| {
        bind(start).filter(|_| (start + 1..start + PORTS_PER_CLUSTER).all(is_free))
    })
}

/// Polls until `look` finds something.
pub fn eventually<T>(what: &str, mut look: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(found) = look() {
            return found;
        }
        assert!(Instant::now() < deadline, "gave up waiting for {what}");
        std::thread::sleep(Duration::from_millis(100));
    }
}

/// Stores an object in the bucket `data`, with a body that [`read`] can tell from its name.
pub async fn write(s3: &Client, key: &str) {
    s3.put("data", key, key.repeat(1000).into()).await.unwrap();
}

pub async fn read(s3: &Client, key: &str) {
    assert_eq!(s3.get("data", key, None).await.unwrap().body, key.repeat(1000));
}

/// What would let a guess of a one-chunk `body` be tested: its MD5 and the start of its BLAKE3.
pub fn digests_of(body: &[u8], etag: &str) -> Vec<Vec<u8>> {
    let md5 = hex::decode(&etag.trim_matches('"')[..32]).unwrap();
    let raw = [md5, keyfall_crypto::digest(body).0[..16].to_vec()];
    raw.into_iter().flat_map(|raw| [hex::encode(&raw).into_bytes(), raw]).collect()
}

pub fn root_key(node: &Node) -> PathBuf {
    NodeConfig::load(&node.config_path()).unwrap().root_key.unwrap()
}
