//! A storage node with several disks. What would end or restart a node's process ends or restarts only
//! the disk that it befalls.
//!
//! Each start of a disk has a runtime of its own. To drop that ends all its tasks at once, as a crash
//! would, and a call that blocks on a dead drive holds up no other disk.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use keyfall_disk::{Disk, RealDisk, has_jobs, work_for_disk};
use keyfall_member::{DiskState, Disks};
use keyfall_net::Net;
use keyfall_types::Backoff;
use tokio::runtime::{Builder, Handle};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout_at};
use tokio_util::sync::CancellationToken;

use crate::run::{Start, serve, start_admin};
use crate::stop::StopLimit;
use crate::{Exit, Identities, NodeConfig, data_dir};

const RETRY: Backoff = Backoff::between(Duration::from_millis(250), Duration::from_secs(5));
/// A start that has lasted this long was no part of a run of failures.
const SOUND_AFTER: Duration = Duration::from_secs(30);
const JOBS_HANG_AFTER: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_millis(20);
/// They stop after disk 0, whose clients need them, and have nothing to hand over.
const FURTHER_DISKS_STOP_IN: Duration = Duration::from_secs(5);

struct Server {
    config: NodeConfig,
    identities: Identities,
    disks: Arc<Disks>,
    runtime: Handle,
    stop_limit: StopLimit,
    /// For an error that ends the process.
    fatal: mpsc::UnboundedSender<anyhow::Error>,
}

pub(crate) async fn run(
    config: NodeConfig,
    identities: Identities,
    shutdown: CancellationToken,
    stop_limit: StopLimit,
) -> Result<()> {
    let numbers = Vec::from_iter([0].into_iter().chain(config.disks.keys().copied()));
    let (disks, (fatal, mut errors)) = (Disks::new(numbers.clone()), mpsc::unbounded_channel());
    let runtime = Handle::current();
    let server = Arc::new(Server { config, identities, disks, runtime, stop_limit, fatal });
    let mut keepers = Vec::new();
    for number in numbers {
        let [stop, stopped] = [(); 2].map(|()| CancellationToken::new());
        let keeper =
            Keeper { server: server.clone(), number, stop: stop.clone(), was_mount: false };
        let ending = stopped.clone().drop_guard();
        std::thread::Builder::new().name(format!("disk-{number}")).stack_size(8 << 20).spawn(
            move || {
                keeper.keep_running();
                drop(ending);
            },
        )?;
        keepers.push((stop, stopped));
    }
    if let Some(Some(error)) = shutdown.run_until_cancelled(errors.recv()).await {
        return Err(error);
    }
    let (stop, stopped) = keepers.remove(0);
    stop.cancel();
    stopped.run_until_cancelled(server.stop_limit.reached()).await;
    let deadline = Instant::now() + FURTHER_DISKS_STOP_IN;
    keepers.iter().for_each(|(stop, _)| stop.cancel());
    for (_, stopped) in keepers {
        _ = timeout_at(deadline, stopped.cancelled()).await;
    }
    Ok(())
}

/// Starts one disk, again and again.
struct Keeper {
    server: Arc<Server>,
    number: u8,
    stop: CancellationToken,
    was_mount: bool,
}

impl Keeper {
    fn keep_running(mut self) {
        work_for_disk(self.number);
        let (mut retry, mut pause, mut logged) = (RETRY, Duration::ZERO, None);
        while !self.stop.is_cancelled() {
            let began = Instant::now();
            let error = self.run_once(pause).err();
            if began.elapsed() > SOUND_AFTER {
                (retry, logged) = (RETRY, None);
            }
            pause = retry.next_pause();
            let cause = error.as_ref().map(|error| format!("{error:#}"));
            if cause.is_some() && cause != logged {
                tracing::error!(cause, "this disk is down, and is tried again every few seconds");
            }
            logged = cause;
            if let Some(error) = error.and_then(|error| self.as_fatal(error)) {
                _ = self.server.fatal.send(error);
            }
        }
    }

