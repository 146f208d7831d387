//! Starting, finding and stopping the process of one dev node.

use std::fs::{self, File};
use std::net::TcpListener;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use rustix::process::{Pid, Signal, kill_process};
use tokio::net::TcpStream;
use tokio::process::Command;
use tokio::time::{Instant, sleep};

use crate::pid_file;
use crate::setup::{CONFIG_FILE, ClusterDir, NodeEntry};

pub const POLL: Duration = Duration::from_millis(25);
/// A process that was just killed keeps its lock and its ports for a moment.
const DYING_TIME: Duration = Duration::from_secs(3);
const LISTEN_TIMEOUT: Duration = Duration::from_secs(60);
const STOP_TIMEOUT: Duration = Duration::from_secs(30);
const LOG_TAIL_LINES: usize = 5;

pub struct Process {
    pub node: NodeEntry,
    dir: PathBuf,
}

impl Process {
    pub fn new(cluster: &ClusterDir, node: &NodeEntry) -> Self {
        Self { node: node.clone(), dir: cluster.node_dir(&node.name) }
    }

    pub fn log_path(&self) -> PathBuf {
        self.dir.join("keyfall.log")
    }

    pub fn pid(&self) -> Result<Option<Pid>> {
        pid_file::holder(&self.dir.join("keyfall.pid"))
    }

    pub fn signal(&self, signal: Signal) -> Result<()> {
        match self.pid()?.map(|pid| kill_process(pid, signal)) {
            None | Some(Ok(()) | Err(rustix::io::Errno::SRCH)) => Ok(()),
            Some(Err(cause)) => Err(cause).context(format!("cannot signal {}", self.node.name)),
        }
    }

    /// Starts the node unless it is running, and returns once it listens.
    pub async fn start(&self, threads: usize) -> Result<()> {
        let _one_starter = self.lock_for_start().await?;
        if let Some(pid) = self.pid()? {
            let deadline = Instant::now() + DYING_TIME;
            while self.pid()?.is_some() {
                if Instant::now() > deadline || !is_dying(pid) {
                    return Ok(());
                }
                sleep(POLL).await;
            }
        }
        self.wait_for_free_ports().await?;
        // A node makes no folder for a further disk, since that may be a mount that is missing.
        self.node.disks.iter().for_each(|disk| _ = fs::create_dir(self.dir.join(disk)));
        let mut child = self.command(threads)?.spawn().context("cannot start `keyfall server`")?;
        let listening = async {
            while TcpStream::connect(self.node.admin_address()).await.is_err() {
                sleep(POLL).await;
            }
        };
        tokio::select! {
            () = listening => Ok(()),
            _ = child.wait() => bail!(self.failure("stopped at once")),
            () = sleep(LISTEN_TIMEOUT) => bail!(self.failure("does not listen")),
        }
    }

    fn command(&self, threads: usize) -> Result<Command> {
        let log = File::options().create(true).append(true).open(self.log_path())?;
        let mut command = std::process::Command::new(std::env::current_exe()?);
        command.arg("server").arg("--config").arg(self.dir.join(CONFIG_FILE));
        command.arg("--pid-file").arg(self.dir.join("keyfall.pid"));
        command.args(["--threads", &threads.to_string(), "--allow-copy-on-write"]);
        // Its own group, so that Ctrl-C in the starting terminal does not reach it.
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).process_group(0);
        Ok(command.into())
    }

    async fn lock_for_start(&self) -> Result<File> {
        let lock = File::create(self.dir.join("start.lock"))?;
        while let Err(refusal) = lock.try_lock() {
            match refusal {
                fs::TryLockError::WouldBlock => sleep(POLL).await,
                fs::TryLockError::Error(cause) => return Err(cause.into()),
            }
        }
        Ok(lock)
    }

    async fn wait_for_free_ports(&self) -> Result<()> {
        let deadline = Instant::now() + DYING_TIME;
        while let Err(busy) = check_ports(&self.node) {
            if Instant::now() > deadline {
                return Err(busy.context(format!("cannot start {}", self.node.name)));
            }
            sleep(POLL).await;
        }
        Ok(())
    }

    /// Asks for a clean stop, and kills the node if that takes too long.
    pub async fn stop(&self) -> Result<()> {
        let pid = self.pid()?;
        self.signal(Signal::TERM)?;
        self.signal(Signal::CONT)?;
        if tokio::time::timeout(STOP_TIMEOUT, self.gone(pid)).await.is_err() {
            eprintln!("{} did not stop in {STOP_TIMEOUT:?}, so it is killed", self.node.name);
        }
        self.kill().await
    }

    pub async fn kill(&self) -> Result<()> {
        let pid = self.pid()?;
        self.signal(Signal::KILL)?;
        self.gone(pid).await
    }

    /// `pid` is from before the signal: a process lets go of its pid file before its ports and its
    /// data directory.
    async fn gone(&self, pid: Option<Pid>) -> Result<()> {
        while self.pid()?.is_some() {
            sleep(POLL).await;
        }
        let deadline = Instant::now() + DYING_TIME;
        while pid.is_some_and(has_threads) && Instant::now() < deadline {
            sleep(POLL).await;
        }
        Ok(())
    }

    /// Says what went wrong with this node, in its own last words.
    pub fn failure(&self, what: &str) -> String {
        let log = self.log_path();
        format!("{} {what}. The end of {}:\n{}", self.node.name, log.display(), tail(&log))
    }
}

pub fn check_ports(node: &NodeEntry) -> Result<()> {
    for port in node.ports() {
        if let Err(cause) = TcpListener::bind((node.host.as_str(), port)) {
            bail!(
                "cannot use port {port}: {cause}. Stop the program that has it \
                 (`ss -ltnp` shows which), or give a new cluster another --port"
            );
        }
    }
    Ok(())
}

/// Whether any thread of `pid` is left, other than a zombie's first.
fn has_threads(pid: Pid) -> bool {
    let status = fs::read_to_string(format!("/proc/{pid}/status"));
    status.is_ok_and(|status| !(status.contains("State:\tZ") && status.contains("Threads:\t1\n")))
}

/// Whether the kernel has a SIGKILL for `pid`, or has begun to take the process apart.
fn is_dying(pid: Pid) -> bool {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
    let field = |name: &str| status.lines().find_map(|line| line.strip_prefix(name)).map(str::trim);
    let pending = field("ShdPnd:").and_then(|mask| u64::from_str_radix(mask, 16).ok());
    field("VmSize:").is_none()
        || pending.is_some_and(|mask| mask >> (Signal::KILL.as_raw() - 1) & 1 == 1)
}

fn tail(log: &Path) -> String {
    let text = fs::read_to_string(log).unwrap_or_default();
    let lines: Vec<_> = text.lines().collect();
    lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].join("\n")
}
