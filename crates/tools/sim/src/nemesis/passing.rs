//! Faults that take nothing that was synced.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use clap::ValueEnum;
use keyfall_control::state::{Command, Step};
use keyfall_disk::{Disk, MemoryDisk};
use keyfall_proto::view::{Group, Move};
use keyfall_types::{GroupId, NodeId};
use tokio::time::{Instant, sleep};

use super::{LONGEST_WHILE_MS, a_while, any_node};
use crate::cluster::{
    CAPACITY_BYTES, Cluster, Crash, Defect, Lag, Node, USUAL_DELAY, WHOLE_CAPACITY_BYTES,
};
use crate::world::State;
use crate::{one_of, operator, pick, random_ms};

const USUAL_JOB_MS: u64 = 2;
const LONGEST_STALL: Duration = Duration::from_secs(5);
const DAY_MS: i64 = 24 * 3600 * 1000;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Passing {
    Crash,
    /// After a few more writes and syncs, and so at any step of a swap.
    CrashMidWrite,
    CrashOfAll,
    CrashOfTwo,
    CrashOfZone,
    /// While it starts, and its messages arrive after those of the next start.
    CrashWithLateMessages,
    CleanStop,
    /// It starts on the disk that it would have in another cluster.
    WrongDisk,
    Freeze,
    /// Its clocks stop too.
    Pause,
    ClockJump,
    Isolation,
    /// From the key nodes alone, so that its view is old while its peers still reach it.
    CutFromControl,
    Cuts,
    /// It can call others, but takes no calls.
    Deafness,
    /// It half works, in one of several ways.
    Defect,
    Delay,
    Stragglers,
    /// Some kinds of message are late, to and from one node or all.
    Lag,
    Loss,
    SlowDisk,
    StalledDisk,
    FailedSync,
    /// Just one or two.
    FailedRead,
    FailedReads,
    FullDisk,
    /// Of many groups at once, while messages are slow, so that writes straddle them.
    SuddenMoves,
    /// After another node has missed writes, so that the unreadable copy is one of two.
    MovesWithFailedReads,
    /// From a slow disk, so that a copy is on its way while its key is destroyed.
    MovesDuringJob,
    /// A disk crawls through a job, so that control moves groups off it.
    Straggler,
    StartOnFullDisk,
    StartWithFailedSyncs,
    StartWithFailedRead,
    StartWithFailedReads,
}

/// Ends every fault.
pub fn heal(cluster: &Arc<Cluster>) {
    let network = &cluster.network;
    network.heal();
    network.set_loss(0.0);
    network.set_delay(Duration::ZERO, USUAL_DELAY);
    network.set_stragglers(0.0, Duration::ZERO);
    cluster.moments.lags.lock().clear();
    for node in cluster.nodes() {
        node.drive.lock().end_faults();
        node.system_disk.lock().end_failures();
        if node.wrong_drive.lock().take().is_some() {
            node.crash(cluster, Crash::Kill);
        }
        delay_all_from(cluster, node.id, Duration::ZERO);
        set_slowest_job(&node, USUAL_JOB_MS, true);
        *node.other_jobs_wait.lock() = Duration::ZERO;
        node.wall.set_ahead_ms(0);
        node.thaw();
        node.start(cluster);
    }
}

/// The whole drive, a folder or one file.
fn any_part(node: &Node) -> MemoryDisk {
    let mut part = node.drive.lock().whole();
    if node.is_key_node() && rand::random_bool(0.1) {
        return node.system_disk.lock().clone();
    }
    while rand::random_bool(0.7) {
        let (files, folders) =
            (part.list().unwrap_or_default(), part.list_folders().unwrap_or_default());
        let names = if folders.is_empty() || rand::random_bool(0.15) { files } else { folders };
        let Some(name) = pick(names) else { break };
        part = part.at(&name);
    }
    tracing::info!(part = %part.path().display(), "failing");
    part
}

pub fn draw_lag(node: Option<NodeId>) -> Lag {
    let by = random_ms(0..=one_of([500, 3000, 20_000]));
    Lag { node, salt: rand::random(), one_in: one_of([3, 6, 12]), by }
}