    /// A port that is taken is no fault of a disk. And with no disk left, the node does nothing.
    fn as_fatal(&self, error: anyhow::Error) -> Option<anyhow::Error> {
        if error.downcast_ref().is_some_and(|it: &io::Error| it.kind() == io::ErrorKind::AddrInUse)
        {
            return Some(error);
        }
        let causes = self.server.disks.states().into_iter().map(|(number, state)| match state {
            DiskState::Failed(cause) => Some(format!("\n  disk {number}: {cause}")),
            _ => None,
        });
        Some(anyhow!("none of the disks can start:{}", causes.collect::<Option<String>>()?))
    }

    fn run_once(&mut self, pause: Duration) -> Result<Exit> {
        let (server, number) = (self.server.clone(), self.number);
        let all_threads = server.runtime.metrics().num_workers();
        // Disk 0 has the gateway and the catalog too.
        let sharers = if number == 0 { 1 } else { server.config.disks.len() };
        let runtime = Builder::new_multi_thread()
            .worker_threads(all_threads.div_ceil(sharers).max(2))
            .thread_name(format!("disk-{number}"))
            .on_thread_start(move || work_for_disk(number))
            .enable_all()
            .build()?;
        let net = {
            let _on_the_nodes = server.runtime.enter();
            server.identities.net.for_disk(number, runtime.handle().clone())
        };
        let ended = runtime.block_on(async {
            let ended = self.serve_after(pause, &server, &net).await;
            net.shutdown();
            server.disks.note_ended(number, ended.as_ref().err().map(|error| format!("{error:#}")));
            ended
        });
        // This waits for the tasks that are running, so none is left to write beside the next start.
        drop(runtime);
        // A task may have added a handler as it ended.
        net.shutdown();
        ended
    }

    async fn serve_after(&mut self, pause: Duration, server: &Server, net: &Net) -> Result<Exit> {
        let config = &server.config.of_disk(self.number);
        let Server { identities, disks, stop_limit, .. } = server;
        let start = Start { config, identities, net, disks: Some(disks), stop_limit };
        // It tells of the other disks also while this one is down.
        let admin = if self.number == 0 { Some(start_admin(&start).await?) } else { None };
        let last_start_has_ended = async {
            sleep(pause).await;
            let began = Instant::now();
            while has_jobs() && began.elapsed() < JOBS_HANG_AFTER {
                sleep(LOOK_EVERY).await;
            }
            if has_jobs() {
                let cause = "a call to it still hangs; restart the node to use a disk in its place";
                tracing::error!(cause, "this disk is down");
                server.disks.note_ended(self.number, Some(cause.into()));
            }
            while has_jobs() {
                sleep(LOOK_EVERY).await;
            }
        };
        if self.stop.run_until_cancelled(last_start_has_ended).await.is_none() {
            return Ok(Exit::Stopped);
        }
        server.disks.note_quiet(self.number);
        self.check_folder(&config.data_dir, self.number == 0 && pause.is_zero())?;
        let (_lock, _) = data_dir::claim(config)?;
        Box::pin(serve(&start, admin.as_ref(), &self.stop)).await
    }

    /// What lies beneath a mount would pass for an empty disk, and fill the system's.
    fn check_folder(&mut self, dir: &Path, may_be_made: bool) -> Result<()> {
        let path = dir.display();
        let exists = dir.try_exists().with_context(|| format!("cannot read {path}"))?;
        ensure!(
            exists || may_be_made,
            "{path} is missing; mount the disk, or make it on a new one"
        );
        let is_mount = match dir.parent().zip(dir.file_name()) {
            Some((above, name)) => {
                let (above, name) = (RealDisk::read_only(above)?, name.to_string_lossy());
                // systemd binds a bare folder onto itself, and a disk that is mounted above hides that.
                above.is_mount(&name) && above.depth_of(&name).is_none_or(|depth| depth >> 16 == 0)
            }
            None => false,
        };
        ensure!(
            is_mount || !self.was_mount,
            "{path} is no longer a mount; mount a disk there, or restart the node to use the bare folder"
        );
        self.was_mount = is_mount;
        Ok(())
    }
}
