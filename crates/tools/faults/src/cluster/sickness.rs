//! A disk that fails or hangs, as its node's system calls see it. `strace` tampers with those calls, so the
//! files stay sound and can be searched meanwhile.

use std::convert::Infallible;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::Command;
use tokio::time::{sleep, timeout};
use walkdir::WalkDir;

use super::{Cluster, Node};

pub const READS: &str = "pread64,preadv,preadv2";
pub const SYNCS: &str = "fsync,fdatasync";
pub const CHANGES: &str =
    "pwrite64,pwritev,pwritev2,fallocate,ftruncate,fsync,fdatasync,/^rename,/^unlink,/^mkdir";
pub const LOOKUPS: &str = "openat,statx,statfs,getdents64";
pub const HANG: &str = "delay_enter=600s";
const TIME_TO_ATTACH: Duration = Duration::from_millis(200);
const TIME_TO_APPEAR: Duration = Duration::from_secs(5);
const RESTART_PAUSE: Duration = Duration::from_secs(1);

pub struct SickDisk {
    /// System calls, separated by commas.
    pub calls: String,
    /// As `strace` has it, such as `error=EIO`.
    pub effect: &'static str,
    /// A file, or a folder with all that is in it when the sickness or the process begins.
    pub only_under: Option<PathBuf>,
}

impl SickDisk {
    /// Lasts until it is dropped, which may leave the node frozen. A node that ends is started again.
    pub async fn afflict(&self, cluster: &Cluster, node: &Node) -> Result<Infallible> {
        loop {
            // The node may well refuse to start.
            let (traced, _) = tokio::join!(self.trace(node), cluster.start(node));
            traced?;
            sleep(RESTART_PAUSE).await;
        }
    }

    /// Until the process ends. It is frozen for a moment, so that one that is starting has not yet read its disk.
    async fn trace(&self, node: &Node) -> Result<()> {
        let Ok(pid) = timeout(TIME_TO_APPEAR, freeze_at_once(node)).await else { return Ok(()) };
        let Self { calls, effect, only_under } = self;
        let mut strace = Command::new("strace");
        strace.args(["--follow-forks", "--output=/dev/null", &format!("--attach={pid}")]);
        strace.args([format!("--trace={calls}"), format!("--inject={calls}:{effect}")]);
        for entry in only_under.iter().flat_map(WalkDir::new).flatten() {
            strace.arg("--trace-path").arg(entry.path());
        }
        let strace = strace.stderr(Stdio::null()).kill_on_drop(true).spawn();
        let mut strace = strace.context("cannot run `strace`")?;
        sleep(TIME_TO_ATTACH).await;
        let is_running = kill_process(pid, Signal::CONT).is_ok();
        let status = strace.wait().await?;
        anyhow::ensure!(status.success() || !is_running, "`strace` ended with {status}");
        Ok(())
    }
}

/// `dev nodes` would be too slow.
async fn freeze_at_once(node: &Node) -> Pid {
    loop {
        let text = std::fs::read_to_string(node.data_dir.with_file_name("keyfall.pid"));
        let pid = text.ok().and_then(|text| Pid::from_raw(text.trim().parse().ok()?));
        if let Some(pid) = pid.filter(|pid| kill_process(*pid, Signal::STOP).is_ok()) {
            return pid;
        }
        sleep(Duration::from_millis(1)).await;
    }
}