/// The whole drive, or half the time a storage node's segments alone.
fn some_files(node: &Node) -> (MemoryDisk, u64) {
    let drive = node.drive.lock();
    match node.is_key_node() || rand::random() {
        true => (drive.whole(), WHOLE_CAPACITY_BYTES),
        false => (drive.files.clone(), CAPACITY_BYTES),
    }
}

async fn crash(cluster: &Arc<Cluster>, nodes: &[Arc<Node>], crash: Crash) {
    nodes.iter().for_each(|node| node.crash(cluster, crash));
    a_while().await;
    nodes.iter().for_each(|node| node.start(cluster));
}

async fn restart(cluster: &Arc<Cluster>, node: &Arc<Node>) {
    if rand::random_bool(0.3) {
        // So that calls which were meant for this process reach the next, and their senders notice nothing.
        let lag =
            Lag { node: Some(node.id), salt: rand::random(), one_in: 2, by: random_ms(50..=300) };
        cluster.moments.lags.lock().push(lag);
        sleep(random_ms(0..=50)).await;
        cluster.moments.lags.lock().retain(|other| *other != lag);
    }
    node.crash(cluster, Crash::random());
    node.start(cluster);
    // So that what follows meets any step of the start.
    if rand::random_bool(0.7) {
        sleep(random_ms(0..=80)).await;
    }
}

pub async fn inject(cluster: Arc<Cluster>, node: Arc<Node>, fault: Passing) {
    use Passing::*;
    cluster.trace.note("fault", (fault, node.id));
    if let StartOnFullDisk | StartWithFailedSyncs | StartWithFailedRead | StartWithFailedReads =
        fault
    {
        restart(&cluster, &node).await;
    }
    let fails_writes =
        matches!(fault, FailedSync | StartWithFailedSyncs | FullDisk | StartOnFullDisk);
    if fails_writes {
        node.note_fault(Duration::from_millis(LONGEST_WHILE_MS));
    }
    let (files, capacity) = some_files(&node);
    match fault {
        Crash => crash(&cluster, std::slice::from_ref(&node), self::Crash::random()).await,
        CrashMidWrite => {
            files.stop_after(rand::random_range(1..25));
            a_while().await;
            node.start(&cluster);
        }
        CrashOfAll => crash(&cluster, &cluster.nodes(), self::Crash::PowerLoss).await,
        CrashOfTwo => {
            let other = any_node(&cluster, f64::from(node.is_key_node()));
            crash(&cluster, &[node.clone(), other], self::Crash::random()).await;
        }
        CrashOfZone => crash(&cluster, &cluster.zone_around(node.id), self::Crash::random()).await,
        CrashWithLateMessages => {
            delay_all_from(&cluster, node.id, random_ms(200..=4000));
            restart(&cluster, &node).await;
            delay_all_from(&cluster, node.id, Duration::ZERO);
            restart(&cluster, &node).await;
        }
        CleanStop => node.stop_cleanly(),
        WrongDisk => mount_wrong_disk(&cluster, &node).await,
        Lag => {
            let lag = draw_lag(rand::random_bool(0.7).then_some(node.id));
            cluster.moments.lags.lock().push(lag);
            a_while().await;
            cluster.moments.lags.lock().retain(|other| *other != lag);
        }
        Freeze | Pause => {
            node.freeze(if fault == Freeze { State::Frozen } else { State::Paused });
            a_while().await;
            node.thaw();
        }
        ClockJump => {
            let ahead_ms = one_of([-400 * DAY_MS, -10_000, 10_000, 400 * DAY_MS]);
            cluster.a_clock_was_ahead.fetch_or(ahead_ms > DAY_MS, Ordering::Relaxed);
            node.wall.set_ahead_ms(ahead_ms);
            a_while().await;
            node.wall.set_ahead_ms(0);
        }
        Isolation | CutFromControl | Cuts | Deafness | Delay | Stragglers | Loss => {
            upset_network(&cluster, node.id, fault).await
        }
        Defect => half_work(&cluster, &node).await,
        SlowDisk => slow_disk(&node).await,
        StalledDisk => {
            let stall = LONGEST_STALL.mul_f64(rand::random());
            *node.stalled_until.lock() = Instant::now() + stall;
            // Its counter stalls too, and for longer, so that only its gateway keeps a lease.
            if stall > LONGEST_STALL / 2 && !node.is_key_node() {
                *node.other_jobs_wait.lock() = stall * 2;
                sleep(stall).await;
                *node.other_jobs_wait.lock() = Duration::ZERO;
            }
        }
        FailedSync => any_part(&node).fail_syncs(rand::random_range(1..4)),
        StartWithFailedSyncs => any_part(&node).fail_syncs(rand::random_range(1..12)),
        FailedRead | StartWithFailedRead => {
            any_part(&node).fail_next_reads(rand::random_range(1..=2));
        }
        FailedReads | StartWithFailedReads => {
            let part = any_part(&node);
            // What cannot be read often cannot be written either.
            part.fail_syncs(one_of([0, u32::MAX]));
            fail_reads(&part).await;
            part.fail_syncs(0);
        }
        FullDisk | StartOnFullDisk => fill_disk(&files, capacity).await,
        SuddenMoves => move_groups(&cluster).await,
        MovesWithFailedReads => move_with_failed_reads(&cluster, &node).await,
        Straggler => straggle(&cluster).await,
        MovesDuringJob => move_during_job(&cluster, &node).await,
    }
    // A failure of the disk that was swallowed shows only once the node's memory is gone.
    if fails_writes && rand::random() {
        a_while().await;
        let other = any_node(&cluster, f64::from(node.is_key_node()));
        tokio::join!(restart(&cluster, &node), async {
            if rand::random_bool(0.3) {
                restart(&cluster, &other).await;
            }
        });
    }
}

