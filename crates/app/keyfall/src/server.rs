//! `keyfall server`: one node, as a process.

use std::convert::Infallible;
use std::ffi::{CString, OsStr, OsString};
use std::fs::File;
use std::num::NonZeroUsize;
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;

use anyhow::{Context, Result};
use keyfall_node::{Exit, NodeConfig};
use nix::sys::signal::{SigSet, Signal};
use rustix::process::{
    DumpableBehavior, Resource, Rlimit, getrlimit, set_dumpable_behavior, setrlimit,
};
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::EnvFilter;

use crate::pid_file;

const DEFAULT_LOG_FILTER: &str = "info,openraft=error,fjall=warn,lsm_tree=warn";
const QUEUED_LOG_LINES: usize = 4096;
const FILE_TABLE_ENTRIES: u64 = 32_768;

#[derive(clap::Args)]
pub struct Args {
    /// Write the pid here, and lock the file while running
    #[arg(long, value_name = "FILE")]
    pid_file: Option<PathBuf>,
    /// Threads for requests. A key node has as many again for key calls [default: one for each core]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// For trials: let a new key node use a file system that may keep an erased key, such as btrfs or overlayfs
    #[arg(long)]
    allow_copy_on_write: bool,
}

pub fn run(config: Option<PathBuf>, args: &Args) -> Result<()> {
    let path = config.ok_or_else(|| {
        crate::exit::usage("give the node's keyfall.toml with --config; `keyfall init` writes it")
    })?;
    // A core dump would put keys and plaintext on a disk, where no destruction reaches them. A
    // limit on its size does not bind a system that pipes dumps to a program.
    set_dumpable_behavior(DumpableBehavior::NotDumpable).context("cannot forbid core dumps")?;
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    if let Some(threads) = args.threads {
        runtime.worker_threads(threads.get());
    }
    let runtime = runtime.enable_all().build()?;
    // First of all, since a SIGHUP that nothing handles ends the process.
    let (_hangups, stop) = {
        let _inside = runtime.enter();
        (signal(SignalKind::hangup())?, stop_signal()?)
    };
    SigSet::from(Signal::SIGHUP).thread_unblock()?;
    let config = NodeConfig::load(&path)?;
    if !args.allow_copy_on_write {
        keyfall_node::refuse_copy_on_write(&config)?;
    }
    keyfall_crypto::check_known_answers()?;
    let held = args.pid_file.as_deref().map(pid_file::claim).transpose()?.flatten();
    let log = start_logging()?;
    let exit = runtime.block_on(keyfall_node::run(config, stop));
    runtime.shutdown_background();
    match exit? {
        Exit::Stopped => Ok(()),
        Exit::Restart => {
            restart(log, held.as_ref()).map(drop).context("cannot restart; start the node again")
        }
    }
}

/// A thread of its own writes the lines, and those that it cannot take are dropped, so that a pipe
/// that nobody reads stops no work. Dropping the guard writes the last ones.
fn start_logging() -> Result<WorkerGuard> {
    let filter = std::env::var("KEYFALL_LOG").unwrap_or_else(|_| DEFAULT_LOG_FILTER.into());
    // s3s logs every 404 as an error, and request signatures at `debug`.
    let filter = EnvFilter::try_new(filter + ",s3s=off")
        .context("KEYFALL_LOG is not a filter such as `debug`")?;
    let logger = tracing_subscriber::fmt().json().flatten_event(true).with_env_filter(filter);
    let (writer, guard) = NonBlockingBuilder::default()
        .buffered_lines_limit(QUEUED_LOG_LINES)
        .finish(std::io::stderr());
    let dropped = writer.error_counter();
    keyfall_admin::LOG_LINES_DROPPED
        .get_or_init(|| Box::new(move || dropped.dropped_lines() as u64));
    logger.log_internal_errors(false).with_writer(writer).init();
    Ok(guard)
}

/// A node has a few sockets for each peer, and a file for each open segment.
pub fn raise_open_file_limit() -> Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })
        .context("cannot raise the limit on open files")
}

/// Once a process has threads, Linux stops whoever opens a socket for tens of milliseconds each time
/// that the table of open files must double. That is just when a burst of connections comes.
pub fn grow_file_table() -> Result<()> {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let highest = limit.min(FILE_TABLE_ENTRIES) as i32 - 1;
    let copy = rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), highest);
    copy.map(drop).context("cannot make room for open files")
}

/// Cancelled by SIGTERM or Ctrl-C.
pub fn stop_signal() -> Result<CancellationToken> {
    let token = CancellationToken::new();
    for kind in [SignalKind::terminate(), SignalKind::interrupt()] {
        let (mut signal, token) = (signal(kind)?, token.clone());
        tokio::spawn(async move {
            signal.recv().await;
            token.cancel();
        });
    }
    Ok(token)
}

/// Starts afresh under the same pid, so that no supervisor is needed.
fn restart(log: WorkerGuard, held: Option<&File>) -> std::io::Result<Infallible> {
    tracing::info!("restarting");
    drop(log);
    // The new program has no handler at first, so a SIGHUP must wait until `run` unblocks it.
    SigSet::from(Signal::SIGHUP).thread_block()?;
    let mut environment = std::env::vars_os().collect();
    held.map(|file| pid_file::hand_over(file, &mut environment)).transpose()?;
    let pair = |(name, value): (OsString, OsString)| [name, value].join(OsStr::new("="));
    let in_c = |text: OsString| CString::new(text.into_vec());
    let environment: Vec<_> =
        environment.into_iter().map(pair).map(in_c).collect::<Result<_, _>>()?;
    let arguments: Vec<_> = std::env::args_os().map(in_c).collect::<Result<_, _>>()?;
    // The path names the running binary even after an upgrade has replaced its file. `Command::exec`
    // would stop ignoring SIGPIPE, while other threads may still write to closed sockets.
    Ok(nix::unistd::execve(c"/proc/self/exe", &arguments, &environment)?)
}