/// The node must refuse it, and change none of its files.
async fn mount_wrong_disk(cluster: &Arc<Cluster>, node: &Arc<Node>) {
    let drives = cluster.other_drives.get().expect("another cluster has run");
    // Two voters with such disks would be that other cluster.
    let is_first = cluster.nodes().iter().all(|node| node.wrong_drive.lock().is_none());
    let Some(drive) = drives.get(&node.id).filter(|_| is_first) else {
        return;
    };
    let mounted = drive.image();
    node.crash(cluster, Crash::random());
    *node.wrong_drive.lock() = Some(mounted.clone());
    node.start(cluster);
    a_while().await;
    node.crash(cluster, Crash::Kill);
    *node.wrong_drive.lock() = None;
    node.start(cluster);
    let now = mounted.whole().shared_files();
    for (path, bytes) in drive.whole().shared_files() {
        assert!(
            now.get(&path) == Some(&bytes),
            "node {} changed another cluster's {path}",
            node.id
        );
    }
}

/// Founds another cluster of the same shape, for its drives.
pub async fn run_another_cluster(cluster: &Cluster) {
    let other = Cluster::start(cluster.shape()).await;
    let take_drive = |node: Arc<Node>| {
        node.crash(&other, Crash::Kill);
        (node.id, node.drive.lock().image())
    };
    cluster.other_drives.get_or_init(|| other.nodes().into_iter().map(take_drive).collect());
}

fn delay_all_from(cluster: &Cluster, from: NodeId, by: Duration) {
    cluster.nodes().iter().for_each(|to| cluster.network.delay_one_way(from, to.id, by));
}

fn set_slowest_job(node: &Node, ms: u64, on_whole_drive: bool) {
    *node.slowest_job_ms.lock() = ms;
    if on_whole_drive {
        *node.slowest_other_job_ms.lock() = ms;
    }
}

async fn half_work(cluster: &Arc<Cluster>, node: &Arc<Node>) {
    tokio::select! {
        never = Defect::random().afflict(cluster.clone(), node.clone()) => match never {},
        () = sleep(random_ms(0..=15_000)) => {}
    }
}

async fn slow_disk(node: &Node) {
    set_slowest_job(node, rand::random_range(20..400), node.is_key_node() || rand::random());
    a_while().await;
    set_slowest_job(node, USUAL_JOB_MS, true);
}

async fn fill_disk(files: &MemoryDisk, capacity: u64) {
    let used: usize = files.shared_files().values().map(|bytes| bytes.len()).sum();
    if files.space().is_ok() {
        files.set_capacity((used as u64).max(CAPACITY_BYTES / 32) + rand::random_range(0..20_000));
        a_while().await;
        files.set_capacity(capacity);
    }
}

async fn fail_reads(files: &MemoryDisk) {
    files.fail_reads(true);
    a_while().await;
    files.fail_reads(false);
}

async fn move_with_failed_reads(cluster: &Cluster, absent: &Node) {
    cluster.network.isolate(absent.id);
    sleep(random_ms(500..=2000)).await;
    cluster.network.heal();
    let reader = any_node(cluster, 0.0);
    let files = reader.drive.lock().files.clone();
    let cuts = upset_network(cluster, absent.id, Passing::Cuts);
    tokio::join!(fail_reads(&files), move_groups(cluster), cuts);
}

async fn move_during_job(cluster: &Cluster, node: &Node) {
    let job = async {
        sleep(random_ms(0..=500)).await;
        _ = operator::reprotect(cluster, cluster.tenants()[0].id).await;
    };
    tokio::join!(slow_disk(node), move_groups(cluster), job);
}

async fn straggle(cluster: &Cluster) {
    let node = any_node(cluster, 0.0);
    set_slowest_job(&node, 100, false);
    _ = operator::reprotect(cluster, cluster.tenants()[0].id).await;
    set_slowest_job(&node, 1500, false);
    sleep(random_ms(4000..=8000)).await;
    set_slowest_job(&node, USUAL_JOB_MS, false);
}

async fn upset_network(cluster: &Cluster, node: NodeId, fault: Passing) {
    let (network, nodes) = (&cluster.network, cluster.nodes());
    let any = || pick(&nodes).expect("there are nodes").id;
    match fault {
        Passing::Delay => network.set_delay(Duration::ZERO, random_ms(5..=600)),
        Passing::Stragglers => network.set_stragglers(one_of([0.01, 0.1]), random_ms(500..=8000)),
        Passing::Loss => network.set_loss(rand::random_range(0.01..0.3)),
        Passing::Isolation => network.isolate(node),
        Passing::Deafness => network.drop_calls_to(node),
        Passing::CutFromControl => {
            cluster.key_nodes().iter().for_each(|key| network.cut(node, key.id))
        }
        _ => (0..rand::random_range(1..12)).for_each(|_| network.cut_one_way(any(), any())),
    }
    a_while().await;
    match fault {
        Passing::Delay => network.set_delay(Duration::ZERO, USUAL_DELAY),
        Passing::Stragglers => network.set_stragglers(0.0, Duration::ZERO),
        Passing::Loss => network.set_loss(0.0),
        _ => network.heal(),
    }
}

async fn move_groups(cluster: &Cluster) {
    cluster.network.set_delay(Duration::ZERO, random_ms(20..=150));
    *any_node(cluster, 0.0).stalled_until.lock() = Instant::now() + random_ms(0..=1500);
    sleep(random_ms(0..=500)).await;
    let (view, nodes) = (cluster.control.view(), cluster.storage_nodes());
    let step = |(id, group): (&GroupId, &Group)| {
        let to = pick(nodes.iter().map(|n| n.id).filter(|n| !group.has_member(*n)))?;
        Some(Step::StartMove(*id, group.epoch, Move { from: pick(group.nodes())?, to }))
    };
    let steps = view.groups.iter().filter(|_| rand::random_bool(0.5)).filter_map(step).collect();
    _ = cluster.commit(Command::Plan(steps)).await;
    sleep(random_ms(0..=800)).await;
    cluster.network.set_delay(Duration::ZERO, USUAL_DELAY);
}
